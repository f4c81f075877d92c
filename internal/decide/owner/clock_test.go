package owner_test

import (
	"math"
	"strings"
	"testing"

	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/decide/settle"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

func TestARestoreOvertakesOneThatWasMadeOnAClockThatWasAhead(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 20)
	backup := roundTrip(t, r.state)
	r.change(&shard.Restore{Generation: 1000})
	r.run(1)
	r.call(1)
	r.run(20)
	r.restoreTo(backup)
	r.run(2)
	if r.state.Generation != 1001 || r.alarmed("restore_pending", "t0") {
		t.Errorf("the generation is %d", r.state.Generation)
	}
}

func TestNoCallIsBookedBesidePlansOnAnUnprovenTimeUntilADeviceSpeaks(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 20)
	r.call(1)
	r.run(20)
	r.failOver()
	r.owner.SetUnproven(8 * protocol.OneMinute)
	r.owner.SetWary(true)
	order := r.order(2)
	order.Start, order.End = r.minute(240), r.minute(300)
	id := r.send(owner.Request{Reserve: &order})
	if r.settle(); r.replies[id].Err == nil || r.replies[id].Err.Code != schema.Unavailable || r.state.Event(2) != nil {
		t.Errorf("got %+v", r.replies[id].Offer)
	}
	r.run(1)
	r.owner.SetWary(false)
	r.reserve(order)
}

// restartAhead puts the shard under an owner whose clock is ahead, with no device to speak for it. It returns what corrects the clock.
func (r *rig) restartAhead(by protocol.Millis) (correct func()) {
	r.now = r.now.Add(by)
	r.failOver()
	r.owner.SetUnproven(by + 10*protocol.OneMinute)
	r.owner.SetWary(true)
	return func() {
		r.now = r.now.Add(-by)
		r.failOver()
	}
}

func TestOneReportLetsNoWithdrawalBeBookedOnAnUnwitnessedTime(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 20)
	order := r.call(1)
	r.run(20)
	before := r.plansSent()
	r.restartAhead(30 * protocol.OneMinute)
	r.owner.Report(r.now, 0, &protocol.Report{At: r.now.Add(-30 * protocol.OneMinute), Held: r.state.Account(0).Held})
	if r.endCut(order); r.plansSent() != before {
		t.Errorf("%d plans were sent", r.plansSent()-before)
	}
}

func TestAReleaseOnAnUnwitnessedTimeFindsThePlan(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 20)
	r.call(1)
	r.run(20)
	h := r.held()
	correct := r.restartAhead(12 * protocol.Hour)
	r.change(&shard.FreeHome{Home: h.id, Force: true})
	correct()
	r.run(1)
	r.requireUncapped(h)
}

func TestAnExclusionOnAnUnwitnessedTimeIsOutstanding(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 20)
	r.call(1)
	r.run(20)
	h := r.held()
	r.restartAhead(12 * protocol.Hour)
	h.deaf = true
	r.flagMedical(h)
	if got := r.outstanding(schema.OutstandingQuery{Home: h.id}); got.Silent+got.Reachable != 1 {
		t.Errorf("got %+v", got)
	}
}

func TestAMedicalHomeIsFreedThoughTheTimeIsUnsure(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 20)
	r.call(1)
	r.run(20)
	h := r.held()
	r.owner.TrustClock(false)
	r.flagMedical(h)
	r.run(2)
	r.requireUncapped(h)
}

func TestAMedicalHomeIsFreedThoughDoubtedClocksHaveEndedItsPlan(t *testing.T) {
	t.Parallel()
	for name, tc := range map[string]struct{ trusted, markedBefore bool }{
		"unknown time": {}, "unwitnessed time": {trusted: true},
		"marked before an unknown time": {markedBefore: true}, "marked before an unwitnessed time": {trusted: true, markedBefore: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, 1, 20)
			r.call(1)
			r.run(20)
			h := r.held()
			h.deaf = true // the rig's devices would share the wrong clock
			if tc.markedBefore {
				r.owner.TrustClock(false)
				r.flagMedical(h)
			}
			r.restartAhead(72 * protocol.Hour)
			if r.owner.TrustClock(tc.trusted); !tc.markedBefore {
				r.flagMedical(h)
			}
			held := r.state.Account(r.slot(h)).Held
			for range 12 {
				r.now = r.now.Add(10 * protocol.Second)
				r.owner.Report(r.now, r.slot(h), &protocol.Report{Held: held, Indoor: 2000, Setpoint: 2100})
				r.settle()
			}
			if plan := r.state.Account(r.slot(h)).Newest(); plan.End() != 0 || !r.owner.AwaitsLift(r.slot(h)) {
				t.Errorf("the medical home is left with %v", plan)
			}
		})
	}
}

