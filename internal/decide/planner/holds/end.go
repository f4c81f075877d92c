package holds

import (
	"cmp"
	"slices"

	"northmere.example/rebound/internal/decide/planner/constraint"
	"northmere.example/rebound/internal/decide/planner/measure"
	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/protocol"
)

const (
	// recoveryTime is how long after its cut a room should be warm again.
	recoveryTime = constraint.RecoveryTime
	// A hold that leaves its room cold ends shortestWarming before then, since a house that seems quick to warm may be only a guess.
	shortestWarming protocol.Minute = 20
	// Its room must also be simulated to be warm by warmTime. That goes by the bottom of its swing, and few rooms take half as long.
	warmTime = commitment.Recovery - 80
	// lingerTime is how long after its cut a hold may end that does not leave its room cold.
	lingerTime protocol.Minute = 8 * 60
	// pace is the kW for each thermostat that restarts may add in one slot. More would go on to cycle in step.
	pace = 0.2
	// Under the ceiling, a simulated rise counts for more than it is, and what a hold withholds for less.
	riseCounts, fallCounts = 1.05, 0.95
)

func cautious(kW float32) float32 { return max(riseCounts*kW, fallCounts*kW) }

// lastEnd returns the last slot in which a candidate's hold may end.
func (x *Section) lastEnd(c *candidate) int {
	t := c.thermostat
	last := x.slotAfter(t.Terms.CutEnd + lingerTime)
	if !c.lingers {
		last = x.slotAfter(t.Terms.CutEnd+warmTime) - c.riseAfter(x.slotAfter(t.Terms.CutEnd+warmTime/2)-c.start).coldSlots
	}
	if !c.lingers && !c.overdue {
		last = min(last, x.slotAfter(t.Terms.CutEnd+recoveryTime-shortestWarming))
	}
	return min(last, x.slotAfter(t.FreeBy)-1-mostRestartSlots, len(x.room)-tailSlots)
}

// placeEnds gives each hold that has been started the first end that has room, those that must end soonest first. It returns those that found none.
func (x *Section) placeEnds(candidates []*candidate) (late []*candidate) {
	type waiting struct {
		*candidate
		first, last int
	}
	var queue []waiting
	room, rooms := slices.Clone(x.room), map[*Site][]float32{}
	for _, c := range candidates {
		if c.end = none; c.start == none {
			continue
		}
		queue = append(queue, waiting{c, max(x.slotAfter(c.thermostat.Terms.CutEnd+protocol.EarlyRise), c.start+2), x.lastEnd(c)})
		for k := c.start; k < len(room); k++ {
			room[k] -= cautious(c.at(k, c.start, len(room), nil))
		}
		if rooms[c.site] == nil {
			rooms[c.site] = slices.Clone(c.site.room)
		}
	}
	slices.SortStableFunc(queue, func(a, b waiting) int { return cmp.Or(a.last-b.last, a.start-b.start) })
	for k := 0; len(queue) > 0; k++ {
		refused, risen := false, float32(0)
		queue = slices.DeleteFunc(queue, func(w waiting) bool {
			if k >= w.first && k <= w.last && risen <= pace*float32(x.thermostats) {
				switch rise := w.riseAfter(k - w.start); {
				case !w.fitsSite(rooms[w.site], k, rise):
				case !w.moveEnd(room, w.start, len(room), k, nil, rise):
					refused = true
				default:
					w.chargeSite(rooms[w.site], k, rise)
					w.end, risen = k, risen+measure.KW(rise.load-w.thermostat.Normal)
					return true
				}
			}
			if k >= w.last {
				late, x.FeederFull = append(late, w.candidate), x.FeederFull || refused
			}
			return k >= w.last
		})
	}
	return late
}

func (r *response) fitsSite(room []float32, end int, x *rise) bool {
	for after := -1; after < x.restartSlots+x.warmingSlots; after++ {
		if r.charge(x, after) > room[end+after] {
			return false
		}
	}
	return true
}

func (r *response) chargeSite(room []float32, end int, x *rise) {
	for after := -1; after < x.restartSlots+x.warmingSlots; after++ {
		room[end+after] -= r.charge(x, after)
	}
}

// moveEnd takes from the feeder's room what it costs to move the end of a hold from one slot to another, if there is that much.
func (r *response) moveEnd(room []float32, start, from, to int, was, is *rise) bool {
	// Where a house's cycles make the difference, it is chance.
	const slight = 0.05
	added := func(k int) float32 { return cautious(r.at(k, start, to, is)) - cautious(r.at(k, start, from, was)) }
	for k := min(from, to); k < min(len(room), to+is.restartSlots+is.warmingSlots); k++ {
		if room[k] < measure.KW(is.load) && added(k) > max(slight, room[k]) {
			return false
		}
	}
	for k := min(from, to); k < len(room); k++ {
		room[k] -= added(k)
	}
	return true
}
