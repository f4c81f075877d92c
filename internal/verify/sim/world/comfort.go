package world

import (
	"slices"

	"northmere.example/rebound/device"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/verify/judge"
	"northmere.example/rebound/protocol"
)

const (
	// A thermostat reads hundredths of a degree, and acts on the next tick of a timer that drifts.
	sensorErrorC = 0.01
	reaction     = 2 * tick
	// Strips are withheld if the house has cooled this much below the floor with the compressor running.
	stripsDueAfterC = 0.3
)

// Limits on any plan.
const (
	lowestFloorC = 12
	mostBoostC   = 1.5
)

// comfort watches a room's true state for the ways in which a plan may not treat a resident.
type comfort struct {
	idleSince protocol.Instant // when the heat last ran, or the thermostat last had no power
	warmest   float64          // in the present run of the compressor alone below the floor
	slipping  bool
	// setpoint has stood since setAt.
	setpoint protocol.CentiC
	setAt    protocol.Instant
	// These last for one episode of being too cold, and of being boosted.
	breached, overheated bool
}

// rest notes a tick in which the thermostat has no power.
func (c *comfort) rest(now protocol.Instant) { c.idleSince, c.slipping, c.breached = now, false, false }

// watchHeating goes by the room's temperature and the resident's wishes, not by what the device believes of them.
func (p *Partition) watchHeating(h *home, r *room, air float64, stages device.Stages) {
	c, n, spec := &r.comfort, r.node, h.spec
	if stages.Main || stages.Strips || r.heater.Thermostat.Unit.StripsOnly && spec.Strips == 0 {
		c.idleSince = p.now
	}
	p.watchBoost(h, r, air, stages)
	bandBottom := h.setpoint.C() - spec.Deadband.C()/2
	overriding, dueBelow := p.now < h.overrideUntil, max((h.setpoint-h.habits.floorBelow).C(), min(lowestFloorC, bandBottom))
	if overriding {
		dueBelow = bandBottom
	} else if n.mode == protocol.ModeOverride {
		// The device ends an override a little late, and a floor may lie inside the deadband.
		dueBelow = min(dueBelow, bandBottom)
	}
	if air >= dueBelow-sensorErrorC || !r.underPlanAt(p.now.Minute()) {
		c.slipping, c.breached = false, false
		return
	}
	if stages.Strips || !c.slipping || air > c.warmest {
		c.warmest = air
	}
	c.slipping = stages.Main && !stages.Strips && spec.Strips > 0 && !overriding
	withheld := p.now.Sub(c.idleSince) > spec.MinRest+reaction
	switch {
	case withheld && overriding:
		p.breach(n, &c.breached, "the heat stayed off during an override")
	case overriding && stages.Main && !stages.Strips && spec.Strips > 0 && air < (h.setpoint-spec.StripsBelow).C()-sensorErrorC:
		p.breach(n, &c.breached, "the strips stayed off during an override")
	case withheld:
		p.breach(n, &c.breached, "the heat stayed off below the floor")
	case c.slipping && air < c.warmest-stripsDueAfterC && n.mode != protocol.ModeNormal:
		p.breach(n, &c.breached, "the strips stayed off while the house cooled below the floor")
	}
}

func (p *Partition) watchBoost(h *home, r *room, air float64, stages device.Stages) {
	c := &r.comfort
	if c.setpoint != h.setpoint {
		c.setpoint, c.setAt = h.setpoint, p.now
	}
	if r.target() <= h.setpoint {
		c.overheated = false
		return
	}
	// A compressor finishes its minimum run when its resident turns it down.
	heats := (stages.Main || stages.Strips) && p.now.Sub(c.setAt) > h.spec.MinRun+reaction
	switch {
	case h.habits.heating == grid.Furnace:
		p.breach(r.node, &c.overheated, "a home that burns gas was boosted")
	case !holdsAhead(r.node.follower.Plan(), p.now.Minute(), h.spec.Rated):
		p.breach(r.node, &c.overheated, "the home was boosted with no hold ahead")
	case heats && air > h.setpoint.C()+mostBoostC+sensorErrorC:
		p.breach(r.node, &c.overheated, "the home was heated over 1.5 °C above its setpoint")
	}
}

// holdsAhead reports whether a plan keeps a heater below its rating at any time from now on.
func holdsAhead(plan *protocol.Plan, now protocol.Minute, rated protocol.Watts) bool {
	return plan != nil && slices.ContainsFunc(plan.Caps[max(plan.Caps.Index(now), 0):], func(step protocol.Step) bool {
		return step.Watts != protocol.Free && step.Watts < rated
	})
}

// underPlanAt reports whether the thermostat holds a plan that could be keeping the heat off.
func (r *room) underPlanAt(m protocol.Minute) bool {
	plan := r.node.follower.Plan()
	if r.timed != nil && r.timed.offset(m) != 0 { // whatever its bridge believes
		return true
	}
	return plan != nil && (r.node.mode != protocol.ModeNormal || plan.Caps.At(m) != protocol.Free)
}

// watchBattery sets what a battery draws against what it would by itself.
func (p *Partition) watchBattery(h *home, power, wish protocol.Watts) {
	switch b, overriding := h.battery, p.now < h.overrideUntil; {
	case overriding && power == 0 && wish > 0:
		p.breach(b.node, &b.breached, "the battery was kept from recharging during an override")
	case power >= 0:
		b.breached = false
	case overriding && power < wish:
		p.breach(b.node, &b.breached, "the battery went on discharging during an override")
	case b.stored.rounded() < b.reserve:
		p.breach(b.node, &b.breached, "the battery was taken below its reserve")
	}
}

func (p *Partition) breach(n *node, alreadyLogged *bool, reason string) {
	if !*alreadyLogged {
		p.note(n, judge.Entry{Kind: judge.Breach, Reason: reason})
	}
	*alreadyLogged = true
}
