package owner_test

import (
	"fmt"
	"slices"
	"testing"

	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// Lost plans count at rated power throughout, so the ledger has no room for a home whose own plan it knows.
func TestAnExcludedHomeIsLetGoAmongLostPlans(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 20)
	r.each(func(h *home) { h.keepsPlanToItself = true })
	first := r.order(1)
	first.AskPerHome /= 2
	r.reserve(first)
	r.change(&shard.Verdict{Stage: shard.Admitted, Order: first})
	r.run(15)
	known, backup := r.held(), roundTrip(t, r.state)
	known.deaf = true
	r.call(2)
	r.run(15)
	r.restoreTo(backup)
	known.deaf = false
	if r.run(2); !r.alarmed("restore_pending", "t0") || known.heldOff(r.minute(10), r.minute(600)) == 0 {
		t.Fatal("want a home that is still to be held, among lost plans")
	}
	r.edit(known, func(row *grid.Home) { row.Medical = true })
	if r.run(5); known.heldOff(r.minute(0), r.minute(600)) > 0 || len(r.refused) > 0 {
		t.Errorf("the medical home holds %v, and the ledger refused %v", known.heater.Plan(), r.refused)
	}
}

// cancelAmongLostPlans restores a backup that has no plans, some minutes into a cut of two hours, and cancels the cut.
func cancelAmongLostPlans(t *testing.T, limit protocol.Watts, into int, deaf bool) *rig {
	r := newRig(t, 1, 20)
	r.setLimit(limit)
	r.run(120)
	order := r.order(1)
	order.End = order.Start + 120
	r.reserve(order)
	backup, admit := roundTrip(t, r.state), &shard.Verdict{Stage: shard.Admitted, Order: order}
	r.change(admit)
	r.run(10 + into)
	r.each(func(h *home) { h.keepsPlanToItself, h.deaf = true, deaf })
	r.restoreTo(backup)
	r.change(admit)
	r.run(2)
	r.endCut(order)
	return r
}

// The turns in lost plans were fitted beside their neighbours being off, and may begin long after a neighbour is lifted.
func TestACancelAmongLostPlansAddsNoOverload(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	const otherLoad, night = 30_000, 13 * 60
	for _, limit := range []protocol.Watts{100_000, 72_000, 66_000} {
		for _, into := range []int{15, 60, 100} {
			t.Run(fmt.Sprint(limit, " after ", into), func(t *testing.T) {
				t.Parallel()
				leftAlone := otherLoad + cancelAmongLostPlans(t, limit, into, true).peakQuarterHour(night)
				r := cancelAmongLostPlans(t, limit, into, false)
				peak := otherLoad + r.peakQuarterHour(night)
				if peak > max(limit, leftAlone) {
					t.Errorf("it carried %d W, and %d W with the lost plans left alone", peak, leftAlone)
				}
				r.each(func(h *home) {
					if h.heldOff(r.minute(0), r.minute(protocol.Horizon)) > 0 {
						t.Errorf("%s still holds %v", h.id, h.heater.Plan())
					}
				})
			})
		}
	}
}

func TestACancelLiftsLostPlansWhereTheWorstCaseFits(t *testing.T) {
	t.Parallel()
	r := cancelAmongLostPlans(t, 100_000, 15, false)
	r.run(60)
	r.each(func(h *home) {
		if h.heldOff(r.minute(0), r.minute(600)) > 0 {
			t.Errorf("%s still holds %v", h.id, h.heater.Plan())
		}
	})
}

func TestALostCutThatIsStillToComeStands(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 20)
	r.run(2)
	backup := roundTrip(t, r.state)
	order := r.admit(1, 240, 60, 1000)
	r.run(3)
	before := r.homes[slices.IndexFunc(r.homes, func(h *home) bool { return h.heldOff(order.Start, order.End) > 0 })]
	r.restoreTo(backup)
	if r.run(8); before.heldOff(order.Start, order.End) == 0 || r.alarmed("restore_pending", "t0") {
		t.Errorf("it holds %v", before.heater.Plan())
	}
}