func TestAFirstCallOnAnUnwitnessedTimeIsBookedInEverySection(t *testing.T) {
	t.Parallel()
	r := newRig(t, 2, 20)
	r.restartAhead(0)
	r.run(1)
	order := r.order(1)
	r.stalled = true
	id := r.send(owner.Request{Reserve: &order})
	for len(r.log) > 0 {
		r.commit()
		r.owner.SetWary(true)
		r.settle()
	}
	if reply := r.replies[id]; reply.Err != nil || len(r.state.Event(1).Commitments) != 2 {
		t.Errorf("got %v", reply.Err)
	}
}

// Devices with no clock have vouched for the time, and the others, whose clocks are right, only listen.
func TestPlansOnAnUnprovenTimeKeepTheMinutesThatOnlyTheClocksHaveEnded(t *testing.T) {
	t.Parallel()
	for name, ahead := range map[string]protocol.Millis{"in the cut": 30 * protocol.OneMinute, "in recovery": 75 * protocol.OneMinute, "after the plans": 12 * protocol.Hour} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, 1, 20)
			order := r.call(1)
			r.run(20)
			truth, before := r.now, map[*home]protocol.Plan{}
			r.each(func(h *home) {
				if h.deaf = true; h.heater.Plan() != nil {
					before[h] = *h.heater.Plan()
				}
			})
			r.restartAhead(ahead)
			r.owner.SetWary(false)
			for _, h := range r.homes {
				r.owner.Report(r.now, r.slot(h), &protocol.Report{Held: r.state.Account(r.slot(h)).Held, Indoor: 2000, Setpoint: 2100})
			}
			if r.minute(0) < order.End {
				r.endCut(order)
			} else {
				r.call(2)
			}
			replaced := 0
			for h, old := range before {
				plan := r.state.Account(r.slot(h)).Newest()
				if plan.Version != old.Version {
					replaced++
				}
				if m, differ := plan.Caps.FirstDifference(old.Caps, truth.Minute()); differ && m < r.minute(0) || plan.FloorBelow == 0 {
					t.Errorf("%s held %v, and is sent %v", h.id, &old, plan)
				}
			}
			if replaced == 0 {
				t.Error("no plan was replaced")
			}
		})
	}
}

func TestACancelOnARightTimeThatIsUnprovenIsCarriedOutAsOnAProvenOne(t *testing.T) {
	t.Parallel()
	var drawn [2]float64
	for i, unproven := range []protocol.Millis{0, 3 * protocol.Hour} {
		r := newRig(t, 1, 20)
		r.owner.SetUnproven(unproven)
		order := r.call(1)
		r.run(50)
		medical := r.held()
		r.flagMedical(medical)
		r.endCut(order)
		r.run(2)
		r.requireUncapped(medical)
		r.run(60)
		if got := r.outstanding(schema.OutstandingQuery{}); got.Silent+got.Reachable != 0 {
			t.Errorf("got %+v", got)
		}
		r.each(func(h *home) { drawn[i] += h.drawn })
	}
	if drawn[0] != drawn[1] {
		t.Errorf("the homes drew %g, and on a proven time %g", drawn[1], drawn[0])
	}
}

func TestAReleaseOnAnUnwitnessedTimeIsSettledFromWhenItWasMade(t *testing.T) {
	t.Parallel()
	for _, ahead := range []protocol.Millis{0, 12 * protocol.Hour} {
		r := newRig(t, 1, 20)
		r.call(1)
		r.run(20)
		h := r.held()
		r.now = r.now.Add(15 * protocol.OneMinute) // the outage
		made := r.minute(0)
		correct := r.restartAhead(ahead)
		r.owner.SetUnproven(ahead + protocol.Hour)
		r.change(&shard.FreeHome{Home: h.id, Force: true})
		correct()
		r.settle()
		if entries := r.entries(1, h.id, schema.EntryAction); len(entries) != 1 || ahead == 0 && !entries[0].At.Equal(r.now.Time()) {
			t.Errorf("at %v it is recorded as %+v", r.now.Time(), entries)
		}
		episodes := r.state.Devices[r.slot(h)].Episodes()
		if len(episodes) != 1 || episodes[0].From != made || episodes[0].By != made || episodes[0].Until <= made {
			t.Errorf("%v ahead: it was released in minute %d, and has %+v", ahead.Duration(), made, episodes)
		}
	}
}

