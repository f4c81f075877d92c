package client

import (
	"context"
	"errors"
	"time"

	"northmere.example/rebound/internal/base/clock"
	"northmere.example/rebound/schema"
)

// Live returns the latest sample of the live feed.
func (c *Client) Live(ctx context.Context, query schema.LiveQuery) (schema.LiveSample, error) {
	return fetch[schema.LiveSample](ctx, c, get(pathOf("live"), parameters("feeder", query.Feeders, "fleet_only", query.FleetOnly)))
}

// FollowLive yields the samples after a time, or from the latest on if that is zero. When a server fails, it resumes on another.
// It returns only when ctx ends, yield fails or the request is refused. While no server answers, it tells waiting why, unless that is nil.
func (c *Client) FollowLive(ctx context.Context, query schema.LiveQuery, after time.Time, yield func(schema.LiveSample) error, waiting func(error)) error {
	for {
		var stopped error
		stream := get(pathOf("live", "stream"), parameters("feeder", query.Feeders, "fleet_only", query.FleetOnly, "after", after))
		before := after
		err := each(ctx, c, stream, func(sample schema.LiveSample) error {
			after, stopped = sample.At, yield(sample)
			return stopped
		})
		switch {
		case stopped != nil || ctx.Err() != nil:
			return errors.Join(stopped, ctx.Err())
		case err != nil && schema.CodeOf(err) != schema.Unavailable:
			return err
		case err != nil && waiting != nil && after.Equal(before):
			waiting(err)
		}
		clock.Sleep(ctx, firstPause)
	}
}