func TestALostPlanIsNoPartOfALaterEventThatHasItsID(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 20)
	r.run(2)
	backup := roundTrip(t, r.state)
	r.admit(1, 14, 60, 1000)
	r.run(3)
	r.each(func(h *home) { h.mute, h.deaf = true, true })
	r.restoreTo(backup)
	later := r.order(1)
	later.Start, later.End, later.Generation = r.minute(600), r.minute(640), r.state.Generation
	r.change(&shard.Freeze{Frozen: true})
	r.change(&shard.Verdict{Stage: shard.Admitted, Order: later})
	r.each(func(h *home) { h.mute, h.deaf = false, false })
	r.run(5)
	for slot := range grid.Slot(len(r.homes)) {
		if r.state.Event(1).Armed.Has(slot) || r.state.Devices[slot].UnsureUntil != 0 {
			t.Fatalf("device %d counts as armed for it, or has not sent its plan back", slot)
		}
	}
}

func TestALostPlanIsNotCreditedToAnEventThatWasCancelled(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 20)
	r.run(2)
	order := r.admit(1, 30, 60, 1000)
	r.run(3)
	order.End, order.Revision = order.Start, order.Revision+1
	r.change(&shard.Verdict{Stage: shard.Admitted, Order: order})
	r.run(5)
	backup := roundTrip(t, r.state)
	r.admit(2, 14, 60, 1000)
	r.run(3)
	r.restoreTo(backup)
	for i, h := range r.homes {
		if events := r.state.EventsOf(grid.Slot(i), h.heater.Held()); len(events) > 0 && slices.Contains(h.heater.Plan().Events, 2) {
			t.Fatalf("an override of %s would be filed under %v", h.id, events)
		}
	}
}

func TestTwoDevicesOfALaterGenerationCanStillBeFreed(t *testing.T) {
	t.Parallel()
	for _, sendsBack := range []bool{true, false} {
		r := newRig(t, 1, 20)
		r.run(2)
		backup, ahead := roundTrip(t, r.state), r.homes[:2]
		r.change(&shard.Restore{Generation: 1000})
		r.run(2)
		r.each(func(h *home) { h.deaf, h.keepsPlanToItself = !slices.Contains(ahead, h), !sendsBack })
		r.call(1)
		r.run(15)
		r.restoreTo(backup)
		r.each(func(h *home) { h.deaf = false })
		for _, h := range ahead {
			if h.heldOff(r.minute(0), r.minute(600)) == 0 {
				t.Fatalf("%s has no plan to be freed from", h.id)
			}
			r.edit(h, func(row *grid.Home) { row.Medical = true })
		}
		r.run(10)
		for _, h := range ahead {
			if h.heldOff(r.minute(0), r.minute(600)) > 0 || r.alarmed("restore_pending", "t0") || r.state.Generation >= 1000 {
				t.Errorf("%s holds %v, in generation %d of the shard", h.id, h.heater.Plan(), r.state.Generation)
			}
		}
	}
}

func TestASuspendedPlanIsNotSentToADeviceThatNeverHadIt(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 20)
	r.run(2)
	r.each(func(h *home) { h.deaf = true })
	order := r.admit(1, 30, 60, 1000)
	r.run(1)
	order.End, order.Revision = order.Start, order.Revision+1
	r.change(&shard.Overrule{Generation: 1, Verdicts: []shard.Verdict{{Order: order, Stage: shard.Admitted}}})
	r.each(func(h *home) { h.deaf, h.mute = false, true })
	r.failOver()
	r.run(3)
	for _, h := range r.homes {
		if held := h.heater.Held(); held != 0 && held.Generation() == 0 {
			t.Fatalf("%s was given %v", h.id, h.heater.Plan())
		}
	}
	r.each(func(h *home) { h.mute = false })
	if r.run(5); r.outstanding(schema.OutstandingQuery{}) != (schema.Outstanding{}) {
		t.Errorf("%+v is outstanding", r.outstanding(schema.OutstandingQuery{}))
	}
}

