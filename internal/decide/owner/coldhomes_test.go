package owner_test

import (
	"testing"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/model/protection"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
)

func (r *rig) optOutAll(ahead protocol.Minute) {
	r.each(func(h *home) {
		r.edit(h, func(row *grid.Home) { row.OptOuts = grid.Spans{{From: r.minute(ahead), Until: r.minute(ahead + 180)}} })
	})
}

// disarmings are the changes that take schedules away, or cut them short, and exclude nobody from a pickup that begins soon.
var disarmings = map[string]func(*rig){
	"the order ends": func(r *rig) { r.protect() },
	"a shorter order is left in a freeze": func(r *rig) {
		r.freeze()
		r.protect(protection.Order{ID: 2, From: r.minute(0), Until: r.minute(600)})
	},
	"a new owner finds a shorter order": func(r *rig) {
		r.failOver()
		r.protect(protection.Order{ID: 2, From: r.minute(0), Until: r.minute(600)})
	},
	"all opt out of tomorrow": func(r *rig) { r.optOutAll(20 * 60) },
	"all opt out of tonight":  func(r *rig) { r.optOutAll(8 * 60) },
}

func TestOnlyAnExclusionEndsAPickupWithNoRoom(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	streets := map[string]func(*testing.T) *rig{"with turns": newStandingStreet, "with none": func(t *testing.T) *rig { return newRoomyStandingStreet(t, 3000) }}
	for name, disarm := range disarmings {
		for kind, newStreet := range streets {
			t.Run(name+" "+kind, func(t *testing.T) {
				t.Parallel()
				const outage = 90
				for _, at := range []int{0, 20, outage - 10, outage - 1, outage, outage + 5} {
					r := newStreet(t)
					restore := r.losePower(r.homes...)
					for m := range outage + 25 {
						if m == outage {
							restore()
						}
						if m == at {
							disarm(r)
						}
						r.run(1)
					}
					if r.pickingUp() < len(r.homes) || len(r.refused) > 0 {
						t.Errorf("%d minutes after the power failed: %d homes are picking up, and the ledger refused %v", at, r.pickingUp(), r.refused)
					}
				}
			})
		}
	}
}

func TestACallAsThePowerFailsEndsNoPickup(t *testing.T) {
	t.Parallel()
	for _, cancelled := range []bool{false, true} {
		r := newRoomyStandingStreet(t, 3000)
		restore := r.losePower(r.homes...)
		order := r.admit(1, 600, 60, 800)
		if r.run(88); len(r.state.Transformers[0].Ledger.Accounts[0].Unanswered()) == 0 {
			t.Fatal("the call booked no plan")
		}
		if cancelled {
			r.endCut(order)
		}
		r.run(1)
		restore()
		if r.run(25); r.pickingUp() < len(r.homes) || len(r.refused) > 0 {
			t.Errorf("cancelled: %t; %d homes are picking up, and the ledger refused %v", cancelled, r.pickingUp(), r.refused)
		}
	}
}

func TestAShorterOrderKeepsItsSchedulesInAFreeze(t *testing.T) {
	t.Parallel()
	r := newRoomyStandingStreet(t, 3000)
	disarmings["a shorter order is left in a freeze"](r)
	end := r.minute(600)
	r.metered(20, streetOther)
	r.each(func(h *home) {
		if plan := h.store.Memory.Plan; plan.Standby() != end || plan.FloorBelow == 0 {
			t.Errorf("%s holds %v", h.id, plan)
		}
	})
}

func TestAnExclusionOutlastsAnyOutage(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	for name, exclude := range exclusions {
		for _, hours := range []int{7, 60} {
			r := newRoomyStandingStreet(t, 9000)
			h := r.homes[19]
			restore := r.losePower(r.homes...)
			r.run(15)
			if exclude(r, h); name == "opt-out" && hours > 48 {
				continue // it is over by then
			}
			if r.run(hours * 60); !r.isOutstanding(h) {
				t.Errorf("%s, after %d hours: it is not outstanding", name, hours)
			}
			restore()
			if r.metered(3, streetOther); h.heater.PickingUp() || r.isOutstanding(h) || r.pickingUp() != len(r.homes)-1 {
				t.Errorf("%s, after %d hours: it holds %v, and %d homes are picking up", name, hours, h.store.Memory.Plan, r.pickingUp())
			}
		}
	}
}

func TestHeatersThatComeToNeedTheirStripsAreNotFreedTogether(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 20)
	r.setLimit(200_000)
	r.each(r.upgrade)
	r.metered(240, streetOther)
	r.protect(r.standingOrder())
	r.metered(20, streetOther)
	restore := r.losePower(r.homes...)
	r.run(80)
	r.each(func(h *home) {
		r.change(&shard.Enrol{Fleet: grid.Fleet{Devices: []grid.Device{{ID: h.device, Home: h.id, Kind: grid.HeatPump, Rated: pump / 6, Strips: 2 * pump}}}})
	})
	if r.run(10); len(r.state.Transformers[0].Ledger.Accounts[0].Unanswered()) == 0 {
		t.Fatal("their schedules were not taken away")
	}
	restore()
	if r.run(25); r.pickingUp() < len(r.homes) || r.standingBy() > 0 {
		t.Errorf("%d homes are picking up, and %d stand by", r.pickingUp(), r.standingBy())
	}
}
