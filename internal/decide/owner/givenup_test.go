package owner_test

import (
	"slices"
	"testing"

	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// newTown has five transformers of twenty homes on the feeder elm, and five on oak, whose homes have been heard for a while.
func newTown(t *testing.T) *rig {
	r := newRig(t, 10, 20)
	r.run(60)
	t.Cleanup(func() {
		if r.checkReplicas(); len(r.refused) > 0 {
			t.Errorf("the ledger refused %v", r.refused)
		}
	})
	return r
}

// admit calls a cut of some length, some minutes ahead.
func (r *rig) admit(event protocol.EventID, ahead, length protocol.Minute, ask protocol.Watts, edits ...func(*shard.Order)) shard.Order {
	r.Helper()
	order := r.order(event)
	order.Start, order.End, order.AskPerHome = r.minute(ahead), r.minute(ahead+length), ask
	for _, edit := range edits {
		edit(&order)
	}
	if r.decide(order) == 0 {
		r.Fatalf("event %d was refused", event)
	}
	return order
}

func (r *rig) freeze() { r.change(&shard.Freeze{Frozen: true}) }

// minutesHeld sums heldOff over the homes.
func (r *rig) minutesHeld(from, until protocol.Minute) (sum protocol.Minute) {
	r.each(func(h *home) { sum += h.heldOff(from, until) })
	return sum
}

func (r *rig) plansSent() (n int) {
	for _, plans := range r.sent {
		n += len(slices.Compact(slices.Clone(plans)))
	}
	return n
}

func frozenOrNot(t *testing.T, test func(t *testing.T, r *rig, obstruct func())) {
	for _, name := range []string{"healthy", "frozen", "frozen in an upgrade", "upgraded after one wave"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newTown(t)
			test(t, r, func() { obstacles[name](r) })
		})
	}
}

func TestSmallEventKeepsOnlyItsShareOfACancelledCut(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	frozenOrNot(t, func(t *testing.T, r *rig, obstruct func()) {
		const usual = 200 * 1360 // what the houses lose
		r.admit(1, 12, 120, 100)
		large := r.admit(2, 12, 120, 900)
		r.run(4)
		obstruct()
		r.endCut(large)
		r.run(30)
		if drawn := r.peakQuarterHour(60); drawn < usual/2 || drawn > usual {
			t.Errorf("the homes drew %d W in a cut of 20 kW, and draw %d W with none", drawn, usual)
		}
	})
}

func TestEachOfSeveralCancelledCutsLeavesThePlans(t *testing.T) {
	t.Parallel()
	r := newTown(t)
	var orders []shard.Order
	for i := range protocol.Minute(4) {
		orders = append(orders, r.admit(protocol.EventID(i+1), 14+120*i, 45, 500))
	}
	r.run(2)
	r.freeze()
	kept := r.minutesHeld(orders[3].Start, orders[3].End)
	for _, i := range []int{0, 2} {
		before := r.minutesHeld(orders[i].Start, orders[i].End)
		r.endCut(orders[i])
		if r.run(2); r.minutesHeld(orders[i].Start, orders[i].End) > before/10 {
			t.Errorf("cut %d still holds homes for %d of %d minutes", i, r.minutesHeld(orders[i].Start, orders[i].End), before)
		}
	}
	if now := r.minutesHeld(orders[3].Start, orders[3].End); now != kept {
		t.Errorf("the last cut holds homes for %d minutes, and did for %d", now, kept)
	}
}

func TestCancelledCutLeavesThePlansOfAnEarlierOne(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	frozenOrNot(t, func(t *testing.T, r *rig, obstruct func()) {
		r.each(r.upgrade) // version 1 gets no plan for the later cut yet
		r.run(1)
		r.admit(1, 14, 30, 800)
		later := r.admit(2, 7*60, 90, 1000)
		r.run(4)
		before := r.minutesHeld(later.Start, later.End)
		if before == 0 {
			t.Fatal("the later cut holds no home")
		}
		obstruct()
		r.endCut(later)
		if r.run(2); r.minutesHeld(later.Start, later.End) > before/10 {
			t.Errorf("it still holds homes for %d of %d minutes", r.minutesHeld(later.Start, later.End), before)
		}
	})
}