func TestADeviceThatSendsBackALaterPlanMayStillOweForAnEarlierOne(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 20)
	r.run(2)
	backup := roundTrip(t, r.state)
	r.change(&shard.Restore{Generation: 1}) // its plans do not follow on from the backup's, so others may have been lost between
	r.run(2)
	r.admit(1, 240, 60, 1000)
	r.run(3)
	r.restoreTo(backup)
	r.change(&shard.Restore{Generation: 2})
	r.run(2)
	recovered := 0
	for slot := range grid.Slot(len(r.homes)) {
		if account := r.state.Account(slot); account.Held != 0 {
			if recovered++; account.Owes(r.minute(0)) == 0 {
				t.Fatalf("device %d is charged no catching up", slot)
			}
		}
	}
	if recovered == 0 {
		t.Error("no plan came back")
	}
}

func TestAfterAForcedGateASilentDeviceKeepsOnlyItselfOut(t *testing.T) {
	t.Parallel()
	for name, overrules := range map[string][]shard.Overrule{
		"forced":                {{Generation: 1, Torn: true, Forced: true}},
		"restored":              {{Generation: 1}},
		"restored, then forced": {{Generation: 1}, {Generation: 2, Torn: true, Forced: true}},
		"forced, then restored": {{Generation: 1, Torn: true, Forced: true}, {Generation: 2}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, 1, 20)
			silent := r.homes[19]
			silent.deaf, silent.mute = true, true
			for _, overrule := range overrules {
				r.change(&overrule)
			}
			r.run(3)
			order := r.order(1)
			offer := r.ask(owner.Request{Reserve: &order}).Offer
			r.change(&shard.Verdict{Stage: shard.Admitted, Order: order})
			r.run(20)
			if name != "forced" {
				if offer.Firm > 0 || r.armed() > 0 {
					t.Errorf("%d W were offered, and %d homes armed", offer.Firm, r.armed())
				}
				return
			}
			if offer.Firm < 15_000 || r.armed() != 19 || len(r.refused) > 0 || len(r.sent[silent.device]) > 0 {
				t.Errorf("%d W were offered, %d homes armed, and %v refused", offer.Firm, r.armed(), r.refused)
			}
		})
	}
}

// The silent device may hold a lost plan with a turn in any minute.
func TestACutBesideADoubtedDeviceLeavesRoomForAllOfIt(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 20)
	row := r.state.Transformers[0].Transformer
	row.Limit = 75_000
	r.change(&shard.Enrol{Fleet: grid.Fleet{Transformers: []grid.Transformer{row}}})
	for _, h := range r.homes[17:] {
		h.deaf, h.mute = true, true
	}
	r.change(&shard.Overrule{Generation: 1, Torn: true, Forced: true})
	r.run(3)
	order := r.call(1)
	r.run(75)
	room, most := &r.state.Transformers[0].Ledger.Headroom, protocol.Watts(0)
	for m := max(order.End, r.minute(0)); m < order.End+240; m++ {
		var turns protocol.Watts
		for _, h := range r.homes[:17] {
			if plan := h.heater.Plan(); plan != nil && plan.Caps.At(m) != protocol.Free {
				turns += plan.Caps.At(m)
			}
		}
		if most = max(most, turns); turns > 0 && turns+3*pump > room.Available(m) {
			t.Fatalf("minute %d has %d W of turns, in a headroom of %d W", m, turns, room.Available(m))
		}
	}
	if most == 0 {
		t.Error("no home has a turn")
	}
}

