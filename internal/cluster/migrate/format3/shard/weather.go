package shard

import (
	"slices"

	"northmere.example/rebound/internal/cluster/migrate/format3/grid"
)

// Zone is the weather of a zone that some transformer in the shard is in.
type Zone struct {
	grid.Weather `wire:"1"`
	Version      Version `wire:"2"`
}

// putWeather replaces a zone's points from the first given to the last. One update may have several pieces of a zone.
func (a *applier) putWeather(weather grid.Weather, version Version) {
	i := slices.IndexFunc(a.Weather, func(known Zone) bool { return known.Zone == weather.Zone })
	if i < 0 {
		i, a.Weather = len(a.Weather), append(a.Weather, Zone{Weather: grid.Weather{Zone: weather.Zone}})
	}
	if zone := &a.Weather[i]; version >= zone.Version {
		*zone = Zone{zone.With(weather.Points, a.now), version}
	}
}
