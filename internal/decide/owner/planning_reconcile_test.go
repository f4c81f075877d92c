package owner_test

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// These tests go by the plans that devices have stored, and by what they draw.

// newStreet has twenty homes on one transformer, which have acknowledged their second plans for a cut of two hours, half an hour ahead.
func newStreet(t *testing.T, limit protocol.Watts) (*rig, shard.Order) {
	return newStreetWithNotice(t, limit, 35)
}

func newStreetWithNotice(t *testing.T, limit protocol.Watts, notice protocol.Minute) (*rig, shard.Order) {
	r := newRig(t, 1, 20)
	r.setLimit(limit)
	r.run(120)
	order := r.order(1)
	order.Start, order.End = r.minute(notice), r.minute(notice+120)
	r.reserve(order)
	r.change(&shard.Verdict{Stage: shard.Admitted, Order: order})
	r.run(5)
	t.Cleanup(func() {
		if r.checkReplicas(); len(r.refused) > 0 {
			t.Errorf("the ledger refused %v", r.refused)
		}
	})
	return r, order
}

// heldOff counts the minutes between two in which a home's stored plan allows it no heat.
func (h *home) heldOff(from, until protocol.Minute) (minutes protocol.Minute) {
	for m, plan := from, h.heater.Plan(); plan != nil && m < min(until, plan.End()); m++ {
		if plan.Caps.At(m) == 0 {
			minutes++
		}
	}
	return minutes
}

func (r *rig) endCut(order shard.Order) {
	order.Revision, order.End = order.Revision+1, max(order.Start, r.minute(0))
	r.change(&shard.Verdict{Stage: shard.Admitted, Order: order})
}

func (r *rig) edit(h *home, change func(*grid.Home)) {
	row := r.state.FindHome(h.id).Home
	change(&row)
	r.change(&shard.Enrol{Fleet: grid.Fleet{Homes: []grid.Home{row}}})
}

func (r *rig) outstanding(query schema.OutstandingQuery) schema.Outstanding {
	return *r.view(owner.Query{Outstanding: &query}).Outstanding
}

// obstacles are the states in which a change must take effect all the same.
var obstacles = map[string]func(*rig){
	"healthy": func(*rig) {},
	"frozen":  func(r *rig) { r.change(&shard.Freeze{Frozen: true}) },
	"frozen in an upgrade": func(r *rig) {
		r.state.Level, r.follower.Level = wire.OldestRunning, wire.OldestRunning
		r.change(&shard.Freeze{Frozen: true})
	},
	"upgraded after one wave": func(r *rig) { r.state.Level, r.follower.Level, r.upgradesAfterAWave = wire.Format6, wire.Format6, true },
	"reserving": func(r *rig) {
		next := r.order(2)
		next.Start, next.End = r.minute(10*60), r.minute(11*60)
		r.ask(owner.Request{Reserve: &next})
	},
	"renamed": func(r *rig) {
		row := r.state.Transformers[0].Transformer
		row.Feeder = "ash"
		r.change(&shard.Enrol{Fleet: grid.Fleet{Transformers: []grid.Transformer{row}}})
	},
	"frozen under a new owner": func(r *rig) {
		r.change(&shard.Freeze{Frozen: true})
		r.run(1)
		r.failOver()
	},
}

func eachObstacle(t *testing.T, test func(t *testing.T, r *rig, order shard.Order, obstruct func())) {
	for name, obstacle := range obstacles {
		for _, limit := range []protocol.Watts{100_000, 72_000, 66_000} {
			t.Run(fmt.Sprint(name, " ", limit), func(t *testing.T) {
				t.Parallel()
				r, order := newStreet(t, limit)
				test(t, r, order, func() { obstacle(r) })
			})
		}
	}
}

func TestCancelBeforeTheStartLeavesNoCutInAnyPlan(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	for name, obstacle := range obstacles {
		for _, limit := range []protocol.Watts{100_000, 72_000, 66_000} {
			t.Run(fmt.Sprint(name, " ", limit), func(t *testing.T) {
				t.Parallel()
				r, order := newStreetWithNotice(t, limit, 180) // so no home is being preheated yet
				obstacle(r)
				r.endCut(order)
				r.each(func(h *home) {
					if off := h.heldOff(r.minute(0), order.End+protocol.Horizon); off > 0 {
						t.Fatalf("%s is to be held off for %d minutes: %v", h.id, off, h.heater.Plan())
					}
				})
				if left := r.outstanding(schema.OutstandingQuery{}); !left.InForce() {
					t.Errorf("outstanding: %+v", left)
				}
			})
		}
	}
}

