package client

import (
	"context"

	"northmere.example/rebound/schema"
)

// PastOverrides returns the count of overrides from which promises start.
func (c *Client) PastOverrides(ctx context.Context) (schema.PastOverrides, error) {
	return fetch[schema.PastOverrides](ctx, c, get(pathOf("past-overrides"), nil))
}

// SetPastOverrides replaces that count. No promise that has been made changes.
func (c *Client) SetPastOverrides(ctx context.Context, past schema.PastOverrides) error {
	return c.do(ctx, put(pathOf("past-overrides"), past))
}
