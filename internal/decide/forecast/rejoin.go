package forecast

import "northmere.example/rebound/protocol"

// Thermostats come back from a power cut in several ways, and each way has its own echo. But a house that no plan has touched
// is its own no-event house. So while it is free, its twin is put where the house is seen to be, and no way need be known.

// rejoinTwin takes a new report of a heater that is undisturbed.
func (d *device) rejoinTwin(now protocol.Instant) {
	t, m := d.twin, now.Minute()
	if t == nil || t.darkUntil == 0 || m < d.restedBy(t.darkUntil) || !d.echoes(m) || m-t.at < BlockMinutes && t.at > t.darkUntil {
		return
	}
	if d.silenceUnbooked(m) {
		return
	}
	// Outside its deadband, every thermostat does the same.
	offset, half := d.temperature()-celsius(d.setpoint), d.transformer.zone.deadband()/2
	if d.thermometer.Blind() || d.modulates() || d.inferred() || max(offset, -offset) > half+d.step()/2 {
		return
	}
	joined := d.twinAt(m, celsius(d.setpoint))
	var walls float32
	for _, p := range joined.phases {
		walls += p.walls / twinPhases
	}
	for i := range joined.phases {
		// The phases cover what its sensor cannot tell apart.
		unseen := d.step() * (float32(i)/(twinPhases-1) - 0.5) / 2
		joined.phases[i] = phase{indoor: celsius(d.setpoint) + min(max(offset+unseen, -0.98*half), 0.98*half), walls: walls, on: !d.off(float32(d.Power))}
	}
	d.twin, d.ifKept, d.foreseen = &joined, nil, nil
	if d.mirror != nil && d.mirror.spreadAt != 0 {
		c := d.control(d.transformer.zone.forecastAir(m))
		d.spreadPhases(&c, m)
	}
}