func TestCancelInPreheatingFreesHomesAsThereIsRoomAndCountsTheRest(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	test := func(t *testing.T, r *rig, order shard.Order, obstruct func()) {
		obstruct()
		r.endCut(order)
		room := r.state.Transformers[0].Limit - 66_000 + roomForPumps
		if held := r.heldHomes(order.Start, order.End+protocol.Horizon); room >= 20*pump && held > 0 {
			t.Errorf("%d homes are still to be held, with room for all", held)
		}
		for range 8 {
			if held, left := r.heldHomes(r.minute(shard.Notice), order.End+protocol.Horizon), r.outstanding(schema.OutstandingQuery{Event: 1}); held != left.Reachable {
				t.Fatalf("%d homes are still to be held; outstanding: %+v", held, left)
			}
			if peak := r.peakQuarterHour(15); peak > max(room+pump, 14*pump) { // they reach the second with no event
				t.Fatalf("the homes drew %d W, with room for %d W", peak, room)
			}
		}
		if left := r.outstanding(schema.OutstandingQuery{}); !left.InForce() {
			t.Errorf("after two hours, outstanding: %+v", left)
		}
	}
	eachObstacle(t, test)
	for name, obstacle := range obstacles {
		t.Run(name+" on the tightest street that preheats", func(t *testing.T) {
			t.Parallel()
			r, order := newTightestPreheatingStreet(t)
			test(t, r, order, func() { obstacle(r) })
		})
	}
}

// newTightestPreheatingStreet is newStreet with too little room for all its homes at once, and most of them held for preheating.
func newTightestPreheatingStreet(t *testing.T) (*rig, shard.Order) {
	for limit := protocol.Watts(66_000); limit-66_000+roomForPumps < 20*pump; limit += 2000 {
		if r, order := newStreet(t, limit); r.heldHomes(r.minute(0), order.Start) > 10 {
			return r, order
		}
	}
	t.Fatal("no tight street preheats")
	return nil, shard.Order{}
}

// heldHomes counts the homes whose stored plans allow them no heat at some time between two minutes.
func (r *rig) heldHomes(from, until protocol.Minute) (n int) {
	r.each(func(h *home) { n += int(min(1, h.heldOff(from, until))) })
	return n
}

func TestCancelInMidCutBringsHeatBackInWaves(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	eachObstacle(t, func(t *testing.T, r *rig, order shard.Order, obstruct func()) {
		r.run(70)
		obstruct()
		r.endCut(order)
		if e := r.state.Event(2); e != nil {
			r.run(1)
			r.change(&shard.Verdict{Stage: shard.Refused, Order: e.Order})
		}
		room := r.state.Transformers[0].Limit - 66_000 + roomForPumps
		heated, drawing, mostStarts := map[*home]bool{}, map[*home]bool{}, 0
		var quarters [4]protocol.Watts
		for minute := range 60 {
			r.run(1)
			starts := 0
			r.each(func(h *home) {
				if h.power > 0 && !drawing[h] {
					starts++
				}
				quarters[minute/15], drawing[h] = quarters[minute/15]+h.power/15, h.power > 0
				heated[h] = heated[h] || h.heldOff(r.minute(0), r.minute(1)) == 0
			})
			mostStarts = max(mostStarts, starts)
		}
		peak := slices.Max(quarters[:])
		if peak > room || mostStarts > len(r.homes)/2 {
			t.Errorf("the homes drew %d W with room for %d W, and %d started in one minute", peak, room, mostStarts)
		}
		waiting := 0
		r.each(func(h *home) {
			if plan := h.heater.Plan(); plan != nil && plan.CutEnd > r.minute(0) {
				t.Errorf("%s is still to be cut: %v", h.id, plan)
			}
			if !heated[h] && h.indoor < 20.5 {
				waiting++
			}
		})
		// On a full transformer a late slot can find no room to move.
		if full := room < 16*pump; waiting > 0 && !full || waiting > len(r.homes)/4 {
			t.Errorf("after an hour, %d cold homes have had no heat", waiting)
		}
		if r.alarmed("not_in_force", "t0") {
			t.Error("the alarm is raised")
		}
	})
}

