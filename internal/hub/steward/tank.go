package steward

import (
	"northmere.example/rebound/device"
	"northmere.example/rebound/internal/hub/driver"
	"northmere.example/rebound/protocol"
)

const (
	coldWater, tankDeadband protocol.CentiC = 1000, 500
	// coolestRestart is the least that still gives a shower.
	coolestRestart protocol.CentiC = 3500
	// The hub starts a tank restartLead before it would start itself, which would look like its resident's doing.
	restartLead protocol.CentiC = 100
)

func (spec *Spec) restartsAt(r *driver.Reading) protocol.CentiC {
	if r.RestartsAt.Known {
		return r.RestartsAt.Value
	}
	return spec.RestartsAt
}

// heldAt returns the setpoint that holds a tank, whose thermostat calls a deadband below that at the latest.
func (spec *Spec) heldAt(r *driver.Reading) protocol.CentiC {
	return r.Scale.Up(spec.RestartsAt + tankDeadband)
}

// heatOf returns the heat that a tank holds in so many degrees.
func (spec *Spec) heatOf(degrees protocol.CentiC) protocol.WattHours {
	return spec.Capacity * protocol.WattHours(degrees) / protocol.WattHours(spec.Hot-coldWater)
}

// tank is held by a switch in its supply or by its setpoint, but only while it is known to be warm, and would start by itself once it was not.
type tank struct {
	spec Spec
	tank device.Tank
	hand hand
}

func newTank(spec Spec, boot device.Boot, k *keeper) (equipment, *device.Follower, error) {
	follower, err := device.NewTank(device.TankSpec{Rated: spec.Rated, Capacity: spec.Capacity, Deadband: spec.heatOf(tankDeadband)}, boot)
	t := &tank{spec: spec, tank: follower, hand: hand{keeper: k}}
	return t, &t.tank.Follower, err
}

func (t *tank) water(r *driver.Reading) device.Water {
	return device.Water{
		Stored: min(t.spec.heatOf(r.Temperature.Value-coldWater), t.spec.Capacity),
		Floor:  t.spec.heatOf(max(t.spec.restartsAt(r), coolestRestart) + restartLead - coldWater),
	}
}

func (t *tank) observe(timer protocol.Millis, r *driver.Reading) (power protocol.Watts, turned bool) {
	t.hand.visible, t.hand.slack = false, 0
	if r.Setpoint.Known {
		t.hand.slack, t.hand.converted, t.hand.polled = setpointSlack, r.Scale.Converted, r.Polled
		turned = t.hand.see(timer, int32(r.Setpoint.Value), restrained(&t.tank.Follower))
	} else if r.On.Known {
		var setting int32
		if r.On.Value {
			setting = 1
		}
		water := t.water(r)
		turned = t.hand.see(timer, setting, restrained(&t.tank.Follower)) && (water.Stored > water.Floor || !r.On.Value)
	}
	heats := r.On.Value || r.Setpoint.Value > r.Temperature.Value
	return drawOf(r, t.spec.Rated, heats && t.tank.Calling), turned
}

func (t *tank) step(timer protocol.Millis, r *driver.Reading, power protocol.Watts) protocol.Watts {
	water := t.water(r)
	if held := t.spec.heldAt(r); r.Setpoint.Known && r.Temperature.Value <= held && power > t.spec.Rated/standbyShare && t.hand.wanted != t.hand.own() {
		water.Floor = water.Stored + 1 // its own thermostat has begun a floor run
	}
	t.hand.wanted = t.hand.own()
	if t.tank.Step(timer, water) || !restrained(&t.tank.Follower) {
		return unlimited
	}
	switch {
	case t.spec.Check(r) != nil:
	case r.Setpoint.Known:
		t.hand.wanted = min(t.hand.wanted, int32(t.spec.heldAt(r)))
	default:
		t.hand.wanted = 0
	}
	return 0
}

func (t *tank) order(timer protocol.Millis, leaving bool) (driver.Order, bool) {
	setting, send := t.hand.turn(timer, leaving)
	return driver.Order{On: setting != 0, Setpoint: protocol.CentiC(setting)}, send
}

func (t *tank) waiting() bool { return t.hand.waiting() }

func (t *tank) fill(timer protocol.Millis, _ *driver.Reading, report *protocol.Report) {
	t.tank.FillReport(timer, report)
}
