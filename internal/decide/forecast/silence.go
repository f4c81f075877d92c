package forecast

import "northmere.example/rebound/protocol"

// SilentAfter is how long a device can go unheard before it counts as silent. Delays of two minutes are normal.
const SilentAfter = 150 * protocol.Second

func (d *device) silent(now protocol.Instant) bool { return now.Sub(d.heard) > SilentAfter }

// likelyPower guesses what a silent device drew in the last minute, given what its shadow did.
func (d *device) likelyPower(now protocol.Instant, plan *protocol.Plan, shadowed float32) float32 {
	last := min(max(float32(d.Power), d.plant.Least()), d.plant.Most())
	if plan != nil && d.Mode != protocol.ModeOverride && d.Mode != protocol.ModeFloor {
		limit, discharge := plan.Caps.At(now.Minute()-1), plan.Discharge.At(now.Minute()-1)
		switch {
		case discharge > 0, discharge == protocol.Free && limit != protocol.Free && shadowed < 0: // a cap does not stop a battery's own supply
			return min(last, 0)
		case limit != protocol.Free && d.appliance != nil:
			return min(float32(limit), d.plant.Rated, shadowed+60*d.behind())
		case limit != protocol.Free && !d.plant.Heats():
			return min(float32(limit), d.plant.Rated)
		case float32(limit) >= d.plant.Rated:
			return d.plant.Rated
		case limit != protocol.Free:
			return 0
		}
	}
	if d.appliance != nil {
		return min(d.plant.Rated, shadowed+60*d.behind())
	}
	if !d.undisturbed(now) && now.Sub(d.heard) < 20*protocol.OneMinute {
		return last
	}
	return shadowed
}

// coast carries a silent device's state forward, given what it probably drew.
func (d *device) coast(watts, hours float32, plan *protocol.Plan) {
	if d.heard == 0 {
		return
	}
	if d.appliance != nil {
		d.coastAppliance(watts, hours)
		return
	}
	if !d.plant.Heats() {
		d.drift = min(max(d.drift+watts*hours, float32(min(d.reserve-d.stored, 0))), float32(max(d.resting-d.stored, 0)))
		return
	}
	z, indoor := d.transformer.zone, celsius(d.indoor)
	d.drift += hours * d.deepHouse().Warming * (d.plant.Heat(watts, z.now) - d.house.Loss*(indoor+d.drift-z.now.Balance))
	// Its thermostat keeps it between the floor and the top of its swing.
	below := z.deadband() / 2
	if plan != nil {
		below = max(below, celsius(plan.FloorBelow))
	}
	offset := celsius(d.indoor - d.setpoint)
	d.drift = min(max(d.drift, min(-below-offset, 0)), max(z.deadband()/2-offset, 0))
}