func TestCancelInAFreezeKeepsUnderTheFeedersPeak(t *testing.T) {
	t.Parallel()
	r, order := newStreet(t, 100_000)
	noEvent := r.peakQuarterHour(30) // the forecast has its peak a little higher, later on
	r.run(70)
	r.change(&shard.Freeze{Frozen: true})
	order.CeilingPct = 100
	r.endCut(order)
	if peak := r.peakQuarterHour(45); peak > noEvent+4*pump || peak < noEvent/2 {
		t.Errorf("the homes drew %d W, and %d W before the event", peak, noEvent)
	}
}

func TestExcludedHomeIsBroughtOutInAnyPhase(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	exclusions := []func(*rig, *home){
		func(r *rig, h *home) { r.edit(h, func(row *grid.Home) { row.Medical = true }) },
		func(r *rig, h *home) { r.change(&shard.Unenrol{Home: h.id}) },
		func(r *rig, h *home) {
			r.edit(h, func(row *grid.Home) { row.OptOuts = grid.Spans{{From: r.minute(10), Until: r.minute(24 * 60)}} })
		},
	}
	for phase, minutes := range map[string]int{"before": 0, "cutting": 70, "recovering": 160} {
		t.Run(phase, func(t *testing.T) {
			t.Parallel()
			eachObstacle(t, func(t *testing.T, r *rig, _ shard.Order, obstruct func()) {
				r.run(minutes)
				obstruct()
				homes := slices.DeleteFunc(slices.Clone(r.homes), func(h *home) bool { return h.heldOff(r.minute(10), r.minute(600)) == 0 })[:3]
				for i, h := range homes {
					exclusions[i](r, h)
				}
				r.run(1)
				for range 6 {
					for _, h := range homes {
						if off := h.heldOff(r.minute(shard.Notice+1), r.minute(protocol.Horizon)); off > 0 {
							t.Fatalf("in minute %d, %s is to be held off for %d minutes: %v", r.minute(0), h.id, off, h.heater.Plan())
						}
					}
					r.run(10)
				}
			})
		})
	}
}

func TestNoPlanHoldsAHomeInAnOptOutOrCutsItForAnEventThatOverlapsOne(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 20)
	order := r.order(1)
	order.End += 60
	spans := []grid.Spans{
		{{From: order.Start - 60, Until: order.Start + 5}},
		{{From: order.Start - 600, Until: order.Start - 500}, {From: order.End, Until: order.End + 600}},
		{{From: order.Start - 600, Until: order.Start - 500}, {From: order.End + 2000, Until: order.End + 3000}},
	}
	for i, optOuts := range spans {
		r.edit(r.homes[i], func(row *grid.Home) { row.OptOuts = optOuts })
	}
	r.reserve(order)
	r.change(&shard.Verdict{Stage: shard.Admitted, Order: order})
	r.run(200)
	for i := range spans {
		if sent := r.sent[r.homes[i].device]; len(sent) > 0 != (i == 2) {
			t.Errorf("the home opted out in %v was sent %d plans", spans[i], len(sent))
		}
	}
}

func TestShorteningTheFirstOfTwoCutsInAFreezeKeepsTheSecond(t *testing.T) {
	t.Parallel()
	r, first := newStreet(t, 150_000)
	r.each(r.upgrade) // or the second cut would wait for the first to end
	r.run(1)
	second := r.order(2)
	second.Start, second.End = first.End+4*60, first.End+5*60
	r.reserve(second)
	r.change(&shard.Verdict{Stage: shard.Admitted, Order: second})
	r.run(60)
	r.change(&shard.Freeze{Frozen: true})
	heldOff := func(from, until protocol.Minute) (sum protocol.Minute) {
		r.each(func(h *home) { sum += h.heldOff(from, until) })
		return sum
	}
	later := heldOff(second.Start, second.End)
	r.endCut(first)
	if rest := heldOff(r.minute(15), first.End); rest > 0 || later == 0 || heldOff(second.Start, second.End) != later {
		t.Errorf("homes are held off for %d minutes of the first cut, and %d of the second, down from %d", rest, heldOff(second.Start, second.End), later)
	}
}

