package scenario

import (
	"cmp"
	"math"
	"slices"

	"northmere.example/rebound/protocol"
)

// Never is later than any moment of a run.
const Never = protocol.Instant(math.MaxInt64 / 2)

// Agenda hands out a timeline's steps, by their index, as they fall due. Steps
// due together come in the file's order. It is not safe for concurrent use.
type Agenda struct {
	timeline []Step
	due      []dueStep
	waiting  []int // for another step's acknowledgement
}

type dueStep struct {
	at   protocol.Instant
	step int
}

// NewAgenda returns an agenda with every step still to come.
func NewAgenda(s *Scenario) *Agenda {
	a := &Agenda{timeline: s.Timeline}
	for i, step := range s.Timeline {
		if step.At.After != "" {
			a.waiting = append(a.waiting, i)
		} else {
			a.add(s.Instant(step.At.Time), i)
		}
	}
	return a
}

func (a *Agenda) add(at protocol.Instant, step int) {
	position, _ := slices.BinarySearchFunc(a.due, dueStep{at, step}, func(x, y dueStep) int {
		return cmp.Or(cmp.Compare(x.at, y.at), cmp.Compare(x.step, y.step))
	})
	a.due = slices.Insert(a.due, position, dueStep{at, step})
}

// Next returns when the next step is due, or Never.
func (a *Agenda) Next() protocol.Instant {
	if len(a.due) == 0 {
		return Never
	}
	return a.due[0].at
}

// Take removes and returns the next step, if it is due by now.
func (a *Agenda) Take(now protocol.Instant) (step int, ok bool) {
	if a.Next() > now {
		return 0, false
	}
	step, a.due = a.due[0].step, a.due[1:]
	return step, true
}

// Acknowledge makes the steps that wait for this one due. An operator's step is
// acknowledged when its answer arrives, and any other when it has been performed.
func (a *Agenda) Acknowledge(step int, now protocol.Instant) {
	a.waiting = slices.DeleteFunc(a.waiting, func(i int) bool {
		released := a.timeline[i].At.After == a.timeline[step].ID
		if released {
			a.add(now, i)
		}
		return released
	})
}

// Left returns the steps that were never taken, in the file's order.
func (a *Agenda) Left() []int {
	left := slices.Clone(a.waiting)
	for _, due := range a.due {
		left = append(left, due.step)
	}
	slices.Sort(left)
	return left
}
