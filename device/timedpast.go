package device

import (
	"slices"

	"northmere.example/rebound/protocol"
)

// A hold that reaches its end while its bridge cannot look may have been dismissed meanwhile. Only a cloud that keeps a history can tell.

const (
	// momentsApart is the time between two moments of a history. One may stand for any time until the next.
	momentsApart protocol.Minute = 5
	// historyWait is how long after a hold's end its history is waited for.
	historyWait = protocol.Horizon
)

// Moment is one in a thermostat's history.
type Moment struct {
	At protocol.Minute
	// Version is that of the hold which ruled it, or zero if its resident's own setting did.
	Version protocol.Version
	// Setpoint is the one that was in force.
	Setpoint protocol.CentiC
}

// Unchanged says that the cloud has shown the last view to be current still.
func (t *Timed) Unchanged(timer protocol.Millis) {
	if t.compared {
		t.watchedIn = t.clock.now(timer).Minute()
	}
}

// lastEarly returns the last moment that can show a hold to have gone early.
func lastEarly(h protocol.Hold) protocol.Minute { return h.Until - protocol.EarlyRise - momentsApart }

// keepUnwatched remembers a hold that is gone, if it was not watched to its end and this bridge did nothing to it. The caller saves.
func (t *Timed) keepUnwatched(s Sighted) {
	if gone := s.GoneAt.Minute(); t.view.Adds && t.watchedIn < lastEarly(s.Hold) && gone >= s.Hold.Until-protocol.EarlyRise && s.LeftBy == 0 && !s.Outdated && !s.Shared && !s.Overlooked && !t.stray(s.entry(), 0) {
		t.memory.Sight.Unwatched = append(slices.Clip(t.memory.Sight.Unwatched), s.entry())
	}
}

// forgetUnwatched drops those that pass a test.
func (t *Timed) forgetUnwatched(drop func(Entry) bool) {
	if s := &t.memory.Sight; slices.ContainsFunc(s.Unwatched, drop) {
		s.Unwatched = slices.DeleteFunc(slices.Clone(s.Unwatched), drop)
		t.save()
	}
}

// WantsHistory returns the minutes whose history should be passed to Recall, if there are any.
func (t *Timed) WantsHistory() (from, until protocol.Minute, wanted bool) {
	if holds := t.memory.Sight.Unwatched; len(holds) > 0 && t.abreast && t.compared {
		return holds[0].Hold.From, holds[0].Hold.Until + momentsApart, true
	}
	return 0, 0, false
}

// Recall takes moments of the thermostat's history, in order. It reports whether to send a report now.
func (t *Timed) Recall(timer protocol.Millis, history []Moment) (reportNow bool) {
	_, _, wanted := t.WantsHistory()
	if !wanted || len(history) == 0 {
		return false
	}
	e := t.memory.Sight.Unwatched[0]
	if history[len(history)-1].At < e.Hold.Until { // the rest is yet to come
		return false
	}
	if at, found := dismissal(e, history); found {
		reportNow = t.overrideHold(timer, e, at.Start())
	}
	t.forgetUnwatched(func(other Entry) bool { return other.Version == e.Version })
	return reportNow
}

// dismissal returns when a hold that had run gave way for good to a higher setpoint of its resident's, if that was well before its end.
func dismissal(e Entry, history []Moment) (at protocol.Minute, found bool) {
	last := -1
	for i, m := range history {
		if m.Version != 0 && m.At < e.Hold.Until {
			last = i
		}
	}
	if last < 0 || last+1 == len(history) || !slices.ContainsFunc(history[:last+1], func(m Moment) bool { return m.Version == e.Version }) {
		return 0, false
	}
	next := history[last+1]
	return next.At, next.At <= lastEarly(e.Hold) && next.Setpoint > history[last].Setpoint
}
