package scenario

import (
	"slices"

	"northmere.example/rebound/internal/verify/sim/timed"
	"northmere.example/rebound/protocol"
)

// Agenda hands out a timeline's steps, by their index, as they fall due. Steps
// due together come in the file's order. It is not safe for concurrent use.
type Agenda struct {
	timeline []Step
	due      timed.Queue[int]
	left     []int
	end      protocol.Instant
}

// NewAgenda returns an agenda with every step still to come.
func NewAgenda(s *Scenario) *Agenda {
	a := &Agenda{timeline: s.Timeline, end: s.End}
	for i, step := range s.Timeline {
		a.left = append(a.left, i)
		if step.At.After == "" {
			a.due.Add(s.Instant(step.At.Time), i)
		}
	}
	return a
}

// Next returns when the next step is due, or timed.Never. One that is due as the run ends could get no answer, so it is left.
func (a *Agenda) Next() protocol.Instant {
	if a.due.Next() >= a.end {
		return timed.Never
	}
	return a.due.Next()
}

// Take removes and returns the next step, if it is due by now.
func (a *Agenda) Take(now protocol.Instant) (step int, ok bool) {
	if a.Next() > now {
		return 0, false
	}
	step = a.due.Take()
	a.left = slices.DeleteFunc(a.left, func(i int) bool { return i == step })
	return step, true
}

// Acknowledge makes the steps that wait for this one due. Call it once: for an
// operator's step when its answer arrives, and for any other when it has been performed.
func (a *Agenda) Acknowledge(step int, now protocol.Instant) {
	id := a.timeline[step].ID
	for _, i := range a.left {
		if id != "" && a.timeline[i].At.After == id {
			a.due.Add(now, i)
		}
	}
}

// Left returns the steps that have not been taken, in the file's order.
func (a *Agenda) Left() []int { return slices.Clone(a.left) }
