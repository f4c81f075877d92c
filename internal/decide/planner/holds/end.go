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
	// By the recovery a tenth of the holds have been overridden, and neither withhold nor rise. What the rest withhold counts for less again.
	// Air warms faster than is simulated, so a rise counts for more in its first slots.
	earlyRiseCounts, riseCounts, fallCounts = 1.12, 0.86, 0.82
	earlySlots                              = 9
)

// counted returns what a hold from one slot until another counts for in slot k.
func (r *response) counted(k, start, end int, x *rise) float32 {
	kW := r.at(k, start, end, x)
	if k < end+earlySlots {
		return max(earlyRiseCounts*kW, fallCounts*kW)
	}
	return max(riseCounts*kW, fallCounts*kW)
}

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
	room, rooms, spares := slices.Clone(x.room), map[*Site][]float32{}, map[*Site][]float32{}
	for _, c := range candidates {
		if c.end = none; c.start == none {
			continue
		}
		queue = append(queue, waiting{c, max(x.slotAfter(c.thermostat.Terms.CutEnd+protocol.EarlyRise), c.start+2), x.lastEnd(c)})
		if rooms[c.site] == nil {
			rooms[c.site], spares[c.site] = slices.Clone(c.site.room), slices.Clone(c.site.spare)
		}
		endless := move{c.response, c.start, c.start, len(room), nil, nil}
		endless.take(room)
		endless.take(spares[c.site])
	}
	slices.SortStableFunc(queue, func(a, b waiting) int { return cmp.Or(a.last-b.last, a.start-b.start) })
	risen := make([]float32, len(room))
	place := func(queue []waiting) {
		for k := 0; len(queue) > 0; k++ {
			refused := false
			queue = slices.DeleteFunc(queue, func(w waiting) bool {
				if k >= w.first && k <= w.last && risen[k] <= pace*float32(x.thermostats) {
					rise := w.riseAfter(k - w.start)
					switch m := (move{w.response, w.start, len(room), k, nil, rise}); {
					case !w.fitsSite(rooms[w.site], k, rise) || !m.fitsOnAverage(spares[w.site]):
					case !m.fits(room):
						refused = true
					default:
						m.take(room)
						m.take(spares[w.site])
						w.chargeSite(rooms[w.site], k, rise)
						w.end, risen[k] = k, risen[k]+measure.KW(rise.load-w.thermostat.Normal)
						return true
					}
				}
				if k >= w.last {
					late, x.FeederFull = append(late, w.candidate), x.FeederFull || refused
				}
				return k >= w.last
			})
		}
	}
	// A hold that may linger would take, with its warming, the room of those whose rooms are cold. So it gets what they leave.
	place(slices.DeleteFunc(slices.Clone(queue), func(w waiting) bool { return w.lingers }))
	place(slices.DeleteFunc(queue, func(w waiting) bool { return !w.lingers }))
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

// move changes the end of a hold from one slot to another, and so its rise. One with no rise is none, or never ends.
type move struct {
	*response
	start, from, to int
	was, is         *rise
}

// added returns the kW that it adds in slot k.
func (m move) added(k int) float32 {
	return m.counted(k, m.start, m.to, m.is) - m.counted(k, m.start, m.from, m.was)
}

// felt returns the slots of a series in which a move is checked.
func (m move) felt(room []float32) (from, until int) {
	return min(m.from, m.to), min(len(room), m.to+m.is.restartSlots+m.is.warmingSlots)
}

// fits reports whether a feeder has room for it.
func (m move) fits(room []float32) bool {
	// Where a house's cycles make the difference, it is chance.
	const slight = 0.05
	for k, until := m.felt(room); k < until; k++ {
		if room[k] < measure.KW(m.is.load) && m.added(k) > max(slight, room[k]) {
			return false
		}
	}
	return true
}

// fitsOnAverage is fits for a transformer, whose few houses' cycles are no forecast. It goes by each half hour.
func (m move) fitsOnAverage(room []float32) bool {
	const span, slight = 6, 0.1
	for from, until := m.felt(room); from < until; from += span {
		var added, left float32
		for k := from; k < min(from+span, len(room)); k++ {
			added, left = added+m.added(k), left+room[k]
		}
		if added > max(span*slight, left) {
			return false
		}
	}
	return true
}

func (m move) take(room []float32) {
	for k := min(m.from, m.to); k < len(room); k++ {
		room[k] -= m.added(k)
	}
}
