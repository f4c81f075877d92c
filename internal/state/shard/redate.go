package shard

import (
	"slices"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

// While the time is in doubt, a command is judged by the earliest that it can be. A date that settlement goes by
// must not err early, so it is taken from the clocks, which are usually right, and corrected if they were ahead.

// dated returns the command's time, for settlement.
func (a *applier) dated() protocol.Instant { return max(a.at, a.result.Command.ByClocks) }

// runningMinute returns the minute in which devices are drawing, which a booking will commit again if the clocks are borne out.
func (a *applier) runningMinute() protocol.Minute {
	if a.Level.Has(wire.Format8) {
		return a.dated().Minute()
	}
	return a.now
}

// Redate brings back to the present the releases, unenrolments and ends of lost events that were dated by clocks which were ahead.
// Only an owner that is sure of the time makes one.
//
//wire:kind 570
type Redate struct{}

func (*Redate) apply(a *applier) error {
	for _, e := range a.Events {
		if formerEnd := e.End; e.misdated(a.now) {
			e.End, a.live = max(e.Start, a.now), nil
			a.giveUp(e, formerEnd)
			a.rebase(&e.Order)
		}
	}
	for slot := range a.Devices {
		d := &a.Devices[slot]
		if !d.misdated(a.now) {
			continue
		}
		d.Retired = min(d.Retired, a.at)
		d.setEpisodes(slices.Clone(d.Episodes()))
		for i, e := range d.Episodes() {
			if releasedAfter(e, a.now) {
				d.Episodes()[i].From, d.Episodes()[i].By = a.now, a.now
			}
		}
		a.result.Devices = append(a.result.Devices, grid.Slot(slot))
	}
	return nil
}

// Misdated reports whether a Redate would change anything.
func (s *State) Misdated(now protocol.Minute) bool {
	for i := range s.Devices {
		if s.Devices[i].misdated(now) {
			return true
		}
	}
	return slices.ContainsFunc(s.Events, func(e *Event) bool { return e.misdated(now) })
}

func (e *Event) misdated(now protocol.Minute) bool { return e.Lost && e.End > max(e.Start, now+1) }

// misdated allows a minute, since servers' right clocks differ a little too.
func (d *Device) misdated(now protocol.Minute) bool {
	return d.Retired.Minute() > now+1 || slices.ContainsFunc(d.Episodes(), func(e grid.Episode) bool { return releasedAfter(e, now+1) })
}

func releasedAfter(e grid.Episode, m protocol.Minute) bool {
	return e.Kind == grid.Released && !e.Presumed && e.From > m
}
