package api

import (
	"context"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"

	"northmere.example/rebound/internal/operate/callers"
	"northmere.example/rebound/internal/operate/console"
	"northmere.example/rebound/internal/operate/openadr"
	"northmere.example/rebound/schema"
)

// Limits on request bodies. A route that names none has huma's megabyte.
const (
	maxBulkBytes   = 32 << 20
	maxImportBytes = 1 << 30
	bodyTimeout    = time.Minute
)

// service holds what every route needs.
type service struct {
	backend Backend
	log     *slog.Logger
	api     huma.API
	// memory is for JSON in hand, and uploads for the files of all imports together.
	memory, uploads *callers.Budget
	turns           map[work]*callers.Turns
	compressing     chan struct{}
	// Imports are carried out one at a time, once they have arrived. Small ones have a turn of
	// their own, so that a medical list or a forecast does not wait for a fleet's history.
	largeImport, smallImport, homesImport chan struct{}
}

// New returns the handler of everything that operators reach: the API under
// /v1, its OpenAPI document, health checks, OpenADR and the web console.
func New(backend Backend, log *slog.Logger) http.Handler {
	mux := http.NewServeMux()
	s := &service{backend: backend, log: log, api: humago.New(mux, config()), largeImport: make(chan struct{}, 1), smallImport: make(chan struct{}, 1), homesImport: make(chan struct{}, 1)}
	s.memory, s.uploads = callers.NewBudget(jsonBudget), callers.NewBudget(uploadBudget())
	s.turns, s.compressing = newTurns(), make(chan struct{}, compressors)
	s.api.UseMiddleware(s.authorize, s.takeInHand, s.readConditions)
	s.routeEvents()
	s.routeProtections()
	s.routeFleet()
	s.routeImports()
	s.routeTransformers()
	s.routeHomes()
	s.routeProgrammes()
	s.routeOutlooks()
	s.routeLive()
	s.routeOperations()
	s.routeCluster()
	s.routeHealth(mux)
	s.routeTickets(mux)
	s.routeSettings()
	s.routeSignOn(mux)
	describeConditions(s.api.OpenAPI())
	checkListsByItem(s.api.OpenAPI())
	mux.Handle(openadr.Root+"/", openadr.New(backend, s))
	mux.Handle("/", console.Handler())
	mux.HandleFunc("/v1/", func(w http.ResponseWriter, r *http.Request) {
		s.writeError(w, schema.Errorf(schema.NotFound, "there is no route %s %.200s; /openapi.json lists them", r.Method, r.URL.Path))
	})
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("X-Content-Type-Options", "nosniff")
		w.Header().Set("Cache-Control", "no-store")
		mux.ServeHTTP(w, s.receive(r))
	})
}

func config() huma.Config {
	config := huma.DefaultConfig("rebound operator API", "1")
	config.DocsPath = "" // that page loads scripts from outside
	config.SchemasPath = ""
	config.CreateHooks = nil
	format := huma.Format{Marshal: huma.DefaultJSONFormat.Marshal, Unmarshal: decodeJSON}
	config.Formats = map[string]huma.Format{typeJSON: format, "json": format}
	// A misspelt dry_run must not become a real run.
	config.RejectUnknownQueryParameters = true
	config.Components.SecuritySchemes = map[string]*huma.SecurityScheme{"token": {Type: "http", Scheme: "bearer"}}
	config.Security = []map[string][]string{{"token": {}}}
	return config
}

// roleExtension names an operation's least role, in the OpenAPI document and for authorize.
const roleExtension = "x-role"

// operation describes a route, given as "METHOD /path".
func operation(route string, role schema.Role, id, summary string) huma.Operation {
	method, path, _ := strings.Cut(route, " ")
	needs := string(role)
	for _, narrow := range alsoAdmitted(id) {
		needs += " or " + string(narrow)
	}
	return huma.Operation{
		OperationID: id, Method: method, Path: path, Summary: summary,
		Description:     "Needs the role " + needs + ".",
		Extensions:      map[string]any{roleExtension: role},
		BodyReadTimeout: bodyTimeout,
	}
}

// bulky lets a route take a body that names every transformer or device.
func bulky(op huma.Operation) huma.Operation {
	op.MaxBodyBytes = maxBulkBytes
	return op
}

