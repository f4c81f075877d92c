package api

import (
	"context"
	"net/http"
	"slices"
	"strconv"
	"strings"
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
var versionedRoutes = []string{"/v1/events/", "/v1/homes/", "/v1/transformers/", "/v1/devices/", "/v1/freeze", "/v1/settings", "/v1/operators"}

func versioned(path string) bool {
	return slices.ContainsFunc(versionedRoutes, func(prefix string) bool { return strings.HasPrefix(path, prefix) })
}

// Arrival is what is known of a changing request, besides its route and its body.
type Arrival struct {
	schema.Conditions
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
		ctx = s.backend.Receive(ctx)
	}
	return r.WithContext(ctx)
}

// readConditions takes the parameters that changing routes share out of the query, so that no route has to declare them.
func (s *service) readConditions(ctx huma.Context, next func(huma.Context)) {
	request, w := humago.Unwrap(ctx)
	if request.Method == http.MethodGet {
		next(ctx)
		return
	}
	query, arrival := request.URL.Query(), ArrivalOf(ctx.Context())
	arrival.RequestID = query.Get(requestIDParameter)
	if !utf8.ValidString(arrival.RequestID) || utf8.RuneCountInString(arrival.RequestID) > maxRequestID {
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
			if versioned(path) {
				op.Parameters = append(op.Parameters, &huma.Param{
					Name: versionParameter, In: "query", Schema: &huma.Schema{Type: huma.TypeInteger, Minimum: new(1.0)},
					Description: "Refuse the request if what it changes has another version. An event's is its revision.",
				})
			}
		}
	}
}