func TestASuspendedPlanIsNotSentToADeviceThatHoldsAnEarlierOne(t *testing.T) {
	t.Parallel()
	for _, limit := range []protocol.Watts{100_000, 72_000, 68_000} {
		for _, away := range []int{1, 100} {
			t.Run(fmt.Sprint(limit, " ", away), func(t *testing.T) {
				t.Parallel()
				r := newRig(t, 1, 20)
				r.setLimit(limit)
				r.run(120)
				first := r.admit(1, 260, 60, 500)
				r.run(1)
				r.each(func(h *home) { h.deaf = true })
				second := r.admit(2, 320, 60, 500)
				r.run(1)
				var suspended []shard.Verdict
				for _, order := range []shard.Order{first, second} {
					order.End, order.Revision = order.Start, order.Revision+1
					suspended = append(suspended, shard.Verdict{Order: order, Stage: shard.Admitted})
				}
				cutOff(r.homes, true)
				r.change(&shard.Overrule{Generation: 1, Verdicts: suspended})
				clear(r.sent)
				r.failOver()
				adoptable := func(p *protocol.Plan) bool {
					return p.Version.Generation() == 0 && p.CutEnd > first.End && p.AdoptBy > r.minute(0)
				}
				for minute := range away + 10 {
					cutOff(r.homes, minute < away)
					r.run(1)
					for device, plans := range r.sent {
						if slices.ContainsFunc(plans, adoptable) {
							t.Fatalf("%s was sent a plan for the second event", device)
						}
					}
				}
				if left := r.outstanding(schema.OutstandingQuery{}); left != (schema.Outstanding{}) || len(r.refused) > 0 {
					t.Errorf("%+v is outstanding, and the ledger refused %v", left, r.refused)
				}
			})
		}
	}
}

func TestACutThatPassedBeforeARestoredClusterRanIsSettled(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 20)
	r.run(60)
	order := r.admit(1, 10, 120, 1000)
	r.run(3)
	cutOff(r.homes, true)
	backup := roundTrip(r, r.follower)
	r.run(47)
	suspended := shard.Verdict{Order: order, Stage: shard.Admitted}
	suspended.Order.End, suspended.Order.Revision = order.Start, order.Revision+1
	backup.Apply(&shard.Command{At: backup.Clock, Change: &shard.Overrule{Generation: 1, Verdicts: []shard.Verdict{suspended}, Undated: []protocol.EventID{1}}}, 0, 0)
	r.state, r.follower = backup, backup
	r.failOver()
	r.owner.TrustClock(false)
	cutOff(r.homes, false)
	r.run(3)
	suspended.Order.End = r.minute(0)
	r.owner.TrustClock(true)
	r.change(&shard.DateDoubt{Suspended: []shard.Verdict{suspended}})
	r.run(5)
	var paid float64
	for _, row := range r.view(owner.Query{Settlement: 1}).Settlement {
		paid += row.ReductionKWh
	}
	if paid < 10 {
		t.Errorf("twenty homes gave 1 kW each for 40 minutes, and are paid for %.1f kWh", paid)
	}
}

func TestACallBesideLostPlansSaysThatItWaitsForThem(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 20)
	r.run(60)
	order := r.admit(1, 10, 120, 1000)
	r.run(3)
	cutOff(r.homes, true)
	r.change(&shard.Overrule{Generation: 1})
	order.Event, order.Generation = 1001, 1
	offer := r.ask(owner.Request{Reserve: &order}).Offer
	if limits := r.state.Event(1001).Commitments[0].Limits; offer.Firm != 0 || len(limits) != 1 || limits[0].Reason != "restore_pending" {
		t.Errorf("%d W are offered, because of %+v", offer.Firm, limits)
	}
}

func TestASilentDeviceInDoubtCanBeReleasedThoughNoPlanOfItsIsKnown(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 2)
	cutOff(r.homes, true)
	r.change(&shard.Overrule{Generation: 1, Torn: true, Forced: true})
	r.change(new(shard.DateDoubt))
	r.run(30)
	if reply := r.change(&shard.FreeHome{Home: r.homes[0].id, Force: true}); reply.Err != nil || r.state.Account(0).Issued.Generation() != 1 {
		t.Errorf("it has no plan that lifts a lost one: %v", reply.Err)
	}
}