func TestNoPlanForALaterEventBringsACancelledCutBack(t *testing.T) {
	t.Parallel()
	r := newTown(t)
	first := r.admit(1, 25, 30, 1500)
	r.admit(2, 400, 30, 1000)
	r.run(5)
	r.endCut(first)
	for range 40 {
		if r.run(1); r.minutesHeld(first.Start, first.End+120) > 0 {
			t.Fatalf("in minute %d, homes are to be held for %d minutes", r.minute(0), r.minutesHeld(first.Start, first.End+120))
		}
	}
}

func TestSilentHomeIsOutstandingForEachChangeThatItHasMissed(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 20)
	orders := []shard.Order{r.admit(1, 14, 60, 1000), r.admit(2, 4*60, 60, 1000)}
	r.run(2)
	i := slices.IndexFunc(r.homes, func(h *home) bool {
		return h.heldOff(orders[0].Start, orders[0].End) > 0 && h.heldOff(orders[1].Start, orders[1].End) > 0
	})
	silent := r.homes[i]
	silent.mute, silent.deaf = true, true
	r.run(2)
	r.endCut(orders[0])
	r.endCut(orders[1])
	r.edit(silent, func(row *grid.Home) { row.Medical = true })
	for event := range protocol.EventID(3) {
		if got := r.outstanding(schema.OutstandingQuery{Event: event}); got != (schema.Outstanding{Silent: 1}) {
			t.Errorf("event %d: %+v", event, got)
		}
	}
}

func TestHomeWithTwoDevicesIsOutstandingOnce(t *testing.T) {
	t.Parallel()
	r := newSilentRig(t, 1, 20)
	second := &home{id: "h0", device: "second", indoor: 21}
	r.boot(second)
	r.homes = append(r.homes, second)
	r.change(&shard.Enrol{Fleet: grid.Fleet{Devices: []grid.Device{{ID: second.device, Home: second.id, Kind: grid.HeatPump, Rated: pump}}}})
	r.run(2)
	order := r.admit(1, 14, 60, 3000)
	r.homes[0].deaf, second.deaf = true, true
	if r.endCut(order); r.outstanding(schema.OutstandingQuery{}) != (schema.Outstanding{Reachable: 1}) {
		t.Errorf("outstanding: %+v", r.outstanding(schema.OutstandingQuery{}))
	}
}

func onElm(order *shard.Order) { order.Feeders = []string{"elm"} }

func TestCancelFollowsAHomeOutOfItsEventsScope(t *testing.T) {
	t.Parallel()
	r := newTown(t)
	order := r.admit(1, 5, 180, 1000, onElm)
	r.run(15)
	moved := r.held()
	r.edit(moved, func(row *grid.Home) { row.Transformer = "t1" })
	r.run(5)
	r.endCut(order)
	r.run(15)
	if off := moved.heldOff(r.minute(0), order.End); off > (order.End-r.minute(0))*7/10 || moved.heater.Plan() != nil && moved.heater.Plan().End() > r.minute(6*60) {
		t.Errorf("it is held off for %d minutes of the cancelled cut: %v", off, moved.heater.Plan())
	}
}

func TestReconcilerComesToRest(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	for limit := protocol.Watts(68_000); limit <= 84_000; limit += 4000 {
		r := newRig(t, 1, 20)
		r.setLimit(limit)
		r.run(120)
		first := r.admit(1, 4, 120, 1000)
		r.admit(2, 5*60, 60, 500)
		r.run(14)
		r.freeze()
		r.release(r.homes[:3]...)
		r.run(1)
		// Devices that never answer at once keep a loop from holding the clock still.
		r.each(func(h *home) { h.lag = tick })
		r.endCut(first)
		r.run(10)
		before := r.plansSent()
		if r.run(20); r.plansSent()-before > len(r.homes) {
			t.Errorf("under a limit of %d W, %d more plans were sent in twenty minutes", limit, r.plansSent()-before)
		}
	}
}

