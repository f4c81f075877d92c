package api

import (
	"context"
	"net/http"
	"regexp"
	"slices"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"
)

const preferRepresentation = "return=representation"

// representation finds that preference (RFC 7240) in a header, which may list others.
var representation = regexp.MustCompile(`(?i)(^|,)\s*return\s*=\s*"?representation"?\s*($|[,;])`)

type preferenceKey struct{}

// preferred is an answer whose body is sent only to those who ask for it.
type preferred[T any] struct {
	Status      int
	Applied     string `header:"Preference-Applied"`
	Outstanding string `header:"Outstanding" doc:"For a change that must reach homes, such as reachable=1, silent=0, shards=0."`
	Body        T
}

// acknowledge adds a route that answers 204, as programs that check for that status expect, or its result if the caller prefers.
func acknowledge[In, Out any](s *service, op huma.Operation, handle func(context.Context, *In) (Out, error)) {
	op.Responses = map[string]*huma.Response{}
	op.Middlewares = append(op.Middlewares, func(ctx huma.Context, next func(huma.Context)) {
		request, _ := humago.Unwrap(ctx)
		next(huma.WithValue(ctx, preferenceKey{}, slices.ContainsFunc(request.Header.Values("Prefer"), representation.MatchString)))
	})
	huma.Register(s.api, op, func(ctx context.Context, in *In) (*preferred[Out], error) {
		out, err := handle(ctx, in)
		if err != nil {
			return nil, s.problemOf(err)
		}
		answer := &preferred[Out]{Status: http.StatusNoContent, Outstanding: outstandingHeader(out), Body: out}
		if ctx.Value(preferenceKey{}).(bool) || leavesOutAZone(out) {
			answer.Status, answer.Applied = http.StatusOK, preferRepresentation
		}
		return answer, nil
	})
	// Had this been there before, huma would have left the errors out of the document.
	op.Responses["204"] = &huma.Response{Description: "Done. For the result, send Prefer: " + preferRepresentation + "."}
}
