// Package constraint works out the limits that a section's devices must keep to over time:
// each transformer's room, the feeder's ceiling, and when each cut must have been repaid.
package constraint

import (
	"slices"

	"northmere.example/rebound/internal/decide/planner/measure"
	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/protocol"
)

const (
	// Lead is the time allowed for a new plan to reach its device. Delays of two minutes are normal.
	Lead protocol.Minute = 3
	// A turn is a whole number of steps. Steps are longer where nothing needs fine control.
	FineStep, coarseStep protocol.Minute = 15, 30
	// FineMargin is how far fine steps reach from the present, and ahead of a cut. The idle time before that passes in steps as long.
	FineMargin protocol.Minute = 120
	// Phases is the number of minutes over which transformers spread their changes of turn.
	Phases = 5
	// MaxSteps bounds a timeline.
	MaxSteps = 256
	// PlanLength is the longest time that one plan covers.
	PlanLength = protocol.Horizon - FineMargin

	// RecoveryTime is how long after a cut its homes should be warm again. The guard allows half an hour more.
	RecoveryTime protocol.Minute = 330
)

// Ask is one order's part in a timeline.
type Ask struct {
	commitment.Span
	// WarmFrom is the first minute in which homes may be warmed for it.
	WarmFrom protocol.Minute
	// Warmed means that they are, or have been.
	Warmed bool
	// Changes lists the minutes in which what it wants or is promised changes.
	Changes []protocol.Minute
}

// Step is one interval of a timeline.
type Step struct {
	From, Until protocol.Minute
	// Hours is its length, and Elapsed the hours before it. Recovering counts those since its cut ended, as far as a recovery lasts.
	Hours, Elapsed, Recovering float32
	// Cut is the cut under way or next to come, or else the last. It is nil if all were cancelled.
	Cut *Cut
	// Cutting means that the step lies within Cut, and Begins that an order begins with it.
	Cutting, Begins bool
	// Opens means that a later episode begins with it.
	Opens bool
	// Ask and Promised are summed over the orders in force, in kW. They are raised by as much as the forecast is unsure.
	Ask, Promised float32
	// Anyway is the part of Promised that protection would withhold with no event. A cut is flat on top of it.
	Anyway float32
	// Surplus means that a target has been moved, and that the plans in force give far more than it.
	Surplus bool
	// sharp means that it begins at the same minute on every transformer.
	sharp bool
}

// Cut is an unbroken period in which some order is in force.
type Cut struct {
	Start, End protocol.Minute
	// WarmFrom is when homes may first be warmed for it, and Due when they should have recovered.
	WarmFrom, Due protocol.Minute
	// First and Last are the steps that remain of it. If it is over, Last is below First.
	First, Last int
	// Warming is the first step in which homes may be preheated, or zero if there is none.
	Warming int
	// Warmed is as in Ask.
	Warmed bool
}

// Unsettling returns the cut by whose length its homes are given time to leave their plans.
func (c *Cut) Unsettling() commitment.Span {
	return commitment.Unsettling(commitment.Span{From: c.Start, Until: c.End}, c.Warmed)
}

// Settled returns when a cut's debts should be repaid, and the last homes begin to leave.
func (c *Cut) Settled() protocol.Minute { return c.Deadline() - commitment.LeavingTime }

// Brief reports whether a cut is so short that its homes begin to leave before their recovery is due.
func (c *Cut) Brief() bool { return c.Settled() <= c.Due }

// Deadline returns when every device must be free of a cut, caught up or not.
func (c *Cut) Deadline() protocol.Minute { return commitment.FreeBy(c.Unsettling()) }

// Timeline divides the future into steps. Step 0 runs from now until new plans can take effect.
// Boundaries fall on multiples of the step, so that successive replans line up.
type Timeline struct {
	Steps []Step
	Cuts  []Cut
	// Deadline is when the last plan must end.
	Deadline protocol.Minute
	// Replanned means that it is too long for one plan. Each cut is then warmed for, as the plans made in its own time will.
	Replanned bool
}

// NewTimeline looks up to the given length beyond the preheating of the first cut.
func NewTimeline(now, length protocol.Minute, asks []Ask) Timeline {
	if len(asks) == 0 {
		return evenTimeline(now, length)
	}
	t := Timeline{Cuts: mergeCuts(asks), Replanned: length > PlanLength}
	origin := now + Lead
	for i := 1; i < len(t.Cuts); i++ {
		if c := &t.Cuts[i]; t.Cuts[i-1].End > origin { // a plan has one boost, and it is the earlier cut's
			if c.WarmFrom = max(c.WarmFrom, t.Cuts[i-1].End); !t.Replanned || c.WarmFrom > c.Start-commitment.Preheat {
				c.WarmFrom = c.Start - commitment.Preheat
			}
		}
	}
	edges := []protocol.Minute{origin}
	for _, a := range asks {
		if !a.Empty() {
			edges = append(edges, max(origin, a.From), max(origin, a.Until))
			for _, m := range a.Changes {
				edges = append(edges, max(origin, min(m, a.Until)))
			}
		}
	}
	slices.Sort(edges)
	edges = slices.Compact(edges)

	t.add(now, origin, true)
	for from, end := origin, t.horizon(origin, length); from < end && len(t.Steps) < MaxSteps; {
		sharp := len(edges) > 0 && edges[0] == from
		if sharp {
			edges = edges[1:]
		}
		// A step must outlast the phases, and a compressor's shortest run.
		stride := t.stride(now, from)
		until := (from + 2*Phases + stride - 1) / stride * stride
		if len(edges) > 0 && edges[0] < until+2*Phases {
			until = edges[0]
		}
		// A home that would not last a long step gets all of it as a turn. In the last hour of a deep cut, most would at once.
		if until-from >= 4*Phases && slices.ContainsFunc(t.Cuts, func(c Cut) bool { return c.Start <= now && from < c.End && c.End-now <= 4*FineStep }) {
			until = from + (until-from)/2
		}
		t.add(from, until, sharp)
		t.Steps[len(t.Steps)-1].Begins = slices.ContainsFunc(asks, func(a Ask) bool { return !a.Empty() && a.From == from })
		from = until
	}
	for i := range t.Cuts {
		t.Deadline = max(t.Deadline, min(t.Cuts[i].Deadline(), t.End()))
	}
	return t
}

