package audit

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// Shown is what a timed thermostat stored from some moment on, oldest first.
type Shown struct {
	At        time.Time
	Holds     []protocol.Hold
	Dismissed bool // its resident cleared them just then
}

// Show logs what the thermostat stores, if that is news.
func (d *Device) Show(s Shown) {
	if s.Dismissed || !slices.Equal(s.Holds, d.storedAt(s.At)) {
		d.Shown = append(d.Shown, s)
	}
}

func (d *Device) storedAt(t time.Time) (holds []protocol.Hold) {
	for _, s := range d.Shown {
		if !s.At.After(t) {
			holds = s.Holds
		}
	}
	return holds
}

// OffsetAt is how far the thermostat was set back.
func (d *Device) OffsetAt(t time.Time) protocol.CentiC {
	for _, hold := range d.storedAt(t) {
		if m := minuteOf(t); hold.From <= m && m < hold.Until {
			return hold.Offset
		}
	}
	return 0
}

func (d *Device) timed() bool { return d.Kind == Ecobee || d.Kind == OpenADR }

const (
	// deepestHold is half a degree short of the comfort floor, and setpointStep a tenth of a degree Fahrenheit, rounded up.
	deepestHold, setpointStep protocol.CentiC = 200, 7
	// leastRestart is how many minutes are booked after a hold's end.
	leastRestart = 15
	// bridgeLooks is ample for a sound bridge to see what a thermostat has, and to tell.
	bridgeLooks = 10 * time.Minute
)

// booking is a plan in the record, and the time for which the ledger counted it.
type booking struct {
	*protocol.Plan
	Span
	acknowledged time.Time
}

// sets reports whether a stored hold is the plan's. One that is written after it should have begun may begin with that moment instead.
func (b booking) sets(hold protocol.Hold, stored time.Time) bool {
	begins := hold.From == b.Hold.From || b.Hold.From < hold.From && hold.From <= minuteOf(stored)
	return begins && b.Hold.Until == hold.Until && hold.Offset <= b.Hold.Offset && b.Hold.Offset <= hold.Offset+setpointStep
}

func (b booking) shownIn(s Shown) bool {
	return slices.ContainsFunc(s.Holds, func(hold protocol.Hold) bool { return b.sets(hold, s.At) })
}

// bookings replays one device's record. Only an answer rules a plan out.
func (h *History) bookings(record []schema.Entry) (booked []booking) {
	l, never := newLedger(), h.Ended.Add(24*time.Hour)
	for _, e := range record {
		if l.apply(e); e.Kind == schema.EntryPlan {
			booked = append(booked, booking{Plan: e.Plan, Span: Span{e.At, never}})
		}
		e.At = h.committedBy(e)
		for i, b := range booked {
			if b.Until.Equal(never) && !slices.Contains(l.mayHold[e.Device], b.Plan) {
				booked[i].Until = e.At
			}
			if e.Kind == schema.EntryAck && e.Version == b.Version && b.acknowledged.IsZero() {
				booked[i].acknowledged = e.At
			}
		}
	}
	return booked
}

// committedBy returns the latest that an entry can have been committed. After all servers restart, answers bear the last time
// that was known, until the time is found again. The transformer's next date then bounds them.
func (h *History) committedBy(e schema.Entry) time.Time {
	record, next, tolerance := h.transformer(e.Transformer).Record, h.Ended, h.clockTolerance()
	restartedBy := func(until time.Time) bool {
		return slices.ContainsFunc(h.Faults, func(f Fault) bool {
			return Span{e.At.Add(-tolerance), until}.covers(f.At) && (strings.HasPrefix(f.What, PowerCycle) || strings.HasPrefix(f.What, ForcedGate))
		})
	}
	alike := e.At
	if restartedBy(e.At.Add(tolerance)) {
		alike = e.At.Add(tolerance) // the times that servers last knew differ a little
	}
	if i := slices.IndexFunc(record, func(later schema.Entry) bool { return later.Kind != schema.EntryAction && later.At.After(alike) }); i >= 0 {
		next = record[i].At
	}
	if restartedBy(next) {
		return next
	}
	return e.At
}

// checkHolds compares what a thermostat truly stored with its record. Nobody outside sees what passes between the cluster and the bridge.
func (v *Verdict) checkHolds(h *History, home *Home, d *Device, record []schema.Entry) {
	booked, tolerance := h.bookings(record), h.clockTolerance()
	for _, b := range booked {
		v.checkBookedHold(home, d, b)
		if b.Hold.Any() && !b.acknowledged.IsZero() {
			shown := slices.ContainsFunc(d.Shown, func(s Shown) bool {
				return s.At.Before(b.acknowledged.Add(tolerance)) && b.shownIn(s)
			})
			v.expect(shown, Holds, "%s acknowledged plan %d at %s, and had never stored its hold", d.ID, b.Version, b.acknowledged)
		}
	}
	for i, s := range d.Shown {
		next := Shown{At: h.Ended, Holds: s.Holds}
		if i+1 < len(d.Shown) {
			next = d.Shown[i+1]
		}
		for _, hold := range s.Holds {
			until := minTime(next.At, hold.Until.Start().Time())
			v.expect(counted(booked, hold, Span{s.At, until}, tolerance), Holds, "%s had the hold %s from %s until %s, and the ledger did not count that throughout", d.ID, describe(hold), s.At, until)
			if now := minuteOf(next.At); hold.From <= now && now < hold.Until && !next.Dismissed && !slices.Contains(next.Holds, hold) {
				// A write may cross a dismissal, and is then removed.
				overridden := slices.ContainsFunc(record, func(e schema.Entry) bool {
					return isOverride(e) && e.At.Before(next.At.Add(tolerance)) && e.Note.Until > now
				})
				v.expect(overridden || replaced(booked, hold, next, tolerance), Holds, "%s lost the hold %s at %s, with no restart booked", d.ID, describe(hold), next.At)
			}
		}
	}
	v.checkDismissals(h, d, booked, record)
}

