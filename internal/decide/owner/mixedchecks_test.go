package owner_test

import (
	"math"
	"math/bits"
	"slices"
	"testing"

	"northmere.example/rebound/internal/decide/coordinator"
	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/schema"
)

// pass lets some minutes go by. No home may grow cold but for an event that counts it, and none may come to its floor.
func (x *mix) pass(minutes int) {
	const waitingForTurn, floor = 0.4, 21 - 2.5 // °C
	for range minutes {
		var load [mixStreets]float64
		for i, h := range x.homes {
			load[i/mixHomes] -= h.drawn * 60 / 1000
		}
		x.run(1)
		for i, h := range x.homes {
			load[i/mixHomes] += h.drawn * 60 / 1000
			switch {
			case x.Failed():
			case h.indoor < floor+0.1:
				x.Errorf("comfort: %s is down to %.2f °C in minute %d", h.id, h.indoor, len(x.loads))
			case x.mayCool(i):
				x.coldest[i] = min(x.coldest[i], h.indoor, 20.3)
			case h.indoor < x.coldest[i]-waitingForTurn:
				x.Errorf("held: %s is down to %.2f °C in minute %d, in no cut that counts it", h.id, h.indoor, len(x.loads))
			}
		}
		x.loads = append(x.loads, load)
		for _, e := range x.state.Events {
			if e.Stage == shard.Admitted && e.Cut().Overlaps(commitment.Span{From: x.minute(0), Until: x.minute(6)}) {
				x.watch(e)
			}
		}
	}
}

// mayCool reports whether a home is in a cut that counts it, or just after one. Its first turn may be over an hour
// away, so half an hour of that counts with the cut, unless another cut could be what holds it.
func (x *mix) mayCool(i int) bool {
	const firstTurns = 30
	now, slot := x.minute(0), grid.Slot(i)
	after := shard.Notice + firstTurns
	if slices.ContainsFunc(x.state.Events, func(e *shard.Event) bool {
		return e.Stage == shard.Admitted && e.Cut().Has(now) && !e.OnRoll(slot) && x.state.InScope(&e.Order, int32(i/mixHomes))
	}) {
		after = shard.Notice
	}
	counts := func(e *shard.Event) bool { return e.OnRoll(slot) && e.Start < min(e.End, now) && now <= e.End+after }
	return slices.ContainsFunc(x.state.Events, counts) || slices.ContainsFunc(x.forgotten, counts)
}

// watch has the coordinator's rule say whether an event falls short.
func (x *mix) watch(e *shard.Event) {
	b := x.view(owner.Query{Balance: e.Event}).Balance
	drag, _ := b.Drag.Peak()
	task := &control.Task{Order: e.Order, Promised: b.Committed.Over(commitment.Flat(e.Cut(), drag)), Shortfall: x.said[e.Event]}
	if change := coordinator.Assess(x.minute(0), task, b, 0); change != nil {
		x.said[e.Event], x.short[e.Event] = change.Shortfall, x.short[e.Event] || change.Shortfall != nil
	}
}

// checkRolls holds the homes that an event counts to those that it pays, and to their limits.
func (x *mix) checkRolls() {
	var used [mixStreets * mixHomes]int32
	for _, e := range x.state.Events {
		if e.Stage != shard.Admitted || e.Cut().Empty() {
			continue
		}
		rows := x.view(owner.Query{Settlement: e.Event}).Settlement
		for i, h := range x.homes {
			counted := e.OnRoll(grid.Slot(i))
			// A restore may have lost a home's place on the roll. It is then paid only by a ruling.
			earns := func(row schema.Settlement) bool {
				return row.Home == h.id && (counted || row.HeldFor == "" || math.Abs(row.ReductionKWh) > 1e-4)
			}
			if paid := slices.ContainsFunc(rows, earns); paid != counted {
				x.Errorf("rolls: event %d counts %s: %v, and pays it: %v", e.Event, h.id, counted, paid)
				return
			}
			if first := x.state.Event(e.Continues); !counted || e.Shed != "" || first != nil && !first.Cut().Empty() && first.Planned.Has(grid.Slot(i)) {
				continue
			}
			if used[i]++; x.limitedFrom != 0 && e.Event >= max(x.limitedFrom, x.restoredFrom) && used[i] > x.state.Seasons[0].Events {
				x.Errorf("limits: event %d takes %s past its limit", e.Event, h.id)
				return
			}
		}
	}
}