func TestWithdrawalsMakeNoNewPeakOnTheFeeder(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	for name, withdraw := range map[string]func(*rig, shard.Order){
		"in a freeze, before a later event": func(r *rig, order shard.Order) {
			later := r.admit(2, 6*60, 60, 300)
			later.Revision, later.CeilingPct = 2, 0
			r.change(&shard.Verdict{Stage: shard.Admitted, Order: later})
			r.run(35)
			r.freeze()
			r.endCut(order)
		},
		"from homes that missed the cancel": func(r *rig, order shard.Order) {
			r.each(func(h *home) { h.mute, h.deaf = true, true })
			r.run(2)
			r.endCut(order)
			r.run(45)
			r.each(func(h *home) { h.mute, h.deaf = false, false })
		},
		"as the cut begins": func(r *rig, order shard.Order) {
			r.run(int(order.Start - r.minute(0)))
			r.endCut(order)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newTown(t)
			usual := r.peakQuarterHour(180)
			order := r.admit(1, 8, 120, 1000)
			order.CeilingPct = 0
			r.run(1)
			withdraw(r, order)
			if peak := r.peakQuarterHour(75); peak > usual*5/4 {
				t.Errorf("the homes drew %d W, and at most %d W with no event", peak, usual)
			}
		})
	}
}

func TestHomeThatMissedACancelIsNotOutstandingOnceItRecovers(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 20)
	order := r.admit(1, 8, 120, 1000)
	r.each(func(h *home) { h.mute, h.deaf = true, true })
	r.run(2)
	r.endCut(order)
	r.run(70)
	r.each(func(h *home) { h.mute, h.deaf = false, false })
	if r.run(4); !r.outstanding(schema.OutstandingQuery{}).InForce() || r.armed() == 0 {
		t.Errorf("%d homes are recovering; outstanding: %+v", r.armed(), r.outstanding(schema.OutstandingQuery{}))
	}
}

func TestPlansEndWithinSixHoursOfAShortCutThatWasCancelledInAFreeze(t *testing.T) {
	t.Parallel()
	r := newTown(t)
	order := r.admit(1, 5, 240, 1000)
	r.run(15)
	r.freeze()
	r.endCut(order)
	r.run(10)
	r.each(func(h *home) {
		if plan := h.heater.Plan(); plan != nil && plan.End() > r.minute(350) {
			t.Fatalf("%s is held for %d more minutes", h.id, plan.End()-r.minute(0))
		}
	})
}

func TestExtensionIntoAnOptOutBringsTheHomeOut(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 20)
	h := r.homes[4]
	r.edit(h, func(row *grid.Home) { row.OptOuts = grid.Spans{{From: r.minute(8 * 60), Until: r.minute(12 * 60)}} })
	order := r.admit(1, 12, 30, 3000)
	if r.run(3); h.heldOff(order.Start, order.End) == 0 {
		t.Fatal("it is not in the short event")
	}
	order.Revision, order.End = 2, order.End+510
	if r.change(&shard.Verdict{Stage: shard.Admitted, Order: order}); h.heldOff(order.Start, order.End) > 0 {
		t.Errorf("it holds %v", h.heater.Plan())
	}
}

func TestTighterFloorReachesThePlanAtOnce(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	eachObstacle(t, func(t *testing.T, r *rig, _ shard.Order, obstruct func()) {
		r.run(40)
		obstruct()
		h := r.held()
		r.edit(h, func(row *grid.Home) { row.FloorBelow = 60 })
		if r.run(1); h.heldOff(r.minute(shard.Notice), r.minute(600)) > 0 && h.heater.Plan().FloorBelow > 60 {
			t.Errorf("it holds %v", h.heater.Plan())
		}
	})
}

func TestNoHomeIsBoostedOverTwoHoursBeforeACut(t *testing.T) {
	t.Parallel()
	r := newTown(t)
	r.admit(1, 5, 30, 1200)
	r.run(40)
	later := r.admit(2, 330, 180, 1500)
	r.run(15)
	r.each(func(h *home) {
		if plan := h.heater.Plan(); plan != nil && plan.Boost > 0 && plan.BoostUntil > later.Start-130 && plan.Start() < later.Start-130 {
			t.Fatalf("%s holds %v", h.id, plan)
		}
	})
}