const endsTokens = "ends tokens"

// endingTokens lets a token that a route has ended repeat that request, and so have its answer. It can change nothing.
func endingTokens(op huma.Operation) huma.Operation {
	op.Metadata = map[string]any{endsTokens: true}
	return op
}

type operatorKey struct{}

// authorize runs before any body is read. An operation with no role admits no one.
func (s *service) authorize(ctx huma.Context, next func(huma.Context)) {
	request, w := humago.Unwrap(ctx)
	needed, _ := ctx.Operation().Extensions[roleExtension].(schema.Role)
	operator, err := s.Admit(request, needed)
	if schema.CodeOf(err) == schema.Forbidden && slices.Contains(narrowRoles[operator.Role], ctx.Operation().OperationID) {
		err = nil
	}
	if schema.CodeOf(err) == schema.Unauthenticated && ctx.Operation().Metadata[endsTokens] == true {
		if name, ok := s.backend.Repeater(request.Context(), ctx.Query(requestIDParameter)); ok {
			operator, err = schema.Operator{Name: name, Role: needed}, nil
		}
	}
	if err != nil {
		s.writeError(w, err)
		return
	}
	next(huma.WithValue(ctx, operatorKey{}, operator))
}

// Admit returns the sender of a request, if their role includes the one needed.
func (s *service) Admit(request *http.Request, needed schema.Role) (schema.Operator, error) {
	token := bearerToken(request)
	if token == "" {
		return schema.Operator{}, schema.Errorf(schema.Unauthenticated, "send an operator's token in the header Authorization: Bearer TOKEN")
	}
	operator, err := s.backend.Authenticate(request.Context(), token)
	callers.Identify(request.Context(), operator.Name)
	if err == nil && !operator.Role.Allows(needed) {
		err = schema.Errorf(schema.Forbidden, "%s has the role %s, and this needs %s; ask an admin", operator.Name, operator.Role, needed)
	}
	return operator, err
}

func bearerToken(request *http.Request) string {
	if scheme, token, _ := strings.Cut(request.Header.Get("Authorization"), " "); strings.EqualFold(scheme, "Bearer") {
		return token
	}
	return ""
}

func operatorOf(ctx context.Context) schema.Operator {
	return ctx.Value(operatorKey{}).(schema.Operator)
}

// caller returns the name that goes into the record.
func caller(ctx context.Context) string { return operatorOf(ctx).Name }

// body is a request or an answer that is only a JSON body.
type body[T any] struct{ Body T }

// nothing is a request with no parameters.
type nothing struct{}

// answer adds a route that answers with one JSON value.
func answer[In, Out any](s *service, op huma.Operation, handle func(context.Context, *In) (Out, error)) {
	huma.Register(s.api, op, func(ctx context.Context, in *In) (*body[Out], error) {
		out, err := handle(ctx, in)
		if err != nil {
			return nil, s.problemOf(err)
		}
		return &body[Out]{out}, nil
	})
}

// list adds a route that answers with a JSON array, which is never null.
func list[In, Item any](s *service, op huma.Operation, handle func(context.Context, *In) ([]Item, error)) {
	answer(s, op, func(ctx context.Context, in *In) ([]Item, error) {
		items, err := handle(ctx, in)
		if items == nil {
			items = []Item{}
		}
		return items, err
	})
}

// act adds a route that answers with no content.
func act[In any](s *service, op huma.Operation, handle func(context.Context, *In) error) {
	huma.Register(s.api, op, func(ctx context.Context, in *In) (*nothing, error) {
		if err := handle(ctx, in); err != nil {
			return nil, s.problemOf(err)
		}
		return nil, nil
	})
}

// plain adapts a backend method that takes no arguments.
func plain[Out any](method func(context.Context) (Out, error)) func(context.Context, *nothing) (Out, error) {
	return func(ctx context.Context, _ *nothing) (Out, error) { return method(ctx) }
}

// onBehalf adapts a backend method that takes the caller and the request's body.
func onBehalf[In any](method func(context.Context, string, In) error) func(context.Context, *body[In]) error {
	return func(ctx context.Context, in *body[In]) error { return method(ctx, caller(ctx), in.Body) }
}
