package grid_test

import (
	"slices"
	"testing"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

func TestOneWrongDateErasesNoWeather(t *testing.T) {
	const now, year protocol.Minute = 30_000_000, 365 * 24 * 60
	recent := grid.Temperature{At: now - 60}
	known := grid.Weather{Points: []grid.Temperature{{At: now - grid.WeatherKept - 1}, recent}}
	for name, c := range map[string]struct{ clock, feed protocol.Minute }{
		"both right": {now, now}, "the clock is ahead": {now + year, now}, "the feed is ahead": {now, now + year},
	} {
		given := grid.Temperature{At: c.feed}
		if got := known.With([]grid.Temperature{given}, c.clock).Points; !slices.Equal(got, []grid.Temperature{recent, given}) {
			t.Errorf("%s: kept %v", name, got)
		}
	}
}
