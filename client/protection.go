package client

import (
	"context"
	"io"
	"net/url"

	"northmere.example/rebound/schema"
)

// Protect gives an order to keep some transformers under their limits.
func (c *Client) Protect(ctx context.Context, order schema.Protect) (schema.Protection, error) {
	order.RequestID = c.requestID(order.RequestID)
	return fetch[schema.Protection](ctx, c, post(pathOf("protections"), order))
}

// EndProtection ends an order. Its homes are let go one at a time.
func (c *Client) EndProtection(ctx context.Context, id int) (schema.Protection, error) {
	return fetch[schema.Protection](ctx, c, post(pathOf("protections", id, "end"), nil))
}

// Protections lists the orders, newest first.
func (c *Client) Protections(ctx context.Context) ([]schema.Protection, error) {
	return fetch[[]schema.Protection](ctx, c, get(pathOf("protections"), nil))
}

// Protection returns one order.
func (c *Client) Protection(ctx context.Context, id int) (schema.Protection, error) {
	return fetch[schema.Protection](ctx, c, get(pathOf("protections", id), nil))
}

// ProtectionResult returns what an order saved, and which transformers still passed their limits.
func (c *Client) ProtectionResult(ctx context.Context, id int, q schema.ProtectionResultQuery) (schema.ProtectionResult, error) {
	return fetch[schema.ProtectionResult](ctx, c, get(pathOf("protections", id, "result"), parameters("from", q.From, "until", q.Until, "limit", q.Limit)).within(slowAttempt))
}

// ExportProtectionResult writes the list that ProtectionResult would return to w.
func (c *Client) ExportProtectionResult(ctx context.Context, id int, q schema.ProtectionResultQuery, format Format, w io.Writer) error {
	query := parameters("from", q.From, "until", q.Until, "limit", q.Limit, "format", format)
	return c.copyTo(ctx, get(pathOf("protections", id, "result", "export"), query).within(slowAttempt), w)
}

// Overloads lists the transformers that will pass their limits in the next 24 hours, and what an order would do for them.
func (c *Client) Overloads(ctx context.Context, request schema.OverloadRequest) (schema.Overloads, error) {
	return fetch[schema.Overloads](ctx, c, post(pathOf("overloads"), request).within(planningAttempt))
}

// Pickup returns what some feeders will draw when their power returns.
func (c *Client) Pickup(ctx context.Context, request schema.PickupRequest) (schema.PickupForecast, error) {
	return fetch[schema.PickupForecast](ctx, c, post(pathOf("pickups"), request).within(planningAttempt))
}

// Wear ranks transformers by what they have borne in a period.
func (c *Client) Wear(ctx context.Context, query schema.WearQuery) (schema.WearReport, error) {
	return fetch[schema.WearReport](ctx, c, get(pathOf("wear"), wearParameters(query, "")).within(slowAttempt))
}

// ExportWear writes the list that Wear would return to w.
func (c *Client) ExportWear(ctx context.Context, query schema.WearQuery, format Format, w io.Writer) error {
	return c.copyTo(ctx, get(pathOf("wear", "export"), wearParameters(query, format)).within(slowAttempt), w)
}

func wearParameters(q schema.WearQuery, format Format) url.Values {
	return parameters("from", q.From, "until", q.Until, "feeder", q.Feeder, "limit", q.Limit, "format", format)
}