func TestDeratingInAFreezeTakesBackTheTurnsThatNoLongerFit(t *testing.T) {
	t.Parallel()
	r, order := newStreet(t, 100_000)
	r.run(100)
	r.change(&shard.Freeze{Frozen: true})
	turns := func() (peak protocol.Watts) {
		for m := r.minute(shard.Notice); m < order.End+120; m++ {
			var sum protocol.Watts
			r.each(func(h *home) { sum += max(0, h.heater.Plan().Caps.At(m)) })
			peak = max(peak, sum)
		}
		return peak
	}
	before := turns()
	if r.setLimit(66_000); before <= roomForPumps || turns() > roomForPumps {
		t.Errorf("turns peaked at %d W, and now at %d W", before, turns())
	}
}

func TestHomesAreLetGoInAFreezeBehindATransformerDeratedBelowTheirNormalDraw(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	// With no event they reach about 40 kW, and their old plans had turns of 54 kW. A cancel frees them on
	// the ledger's estimate of their debt, which is too low here, so it only does no worse than those plans.
	for cancelled, most := range map[bool]protocol.Watts{false: 14 * pump, true: 18 * pump} {
		r, order := newStreet(t, 100_000)
		r.run(90)
		r.change(&shard.Freeze{Frozen: true})
		if r.setLimit(45_000); cancelled {
			r.endCut(order)
		} else {
			r.run(int(order.End - r.minute(0)))
		}
		peak := r.peakQuarterHour(5 * 60)
		coldest := slices.MinFunc(r.homes, func(a, b *home) int { return cmp.Compare(a.indoor, b.indoor) })
		if peak > most || coldest.indoor < 19.5 {
			t.Errorf("cancelled: %v; the homes drew %d W, and after five hours %s is at %.1f °C", cancelled, peak, coldest.id, coldest.indoor)
		}
	}
}

func TestSilentDeviceGetsOneWithdrawalAndRaisesNoAlarm(t *testing.T) {
	t.Parallel()
	r, order := newStreet(t, 100_000)
	silent, deaf := r.homes[0], r.homes[1]
	silent.mute, silent.deaf, deaf.deaf = true, true, true
	r.run(2)
	issued := r.state.Account(r.slot(silent)).Issued
	r.endCut(order)
	r.run(1)
	if got := r.outstanding(schema.OutstandingQuery{Event: 1}); got != (schema.Outstanding{Reachable: 1, Silent: 1}) || r.alarmed("not_in_force", "t0") {
		t.Errorf("after a minute, outstanding: %+v", got)
	}
	if r.run(6); !r.alarmed("not_in_force", "t0") {
		t.Error("a device that reports and takes no plan raises no alarm")
	}
	deaf.deaf = false
	r.run(15)
	if got := r.outstanding(schema.OutstandingQuery{Home: silent.id}); got != (schema.Outstanding{Silent: 1}) || r.alarmed("not_in_force", "t0") {
		t.Errorf("with only a silent home left, outstanding: %+v", got)
	}
	if got := r.state.Account(r.slot(silent)).Issued; got != issued+1 {
		t.Errorf("the silent device was issued %d plans", got-issued)
	}
	r.run(30) // it misses the start, so that withdrawal is now too late
	silent.mute, silent.deaf = false, false
	if r.run(2); silent.heldOff(r.minute(shard.Notice), order.End+protocol.Horizon) > 0 {
		t.Errorf("on its return it holds %v", silent.heater.Plan())
	}
	if left := r.outstanding(schema.OutstandingQuery{}); left != (schema.Outstanding{Reachable: 1}) { // it has been preheated meanwhile, and leaves with a turn
		t.Errorf("on its return, outstanding: %+v", left)
	}
	if r.run(24); !r.outstanding(schema.OutstandingQuery{}).InForce() || r.alarmed("not_in_force", "t0") {
		t.Errorf("it still holds %v, and the one that was deaf %v", silent.heater.Plan(), deaf.heater.Plan())
	}
}

func TestReleaseThatCannotFitIsRefusedUnlessForced(t *testing.T) {
	t.Parallel()
	r, order := newStreet(t, 66_000)
	r.run(int(order.End - r.minute(2)))
	r.change(&shard.Freeze{Frozen: true})
	// All are in the log before any is applied.
	r.stalled = true
	var ids []uint64
	r.each(func(h *home) { ids = append(ids, r.send(owner.Request{Change: &shard.FreeHome{Home: h.id}})) })
	r.stalled = false
	r.settle()
	var refused []*home
	for i, id := range ids {
		if err := r.replies[id].Err; err != nil && err.Code == schema.Conflict && strings.Contains(err.Message, "limit of 66.0 kW") {
			refused = append(refused, r.homes[i])
		}
	}
	r.run(int(shard.Notice))
	if peak := r.peakQuarterHour(45); len(refused) < 4 || len(refused) > 12 || peak > roomForPumps+2*pump {
		t.Fatalf("%d releases were refused, and the homes drew %d W", len(refused), peak)
	}
	for _, h := range refused {
		r.change(&shard.FreeHome{Home: h.id, Force: true})
	}
	r.each(func(h *home) {
		if h.heldOff(r.minute(0), r.minute(600)) > 0 {
			t.Errorf("%s is still held", h.id)
		}
	})
}

