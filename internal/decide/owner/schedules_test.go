package owner_test

import (
	"fmt"
	"testing"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/model/protection"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// newRoomyStandingStreet needs no turns, so its devices hold only schedules. Its order ends so many minutes from now.
func newRoomyStandingStreet(t *testing.T, minutes protocol.Minute) *rig {
	r := newRig(t, 1, 20)
	r.each(r.upgrade)
	r.protect(protection.Order{ID: 1, From: r.minute(0), Until: r.minute(20 + minutes)})
	if r.metered(20, streetOther); r.standingBy() < len(r.homes) || len(r.planEnds()) > 0 {
		t.Fatalf("%d homes have a schedule, and %d take turns", r.standingBy(), len(r.planEnds()))
	}
	return r
}

// exclusions are the ways in which a home is taken out of its plans.
var exclusions = map[string]func(*rig, *home){
	"medical": func(r *rig, h *home) { r.flagMedical(h) },
	"opt-out": func(r *rig, h *home) {
		r.edit(h, func(row *grid.Home) { row.OptOuts = grid.Spans{{From: r.minute(0), Until: r.minute(3000)}} })
	},
	"removal": func(r *rig, h *home) { r.removeDevices(h) },
	"release": func(r *rig, h *home) { r.release(h) },
}

func (r *rig) removeDevices(h *home) {
	home := r.state.FindHome(h.id)
	r.change(&shard.Update{Version: home.Version + 1, Homes: []shard.HomeUpdate{{Home: home.Home}}})
}

func (r *rig) isOutstanding(h *home) bool {
	count := r.outstanding(schema.OutstandingQuery{Home: h.id})
	return count.Reachable+count.Silent > 0
}

func TestAnExclusionEndsAPickupThatOutlastsItsOrder(t *testing.T) {
	t.Parallel()
	for name, exclude := range exclusions {
		r := newRoomyStandingStreet(t, 30)
		r.cutPower(60, r.homes...)
		h := r.homes[19]
		if r.metered(10, streetOther); !h.heater.PickingUp() {
			t.Fatal("it is in no pickup")
		}
		exclude(r, h)
		if r.metered(2, streetOther); h.heater.PickingUp() || r.isOutstanding(h) || r.pickingUp() != len(r.homes)-1 || len(r.refused) > 0 {
			t.Errorf("%s: it holds %v, %d homes are picking up, and the ledger refused %v", name, h.heater.Plan(), r.pickingUp(), r.refused)
		}
	}
}

func TestAnExclusionInAnOutageIsOutstandingUntilPowerReturns(t *testing.T) {
	t.Parallel()
	for name, exclude := range exclusions {
		for _, ordered := range []protocol.Minute{10, 600} {
			r := newRoomyStandingStreet(t, ordered)
			h := r.homes[19]
			restore := r.losePower(r.homes...)
			r.run(30)
			exclude(r, h)
			if r.run(32); !r.isOutstanding(h) {
				t.Errorf("%s, with %d minutes of the order left: it is not outstanding", name, ordered)
			}
			restore()
			if r.metered(3, streetOther); h.heater.PickingUp() || r.isOutstanding(h) {
				t.Errorf("%s, with %d minutes of the order left: it holds %v", name, ordered, h.heater.Plan())
			}
		}
	}
}

func TestATighterFloorReachesAScheduleEvenInAFreeze(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	r := newRoomyStandingStreet(t, 3000)
	near, away := r.homes[0], r.homes[1]
	away.deaf, away.mute = true, true
	r.freeze()
	for _, h := range []*home{near, away} {
		r.edit(h, func(row *grid.Home) { row.FloorBelow = 80 })
	}
	if r.metered(5, streetOther); near.store.Memory.Plan.FloorBelow != 80 || r.isOutstanding(near) || !r.isOutstanding(away) {
		t.Errorf("the home in touch holds %v; the other is outstanding: %t", near.store.Memory.Plan, r.isOutstanding(away))
	}
	away.deaf, away.mute = false, false
	r.change(&shard.Freeze{})
	for range 13 { // until the schedules have been renewed
		if r.metered(120, streetOther); max(near.store.Memory.Plan.FloorBelow, away.store.Memory.Plan.FloorBelow) != 80 || r.standingBy() < len(r.homes) {
			t.Fatalf("they hold %v and %v", near.store.Memory.Plan, away.store.Memory.Plan)
		}
	}
}

func TestARemovedDeviceGetsNoNewSchedule(t *testing.T) {
	t.Parallel()
	r := newStandingStreet(t)
	h := r.homes[17]
	r.removeDevices(h)
	if r.metered(150, streetOther); h.store.Memory.Plan.Standby() > r.minute(0) {
		t.Errorf("it holds %v", h.store.Memory.Plan)
	}
}

func TestAHeaterThatNeedsItsStripsKeepsNoSchedule(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 20)
	r.setLimit(200_000)
	always, later := r.homes[0], r.homes[1]
	for _, h := range []*home{always, later} {
		r.change(&shard.Enrol{Fleet: grid.Fleet{Devices: []grid.Device{{ID: h.device, Home: h.id, Kind: grid.HeatPump, Rated: pump, Strips: 2 * pump}}}})
	}
	always.strips = 2 * pump
	r.each(r.upgrade)
	r.metered(240, streetOther)
	r.protect(r.standingOrder())
	r.metered(20, streetOther)
	later.strips = 2 * pump
	r.upgrade(later)
	if r.metered(300, streetOther); len(r.sent[always.device]) > 0 || r.standingBy() != len(r.homes)-2 {
		t.Errorf("they hold %v and %v", always.store.Memory.Plan, later.store.Memory.Plan)
	}
}

