package control

import (
	"cmp"
	"slices"
	"sort"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

// bridged is the longest gap between two feeds' points that counts as given. It keeps a series in few pieces.
const bridged protocol.Minute = 3 * 60

// Series is a zone's weather, and the spans that it was given for. Outside them a shard
// may have points that control never had, from before its data was converted, and keeps them.
type Series struct {
	grid.Weather `wire:"1"`
	Given        grid.Spans `wire:"2"`
}

// With is grid.Weather.With. There must be some points.
func (s Series) With(points []grid.Temperature, now protocol.Minute) Series {
	s.Weather = s.Weather.With(points, now)
	s.Given = s.Given.With(grid.Span{From: points[0].At, Until: points[len(points)-1].At + bridged})
	for s.Given[0].Until <= s.Points[0].At {
		s.Given = s.Given[1:]
	}
	return s
}

// pieces returns the points of each given span, latest first, so that a shard does not drop one as too old on taking the next.
func (s Series) pieces() (pieces []grid.Weather) {
	points := s.Points
	for _, span := range slices.Backward(s.Given) {
		first := sort.Search(len(points), func(i int) bool { return points[i].At >= span.From })
		pieces, points = append(pieces, grid.Weather{Zone: s.Zone, Points: points[first:]}), points[:first]
	}
	return pieces
}

// zone is a zone's weather, and the shards that have been told of its present points.
type zone struct {
	Series `wire:"1"`
	shards []grid.Shard `wire:"2"`
	feeds  []zoneFeed   `wire:"180"`
}

func (z *zone) key() string { return z.Zone }

// SetWeather replaces each zone's points from the first given to the last. Only shards with a transformer in the zone get them.
//
//wire:kind 8
type SetWeather struct {
	Zones []grid.Weather `wire:"1"`
}

func (w *SetWeather) apply(s *State, c *Command) (Outcome, error) {
	if err := cmp.Or(s.checkBacklog(), s.checkZones(c, w.Zones)); err != nil {
		return Outcome{}, err
	}
	zones := &s.desired.zones
	for _, given := range w.Zones {
		known := Series{Weather: grid.Weather{Zone: given.Zone}}
		if z := zones.get(given.Zone); z != nil {
			known = z.Series
		}
		if len(given.Points) > 0 {
			zones.put(zone{Series: known.With(given.Points, c.At.Minute()), feeds: s.feedsAfter(given)})
		}
	}
	for i := range s.Directory.transformers.rows {
		t := &s.Directory.transformers.rows[i]
		s.useZone(t.WeatherZone, t.shard)
	}
	s.desired.trimUnusedZones()
	return Outcome{}, nil
}

// useZone tells a shard of a zone's weather, unless it has been told.
func (s *State) useZone(name string, by grid.Shard) {
	if z := s.desired.zones.get(name); z != nil && !slices.Contains(z.shards, by) {
		z.shards = append(z.shards, by)
		s.desired.owe(by, Routine, mark{kind: ZoneKey, id: z.Zone})
	}
}

// dropUnusedZones forgets the weather of zones that no transformer is in, once it is all too old to keep.
func (d *desired) dropUnusedZones(now protocol.Minute) {
	for i := len(d.zones.rows) - 1; i >= 0; i-- {
		if z := &d.zones.rows[i]; len(z.shards) == 0 && z.Points[len(z.Points)-1].At < now-grid.WeatherKept {
			d.zones.remove(z.Zone)
		}
	}
}

// Weather returns what is known of a zone's weather. Its points must not be changed.
func (s *State) Weather(name string) grid.Weather {
	if z := s.desired.zones.get(name); z != nil {
		return z.Weather
	}
	return grid.Weather{Zone: name}
}

// WeatherZones returns the zones that some transformer is in.
func (d *Directory) WeatherZones() map[string]bool {
	zones := map[string]bool{}
	for i := range d.transformers.rows {
		zones[d.transformers.rows[i].WeatherZone] = true
	}
	return zones
}
