package client

import (
	"context"
	"fmt"

	"northmere.example/rebound/schema"
)

// Week returns the next seven days by the hour. Call it again, at least every 30 seconds, until nothing is Pending.
func (c *Client) Week(ctx context.Context, query schema.WeekQuery) (schema.Week, error) {
	return fetch[schema.Week](ctx, c, get(pathOf("outlook", "week"), parameters("scope", []string(query.Scope), "duration_min", query.DurationMin)))
}

// Capacity returns the firm kW by temperature, hour and length, in the same way.
func (c *Client) Capacity(ctx context.Context, query schema.CapacityQuery) (schema.Capacity, error) {
	return fetch[schema.Capacity](ctx, c, get(pathOf("outlook", "capacity"),
		parameters("scope", []string(query.Scope), "outdoor_c", texts(query.OutdoorC), "hour", texts(query.Hours), "duration_min", texts(query.DurationsMin))))
}

func texts[T any](values []T) (all []string) {
	for _, value := range values {
		all = append(all, fmt.Sprint(value))
	}
	return all
}
