package steward

import (
	"cmp"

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

// tooCool reports whether a tank's own setpoint is so low that no setpoint of the hub's would hold it.
func (spec *Spec) tooCool(r *driver.Reading, own int32) bool {
	return r.Setpoint.Known && own <= int32(spec.heldAt(r))+setpointSlack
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
	// calling stands in for its own thermostat. Refilling says that it has started by itself, and is left to finish.
	calling, refilling bool
	// unwatched says that the change in doubt came while nobody watched.
	unwatched bool
}

func newTank(spec Spec, boot device.Boot, k *keeper) (equipment, *device.Follower, error) {
	follower, err := device.NewTank(device.TankSpec{Rated: spec.Rated, Capacity: spec.Capacity, Deadband: spec.heatOf(tankDeadband)}, boot)
	t := &tank{spec: spec, tank: follower, hand: hand{keeper: k}}
	return t, &t.tank.Follower, err
}

// water goes by the last known temperature, since a lost sensor empties no tank.
func (t *tank) water(r *driver.Reading) device.Water {
	temperature := cmp.Or(r.Temperature, t.hand.keeper.Water, driver.Just(t.spec.Hot)).Value
	return device.Water{
		Stored: min(t.spec.heatOf(temperature-coldWater), t.spec.Capacity),
		Floor:  t.spec.heatOf(t.floor(r) - coldWater),
	}
}

func (t *tank) floor(r *driver.Reading) protocol.CentiC {
	return max(t.spec.restartsAt(r), coolestRestart) + restartLead
}

func (t *tank) observe(timer protocol.Millis, r *driver.Reading) (power protocol.Watts, turned bool) {
	k, top := t.hand.keeper, t.spec.Hot
	t.unwatched = k.unwatched > 0 || t.unwatched && t.doubting()
	t.hand.visible, t.hand.slack, t.hand.polled = false, 0, r.Polled
	if r.Setpoint.Known {
		t.hand.slack, t.hand.converted = setpointSlack, r.Scale.Converted
		t.hand.seePreset(timer, r.Preset, int32(r.Setpoint.Value))
		turned = t.hand.see(timer, int32(r.Setpoint.Value), restrained(&t.tank.Follower))
		top = protocol.CentiC(t.hand.own())
	} else if r.On.Known {
		turned = t.seeSwitch(timer, r)
	}
	if now := r.Temperature; now.Known {
		t.calling = now.Value < top && (t.calling || now.Value <= top-tankDeadband)
		if nearFloor := t.floor(r) + tankDeadband; !t.doubting() {
			k.dirty = k.dirty || !k.Water.Known || k.Altered() && now.Value <= nearFloor && nearFloor < k.Water.Value
			k.Water = now
		}
	}
	heats := r.On.Value || r.Setpoint.Value > r.Temperature.Value
	return drawOf(r, t.spec.Rated, heats && (t.calling || !r.Temperature.Known)), turned
}

// seeSwitch tells the resident's doing from the switch's own rule, which turns it on at the floor.
func (t *tank) seeSwitch(timer protocol.Millis, r *driver.Reading) (turned bool) {
	if !r.On.Value {
		return t.hand.see(timer, 0, restrained(&t.tank.Follower))
	}
	nearFloor := func(water driver.Maybe[protocol.CentiC]) bool {
		return water.Known && water.Value <= t.floor(r)+tankDeadband
	}
	turned = t.hand.see(timer, 1, restrained(&t.tank.Follower))
	if turned && (t.unwatched || !r.Temperature.Known) && (nearFloor(t.hand.keeper.Water) || nearFloor(r.Temperature)) {
		t.refilling, t.calling = true, true // in case it was its resident after all
		return false
	}
	water := t.water(r)
	return turned && water.Stored > water.Floor
}

func (t *tank) step(timer protocol.Millis, r *driver.Reading, power protocol.Watts) protocol.Watts {
	water := t.water(r)
	atHold := r.Setpoint.Known && r.Temperature.Known && r.Temperature.Value <= t.spec.heldAt(r) && t.hand.wanted != t.hand.own()
	if t.refilling = t.refilling && t.calling; t.refilling || power > t.spec.Rated/standbyShare && (atHold || t.spec.tooCool(r, t.hand.own())) {
		water.Floor = water.Stored + 1 // its own thermostat has begun a floor run
	}
	t.hand.wanted = t.hand.own()
	on := t.tank.Step(timer, water)
	if t.refilling = t.refilling && restrained(&t.tank.Follower); on || !restrained(&t.tank.Follower) {
		return unlimited
	}
	switch {
	case t.spec.Check(r) != nil, t.hand.keeper.Dial.Lost:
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

func (t *tank) holding() bool { return t.hand.holding() }

func (t *tank) waiting() bool { return t.hand.waiting() }

func (t *tank) doubting() bool { return t.hand.foreignAt != 0 }

func (t *tank) fill(timer protocol.Millis, r *driver.Reading, report *protocol.Report) {
	if t.tank.FillReport(timer, report); t.spec.tooCool(r, t.hand.own()) {
		report.Reserve = t.spec.Capacity // so that no cut is counted on
	}
}
