package api

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"

	"northmere.example/rebound/internal/cluster/identity"
	"northmere.example/rebound/schema"
)

// The query parameters of schema.Conditions.
const (
	requestIDParameter = "request_id"
	versionParameter   = "expected_version"
	maxRequestID       = 128
)

// versionedRoutes change one thing that has a version. Others would have to ignore an expected version, so they refuse it.
var versionedRoutes = []string{"/v1/events/", "/v1/homes/", "/v1/transformers/", "/v1/devices/", "/v1/programmes/", "/v1/freeze", "/v1/settings", "/v1/past-overrides", "/v1/operators", "/v1/ratings"}

func versioned(path string) bool {
	return slices.ContainsFunc(versionedRoutes, func(prefix string) bool { return strings.HasPrefix(path, prefix) })
}

// Arrival is what is known of a changing request, besides its route and its body.
type Arrival struct {
	schema.Conditions
	// Age is how long before its arrival it was first sent.
	Age time.Duration
	// OwnIDs means that any id, here or in its body, is the sender's own choice, and not one that was derived for them.
	OwnIDs bool
	// Step and Digest are set by AsStep.
	Step   string
	Digest []byte
}

// AsStep returns the context for one step of a request, which is remembered under the request's id and its own name.
// The main step has no name. asked, unless nil, is what a repeat must match, where the change itself depends on the state.
func AsStep(ctx context.Context, name string, asked any) context.Context {
	arrival := ArrivalOf(ctx)
	if arrival.Step, arrival.Digest = name, nil; asked != nil {
		sum := sha256.New()
		_ = json.NewEncoder(sum).Encode(asked) // it is plain data
		arrival.Digest = sum.Sum(nil)[:16]
	}
	return WithArrival(ctx, arrival)
}

type arrivalKey struct{}

// WithArrival returns the context of a request that has arrived.
func WithArrival(ctx context.Context, arrival Arrival) context.Context {
	return context.WithValue(ctx, arrivalKey{}, arrival)
}

// ArrivalOf returns what WithArrival was given, or the zero value.
func ArrivalOf(ctx context.Context) Arrival {
	arrival, _ := ctx.Value(arrivalKey{}).(Arrival)
	return arrival
}

// receive ties a request to its token, and stamps one that may change something. That comes before all that can wait, even the check of its token.
func (s *service) receive(r *http.Request) *http.Request {
	token := bearerToken(r)
	ctx := identity.WithToken(r.Context(), token)
	if r.Method != http.MethodGet && token != "" {
		age, _ := ageOf(r) // hold refuses one that cannot be read
		ctx = s.backend.Receive(WithArrival(ctx, Arrival{Age: age}))
	}
	return r.WithContext(ctx)
}

func ageOf(r *http.Request) (time.Duration, error) {
	given := r.Header.Values(schema.AgeHeader)
	if len(given) == 0 {
		return 0, nil
	}
	millis, err := strconv.ParseUint(strings.Join(given, ","), 10, 40)
	if err != nil {
		return 0, schema.Errorf(schema.Invalid, "the header %s must be one whole number: the milliseconds since the request was first sent", schema.AgeHeader)
	}
	return time.Duration(millis) * time.Millisecond, nil
}

// readConditions takes the parameters that changing routes share out of the query, so that no route has to declare them.
func (s *service) readConditions(ctx huma.Context, next func(huma.Context)) {
	request, w := humago.Unwrap(ctx)
	if request.Method == http.MethodGet {
		next(ctx)
		return
	}
	query, arrival := request.URL.Query(), ArrivalOf(ctx.Context())
	arrival.RequestID, arrival.OwnIDs = query.Get(requestIDParameter), true
	if !utf8.ValidString(arrival.RequestID) || strings.ContainsRune(arrival.RequestID, 0) || utf8.RuneCountInString(arrival.RequestID) > maxRequestID {
		s.writeError(w, schema.Errorf(schema.Invalid, "%s must be text of up to %d characters", requestIDParameter, maxRequestID))
		return
	}
	query.Del(requestIDParameter)
	if query.Has(versionParameter) && versioned(ctx.Operation().Path) {
		version, err := strconv.ParseUint(query.Get(versionParameter), 10, 64)
		if err != nil || version == 0 {
			s.writeError(w, schema.Errorf(schema.Invalid, "%s must be the version that a read gave: a whole number from 1", versionParameter))
			return
		}
		arrival.ExpectedVersion = schema.Version(version)
		query.Del(versionParameter)
	}
	request.URL.RawQuery = query.Encode()
	next(huma.WithValue(ctx, arrivalKey{}, arrival))
}

// describeConditions adds those parameters to the OpenAPI document.
func describeConditions(document *huma.OpenAPI) {
	for path, item := range document.Paths {
		for _, op := range []*huma.Operation{item.Post, item.Put, item.Delete} {
			if op == nil {
				continue
			}
			op.Parameters = append(op.Parameters, &huma.Param{
				Name: requestIDParameter, In: "query", Schema: &huma.Schema{Type: huma.TypeString, MaxLength: new(maxRequestID)},
				Description: "A repeat with the same id changes nothing. One in the body comes first.",
			})
			op.Parameters = append(op.Parameters, &huma.Param{
				Name: schema.AgeHeader, In: "header", Schema: &huma.Schema{Type: huma.TypeInteger, Minimum: new(0.0)},
				Description: "In a retry, the milliseconds since the first attempt began. It then undoes nothing that has changed since.",
			})
			if versioned(path) {
				op.Parameters = append(op.Parameters, &huma.Param{
					Name: versionParameter, In: "query", Schema: &huma.Schema{Type: huma.TypeInteger, Minimum: new(1.0)},
					Description: "Refuse the request if what it changes has another version. An event's is its revision.",
				})
			}
		}
	}
}
