package client

import (
	"context"

	"northmere.example/rebound/schema"
)

// Outstanding counts the homes that confirmed changes have yet to reach.
func (c *Client) Outstanding(ctx context.Context, query schema.OutstandingQuery) (schema.Outstanding, error) {
	narrow := parameters("event", query.Event, "home", query.Home, "transformer", query.Transformer)
	return fetch[schema.Outstanding](ctx, c, get(pathOf("outstanding"), narrow))
}

// Release frees a home from its plans now, and says whether it had any. One that its transformer
// has no room for is a schema.Conflict that gives the figures, unless it is forced.
func (c *Client) Release(ctx context.Context, home string, release schema.Release) (schema.ReleaseResult, error) {
	release.RequestID = c.requestID(release.RequestID)
	return fetch[schema.ReleaseResult](ctx, c, post(pathOf("homes", home, "release"), release))
}
