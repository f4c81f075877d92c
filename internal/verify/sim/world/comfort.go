package world

import (
	"northmere.example/rebound/device"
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

// comfort watches a home's true state for the ways in which a plan may not treat a resident.
type comfort struct {
	floor     float64
	idleSince protocol.Instant // when the heat last ran, or the thermostat last had no power
	warmest   float64          // in the present run of the compressor alone below the floor
	slipping  bool
	breached  bool // in the present episode
}

// watchHeating goes by the house's temperature and the resident's wishes, not by what the device believes of them.
func (p *Partition) watchHeating(h *home, stages device.Stages) {
	c, spec := &h.comfort, &h.heater.Thermostat.Spec
	if stages.Main || h.heating.off {
		c.idleSince = p.now
	}
	overriding, dueBelow := p.now < h.overrideUntil, c.floor
	if bandBottom := h.setpoint.C() - spec.Deadband.C()/2; overriding {
		dueBelow = bandBottom
	} else if h.heating.mode == protocol.ModeOverride {
		// The device ends an override a little late, and a floor may lie inside the deadband.
		dueBelow = min(dueBelow, bandBottom)
	}
	if h.air >= dueBelow-sensorErrorC || h.heating.off || !h.underPlanAt(p.now.Minute()) {
		c.slipping, c.breached = false, false
		return
	}
	if stages.Strips || !c.slipping || h.air > c.warmest {
		c.warmest = h.air
	}
	c.slipping = stages.Main && !stages.Strips && spec.Strips > 0 && !overriding
	withheld := p.now.Sub(c.idleSince) > spec.MinRest+reaction
	switch {
	case withheld && overriding:
		p.breach(h.heating, &c.breached, "the heat stayed off during an override")
	case overriding && stages.Main && !stages.Strips && spec.Strips > 0 && h.air < (h.setpoint-spec.StripsBelow).C()-sensorErrorC:
		p.breach(h.heating, &c.breached, "the strips stayed off during an override")
	case withheld:
		p.breach(h.heating, &c.breached, "the heat stayed off below the floor")
	case c.slipping && h.air < c.warmest-stripsDueAfterC && h.heating.mode != protocol.ModeNormal:
		p.breach(h.heating, &c.breached, "the strips stayed off while the house cooled below the floor")
	}
}

// underPlanAt reports whether the thermostat holds a plan that could be keeping the heat off.
func (h *home) underPlanAt(m protocol.Minute) bool {
	plan := h.heater.Plan()
	return plan != nil && (h.heating.mode != protocol.ModeNormal || plan.Caps.At(m) != protocol.Free)
}

func (p *Partition) watchBattery(h *home, power protocol.Watts) {
	switch b := h.battery; {
	case power == 0 && p.now < h.overrideUntil && !h.storage.off && b.charge() < b.resting:
		p.breach(h.storage, &b.breached, "the battery was kept from recharging during an override")
	case power >= 0:
		b.breached = false
	case p.now < h.overrideUntil:
		p.breach(h.storage, &b.breached, "the battery went on discharging during an override")
	case b.charge() < b.reserve:
		p.breach(h.storage, &b.breached, "the battery was taken below its reserve")
	}
}

func (p *Partition) breach(n *node, alreadyLogged *bool, reason string) {
	if !*alreadyLogged {
		p.note(n, judge.Entry{Kind: judge.Breach, Reason: reason})
	}
	*alreadyLogged = true
}
