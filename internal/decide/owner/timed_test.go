package owner_test

import (
	"testing"

	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
)

// newHeldStreet has ten homes a quarter of an hour into timed holds. Those of the first few last four hours.
// The rest end together with the cut, which leaves the transformer at risk then.
func newHeldStreet(t *testing.T, long int, edits ...func(*grid.Fleet)) *rig {
	r := newSilentRig(t, 1, 10, edits...)
	r.run(2)
	order := r.order(1)
	order.End += 60
	r.reserve(order)
	r.change(&shard.Verdict{Stage: shard.Admitted, Order: order})
	r.change(&shard.Freeze{Frozen: true})
	for i, h := range r.homes {
		hold := protocol.Hold{From: order.Start, Until: order.End + protocol.EarlyRise, Offset: 190}
		if i < long {
			hold.Until = order.Start + 240
		}
		plan := &protocol.Plan{
			Version: r.state.NextVersion(r.state.Account(r.slot(h))), Events: []protocol.EventID{1}, AdoptBy: hold.From, CutEnd: order.End,
			Restart: hold.Until - protocol.EarlyRise, FloorBelow: 250, Hold: hold, Caps: hold.Caps(pump, hold.Until+40),
		}
		for _, s := range []*shard.State{r.state, r.follower} {
			s.Account(r.slot(h)).Add(plan, r.minute(0), false)
		}
		h.heater.Receive(r.timer(), &protocol.Downlink{Plan: plan})
	}
	row := r.state.Transformers[0].Transformer
	row.Limit = 24_000
	r.run(1)
	r.change(&shard.Enrol{Fleet: grid.Fleet{Transformers: []grid.Transformer{row}}})
	r.run(24)
	if n := r.withHolds(r.homes...); n != len(r.homes) {
		t.Fatalf("only %d homes have holds", n)
	}
	return r
}

func (r *rig) withHolds(homes ...*home) (n int) {
	for _, h := range homes {
		if plan := h.heater.Plan(); plan != nil && plan.Hold.Until > r.minute(0) {
			n++
		}
	}
	return n
}

// expectRemoved requires that a home was sent a plan with no hold, and with the time that a bridge needs for a write.
func (r *rig) expectRemoved(h *home, since protocol.Minute) {
	r.Helper()
	if sent := r.sent[h.device]; r.withHolds(h) > 0 || sent[len(sent)-1].AdoptBy < since+2*protocol.WriteTime {
		r.Errorf("%s holds %+v", h.id, h.heater.Plan())
	}
}

func TestATimedHoldThatWouldPassATightenedFloorIsRemovedAtOnce(t *testing.T) {
	t.Parallel()
	r := newHeldStreet(t, 2)
	since := r.minute(0)
	r.edit(r.homes[0], func(row *grid.Home) { row.FloorBelow = 100 })
	r.edit(r.homes[1], func(row *grid.Home) { row.FloorBelow = 240 })
	r.run(1)
	r.expectRemoved(r.homes[0], since)
	if r.run(5); r.withHolds(r.homes[1:]...) != 9 {
		t.Error("a hold that keeps to its floor was removed")
	}
	r.checkReplicas()
}

func (r *rig) optOut(homes ...*home) {
	for _, h := range homes {
		r.edit(h, func(row *grid.Home) { row.OptOuts = grid.Spans{{From: r.minute(0), Until: r.minute(600)}} })
	}
}

func TestAnOptOutEndsATimedHoldThoughLaterRestartsAreAtRisk(t *testing.T) {
	t.Parallel()
	r := newHeldStreet(t, 1)
	since := r.minute(0)
	r.optOut(r.homes[0])
	r.run(4)
	r.expectRemoved(r.homes[0], since)
	r.checkReplicas()
}

func TestOptOutsEndTimedHoldsOnlyAsThereIsRoomToCatchUp(t *testing.T) {
	t.Parallel()
	r := newHeldStreet(t, 10)
	r.optOut(r.homes...)
	r.run(25)
	var load protocol.Watts
	if r.each(func(h *home) { load += h.power }); load == 0 || load > 24_000 {
		t.Errorf("they draw %d W, and %d have holds", load, r.withHolds(r.homes...))
	}
}

// peakOver returns the most that the homes draw together in the next minutes.
func (r *rig) peakOver(minutes int) (peak protocol.Watts) {
	for range minutes {
		var load protocol.Watts
		r.run(1)
		r.each(func(h *home) { load += h.power })
		peak = max(peak, load)
	}
	return peak
}

func TestOptOutsFromLongTimedHoldsWaitUntilEarlierOnesHaveCaughtUp(t *testing.T) {
	t.Parallel()
	r := newHeldStreet(t, 10)
	r.run(60)
	r.optOut(r.homes...)
	if peak := r.peakOver(110); peak > 24_000 || r.withHolds(r.homes...) > 7 {
		t.Errorf("they drew up to %d W, and %d have holds", peak, r.withHolds(r.homes...))
	}
	r.checkReplicas()
}

