package client

import (
	"context"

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

// Overloads lists the transformers that will pass their limits in the next 24 hours, and what an order would do for them.
func (c *Client) Overloads(ctx context.Context, request schema.OverloadRequest) (schema.Overloads, error) {
	return fetch[schema.Overloads](ctx, c, post(pathOf("overloads"), request).within(planningAttempt))
}