func TestAHomeThatIsUnenrolledOnAnUnwitnessedTimeIsSettledUntilThen(t *testing.T) {
	t.Parallel()
	for _, ahead := range []protocol.Millis{0, 12 * protocol.Hour} {
		r := newRig(t, 1, 20)
		r.call(1)
		r.run(20)
		h := r.held()
		slot := r.slot(h)
		r.now = r.now.Add(15 * protocol.OneMinute) // the outage
		correct := r.restartAhead(ahead)
		r.owner.SetUnproven(ahead + protocol.Hour)
		r.change(&shard.Unenrol{Home: h.id})
		correct()
		if r.settle(); r.state.Devices[slot].Retired != r.now {
			t.Errorf("%v ahead: it left at %v, and is settled until %v", ahead.Duration(), r.now.Time(), r.state.Devices[slot].Retired.Time())
		}
	}
}

func TestACancelOnClocksThatWereBehindPaysWhatOneOnTheRightTimeDoes(t *testing.T) {
	t.Parallel()
	paid := func(behind protocol.Minute) (kWh float64) {
		r := newRig(t, 1, 20)
		r.run(60)
		order := r.admit(1, 10, 120, 1000)
		r.run(3)
		cutOff(r.homes, true)
		r.run(47)
		made := r.minute(0)
		order.Revision, order.End, order.Undated = 2, max(order.Start, made-behind), true
		r.owner.TrustClock(false)
		r.change(&shard.Verdict{Stage: shard.Admitted, Order: order})
		r.run(5)
		cutOff(r.homes, false)
		r.run(20)
		r.failOver()
		if order.End, order.Undated = made, false; behind > 0 {
			order.Revision++
		}
		r.change(&shard.Verdict{Stage: shard.Admitted, Order: order})
		r.run(5)
		for _, row := range r.view(owner.Query{Settlement: 1}).Settlement {
			kWh += row.ReductionKWh
		}
		return kWh
	}
	want := paid(0)
	for _, behind := range []protocol.Minute{20, 45} {
		if got := paid(behind); want < 10 || math.Abs(got-want) > 0.02*want {
			t.Errorf("%d minutes behind, homes are paid for %.1f kWh, and on the right time for %.1f", behind, got, want)
		}
	}
}

// trueTimers is a host's timer, which goes on evenly whatever the rig's clock does.
type trueTimers struct {
	*rig
	ahead protocol.Millis
	lost  bool
}

func (t trueTimers) Timer() shard.Timer {
	return shard.Timer{Run: 1, Elapsed: protocol.Millis(t.now.Add(-t.ahead)).Duration()}
}

func (t trueTimers) Age(made shard.Timer) protocol.Millis {
	if t.lost {
		return 0
	}
	return protocol.Millis((t.Timer().Elapsed - made.Elapsed).Milliseconds())
}

func TestAHomeThatLeavesWhileTheTimeIsInDoubtIsPaidAsOnAKnownTime(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	for name, leave := range map[string]func(home string) shard.Change{
		"unenrolled": func(home string) shard.Change { return &shard.Unenrol{Home: home} },
		"released":   func(home string) shard.Change { return &shard.FreeHome{Home: home, Force: true} },
	} {
		// Links are down, and all servers restart, 40 minutes into the cut. Devices return, and the time is found, later.
		paid := func(doubted bool, ahead protocol.Millis, later int, lost bool) (kWh float64) {
			r := newRig(t, 1, 20)
			r.run(60)
			r.admit(1, 10, 120, 1000)
			r.run(20)
			h := r.held()
			cutOff(r.homes, true)
			r.run(30)
			truth := r.now
			correct := r.restartAhead(ahead)
			r.owner.SetUnproven(max(ahead, 0) + protocol.Second)
			r.owner.SetWary(doubted)
			r.owner.SetTimers(trueTimers{r, ahead, false})
			r.change(leave(h.id))
			correct()
			r.owner.TrustClock(!doubted)
			r.run(later)
			cutOff(r.homes, false)
			r.run(2)
			r.owner.TrustClock(true)
			r.owner.SetTimers(trueTimers{r, 0, lost})
			r.run(10)
			if d := r.state.Devices[r.slot(h)]; d.Undated != nil || len(r.state.Undated) > 0 || !lost && d.Retired != 0 && d.Retired != truth {
				t.Errorf("%s at %v, it has %+v", name, truth, d)
			}
			view := r.view(owner.Query{Settlement: 1})
			for _, row := range append(view.Settlement, settle.Join(view.Moved)...) {
				if row.Home == h.id {
					kWh += row.ReductionKWh
				}
			}
			return kWh
		}
		for _, later := range []int{0, 30} {
			want := paid(false, 0, later, false)
			for _, ahead := range []protocol.Millis{-9 * protocol.OneMinute, -45 * protocol.OneMinute, 12 * protocol.Hour} {
				if got := paid(true, ahead, later, false); want < 0.1 || math.Abs(got-want) > 0.03*want {
					t.Errorf("%s on clocks %v ahead, and dated %d minutes later, it is paid %.2f kWh, and on a known time %.2f", name, ahead.Duration(), later, got, want)
				}
			}
			if got := paid(true, -45*protocol.OneMinute, later, true); got < 0.97*want {
				t.Errorf("%s by a timer that is lost, it is paid %.2f kWh, and on a known time %.2f", name, got, want)
			}
		}
	}
}