// pickupMinutes sums the turns that homes' schedules give them in one period.
func (r *rig) pickupMinutes() (sum protocol.Minute) {
	r.each(func(h *home) {
		if plan := h.store.Memory.Plan; plan != nil && plan.Standby() > r.minute(0) {
			sum += plan.Pickup.Turns.On
		}
	})
	return sum
}

func TestSchedulesLeaveRoomForEveryHomeThatHasNone(t *testing.T) {
	t.Parallel()
	minutes := map[string]protocol.Minute{}
	for _, name := range []string{"medical", "opt-out"} {
		r := newTightStreet(t)
		r.each(r.upgrade)
		for _, h := range r.homes[:8] {
			exclusions[name](r, h)
		}
		r.protect(r.standingOrder())
		r.metered(30, streetOther)
		minutes[name] = r.pickupMinutes()
	}
	if minutes["opt-out"] == 0 || minutes["opt-out"] > minutes["medical"] {
		t.Errorf("the other homes' turns come to %v", minutes)
	}
}

func TestHomesThatTakeOthersPlacesGetSchedules(t *testing.T) {
	t.Parallel()
	r := newRig(t, 2, 10)
	r.each(r.upgrade)
	order := r.standingOrder()
	order.Scope.Transformers = []string{"t0"}
	r.protect(order)
	r.run(20)
	var fleet grid.Fleet
	for i, h := range r.homes {
		fleet.Homes = append(fleet.Homes, grid.Home{ID: h.id, Transformer: fmt.Sprint("t", 1-i/10), FloorBelow: 250})
	}
	r.change(&shard.Enrol{Fleet: fleet})
	r.run(40)
	for i, h := range r.homes {
		if plan := h.store.Memory.Plan; (plan != nil && plan.Standby() > r.minute(0)) != (i >= 10) {
			t.Errorf("%s holds %v", h.id, plan)
		}
	}
}

