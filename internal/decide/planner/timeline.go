package planner

import (
	"slices"

	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/protocol"
)

const (
	// lead is the time allowed for a new plan to reach its device. Delays of two minutes are normal.
	lead protocol.Minute = 3
	// A turn is a whole number of steps. Steps are longer where nothing needs fine control.
	fineStep, coarseStep, idleStep protocol.Minute = 15, 30, 120
	// fineMargin is how far fine steps reach from the present, and on either side of a cut.
	fineMargin protocol.Minute = 120
	// Recovery is given at least shortestRecovery, and its plans end within longestRecovery of the cut.
	shortestRecovery, longestRecovery protocol.Minute = 2 * 60, 18 * 60
	// overlapMargin brings forward a recovery that an overlap has shortened. It then falls in
	// the hours with least room, where a small shortfall takes long to make up.
	overlapMargin protocol.Minute = 50
	// leastPreheat is the shortest time for which it is worth warming homes ahead of a cut.
	leastPreheat protocol.Minute = 15
	// phases is the number of minutes over which transformers spread their changes of turn.
	phases = 5
	// maxSteps bounds a timeline, and is the size of a stepSet.
	maxSteps = 128
	// planLength is the longest time that one plan covers.
	planLength = protocol.Horizon - idleStep
	// reach is how far ahead a cut may end, for one plan to hold its recovery too.
	reach = planLength - commitment.Recovery
)

// stepSet is a set of a timeline's steps.
type stepSet [maxSteps / 64]uint64

func (s *stepSet) add(k int)      { s[k>>6&1] |= 1 << (k & 63) }
func (s *stepSet) has(k int) bool { return s[k>>6&1]>>(k&63)&1 == 1 }

// step is one interval of a timeline.
type step struct {
	from, until protocol.Minute
	// hours is its length, and elapsed the hours before it.
	hours, elapsed float32
	// slack falls from 1 at the end of its cut to 0 when recovery is due.
	slack float32
	// sharp means that it begins at the same minute on every transformer.
	sharp bool
	// cut is the cut under way or next to come, or else the last. It is nil if all were cancelled.
	cut *cut
	// cutting means that the step lies within cut.
	cutting bool
	// ask and promised are summed over the orders in force, in kW.
	ask, promised float32
}

// cut is an unbroken period in which some order is in force.
type cut struct {
	start, end protocol.Minute
	// due is when homes should have recovered. It counts from the end of the first order in the cut.
	due protocol.Minute
	// first and last are the steps that remain of it. If it is over, last is below first.
	first, last int
	// warming is the first step in which homes may be preheated, or zero if there is none.
	warming int
	// safeLevel is the deepest that it could be, and still be repaid, if overrides are as many as feared.
	// cover is how many times over its promises could then be kept.
	safeLevel, cover float32
}

// timeline divides the future into steps. Step 0 runs from now until new plans can take effect.
// Boundaries fall on multiples of the step, so that successive replans line up.
type timeline struct {
	steps []step
	cuts  []cut
	// lightAir keeps steps fine throughout recovery, since such houses would grow cold in a coarse one.
	lightAir bool
	// deadline is when the last plan must end.
	deadline protocol.Minute
}

func newTimeline(now, length protocol.Minute, orders []Order, lightAir bool) timeline {
	t := timeline{cuts: mergeCuts(orders), lightAir: lightAir}
	origin := now + lead
	edges := []protocol.Minute{origin}
	for _, o := range orders {
		if o.Start < o.End {
			edges = append(edges, max(origin, o.Start), max(origin, o.End), max(origin, min(o.Earlier.End(), o.End)))
		}
	}
	slices.Sort(edges)
	edges = slices.Compact(edges)

	t.add(now, origin, true, orders)
	for from, end := origin, t.horizon(origin, length); from < end && len(t.steps) < maxSteps; {
		sharp := len(edges) > 0 && edges[0] == from
		if sharp {
			edges = edges[1:]
		}
		// A step must outlast the phases, and a compressor's shortest run.
		stride := t.stride(now, from)
		until := (from + 2*phases + stride - 1) / stride * stride
		if len(edges) > 0 && edges[0] < until+2*phases {
			until = edges[0]
		}
		t.add(from, until, sharp, orders)
		from = until
	}
	for i := range t.cuts {
		t.deadline = max(t.deadline, min(t.cuts[i].deadline(), t.end()))
	}
	return t
}

// inReach returns the orders that can be planned now: those that a plan which began now could see through
// their recovery. A later one waits, even if it is the only one. Devices that held its plans could take none
// for a call in between, since moving a restart slot by many hours needs room in all of them.
func inReach(now protocol.Minute, orders []Order) []Order {
	far := func(o Order) bool { return o.Start-fineMargin > now && o.End > now+reach }
	if !slices.ContainsFunc(orders, far) {
		return orders
	}
	return slices.DeleteFunc(slices.Clone(orders), far)
}

