package owner_test

import (
	"slices"
	"testing"

	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/model/protection"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/internal/verify/knownbug"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// Twenty heat pumps draw 27 kW on average, and 60 kW at most.
const streetOther, streetLimit protocol.Watts = 16_000, 54_000

// newTightStreet has thermostats that are all in step, so that with no plans they pass its limit in every cycle.
func newTightStreet(t *testing.T) *rig {
	r := newRig(t, 1, 20)
	r.each(func(h *home) { h.indoor, h.heater.Thermostat.Calling = 21.2+0.2*r.random.Float64(), false })
	r.setLimit(streetLimit)
	r.metered(45, streetOther)
	return r
}

func (r *rig) protect(orders ...protection.Order) {
	r.change(&shard.Update{Version: r.state.SettingsVersion + 1, Overruled: r.state.Overruled, Settings: &shard.Settings{Freeze: shard.Freeze{Frozen: r.state.Frozen}, Protections: orders, Budgets: budgetsOf(orders...)}})
}

func (r *rig) standingOrder() protection.Order {
	return protection.Order{ID: 1, From: r.minute(0), Until: protection.Standing}
}

// keepsLimit lets some minutes pass, and demands that the limit held and nobody was cold.
func (r *rig) keepsLimit(minutes int) {
	r.Helper()
	if night := r.metered(minutes, streetOther); night.peak > streetLimit || night.coldest < 20.1 || len(r.refused) > 0 {
		r.Errorf("the load reached %d W of %d, a home fell to %.2f °C, and the ledger refused %v", night.peak, streetLimit, night.coldest, r.refused)
	}
}

// planEnds lists when the plans end that homes now follow.
func (r *rig) planEnds() (ends []protocol.Minute) {
	r.each(func(h *home) {
		if plan := h.heater.Plan(); plan != nil && plan.End() > r.minute(0) {
			ends = append(ends, plan.End())
		}
	})
	slices.Sort(ends)
	return ends
}

func TestProtectionKeepsALimitThatThermostatsWouldPassThroughNewOwners(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	if night := newTightStreet(t).metered(240, streetOther); night.peak <= streetLimit {
		t.Fatalf("with no order the load reached only %d W", night.peak)
	}
	r := newTightStreet(t)
	r.protect(r.standingOrder())
	const hours = 30 // longer than any one plan
	for range hours / 6 {
		r.keepsLimit(6 * 60)
		r.failOver()
	}
	if sent := r.plansSent(); sent > hours*len(r.homes) {
		t.Errorf("%d homes were sent %d plans in %d hours", len(r.homes), sent, hours)
	}
	for _, a := range r.state.Transformers[0].Ledger.Accounts {
		if len(a.Plans) > 1 {
			t.Errorf("the ledger keeps %d plans of one device", len(a.Plans))
		}
	}
	r.checkHeadroom()
	r.checkReplicas()
}

func TestProtectionHoldsNobodyWhereItIsNotNeededOrNotOrdered(t *testing.T) {
	t.Parallel()
	r := newRig(t, 2, 20)
	r.setLimit(streetLimit)
	order := r.standingOrder()
	order.Scope.Transformers = []string{"t1"}
	r.protect(order)
	if r.metered(60, streetOther); r.plansSent() > 0 {
		t.Errorf("%d plans were sent", r.plansSent())
	}
}

func TestAnEndedOrderLetsHomesGoOneAtATimeEvenInAFreeze(t *testing.T) {
	t.Parallel()
	for _, frozen := range []bool{false, true} {
		r := newTightStreet(t)
		r.protect(r.standingOrder())
		r.keepsLimit(90)
		if frozen {
			r.freeze()
		}
		r.keepsLimit(30)
		r.protect()
		r.metered(10, streetOther)
		if ends := r.planEnds(); len(ends) < 15 || len(slices.Compact(slices.Clone(ends))) < len(ends)*2/3 || ends[len(ends)-1] > r.minute(150) {
			t.Errorf("frozen %t: at %d, plans end at %v", frozen, r.minute(0), ends)
		}
		if r.metered(160, streetOther); len(r.planEnds()) > 0 || len(r.refused) > 0 {
			t.Errorf("frozen %t: %d homes are still held, and the ledger refused %v", frozen, len(r.planEnds()), r.refused)
		}
	}
}

func TestAnEndedOrderLeavesNoCapsToFollowAnOverride(t *testing.T) {
	t.Parallel()
	r := newTightStreet(t)
	r.protect(r.standingOrder())
	r.keepsLimit(90)
	r.homes[19].heater.Override(r.timer(), 0)
	r.metered(5, streetOther)
	r.protect()
	r.metered(10, streetOther)
	if plan := r.homes[19].heater.Plan(); plan != nil && plan.End() > r.minute(0) || len(r.refused) > 0 {
		t.Errorf("it holds %v, and the ledger refused %v", plan, r.refused)
	}
}

func TestATimedOrderHoldsNobodyBeforeItsStartAndEndsByItself(t *testing.T) {
	t.Parallel()
	r := newTightStreet(t)
	order := protection.Order{ID: 1, From: r.minute(30), Until: r.minute(210)}
	r.protect(order)
	if r.metered(20, streetOther); r.minutesHeld(r.minute(0), order.From) > 0 {
		t.Error("homes are held before the order starts")
	}
	r.keepsLimit(190)
	if r.metered(11*60, streetOther); len(r.planEnds()) > 0 {
		t.Errorf("plans end at %v, long after %d", r.planEnds(), order.Until)
	}
}

func TestAFreezeStopsNewProtectionAndItGoesOnAfterwards(t *testing.T) {
	t.Parallel()
	r := newTightStreet(t)
	r.freeze()
	r.protect(r.standingOrder())
	if r.metered(20, streetOther); r.plansSent() > 0 {
		t.Errorf("%d plans were sent in a freeze", r.plansSent())
	}
	r.change(&shard.Freeze{})
	r.metered(3, streetOther)
	r.keepsLimit(180)
}

func TestProtectionLastsThroughALongFreeze(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	r := newTightStreet(t)
	r.protect(r.standingOrder())
	r.keepsLimit(90)
	r.freeze()
	if night := r.metered(8*60, streetOther); night.peak > streetLimit || len(night.atFloor) > 0 {
		t.Errorf("the load reached %d W, and a home fell to %.2f °C", night.peak, night.coldest)
	}
	peak := r.metered(40*60, streetOther).peak
	knownbug.Expect(t, "protection_pauses_in_a_freeze", peak > streetLimit, "in the next 40 hours the load reached %d W of %d", peak, streetLimit)
}

func TestProtectionGoesOnAfterARestoreThatLostItsPlans(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	r := newTightStreet(t)
	r.freeze()
	r.protect(r.standingOrder())
	backup := roundTrip(t, r.state)
	r.change(&shard.Freeze{})
	r.keepsLimit(90)
	r.restoreTo(backup)
	r.change(&shard.Freeze{})
	r.keepsLimit(22 * 60)
}

func TestExclusionsAndOverridesComeBeforeProtection(t *testing.T) {
	t.Parallel()
	r := newTightStreet(t)
	medical, optedOut, later, overriding := r.homes[0], r.homes[1], r.homes[2], r.homes[3]
	r.flagMedical(medical)
	optOut := grid.Span{From: r.minute(200), Until: r.minute(400)}
	r.edit(optedOut, func(row *grid.Home) { row.OptOuts = grid.Spans{optOut} })
	r.protect(r.standingOrder())
	r.keepsLimit(60)
	if len(r.sent[medical.device]) > 0 || optedOut.heldOff(optOut.From, optOut.Until) > 0 || later.heldOff(r.minute(0), r.minute(300)) == 0 {
		t.Fatalf("the homes hold %v, %v and %v", medical.heater.Plan(), optedOut.heater.Plan(), later.heater.Plan())
	}
	r.flagMedical(later)
	overriding.heater.Override(r.timer(), 0)
	r.metered(5, streetOther)
	r.requireUncapped(later)
	for range 8 {
		if r.keepsLimit(30); overriding.heater.Mode() == protocol.ModePlan || optOut.From <= r.minute(0) && optedOut.heater.Mode() == protocol.ModePlan {
			t.Fatal("a home is held against its resident's word")
		}
	}
}

func TestAnEventRunsOnTopOfProtectionAndRecoversUnderIt(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	const limit = 62_000 // with no history, a tighter street is not known to have room to recover
	r := newTightStreet(t)
	r.setLimit(limit)
	r.protect(r.standingOrder())
	if r.metered(120, streetOther); len(r.planEnds()) < len(r.homes) {
		t.Fatal("homes are not taking turns")
	}
	order := r.order(1)
	promised := r.reserve(order).Firm
	r.change(&shard.Verdict{Stage: shard.Admitted, Order: order})
	r.metered(10, streetOther)
	const usual = 20 * 1360
	if night := r.metered(60, streetOther); promised < 10_000 || night.peak > streetOther+usual-protocol.Watts(promised) {
		t.Errorf("%d W were promised, and the load reached %d W", promised, night.peak)
	}
	if night := r.metered(16*60, streetOther); night.peak > limit || len(r.refused) > 0 {
		t.Errorf("afterwards the load reached %d W, and the ledger refused %v", night.peak, r.refused)
	}
}

func TestTonightsListSaysWhatProtectionWouldSaveAndBooksNothing(t *testing.T) {
	t.Parallel()
	for limit, want := range map[protocol.Watts]schema.Remedy{58_000: schema.RemedySaved, 30_000: schema.RemedyBeyond} {
		r := newRig(t, 1, 20)
		r.setLimit(limit)
		r.metered(45, streetOther)
		got := r.view(owner.Query{Overloads: &owner.OverloadQuery{Order: r.standingOrder(), Limit: 10}}).Overloads
		if got.Transformers != 1 || got.Likely != 1 || len(got.List) != 1 || r.plansSent() > 0 {
			t.Fatalf("under %d W the list is %+v", limit, got)
		}
		if row := got.List[0]; row.Transformer != "t0" || row.Remedy != want || row.PeakKW <= row.LimitKW || row.Protected {
			t.Errorf("under %d W the row is %+v, want %s", limit, row, want)
		}
	}
}

func TestTheOperatorIsToldOnlyWhereProtectionCannotKeepALimit(t *testing.T) {
	t.Parallel()
	r := newTightStreet(t)
	r.protect(r.standingOrder())
	if r.metered(20, streetOther); r.alarmed("beyond_protection", "t0") {
		t.Error("a street that turns can save has an alarm")
	}
	r.setLimit(38_000)
	night := r.metered(8*60, streetOther)
	if !r.alarmed("beyond_protection", "t0") || r.alarmed("over_without_event", "t0") || night.coldest < 19.5 || len(night.atFloor) > 0 {
		t.Errorf("a home fell to %.2f °C, and the alarm says %q", night.coldest, r.alarmSays("beyond_protection"))
	}
	r.protect()
	if r.metered(2, streetOther); r.alarmed("beyond_protection", "t0") || !r.alarmed("over_without_event", "t0") {
		t.Error("the alarm outlasts the order")
	}
}
