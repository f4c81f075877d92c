package owner_test

import (
	"slices"

	"northmere.example/rebound/device"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/model/protection"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
)

// These checks go by what devices have stored, and use none of the dispatcher's rules.

// holder is any device.
type holder struct {
	*device.Follower
	stored *device.Memory
	home   *home
	slot   grid.Slot
	kind   grid.Kind
	away   bool
}

func (r *rig) holders() (all []holder) {
	for i, h := range r.homes {
		all = append(all, holder{&h.heater.Follower, &h.store.Memory, h, grid.Slot(i), grid.HeatPump, h.mute})
	}
	for _, b := range r.batteries {
		all = append(all, holder{&b.Follower, &b.store.Memory, b.home, b.slot, grid.Battery, b.away})
	}
	for _, a := range r.appliances {
		all = append(all, holder{a.Follower, &a.store.Memory, a.home, a.slot, a.kind, a.home.mute})
	}
	return slices.DeleteFunc(all, func(d holder) bool { return d.stored.Plan == nil })
}

// heldByCaps reports whether its plan keeps it off, or spends its charge, between two minutes.
func (d holder) heldByCaps(from, until protocol.Minute) bool {
	for m, plan := max(from, d.stored.OverrideUntil), d.stored.Plan; m < min(until, plan.End()); m++ {
		if plan.Caps.At(m) == 0 || plan.Discharge.At(m) > 0 {
			return true
		}
	}
	return false
}

// watch lets some minutes pass, and checks as it goes.
func (n *protectedNight) watch(minutes int) {
	for ; minutes > 0; minutes -= 15 {
		calm, warned, refused := n.calm(), n.alarmed("beyond_protection", "t0"), len(n.refused)
		if load := n.metered(min(minutes, 15), streetOther).peak; calm && n.calm() && load > n.limit+pump && !warned && !n.alarmed("beyond_protection", "t0") {
			n.Fatalf("%d: the load reached %d W of %d, with no warning", n.minute(0), load, n.limit)
		}
		for _, d := range n.holders() {
			n.checkHolds(d)
		}
		n.checkRoom()
		if len(n.refused) > 2 { // a booking may cross a change, but must then be made afresh
			n.Fatalf("%d: the ledger refused %v", n.minute(0), n.refused[0])
		}
		if len(n.refused) == refused {
			n.refused = nil
		}
	}
}

// calm reports whether an order has been in force for a while, and nothing has been in its way.
func (n *protectedNight) calm() bool {
	return len(n.mends) == 0 && n.minute(0) >= n.disturbedUntil &&
		slices.ContainsFunc(n.orders, func(o protection.Order) bool { return o.From+30 <= n.minute(0) && n.minute(0) < o.Until })
}

// checkHolds requires a home that may be held against a change to be outstanding, and not for long if it is in touch and cannot wait.
func (n *protectedNight) checkHolds(d holder) {
	const notice = 4
	now, plan, row, stored := n.minute(0), d.stored.Plan, n.state.FindHome(d.home.id), &n.state.Devices[d.slot]
	capped := d.heldByCaps(now+notice, plan.End())
	if !capped && !d.PickingUp() && plan.Standby() <= max(now, d.stored.OverrideUntil) {
		return
	}
	tooDeep := d.kind == grid.HeatPump && plan.FloorBelow > row.FloorBelow
	excluded := row.Medical || stored.Standing != shard.Enrolled || stored.ReleasedUntil > now+notice || row.OptOuts.Overlaps(now, now+notice)
	if own := d.home.store.Memory; d.kind != grid.HeatPump && own.OverrideUntil > now+notice && len(own.Notes) == 0 && now >= n.inTouchFrom[d.home]+15 && n.state.Generation == 0 {
		excluded = excluded || d.heldByCaps(now+notice, own.OverrideUntil)
	}
	switch settled := !d.away && now >= n.inTouchFrom[d.home]+10; {
	case d.kind == grid.HeatPump && plan.FloorBelow == 0:
		n.Fatalf("%d: %s has a plan with no floor: %+v", now, d.home.id, plan)
	case (excluded || tooDeep) && !n.isOutstanding(d.home) && (settled || n.state.Generation == 0):
		n.Fatalf("%d: the %s of %s may be held against a change, and is not outstanding: %+v", now, d.kind, d.home.id, plan)
	case settled && d.kind == grid.HeatPump && (row.Medical || tooDeep):
		n.Fatalf("%d: %s is in touch, and still has %+v", now, d.home.id, plan)
	case capped && d.kind == grid.HeatPump && len(plan.Events) == 0 && len(n.orders)+len(n.mends) == 0 && now >= n.heldUntil && n.limit > 60_000:
		n.Fatalf("%d: %s is held with no order: %+v", now, d.home.id, plan)
	}
}

// checkRoom requires the turns that devices hold to fit the transformer's rating, beside the supply that batteries hold.
func (n *protectedNight) checkRoom() {
	all := n.holders()
	for m := n.minute(1); m < n.minute(6*60) && !n.supplyLost; m += 5 {
		var turns, supply protocol.Watts
		for _, d := range all {
			if !d.PickingUp() && d.stored.OverrideUntil <= m {
				turns, supply = turns+max(0, d.stored.Plan.Caps.At(m)), supply+max(0, d.stored.Plan.Discharge.At(m))
			}
		}
		if turns > 0 && streetOther+turns-supply > n.rated+pump/2 {
			n.Fatalf("%d: in minute %d, devices hold %d W of turns and %d W of supply, under a rating of %d W", n.minute(0), m, turns, supply, n.rated)
		}
	}
}
