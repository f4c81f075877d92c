package client

import (
	"context"

	"northmere.example/rebound/schema"
)

// Quality counts the sources of data by how far they are trusted, and lists those that are doubted.
func (c *Client) Quality(ctx context.Context, query schema.QualityQuery) (schema.Quality, error) {
	narrow := parameters("kind", query.Kind, "scope", []string(query.Scope), "limit", query.Limit)
	return fetch[schema.Quality](ctx, c, get(pathOf("quality"), narrow))
}

// FeedWeather sends observed and forecast temperatures, and says which were not used.
// With confirm, it sends even those that look like Fahrenheit.
func (c *Client) FeedWeather(ctx context.Context, zones []schema.Weather, confirm bool) (schema.Accepted, error) {
	feed := post(pathOf("feeds", "weather"), zones)
	feed.query = parameters("confirm", confirm)
	return fetch[schema.Accepted](ctx, c, feed)
}