func TestCancelInPreheatingOnATinyFeederWaitsOnlyForTheTransformer(t *testing.T) {
	t.Parallel()
	r, order := newStreet(t, 150_000)
	order.CeilingPct = 0
	if r.heldHomes(r.minute(0), order.Start) == 0 {
		t.Fatal("no home is held for preheating")
	}
	r.endCut(order)
	if r.run(1); !r.outstanding(schema.OutstandingQuery{}).InForce() {
		t.Errorf("outstanding: %+v", r.outstanding(schema.OutstandingQuery{}))
	}
}

func TestEventCancelledBeforeItsStartHasNoPartInTheHoldsOfAnother(t *testing.T) {
	t.Parallel()
	for _, ahead := range []protocol.Minute{74, 300} {
		r := newRig(t, 1, 20)
		orders := []shard.Order{r.admit(1, 14, 60, 600), r.admit(2, ahead, 60, 600), r.admit(3, ahead+150, 60, 300)}
		r.run(2)
		silent := r.homes[slices.IndexFunc(r.homes, func(h *home) bool { return h.heldOff(orders[1].Start, orders[1].End) > 30 })]
		silent.mute, silent.deaf = true, true
		r.run(2)
		r.freeze()
		r.endCut(orders[1])
		if r.run(2); !r.state.Holds(r.state.Event(2), r.minute(0)) {
			t.Errorf("%d minutes ahead: a home that has missed the cancel is not counted", ahead)
		}
		silent.mute, silent.deaf = false, false
		r.run(3)
		if status := r.view(owner.Query{EventStatus: 2}).EventStatus; !status.RecoveredBy.IsZero() || r.state.Holds(r.state.Event(2), r.minute(0)) {
			t.Errorf("%d minutes ahead: its last plan ends at %v; outstanding: %+v", ahead, status.RecoveredBy, status.Outstanding)
		}
	}
}

func TestCancelWithdrawsAPlanThatIsOneLongTurn(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 20)
	order := r.admit(1, 180, 60, 300)
	h := r.homes[0]
	account := r.state.Account(r.slot(h))
	turn := &protocol.Plan{
		Version: account.Issued + 1, Events: []protocol.EventID{1}, AdoptBy: r.minute(3), CutEnd: order.End, Restart: order.End, FloorBelow: 250,
		Caps: protocol.Schedule{}.Then(order.Start, pump).Then(order.End+15, protocol.Free),
	}
	part := shard.Part{Basis: r.state.Transformers[0].Basis, Booking: ledger.Booking{Grants: []ledger.Grant{{Plan: turn}}}}
	book := &shard.Book{Basis: r.state.Sections[0].Basis, Events: turn.Events, Parts: []shard.Part{part}}
	r.log = append(r.log, &shard.Command{Epoch: r.term, At: r.now, Change: book})
	if r.settle(); h.heater.Plan().Version != turn.Version {
		t.Fatalf("the ledger refused %v", r.refused)
	}
	r.endCut(order)
	if r.run(1); r.state.Holds(r.state.Event(1), r.minute(0)) {
		t.Errorf("it holds %v", h.heater.Plan())
	}
}

func TestHomesThatHaveOverriddenAreNotOutstandingAfterACancel(t *testing.T) {
	t.Parallel()
	r, order := newStreet(t, 66_000)
	r.run(70)
	for _, h := range r.homes[:6] {
		h.heater.Override(r.timer(), 0)
		h.deaf = true
	}
	r.run(1)
	r.endCut(order)
	if r.run(7); !r.outstanding(schema.OutstandingQuery{}).InForce() || r.alarmed("not_in_force", "t0") {
		t.Errorf("outstanding: %+v", r.outstanding(schema.OutstandingQuery{}))
	}
}

func TestHomesThatWaitInACancelledCutAreOutstandingThoughALaterOnePreheats(t *testing.T) {
	t.Parallel()
	r := newTown(t)
	usual := func(order *shard.Order) { order.CeilingPct = 0 }
	first := r.admit(1, 25, 30, 1000, usual)
	r.admit(2, 115, 30, 1000, usual)
	r.run(2)
	r.freeze()
	r.run(5)
	r.endCut(first)
	r.run(2)
	if held, left := r.heldHomes(first.Start, first.End), r.outstanding(schema.OutstandingQuery{}); held > left.Reachable {
		t.Errorf("%d homes are to be held in the cancelled cut; outstanding: %+v", held, left)
	}
}
