// Package openadr lets a utility's existing systems call events over OpenADR
// 3.1. The dispatcher is the server (the VTN), and those systems are its
// business logic: they write programs and events, and read reports.
//
// The dispatcher's own events stay the truth. This package stores only what a
// client sent, and joins the two on every read, so that a change made in the
// control room shows here too. Each write is one command: see store.go.
package openadr

import (
	"cmp"
	"context"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	jsonv2 "github.com/go-json-experiment/json"
	jsonv1 "github.com/go-json-experiment/json/v1"

	"northmere.example/rebound/internal/operate/callers"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// Root is the path under which the handler serves.
const Root = "/openadr3/3.1.0"

const (
	maxBodyBytes = 32 << 10
	maxPage      = 50
)

// Backend is the part of the dispatcher that OpenADR uses. api.Backend documents it.
type Backend interface {
	Store
	Now() time.Time
	Authenticate(ctx context.Context, token string) (schema.Operator, error)
	CheckCaller(ctx context.Context) error
	Fleet(ctx context.Context) (schema.Fleet, error)
	Reduction(ctx context.Context, id protocol.EventID, query schema.ReductionQuery) (schema.Reduction, error)
}

// Gatekeeper applies the same roles and limits, and hides the same causes, as the operator API.
type Gatekeeper interface {
	Admit(request *http.Request, needed schema.Role) (schema.Operator, error)
	// Hold checks the form of an admitted request, and counts it against the server's memory until done is called.
	Hold(w http.ResponseWriter, r *http.Request, by string, maxBody int64, lists ...string) (_ http.ResponseWriter, done func(), _ error)
	Explain(err error) (status int, message string)
}

type server struct {
	backend    Backend
	gatekeeper Gatekeeper
	mux        *http.ServeMux
}

// request is an admitted HTTP request.
type request struct {
	*http.Request
	by string
}

// New returns the handler of everything under Root.
func New(backend Backend, gatekeeper Gatekeeper) http.Handler {
	s := &server{backend, gatekeeper, http.NewServeMux()}
	s.mux.HandleFunc("GET "+Root+"/auth/server", describeAuth)
	s.mux.HandleFunc("POST "+Root+"/auth/token", s.issueToken)

	route(s, http.MethodGet, "/programs", s.searchPrograms, "skip", "limit", "targets")
	route(s, http.MethodPost, "/programs", s.createProgram)
	route(s, http.MethodGet, "/programs/{id}", s.readProgram)
	route(s, http.MethodPut, "/programs/{id}", s.updateProgram)
	route(s, http.MethodDelete, "/programs/{id}", s.deleteProgram)

	route(s, http.MethodGet, "/events", s.searchEvents, "skip", "limit", "targets", "programID", "active")
	route(s, http.MethodPost, "/events", s.createEvent)
	route(s, http.MethodGet, "/events/{id}", s.readEvent)
	route(s, http.MethodPut, "/events/{id}", s.updateEvent)
	route(s, http.MethodDelete, "/events/{id}", s.deleteEvent)

	route(s, http.MethodGet, "/reports", s.searchReports, "skip", "limit", "programID", "eventID", "clientName")
	route(s, http.MethodGet, "/reports/{id}", s.readReport)

	s.mux.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
		if _, err := s.admit(r, schema.RoleViewer, scopesOf(schema.RoleOperator)...); err != nil {
			s.fail(w, err)
			return
		}
		writeProblem(w, http.StatusNotImplemented, "this server offers programs, events, and reports to read")
	})
	return http.MaxBytesHandler(s.mux, maxBodyBytes)
}

// route adds a route that viewers may use if it reads, and operators if it writes. Its query may have only the given parameters.
func route[Out any](s *server, method, path string, handle func(context.Context, request) (Out, error), parameters ...string) {
	role, status, scopes := schema.RoleViewer, http.StatusOK, []string{readAll, readTargets}
	switch {
	case method == http.MethodGet && strings.HasPrefix(path, "/reports"):
		scopes = []string{readAll, readReports}
	case method == http.MethodGet:
	case strings.HasPrefix(path, "/events"):
		role, scopes = schema.RoleOperator, []string{writeEvents}
	default:
		role, scopes = schema.RoleOperator, []string{writePrograms}
	}
	if method == http.MethodPost {
		status = http.StatusCreated
	}
	s.mux.HandleFunc(method+" "+Root+path, func(w http.ResponseWriter, r *http.Request) {
		admitted, err := s.admit(r, role, scopes...)
		if err != nil {
			s.fail(w, err)
			return
		}
		w, done, err := s.gatekeeper.Hold(w, admitted.Request, admitted.by, maxBodyBytes, "targets", "programID", "eventID", "clientName")
		defer done()
		var out Out
		if err = cmp.Or(err, admitted.checkParameters(parameters)); err == nil {
			out, err = handle(admitted.Context(), admitted)
		}
		if err != nil {
			s.fail(w, err)
			return
		}
		callers.WriteJSON(w, status, out)
	})
}

func (s *server) fail(w http.ResponseWriter, err error) {
	status, message := s.gatekeeper.Explain(err)
	writeProblem(w, status, message)
}

func writeProblem(w http.ResponseWriter, status int, detail string) {
	if status == http.StatusUnauthorized {
		w.Header().Set("WWW-Authenticate", "Bearer")
	}
	callers.WriteJSON(w, status, map[string]any{"title": http.StatusText(status), "status": status, "detail": detail})
}

func invalid(format string, args ...any) error { return schema.Errorf(schema.Invalid, format, args...) }

// anyCase heeds a property however it is capitalised, since to drop "Targets" would cut the whole fleet. But event_name is not eventName.
var anyCase = jsonv2.JoinOptions(jsonv2.MatchCaseInsensitiveNames(true), jsonv1.MatchCaseSensitiveDelimiter(true))

// decode reads the body. It ignores unknown properties, with which the standard lets clients extend it.
func (r request) decode(into any) error {
	if err := jsonv2.UnmarshalRead(r.Body, into, anyCase); err != nil {
		return invalid("the body does not match the standard: %.300v", err)
	}
	return nil
}

func (r request) checkParameters(known []string) error {
	for _, name := range slices.Sorted(maps.Keys(r.URL.Query())) {
		if !slices.Contains(known, name) {
			return invalid("this route has no parameter %.60q; it takes %s", name, cmp.Or(strings.Join(known, ", "), "none"))
		}
	}
	return nil
}

// matches reports whether a search parameter is absent or names one of values.
func (r request) matches(parameter string, values ...string) bool {
	wanted := r.URL.Query()[parameter]
	return len(wanted) == 0 || slices.ContainsFunc(values, func(value string) bool { return slices.Contains(wanted, value) })
}

// page applies the parameters skip and limit. The result is never nil.
func page[T any](r request, all []T) ([]T, error) {
	query := r.URL.Query()
	skip, skipErr := strconv.Atoi(cmp.Or(query.Get("skip"), "0"))
	limit, limitErr := strconv.Atoi(cmp.Or(query.Get("limit"), strconv.Itoa(maxPage)))
	if skipErr != nil || limitErr != nil || skip < 0 || limit < 0 || limit > maxPage {
		return nil, invalid("skip must be 0 or more, and limit from 0 to %d", maxPage)
	}
	rest := all[min(skip, len(all)):]
	return append([]T{}, rest[:min(limit, len(rest))]...), nil
}