func mergeCuts(asks []Ask) []Cut {
	var cuts []Cut
	for _, a := range asks {
		if !a.Empty() {
			cuts = append(cuts, Cut{Start: a.From, End: a.Until, WarmFrom: a.WarmFrom, Warmed: a.Warmed, Due: a.Until + RecoveryTime, Last: -1})
		}
	}
	slices.SortFunc(cuts, func(a, b Cut) int { return int(a.Start - b.Start) })
	merged := cuts[:0]
	for _, c := range cuts {
		if n := len(merged); n > 0 && c.Start <= merged[n-1].End {
			last := &merged[n-1]
			last.End, last.Due, last.Warmed = max(last.End, c.End), max(last.Due, c.Due), last.Warmed || c.Warmed
		} else {
			merged = append(merged, c)
		}
	}
	return merged
}

// horizon returns the minute by which every plan must end.
func (t *Timeline) horizon(origin, length protocol.Minute) protocol.Minute {
	begins := origin
	if len(t.Cuts) > 0 {
		begins = max(origin, t.Cuts[0].WarmFrom)
	}
	end := max(t.CutEnd()+commitment.LongestHold+commitment.LeavingTime, origin+FineMargin)
	return min(end, begins+length, origin+2*length)
}

func (t *Timeline) stride(now, from protocol.Minute) protocol.Minute {
	for _, c := range t.Cuts {
		if c.Start-FineMargin <= from && from < c.End+commitment.Recovery {
			return FineStep
		}
	}
	switch {
	case len(t.Cuts) > 0 && from+FineMargin < t.Cuts[0].WarmFrom:
		return FineMargin
	case from < now+FineMargin:
		return FineStep
	}
	return coarseStep
}

func (t *Timeline) add(from, until protocol.Minute, sharp bool) {
	s, k := Step{From: from, Until: until, Hours: measure.Hours(until - from), sharp: sharp}, len(t.Steps)
	for i := range t.Cuts {
		if s.Cut = &t.Cuts[i]; from < s.Cut.End {
			if i > 0 && k > 0 {
				end, apart := commitment.EpisodeEnd(t.Cuts[i-1].End, s.Cut.Start)
				s.Opens = apart && t.Steps[k-1].From < end && end <= from
			}
			break
		}
	}
	if c := s.Cut; c != nil {
		s.Cutting = c.Start <= from && from < c.End
		if k > 0 && c.Warming == 0 && c.WarmFrom <= from && from <= c.Start-FineStep {
			c.Warming = k
		}
	}
	if k > 0 {
		s.Elapsed = measure.Hours(from - t.Steps[0].From)
	}
	if s.Cut != nil {
		s.Recovering = measure.Clamp(measure.Hours(min(from-s.Cut.End, commitment.Recovery)), 0, s.Elapsed)
	}
	if s.Cutting && k > 0 {
		if s.Cut.Last < 0 {
			s.Cut.First = k
		}
		s.Cut.Last = k
	}
	t.Steps = append(t.Steps, s)
}

// CutEnd returns the end of the last cut, or zero if there is none.
func (t *Timeline) CutEnd() protocol.Minute {
	if len(t.Cuts) == 0 {
		return 0
	}
	return t.Cuts[len(t.Cuts)-1].End
}

// Remaining returns the hours of a cut that new plans can still affect.
func (t *Timeline) Remaining(c *Cut) float32 { return measure.Hours(c.End - t.Steps[c.First].From) }

// Origin returns the first minute that a new plan may change.
func (t *Timeline) Origin() protocol.Minute { return t.Steps[0].Until }

// End returns the minute after the last step.
func (t *Timeline) End() protocol.Minute { return t.Steps[len(t.Steps)-1].Until }

// Boundary returns the minute at which step k begins on a transformer with the given phase.
func (t *Timeline) Boundary(k int, phase protocol.Minute) protocol.Minute {
	switch {
	case k == len(t.Steps):
		return t.End()
	case t.Steps[k].sharp:
		return t.Steps[k].From
	}
	return t.Steps[k].From + phase
}

// Middle returns a minute in the middle of the step.
func (s *Step) Middle() protocol.Minute { return (s.From + s.Until) / 2 }

// HoursBefore returns how much of the step lies before a minute.
func (s *Step) HoursBefore(m protocol.Minute) float32 {
	if m >= s.Until {
		return s.Hours
	}
	return measure.Hours(max(0, m-s.From))
}

// Ahead reports whether a cut is under way or still to come.
func (s *Step) Ahead() bool { return s.Cut != nil && s.From < s.Cut.End }
