package client

import (
	"context"

	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// FeedHouseMeters sends billing meters' readings. The answer says which were not used, and why.
func (c *Client) FeedHouseMeters(ctx context.Context, readings []schema.HouseReadings) (schema.Accepted, error) {
	return fetch[schema.Accepted](ctx, c, post(pathOf("feeds", "house-meters"), readings))
}

// ImportHouseMeters takes the table schema.TableHouseMeters, and with it schema.TableMeterMap.
func (c *Client) ImportHouseMeters(ctx context.Context, files map[string][]byte, options schema.ImportOptions) (schema.Accepted, error) {
	return fetch[schema.Accepted](ctx, c, importRequest("house-meters", files, options))
}

// MeterCheck compares an event's report with billing meters.
func (c *Client) MeterCheck(ctx context.Context, id protocol.EventID) (schema.MeterCheck, error) {
	return fetch[schema.MeterCheck](ctx, c, get(pathOf("events", id, "meter-check"), nil))
}