func TestAnEventThatAForcedGateLostCutsNobodyThoughTheClocksWereAhead(t *testing.T) {
	t.Parallel()
	for _, ahead := range []protocol.Millis{0, protocol.Hour, 12 * protocol.Hour} {
		r := newRig(t, 1, 20)
		r.run(60)
		order := r.admit(1, 30, 120, 1000)
		r.run(3)
		cutOff(r.homes, true)
		correct := r.restartAhead(ahead)
		r.owner.SetWary(false) // with no event on record, nothing waits for witnesses
		r.change(&shard.Overrule{Generation: 1, Torn: true, Forced: true})
		r.change(new(shard.DateDoubt))
		correct()
		cutOff(r.homes, false)
		r.run(50)
		held := 0
		r.each(func(h *home) {
			if plan := h.heater.Plan(); plan != nil && plan.Caps.At(r.minute(0)) == 0 {
				held++
			}
		})
		if end := r.state.Event(1).End; end != order.Start || held > 0 {
			t.Errorf("%v ahead: %d minutes of the cut stand, and %d homes are held", ahead.Duration(), end-order.Start, held)
		}
	}
}

func TestNoImportIsConfirmedWhileTheTimeIsNotKnown(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 4)
	r.run(1)
	history := []grid.History{{Transformer: "t0", Start: r.minute(-120), Interval: 60, Load: []protocol.Watts{20_000}}}
	for _, request := range []owner.Request{{History: history}, {Houses: []grid.Street{{Transformer: "t0"}}}} {
		r.owner.TrustClock(false)
		id := r.send(request)
		if r.settle(); r.replies[id].Err == nil || r.replies[id].Err.Code != schema.Unavailable {
			t.Errorf("the answer is %+v", r.replies[id])
		}
		r.owner.TrustClock(true)
		r.ask(request)
	}
}

func TestAnImportOutlastsAWrongTimeThatNothingVetoed(t *testing.T) {
	t.Parallel()
	peakAfter := func(ahead protocol.Millis, minutes int) float64 {
		r := newRig(t, 1, 4)
		r.setLimit(100_000)
		r.run(20)
		history := grid.History{Transformer: "t0", Start: r.minute(-73*60) / 60 * 60, Interval: 60}
		for hour := range protocol.Watts(72) {
			history.Load = append(history.Load, 70_000+hour*7%24*200)
		}
		correct := r.restartAhead(ahead)
		r.owner.SetWary(false)
		r.ask(owner.Request{History: []grid.History{history}})
		r.run(minutes)
		correct()
		r.run(25)
		r.failOver()
		r.run(2)
		peak := r.view(owner.Query{Transformers: &schema.TransformerQuery{}}).Transformers[0].PeakKW
		if r.run(minutes); len(r.state.Lessons) > 0 {
			t.Error("the import is still kept, though the proven time has outlasted the wrong one")
		}
		return peak
	}
	for ahead, minutes := range map[protocol.Millis]int{5 * protocol.Hour: 6 * 60, -5 * protocol.Hour: 12} {
		if got, want := peakAfter(ahead, minutes), peakAfter(0, minutes); got < 0.95*want || want < 65 {
			t.Errorf("the forecast peak is %.1f kW after a time %v ahead, and %.1f kW with no wrong time", got, ahead.Duration(), want)
		}
	}
}

func TestAnImportThatCannotBeKeptIsNotConfirmedAndThenReplaced(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 4)
	r.setLimit(100_000)
	r.run(20)
	start := r.minute(-80*60) / 60 * 60
	history := func(load protocol.Watts) owner.Request {
		h := grid.History{Transformer: "t0", Start: start, Interval: 60}
		for hour := range protocol.Watts(72) {
			h.Load = append(h.Load, load+hour*7%24*200)
		}
		return owner.Request{History: []grid.History{h}}
	}
	correct := r.restartAhead(-5 * protocol.Hour)
	r.owner.SetWary(false)
	first := history(40_000)
	first.History = append(first.History, grid.History{Transformer: strings.Repeat("x", 16<<20-400), Start: start, Interval: 60})
	r.ask(first)
	confirmed := r.replies[r.send(history(70_000))].Err == nil
	r.run(5)
	correct()
	if r.run(25); !confirmed {
		r.ask(history(70_000))
	}
	r.run(2)
	if peak := r.view(owner.Query{Transformers: &schema.TransformerQuery{}}).Transformers[0].PeakKW; peak < 65 {
		t.Errorf("a correction to 70 kW was confirmed, but the forecast peak is %.1f", peak)
	}
}
