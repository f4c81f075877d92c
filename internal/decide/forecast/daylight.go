package forecast

import (
	"cmp"
	"slices"
	"time"

	"northmere.example/rebound/protocol"
)

// wallTime is a minute, moved on by as much as daylight saving has then put the clocks forward. Habits are kept in it,
// since people and their thermostats go by the clock. In winter, and with no time zone, it is the minute itself.
type wallTime protocol.Minute

func (w wallTime) hour() int { return hourOf(protocol.Minute(w)) }

// clockChange says by how much the clocks are forward, from some minute on.
type clockChange struct {
	from    protocol.Minute `wire:"1"`
	forward protocol.Minute `wire:"2"`
}

// clocks lists a zone's changes, in order. One that has no daylight saving has none.
type clocks []clockChange

func clocksOf(zone *time.Location) (changes clocks) {
	const firstYear, lastYear = 2020, 2100
	offset := func(at time.Time) protocol.Minute {
		_, seconds := at.In(zone).Zone()
		return protocol.Minute(seconds / 60)
	}
	for at := time.Date(firstYear, 1, 1, 0, 0, 0, 0, time.UTC); !at.IsZero() && at.Year() < lastYear; {
		winter := min(offset(at), offset(at.AddDate(0, 4, 0)), offset(at.AddDate(0, 8, 0)))
		if c := (clockChange{protocol.Minute(at.Unix() / 60), offset(at) - winter}); c.forward != changes.forward(c.from) {
			changes = append(changes, c)
		}
		// Where rules stand in for a list, a year's last span can end before it begins.
		if _, end := at.In(zone).ZoneBounds(); end.IsZero() || end.After(at) {
			at = end
		} else {
			at = at.AddDate(0, 0, 1)
		}
	}
	return changes
}

func (c clocks) forward(minute protocol.Minute) protocol.Minute {
	i, found := slices.BinarySearchFunc(c, minute, func(c clockChange, minute protocol.Minute) int { return cmp.Compare(c.from, minute) })
	if !found {
		i--
	}
	if i < 0 {
		return 0
	}
	return c[i].forward
}

func (c clocks) wall(m protocol.Minute) wallTime { return wallTime(m + c.forward(m)) }

func (m *Models) wall(minute protocol.Minute) wallTime { return m.clocks.wall(minute) }

func (t *transformer) wall(m protocol.Minute) wallTime { return t.section.models.wall(m) }

func (d *device) wall(m protocol.Minute) wallTime { return d.transformer.wall(m) }

// hourOf returns the hour of its profile that holds m.
func (t *transformer) hourOf(m protocol.Minute) int { return t.wall(m).hour() }

// turned returns a day whose every hour has what another has so many hours later. Free heat is kept by
// the hours of UTC, since the sun gives much of it, and so has to be turned to be compared with a load.
func turned[T any](day *[hoursPerDay]T, hours int) *[hoursPerDay]T {
	var other [hoursPerDay]T
	for hour := range other {
		other[hour] = day[(hour+hours+hoursPerDay)%hoursPerDay]
	}
	return &other
}
