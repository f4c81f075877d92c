package owner_test

import (
	"math"
	"math/bits"
	"slices"
	"testing"

	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/schema"
)

// pass lets some minutes go by. No home may grow cold but in the cut of an event that counts it.
func (x *mix) pass(minutes int) {
	const waitingForTurn = 0.4 // °C
	for range minutes {
		var load [mixStreets]float64
		for i, h := range x.homes {
			load[i/mixHomes] -= h.drawn * 60 / 1000
		}
		x.run(1)
		for i, h := range x.homes {
			load[i/mixHomes] += h.drawn * 60 / 1000
			if slices.ContainsFunc(x.state.Events, func(e *shard.Event) bool {
				return e.OnRoll(grid.Slot(i)) && e.Start < min(e.End, x.minute(0)) && x.minute(0) <= e.End+shard.Notice
			}) {
				x.coldest[i] = min(x.coldest[i], h.indoor, 20.3)
			} else if h.indoor < x.coldest[i]-waitingForTurn && !x.Failed() {
				x.Errorf("held: %s is down to %.2f °C in minute %d, in no cut that counts it", h.id, h.indoor, len(x.loads))
			}
		}
		x.loads = append(x.loads, load)
		for _, e := range x.state.Events {
			if e.Stage == shard.Admitted && e.Cut().Has(x.minute(5)) {
				b := x.view(owner.Query{Balance: e.Event}).Balance
				drag, _ := b.Drag.Peak()
				b.Committed = b.Committed.Over(commitment.Flat(e.Cut(), drag))
				missing, at := b.Committed.Over(b.Expected.Over(b.ExpectedDrag)).Within(commitment.Span{From: x.minute(3), Until: e.End}).Peak()
				x.short[e.Event] = x.short[e.Event] || !b.Unsure && 100*missing > control.ShortPct*b.Committed.At(at)
			}
		}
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
			if paid := slices.ContainsFunc(rows, func(row schema.Settlement) bool { return row.Home == h.id }); paid != counted {
				x.Errorf("rolls: event %d counts %s: %v, and pays it: %v", e.Event, h.id, counted, paid)
				return
			}
			if first := x.state.Event(e.Continues); !counted || e.Shed != "" || first != nil && !first.Cut().Empty() && first.Planned.Has(grid.Slot(i)) {
				continue
			}
			if used[i]++; x.limitedFrom != 0 && e.Event >= x.limitedFrom && used[i] > x.state.Seasons[0].Events {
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

// checkPromises holds each event's streets to all that is promised of them alone. Only a shed or a lowered limit excuses a shortfall, and it must be shown.
func (x *mix) checkPromises(twin *mix, misreported func(string, ...any)) {
	const meanKW, chanceKW = 0.11 * (21 - outdoor) / 2.5, 0.6 // of a home
	for _, e := range x.state.Events {
		streets, span := x.streetsOf(e), commitment.Span{From: e.Start + shard.Notice, Until: e.End}
		if e.Stage != shard.Admitted || span.Until-span.From < 15 {
			continue
		}
		var promised, drag commitment.Profile
		excused := x.limitedFrom > e.Event
		for _, other := range x.state.Events {
			excused = excused || other.Shed != "" && other.Event > e.Event && other.Start < e.End
			for i := 0; other.Stage == shard.Admitted && x.streetsOf(other)&^streets == 0 && i < len(other.Commitments); i++ {
				if other == e || !x.short[other.Event] {
					promised, drag = promised.Plus(other.Commitments[i].Promised), drag.Plus(other.Commitments[i].Drag)
				}
			}
		}
		// An earlier cut shifts a thermostat's rhythm, so its twin's is no better a baseline than its mean.
		var againstTwins, againstMean float64
		for m := span.From - x.began; m < span.Until-x.began; m++ {
			for t := range mixStreets {
				if streets&(1<<t) != 0 {
					againstTwins, againstMean = againstTwins+twin.loads[m][t]-x.loads[m][t], againstMean+mixHomes*meanKW-x.loads[m][t]
				}
			}
		}
		given, owed := max(againstTwins, againstMean)/float64(span.Until-span.From), admitted(promised, drag, span)
		check := func(fail func(string, ...any), what string, given, owed float64) {
			if chance := chanceKW * math.Sqrt(float64(mixHomes*bits.OnesCount(streets))); owed > 0 && given < 0.9*owed-chance && (!excused || !x.short[e.Event]) {
				fail("promise: event %d has %.1f of %.1f kW %s; shown short: %v", e.Event, given, owed, what, x.short[e.Event])
			}
		}
		check(x.Errorf, "from its streets", given, owed)
		var own, ownDrag commitment.Profile
		for _, c := range e.Commitments {
			own, ownDrag = own.Plus(c.Promised), ownDrag.Plus(c.Drag)
		}
		check(misreported, "in its report", x.view(owner.Query{Reduction: &owner.ReductionQuery{Event: e.Event}}).Reduction.MeanKW, admitted(own, ownDrag, e.Cut()))
	}
}

// admitted returns the mean kW that an operator is promised for a span.
func admitted(promised, drag commitment.Profile, span commitment.Span) float64 {
	worst, _ := drag.Within(span).Peak()
	return promised.Over(commitment.Flat(span, worst)).Mean(span).KW()
}

func (x *mix) checkAmendment(seed int) {
	if x.amended == nil {
		return
	}
	other := newMix(x.TB.(*testing.T), seed)
	other.recalls = true
	if other.play(); x.amended.KW() < 0.9*other.amended.KW()-pump.KW() {
		x.Errorf("amendment: the first got %.1f kW, and a cancel and a call %.1f", x.amended.KW(), other.amended.KW())
	}
}