func TestAReleaseCannotTakeTheRoomOfTimedRestarts(t *testing.T) {
	t.Parallel()
	r := newHeldStreet(t, 6)
	const limit, other = 42_000, 15_000 // with no meter, that much other load is guessed
	r.setLimit(limit)
	r.run(int(r.state.Event(1).End - 5 - r.minute(0)))
	var refused []*home
	for _, h := range r.homes[:6] {
		if r.replies[r.send(owner.Request{Change: &shard.FreeHome{Home: h.id}})].Err != nil {
			refused = append(refused, h)
		}
	}
	if peak := r.peakOver(45); peak > limit-other || len(refused) == 0 || len(refused) == 6 {
		t.Fatalf("they drew up to %d W, and %d releases were refused", peak, len(refused))
	}
	r.change(&shard.FreeHome{Home: refused[0].id, Force: true})
	if r.run(1); r.withHolds(refused[0]) > 0 {
		t.Error("a forced release left its hold")
	}
	r.checkReplicas()
}

func TestAnOverrideFreesTheHomesOtherTimedThermostatThoughLaterRestartsAreAtRisk(t *testing.T) {
	t.Parallel()
	r := newHeldStreet(t, 2, func(fleet *grid.Fleet) { fleet.Devices[1].Home = fleet.Devices[0].Home })
	since := r.minute(0)
	r.homes[0].heater.Override(r.timer(), 0)
	r.run(10)
	r.expectRemoved(r.homes[1], since)
	r.checkReplicas()
}

func TestAnOverrideFreesTheHomesOtherTimedThermostatWhateverRoomThereIs(t *testing.T) {
	t.Parallel()
	r := newHeldStreet(t, 10, func(fleet *grid.Fleet) {
		for i := 0; i < 8; i += 2 {
			fleet.Devices[i+1].Home = fleet.Devices[i].Home
		}
	})
	r.run(40)
	since := r.minute(0)
	for i := 0; i < 8; i += 2 {
		r.homes[i].heater.Override(r.timer(), 0)
	}
	r.run(7) // a bridge takes three minutes to see an override, and five to write
	for i := 1; i < 8; i += 2 {
		r.expectRemoved(r.homes[i], since)
	}
	if r.withHolds(r.homes[8:]...) != 2 {
		t.Error("another home's hold was removed")
	}
	if street := r.state.Transformers[0]; street.StrayedUntil <= r.minute(0) || street.UnbookedUntil != 0 {
		t.Errorf("overrides are no operator's change, but the street is unbooked until %d and strayed until %d, at %d", street.UnbookedUntil, street.StrayedUntil, r.minute(0))
	}
	r.checkReplicas()
}

func TestABridgeThatIsBehindOrAsksTheTimeIsToldWhatWasAcknowledged(t *testing.T) {
	t.Parallel()
	r := newHeldStreet(t, 1)
	h := r.homes[0]
	held, hold := h.heater.Held(), h.heater.Plan().Hold
	want := protocol.Acknowledged{Version: held, Hold: hold, Issued: held, Booked: hold, BookedIn: held, Recorded: r.state.Devices[r.slot(h)].Recorded()}
	want.Unbroken = protocol.Unbroken{Until: hold.Until}
	for _, report := range []protocol.Report{{Abilities: protocol.Timed}, {Abilities: protocol.Timed, Held: want.Version, AskTime: 1}} {
		want.HeardAt, r.now = r.now, r.now.Add(protocol.Second)
		r.owner.Report(r.now, r.slot(h), &report)
		if sent := r.owner.Take().Downlinks; len(sent) != 1 || sent[0].Acknowledged != want {
			t.Errorf("%+v was answered with %+v", report, sent)
		}
	}
}

func TestATimedThermostatThatANewOwnerHasNotHeardIsBookedNoCaps(t *testing.T) {
	t.Parallel()
	for _, newOwner := range []bool{false, true} {
		r := newSilentRig(t, 1, 10)
		timed := r.homes[0]
		timed.misreport = func(report *protocol.Report) { report.Abilities = protocol.Timed }
		timed.mute = true
		r.run(17)
		timed.mute = false // the models have just been saved without it
		r.run(2)
		if timed.mute = true; newOwner {
			r.failOver()
		}
		r.each(r.report)
		r.call(1)
		r.run(1)
		if plan := r.state.Account(r.slot(timed)).Newest(); plan != nil && len(plan.Caps) > 0 && !plan.Hold.Any() || r.armed() == 0 {
			t.Errorf("it was booked %+v, and %d others are armed; a new owner: %v", plan, r.armed(), newOwner)
		}
	}
}

func TestATimedHoldIsIssuedOnlyToAThermostatThatTakesThem(t *testing.T) {
	t.Parallel()
	for _, abilities := range []protocol.Abilities{0, protocol.AllAbilities, protocol.Timed} {
		r := newSilentRig(t, 1, 1)
		r.homes[0].misreport = func(report *protocol.Report) { report.Abilities = abilities }
		r.run(2)
		hold := protocol.Hold{From: r.minute(20), Until: r.minute(80), Offset: 190}
		plan := &protocol.Plan{Version: 1, CutEnd: r.minute(70), FloorBelow: 250, Hold: hold, Caps: hold.Caps(pump, hold.Until+40)}
		if r.state.Account(0).FinishHold(plan, r.minute(0)); r.owner.MayIssue(plan) != (abilities == protocol.Timed) {
			t.Errorf("it is decided wrongly for abilities %v", abilities)
		}
	}
}
