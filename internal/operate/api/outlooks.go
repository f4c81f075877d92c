package api

import (
	"context"

	"northmere.example/rebound/schema"
)

// Outlooks answer at once with the figures that are known, and work out the rest while they are asked for.
type Outlooks interface {
	Week(ctx context.Context, query schema.WeekQuery) (schema.Week, error)
	Capacity(ctx context.Context, query schema.CapacityQuery) (schema.Capacity, error)
}

func (s *service) routeOutlooks() {
	answer(s, operation("GET /v1/outlook/week", schema.RoleViewer, "week", "Read the load, the firm kW and the promises in each hour of the next seven days"),
		func(ctx context.Context, in *schema.WeekQuery) (schema.Week, error) { return s.backend.Week(ctx, *in) })
	answer(s, operation("GET /v1/outlook/capacity", schema.RoleViewer, "capacity", "Read the firm kW by temperature, hour and length"),
		func(ctx context.Context, in *schema.CapacityQuery) (schema.Capacity, error) {
			return s.backend.Capacity(ctx, *in)
		})
}