func (v *Verdict) checkBookedHold(home *Home, d *Device, b booking) {
	v.expect(b.Hold.Any() || len(b.Caps) == 0 || b.acknowledged.IsZero(), Holds, "%s acknowledged plan %d, which has caps and no hold", d.ID, b.Version)
	if !b.Hold.Any() {
		return
	}
	v.expect(!home.Medical && b.Hold.Offset <= deepestHold, Residents, "%s is in a medical home, or its hold %s is too deep", d.ID, describe(b.Hold))
	least := d.Rated
	for m := b.Hold.Until; m < b.Hold.Until+leastRestart; m++ {
		least = min(least, valueAt(b.Caps, m))
	}
	v.expect(least == d.Rated, Holds, "%s: plan %d books only %d W for the restart after %s", d.ID, b.Version, least, describe(b.Hold))
}

// counted reports whether some plan that the ledger counted had a hold at each moment for which it was stored. Several in a row may have the same.
func counted(booked []booking, hold protocol.Hold, stored Span, tolerance time.Duration) bool {
	reached := stored.From.Add(tolerance)
	for _, b := range booked {
		if b.sets(hold, stored.From) && !b.From.After(reached) {
			if reached = (Span{reached, reached}).join(b.Span).Until; b.Until.After(stored.Until.Add(-tolerance)) {
				return true
			}
		}
	}
	return false
}

// replaced reports whether a running hold gave way to a later plan: one that the thermostat now has, or one that frees it.
func replaced(booked []booking, hold protocol.Hold, now Shown, tolerance time.Duration) bool {
	first := slices.IndexFunc(booked, func(b booking) bool { return b.sets(hold, now.At) })
	return slices.ContainsFunc(booked[first+1:], func(b booking) bool {
		current := b.From.Before(now.At.Add(tolerance)) && b.Until.After(now.At.Add(-tolerance))
		return current && (!b.Hold.Any() || b.shownIn(now))
	})
}

// isOverride leaves out an operator's release, which has no number.
func isOverride(e schema.Entry) bool {
	return e.Kind == schema.EntryNote && e.Note.Kind == protocol.NoteOverride && e.Note.Number != 0
}

// checkDismissals allows no override that nobody made. One that a bridge could not have missed must be recorded: the hold
// had been acknowledged, was not being replaced, and would have outlasted the faults.
func (v *Verdict) checkDismissals(h *History, d *Device, booked []booking, record []schema.Entry) {
	var made []time.Time
	for _, s := range d.Shown {
		if s.Dismissed {
			made = append(made, s.At)
		}
	}
	var recorded []time.Time
	for _, e := range record {
		if isOverride(e) {
			e.At = h.committedBy(e)
			recorded = append(recorded, e.At)
			v.expect(len(recorded) <= len(made) && made[len(recorded)-1].Before(e.At.Add(h.clockTolerance())), Record, "%s has an override at %s that nobody made", d.ID, e.At)
		}
	}
	if len(booked) == 0 || len(made) == 0 {
		return
	}
	last, dismissed := booked[len(booked)-1], made[len(made)-1]
	if !last.acknowledged.IsZero() && last.acknowledged.Before(dismissed) && dismissed.Before(h.Calm) && last.Hold.Until > minuteOf(h.Calm.Add(bridgeLooks)) {
		v.expect(len(recorded) > 0 && recorded[len(recorded)-1].After(dismissed.Add(-h.clockTolerance())), Record, "%s: the hold that its resident dismissed at %s has no override", d.ID, dismissed)
	}
}

// checkDrivers requires each bridge to have done its job, so that one which does nothing cannot pass.
func (v *Verdict) checkDrivers(h *History, records map[string][]schema.Entry) {
	for _, kind := range []Kind{Ecobee, OpenADR} {
		var thermostats, holds, acknowledged int
		for _, t := range h.Transformers {
			for _, home := range t.Homes {
				if !home.Has(kind) {
					continue
				}
				thermostats++
				booked := h.bookings(records[home.Devices[0].ID])
				for _, b := range booked {
					if b.Hold.Any() {
						holds++
						if !b.acknowledged.IsZero() {
							acknowledged++
						}
					}
				}
			}
		}
		if thermostats > 0 {
			v.expect(acknowledged > 0, Holds, "none of the %d holds that were booked through %s was acknowledged", holds, kind)
			v.figure("%s: %d holds were booked for %d thermostats, and %d acknowledged", kind, holds, thermostats, acknowledged)
		}
	}
}

func describe(hold protocol.Hold) string {
	return fmt.Sprintf("of %.2f °C, %s to %s", hold.Offset.C(), clockFace(hold.From), clockFace(hold.Until))
}

func minTime(a, b time.Time) time.Time {
	if b.Before(a) {
		return b
	}
	return a
}
