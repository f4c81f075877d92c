package control

import (
	"cmp"
	"slices"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

const (
	// Every server keeps all weather, so it has bounds. That of zones which no transformer is in gives way, the least lately sent first.
	maxZonePoints                   = 1_000_000
	maxUnusedZones, maxUnusedPoints = 10_000, 4_000_000
	// lastWeather is in 2201, far short of where sums of minutes overflow.
	lastWeather = 232 * 365 * protocol.Horizon
	// feedsKept is how many of a zone's last feeds are told apart.
	feedsKept = 256
)

// zoneFeed is a span of a zone's weather, and the index of the command that set it.
type zoneFeed struct {
	index uint64    `wire:"1"`
	span  grid.Span `wire:"2"`
}

func spanOf(points []grid.Temperature) grid.Span {
	return grid.Span{From: points[0].At, Until: points[len(points)-1].At + 1}
}

// checkZones refuses weather that would replace some which has been set since the command's stamp, or that is too much to keep.
// Observations and forecasts may come side by side, since they are for other hours.
func (s *State) checkZones(c *Command, zones []grid.Weather) error {
	for _, given := range zones {
		if len(given.Points) == 0 {
			continue
		}
		if given.Points[0].At < 0 || given.Points[len(given.Points)-1].At > lastWeather {
			return schema.Errorf(schema.Invalid, "zone %.60q has a temperature from before 1970, or after 2200; check its dates", given.Zone)
		}
		known := cmp.Or(s.desired.zones.get(given.Zone), &zone{})
		if len(known.Points)+len(given.Points) > maxZonePoints && len(known.Weather.With(given.Points, c.At.Minute()).Points) > maxZonePoints {
			return schema.Errorf(schema.TooLarge, "zone %.60q would have over %d temperatures; send fewer, such as one an hour", given.Zone, maxZonePoints)
		}
		for _, feed := range slices.Backward(known.feeds) {
			if c.Stamp != 0 && feed.index > c.Stamp && feed.span.Overlaps(spanOf(given.Points)) {
				return c.overtakenAt(feed.index, "the weather of zone %.60q changed while this request was on its way; nothing was changed", given.Zone)
			}
		}
	}
	return nil
}

// feedsAfter returns a zone's last feeds, with one more, and without those that it covers. The oldest stands for all before it.
func (s *State) feedsAfter(given grid.Weather) (feeds []zoneFeed) {
	span := spanOf(given.Points)
	if z := s.desired.zones.get(given.Zone); z != nil {
		feeds = slices.DeleteFunc(slices.Clone(z.feeds), func(f zoneFeed) bool { return span.From <= f.span.From && f.span.Until <= span.Until })
	}
	if feeds = append(feeds, zoneFeed{s.Index(), span}); len(feeds) > feedsKept {
		feeds[1].span = grid.Span{From: min(feeds[0].span.From, feeds[1].span.From), Until: max(feeds[0].span.Until, feeds[1].span.Until)}
		feeds = feeds[1:]
	}
	return feeds
}

func (z *zone) lastFed() uint64 {
	if len(z.feeds) == 0 {
		return 0
	}
	return z.feeds[len(z.feeds)-1].index
}

// trimUnusedZones keeps the zones that no transformer is in within their bounds.
func (d *desired) trimUnusedZones() {
	unused := slices.DeleteFunc(slices.Clone(d.zones.rows), func(z zone) bool { return len(z.shards) > 0 })
	slices.SortStableFunc(unused, func(a, b zone) int { return cmp.Compare(b.lastFed(), a.lastFed()) })
	points := 0
	for i, z := range unused {
		if points += len(z.Points); i >= maxUnusedZones || points > maxUnusedPoints {
			d.zones.remove(z.Zone)
		}
	}
}