// A device that ticks slowly may adopt any later plan before it has acted on the one that took over.
func TestEveryPlanAfterATakeOverNamesThePowerCut(t *testing.T) {
	t.Parallel()
	r := newStandingStreet(t)
	lost := r.minute(0)
	r.cutPower(20, r.homes...)
	for r.metered(5, streetOther); r.homes[19].store.Memory.Plan.Pickup.TakesOver == 0; {
		r.metered(1, streetOther)
	}
	// New plans are wanted in the very minute of the take-over, and after it.
	r.metered(int(r.homes[19].store.Memory.Plan.Pickup.TakesOver-r.minute(0)), streetOther)
	r.setLimit(streetLimit + 5000)
	r.metered(180, streetOther)
	later := 0
	r.each(func(h *home) {
		named := false
		for _, plan := range r.sent[h.device] {
			answers := plan.Pickup != nil && plan.Pickup.Answers(lost)
			if named {
				if later++; !answers && plan.Pickup != nil {
					t.Fatalf("%s was sent %v", h.id, plan.Pickup)
				}
			}
			named = named || answers
		}
	})
	if later == 0 {
		t.Error("no plan followed a take-over")
	}
}

func TestAnExclusionEndsAPickupThatARestoreLost(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	for name, exclude := range exclusions {
		for _, outage := range []int{60, 300} {
			r := newRoomyStandingStreet(t, 30)
			backup, h := roundTrip(t, r.state), r.homes[19]
			r.cutPower(outage, r.homes...)
			r.metered(10, streetOther)
			r.restoreTo(backup)
			r.metered(10, streetOther)
			exclude(r, h)
			if r.metered(2, streetOther); h.heater.PickingUp() || r.pickingUp() != len(r.homes)-1 {
				t.Errorf("%s, after %d minutes without power: %d homes are picking up", name, outage, r.pickingUp())
			}
		}
	}
}

func TestPlansTakeOverFromAPickupThatARestoreLost(t *testing.T) {
	t.Parallel()
	r := newStandingStreet(t)
	backup := roundTrip(t, r.state)
	r.cutPower(60, r.homes...)
	r.metered(10, streetOther)
	r.restoreTo(backup)
	if night := r.metered(100, streetOther); r.pickingUp() > 0 || night.peak > streetLimit {
		t.Errorf("%d homes are picking up, and the load reached %d W", r.pickingUp(), night.peak)
	}
}

func TestProtectingPlansAreWithdrawnAfterABackupFromBeforeTheirOrderIsRestored(t *testing.T) {
	t.Parallel()
	for _, roomy := range []bool{true, false} {
		r := newTightStreet(t)
		backup := roundTrip(t, r.state)
		r.protect(r.standingOrder())
		r.keepsLimit(30)
		r.restoreTo(backup)
		r.metered(5, streetOther)
		within := 300 // on a tight street homes recover by turns, even one that is removed
		if roomy {
			r.setLimit(2 * streetLimit)
			within = 150
		}
		r.removeDevices(r.homes[19])
		if r.metered(10, streetOther); roomy && r.homes[19].heldOff(r.minute(0), r.minute(600)) > 0 {
			t.Errorf("a device that was removed holds %v", r.homes[19].heater.Plan())
		}
		if night := r.metered(within, streetOther); len(r.planEnds()) > 0 || night.coldest < 20 || len(r.refused) > 0 {
			t.Errorf("after %d minutes %d homes are still held, one fell to %.2f °C, and the ledger refused %d bookings", within, len(r.planEnds()), night.coldest, len(r.refused))
		}
	}
}

func TestAFloorThatWasTightenedBeforeAnUpgradeReachesAPickupAfterIt(t *testing.T) {
	t.Parallel()
	r := newRoomyStandingStreet(t, 30)
	r.state.Level, r.follower.Level = wire.Format5, wire.Format5
	r.cutPower(60, r.homes...)
	h := r.homes[19]
	r.metered(5, streetOther)
	r.edit(h, func(row *grid.Home) { row.FloorBelow = 80 })
	r.metered(5, streetOther)
	r.state.Level, r.follower.Level = wire.Format6, wire.Format6
	if r.metered(10, streetOther); h.store.Memory.Plan.FloorBelow != 80 {
		t.Errorf("it holds %v", h.store.Memory.Plan)
	}
}