func TestReleasingAHomeUnderNoPlanRecordsNothing(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 20)
	h := r.homes[0]
	if err := r.replies[r.send(owner.Request{Change: &shard.FreeHome{Home: h.id}})].Err; err == nil || err.Code != shard.NoPlan {
		t.Errorf("the answer was %v", err)
	}
	if r.call(1); len(r.entries(0, h.id, schema.EntryAction)) > 0 || r.state.Devices[r.slot(h)].OverriddenUntil != 0 {
		t.Error("it counts as an override")
	}
}

// restoreTo puts the shard back to a backup.
func (r *rig) restoreTo(backup *shard.State) {
	r.state, r.follower = backup, roundTrip(r, backup)
	r.failOver()
	r.change(&shard.Restore{Generation: 1})
}

func TestPlansLostToARestoreAreSentBackAndWithdrawn(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 20)
	backup := roundTrip(t, r.state)
	r.call(1)
	r.run(20)
	r.restoreTo(backup)
	r.run(1)
	r.each(func(h *home) {
		shown := r.view(owner.Query{Home: h.id}).Home.Devices[0].Plans
		if plan := h.heater.Plan(); h.heater.Mode() == protocol.ModePlan && (len(shown) != 1 || !slices.Equal(shown[0].Caps, plan.Caps)) {
			t.Errorf("%s holds %v, and is shown with %v", h.id, plan, shown)
		}
	})
	h := r.held()
	r.edit(h, func(row *grid.Home) { row.Medical = true })
	if h.heldOff(r.minute(shard.Notice), r.minute(600)) > 0 || r.alarmed("restore_pending", "t0") || len(r.refused) > 0 {
		t.Errorf("the medical home holds %v, and the ledger refused %v", h.heater.Plan(), r.refused)
	}
}

func TestLostPlansThatAreNotSentBackAreLiftedOneAtATime(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 20)
	r.each(func(h *home) { h.keepsPlanToItself = true })
	backup := roundTrip(t, r.state)
	r.call(1)
	r.run(20)
	r.restoreTo(backup)
	r.run(1)
	homes := slices.DeleteFunc(slices.Clone(r.homes), func(h *home) bool { return h.heldOff(r.minute(0), r.minute(20)) < 20 })[:4]
	r.release(homes[0])
	for _, h := range homes[1:] {
		r.edit(h, func(row *grid.Home) { row.OptOuts = grid.Spans{{From: r.minute(0), Until: r.minute(600)}} })
	}
	if got := r.outstanding(schema.OutstandingQuery{}); got.Reachable != 3 {
		t.Errorf("outstanding: %+v", got)
	}
	for _, want := range []int{2, 1, 0} {
		r.run(3)
		if held := slices.DeleteFunc(slices.Clone(homes), func(h *home) bool { return h.heldOff(r.minute(0), r.minute(600)) == 0 }); len(held) != want {
			t.Fatalf("%d homes are still held, want %d", len(held), want)
		}
	}
}

func TestTheWarmestHomesWaitAfterACancelInPreheating(t *testing.T) {
	t.Parallel()
	const calling = 20.48 // the bottom of the swing, less a few minutes' notice
	for limit := protocol.Watts(80_000); limit <= 86_000; limit += 2000 {
		r, order := newStreet(t, limit)
		r.endCut(order)
		if r.heldHomes(r.minute(shard.Notice), order.End) == 0 {
			t.Fatalf("no home has to wait under %d W", limit)
		}
		for range 120 {
			r.run(1)
			r.each(func(h *home) {
				if h.indoor < calling && h.heldOff(r.minute(0), r.minute(1)) > 0 {
					t.Fatalf("under %d W, %s is held at %.2f °C", limit, h.id, h.indoor)
				}
			})
		}
	}
}
