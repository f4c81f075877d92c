package control

import (
	"slices"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

// zone is a zone's weather, and the shards that have been told of its present points.
type zone struct {
	grid.Weather `wire:"1"`
	shards       []grid.Shard `wire:"2"`
}

func (z *zone) key() string { return z.Zone }

// SetWeather replaces each zone's points from the first given to the last. Only shards with a transformer in the zone get them.
//
//wire:kind 8
type SetWeather struct {
	Zones []grid.Weather `wire:"1"`
}

func (w *SetWeather) apply(s *State, c *Command) (Outcome, error) {
	if err := s.checkBacklog(); err != nil {
		return Outcome{}, err
	}
	zones := &s.desired.zones
	for _, given := range w.Zones {
		known := grid.Weather{Zone: given.Zone}
		if z := zones.get(given.Zone); z != nil {
			known = z.Weather
		}
		if len(given.Points) > 0 {
			zones.put(zone{Weather: known.With(given.Points, c.At.Minute())})
		}
	}
	for i := range s.Directory.transformers.rows {
		t := &s.Directory.transformers.rows[i]
		s.useZone(t.WeatherZone, t.shard)
	}
	return Outcome{}, nil
}

// useZone tells a shard of a zone's weather, unless it has been told.
func (s *State) useZone(name string, by grid.Shard) {
	if z := s.desired.zones.get(name); z != nil && !slices.Contains(z.shards, by) {
		z.shards = append(z.shards, by)
		s.desired.owe(by, Routine, mark{kind: zoneKey, id: z.Zone})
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
