package client

import (
	"context"

	"northmere.example/rebound/schema"
)

// Ratings lists every feeder and substation.
func (c *Client) Ratings(ctx context.Context) (schema.Ratings, error) {
	return fetch[schema.Ratings](ctx, c, get(pathOf("ratings"), nil))
}

// Rate changes the ratings that it is given, all or nothing. Of the options it heeds DryRun and Confirm.
func (c *Client) Rate(ctx context.Context, ratings schema.Ratings, options schema.ImportOptions) (schema.RatingsResult, error) {
	change := post(pathOf("ratings"), ratings)
	change.query = parameters("dry_run", options.DryRun, "confirm", options.Confirm)
	return fetch[schema.RatingsResult](ctx, c, change)
}

// ImportRatings takes the tables schema.TableFeeders and schema.TableSubstations.
func (c *Client) ImportRatings(ctx context.Context, files map[string][]byte, options schema.ImportOptions) (schema.RatingsResult, error) {
	return fetch[schema.RatingsResult](ctx, c, importRequest("ratings", files, options))
}