func mergeCuts(orders []Order) []cut {
	var cuts []cut
	for _, o := range orders {
		if o.Start < o.End {
			cuts = append(cuts, cut{start: o.Start, end: o.End, due: o.End + 60*recoveryHours, last: -1})
		}
	}
	slices.SortFunc(cuts, func(a, b cut) int { return int(a.start - b.start) })
	merged := cuts[:0]
	for _, c := range cuts {
		if n := len(merged); n > 0 && c.start <= merged[n-1].end {
			last := &merged[n-1]
			last.end, last.due = max(last.end, c.end), min(last.due, c.due)
		} else {
			merged = append(merged, c)
		}
	}
	for i := range merged {
		if c := &merged[i]; c.due < c.end+60*recoveryHours {
			c.due = max(c.due-overlapMargin, c.end+shortestRecovery)
		}
	}
	return merged
}

// horizon returns the minute by which every plan must end.
func (t *timeline) horizon(origin, length protocol.Minute) protocol.Minute {
	begins := origin
	if len(t.cuts) > 0 {
		begins = max(origin, t.cuts[0].start-fineMargin)
	}
	end := max(t.cutEnd()+longestRecovery, origin+idleStep)
	return min(end, begins+length, origin+2*length)
}

func (t *timeline) stride(now, from protocol.Minute) protocol.Minute {
	fineAfter := fineMargin
	if t.lightAir {
		fineAfter = 60 * settledHours
	}
	for _, c := range t.cuts {
		if c.start-fineMargin <= from && from < c.end+fineAfter {
			return fineStep
		}
	}
	switch {
	case len(t.cuts) > 0 && from+idleStep+fineMargin < t.cuts[0].start:
		return idleStep
	case from < now+fineMargin:
		return fineStep
	}
	return coarseStep
}

func (t *timeline) add(from, until protocol.Minute, sharp bool, orders []Order) {
	s := step{from: from, until: until, hours: hours(until - from), sharp: sharp}
	for i := range t.cuts {
		if s.cut = &t.cuts[i]; from < s.cut.end {
			break
		}
	}
	k := len(t.steps)
	if k > 0 {
		s.elapsed = hours(from - t.steps[0].from)
	}
	if c := s.cut; c != nil {
		s.slack = clamp(hours(c.due-until)/hours(c.due-c.end), 0, 1)
		if k > 0 && c.warming == 0 && c.start-fineMargin <= from && from <= c.start-leastPreheat {
			c.warming = k
		}
	}
	for _, o := range orders {
		if o.Start <= from && from < o.End {
			s.cutting = true
			s.ask += kW(o.Ask)
			s.promised += kW(o.PromisedAt(from))
		}
	}
	if s.cutting && k > 0 {
		if s.cut.last < 0 {
			s.cut.first = k
		}
		s.cut.last = k
	}
	t.steps = append(t.steps, s)
}

// cutEnd returns the end of the last cut, or zero if there is none.
func (t *timeline) cutEnd() protocol.Minute {
	if len(t.cuts) == 0 {
		return 0
	}
	return t.cuts[len(t.cuts)-1].end
}

// remaining returns the hours of a cut that new plans can still affect.
func (t *timeline) remaining(c *cut) float32 { return hours(c.end - t.steps[c.first].from) }

// origin returns the first minute that a new plan may change.
func (t *timeline) origin() protocol.Minute { return t.steps[0].until }

func (t *timeline) end() protocol.Minute { return t.steps[len(t.steps)-1].until }

// boundary returns the minute at which step k begins on a transformer with the given phase.
func (t *timeline) boundary(k int, phase protocol.Minute) protocol.Minute {
	switch {
	case k == len(t.steps):
		return t.end()
	case t.steps[k].sharp:
		return t.steps[k].from
	}
	return t.steps[k].from + phase
}

func (s *step) middle() protocol.Minute { return (s.from + s.until) / 2 }

// hoursBefore returns how much of the step lies before a minute.
func (s *step) hoursBefore(m protocol.Minute) float32 { return clamp(hours(m-s.from), 0, s.hours) }

// ahead reports whether a cut is under way or still to come.
func (s *step) ahead() bool { return s.cut != nil && s.from < s.cut.end }

// Inside the planner, power is in kW, energy in kWh, time in hours and temperature in degrees.

func kW(w protocol.Watts) float32          { return float32(w) / 1000 }
func kWh(e protocol.WattHours) float32     { return float32(e) / 1000 }
func watts(kW float32) protocol.Watts      { return protocol.Watts(kW*1000 + 0.5) }
func hours(length protocol.Minute) float32 { return float32(length) / 60 }
func degrees(t protocol.CentiC) float32    { return float32(t) / 100 }

// least and most are min and max without the care for NaN, which costs a third of a simulation.
func least(a, b float32) float32 {
	if a < b {
		return a
	}
	return b
}

func most(a, b float32) float32 {
	if a > b {
		return a
	}
	return b
}

func clamp(x, low, high float32) float32 { return most(low, least(x, high)) }