func (x *mix) streetsOf(e *shard.Event) (streets uint) {
	for t := range int32(mixStreets) {
		if x.state.InScope(&e.Order, t) {
			streets |= 1 << t
		}
	}
	return streets
}

// checkPromises holds each event's streets to all that is promised of them alone. Only a shed, a lowered limit or a restore excuses a shortfall, and it must be shown.
func (x *mix) checkPromises(baseline func(minute, street int) float64, fail func(string, ...any)) {
	const chanceKW = 0.6 // of a home
	for _, e := range x.state.Events {
		streets, span := x.streetsOf(e), commitment.Span{From: e.Start + shard.Notice, Until: e.End}
		for _, lost := range x.lost {
			if lost.Overlaps(span) { // its orders were others then
				span.From = lost.Until
			}
		}
		if e.Stage != shard.Admitted || span.Until-span.From < 15 {
			continue
		}
		var promised, drag commitment.Profile
		excused := max(x.limitedFrom, x.restoredFrom) > e.Event
		for _, other := range x.state.Events {
			excused = excused || other.Shed != "" && other.Event > e.Event && other.Start < e.End
			for i := 0; other.Stage == shard.Admitted && x.streetsOf(other)&^streets == 0 && i < len(other.Commitments); i++ {
				if other == e || !x.short[other.Event] {
					promised, drag = promised.Plus(other.Commitments[i].Promised), drag.Plus(other.Commitments[i].Drag)
				}
			}
		}
		var given float64
		for m := span.From - x.began; m < span.Until-x.began; m++ {
			for t := range mixStreets {
				if streets&(1<<t) != 0 {
					given += (baseline(int(m), t) - x.loads[m][t]) / float64(span.Until-span.From)
				}
			}
		}
		owed := admitted(promised, drag, span)
		check := func(what string, given, owed float64) {
			if chance := chanceKW * math.Sqrt(float64(mixHomes*bits.OnesCount(streets))); owed > 0 && given < 0.9*owed-chance && (!excused || !x.short[e.Event]) {
				fail("promise: event %d has %.1f of %.1f kW %s; shown short: %v", e.Event, given, owed, what, x.short[e.Event])
			}
		}
		check("from its streets", given, owed)
		var own, ownDrag commitment.Profile
		for _, c := range e.Commitments {
			own, ownDrag = own.Plus(c.Promised), ownDrag.Plus(c.Drag)
		}
		if x.wasLost(e) {
			continue // some of its report is held
		}
		check("in its report", x.view(owner.Query{Reduction: &owner.ReductionQuery{Event: e.Event}}).Reduction.MeanKW, admitted(own, ownDrag, e.Cut()))
	}
}

// admitted returns the mean kW that an operator is promised for a span.
func admitted(promised, drag commitment.Profile, span commitment.Span) float64 {
	worst, _ := drag.Within(span).Peak()
	return promised.Over(commitment.Flat(span, worst)).Mean(span).KW()
}

func (x *mix) checkAmendment(seed int, fail func(string, ...any)) {
	if x.amended == nil {
		return
	}
	other := newEvenMix(x.TB.(*testing.T), seed)
	other.recalls = true
	if other.play(); x.amended.KW() < 0.9*other.amended.KW()-pump.KW() {
		fail("amendment: the first got %.1f kW, and a cancel and a call %.1f", x.amended.KW(), other.amended.KW())
	}
}
