package api

import (
	"context"

	"northmere.example/rebound/schema"
)

// Protections keeps transformers under their limits, with no event.
type Protections interface {
	// Protect returns once every shard has the order. A request id reused for a different one is a Conflict.
	Protect(ctx context.Context, by string, order schema.Protect) (schema.Protection, error)
	EndProtection(ctx context.Context, by string, id int) (schema.Protection, error)
	Protection(ctx context.Context, id int) (schema.Protection, error)
	// Protections lists the orders, newest first.
	Protections(ctx context.Context) ([]schema.Protection, error)
	Overloads(ctx context.Context, request schema.OverloadRequest) (schema.Overloads, error)
}

type protectionPath struct {
	Order int `path:"order" minimum:"1" maximum:"2147483647"`
}

func (s *service) routeProtections() {
	answer(s, operation("POST /v1/overloads", schema.RoleViewer, "overloads", "List the transformers that will pass their limits, and what protection would do"),
		func(ctx context.Context, in *body[schema.OverloadRequest]) (schema.Overloads, error) {
			return s.backend.Overloads(ctx, in.Body)
		})
	answer(s, operation("POST /v1/protections", schema.RoleOperator, "protect", "Keep transformers under their limits, with no event"),
		func(ctx context.Context, in *body[schema.Protect]) (schema.Protection, error) {
			return s.backend.Protect(ctx, caller(ctx), in.Body)
		})
	list(s, operation("GET /v1/protections", schema.RoleViewer, "protections", "List protection orders, newest first"), plain(s.backend.Protections))
	answer(s, operation("GET /v1/protections/{order}", schema.RoleViewer, "protection", "Read a protection order"),
		func(ctx context.Context, in *protectionPath) (schema.Protection, error) {
			return s.backend.Protection(ctx, in.Order)
		})
	answer(s, operation("POST /v1/protections/{order}/end", schema.RoleOperator, "end-protection", "End a protection order"),
		func(ctx context.Context, in *protectionPath) (schema.Protection, error) {
			return s.backend.EndProtection(ctx, caller(ctx), in.Order)
		})
}
