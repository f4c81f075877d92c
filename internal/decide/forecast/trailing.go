package forecast

import "northmere.example/rebound/protocol"

// A house with walls takes hours to follow a change in its need, as at sunset, and a cut often begins just then.
// So its baseline goes on from what it was seen to draw, and not at once from the mean that would hold it steady.

const (
	// An inverter's loop gives loopGain of its full heat for each degree that it is short, and as much again in each loopHours.
	loopGain, loopHours = 0.8, 1
	// seenHours is how long a draw is averaged over.
	seenHours = 0.25
	// Heaters that cycle over walls pass a rise in their need by overshoot of it, which dies away in surplusHours.
	overshoot, surplusHours = 0.5, 0.75
)

// loop is the control loop of a modulating unit, as it would be with no event.
type loop struct {
	above  float32 `wire:"1"` // its draw less its normal one, as a share of its rating
	warmth float32 `wire:"2"` // the degrees by which its air and walls together are above the setpoint
}

// followLoop takes the loop through some hours in which the normal draw rose by a share of the rating.
// It copies the house while that is left alone.
func (d *device) followLoop(now protocol.Instant, hours, rise float32) {
	l, z := &d.loop, d.transformer.zone
	if !d.modulates() || d.cyclesAtOneLevel() || d.twin != nil {
		*l = loop{}
		return
	}
	duty := d.normal / d.plant.Rated
	if d.undisturbed(now) && !d.silent(now) && d.seesFinely() && !d.energy.Unmeasured() {
		l.above += (d.recentPower()/d.plant.Rated - duty - l.above) * hours / (hours + seenHours)
		inWalls := d.describeWalls().Share
		l.warmth = (1-inWalls)*d.temperature() + inWalls*d.wallTemperature() - celsius(d.setpoint)
		return
	}
	speed := d.deepHouse().Warming * d.plant.Output(z.now)
	// The step is implicit, so that a long one is stable too.
	pull := loopGain * hours * (speed + speed*hours/loopHours)
	l.above = min(max((l.above-rise-loopGain*hours*l.warmth/loopHours)/(1+pull), -duty), max(1-duty, l.above/(1+pull), 0))
	l.warmth += speed * l.above * hours
}

// cyclesAtOneLevel reports whether a unit that passes for an inverter has only gone on and off, as one does whose nameplate is far too high.
// Its last few minutes then say nothing of its next hours.
func (d *device) cyclesAtOneLevel() bool {
	u := &d.unit
	return u.switches && !u.holds && u.least >= modulatingRange*u.most
}

// A surplus is what a zone's heaters of one kind, which cycle in houses with walls, draw beyond their normal draws. The air's mean
// is higher in the deadband the more of the time that a heater runs, so a rise in the need also has to warm the walls.
// One house's cycles and defrosts would hide that.
type surplus struct {
	share float32 `wire:"1"`

	// Sums over the present sweep, in watts. seen and all are the normal draws of those that are left alone, and of them all.
	above, rise, seen, all float32 `wire:"-"`
}

// surplus returns the one that the heater shares, or nil unless it cycles over walls and has not been upset.
func (d *device) surplus() *surplus {
	if !d.house.Heavy() || d.modulates() || d.twin != nil || d.normal <= 0 || d.normal >= d.plant.Rated {
		return nil
	}
	return &d.transformer.zone.surpluses[d.plant.Kind]
}

// addToSurplus takes a sweep in which the normal draw rose by a share of the rating.
func (d *device) addToSurplus(now protocol.Instant, rise float32) {
	s := d.surplus()
	if s == nil || d.silent(now) || d.energy.Unmeasured() {
		return
	}
	s.all, s.rise = s.all+d.normal, s.rise+rise*d.plant.Rated*min(d.house.Exchange/lightAir, 1)
	if d.undisturbed(now) {
		s.seen, s.above = s.seen+d.normal, s.above+d.recentPower()-d.normal
	}
}

// endSweep follows the heaters while nearly all are left alone. Those that an event leaves are no fair sample.
func (s *surplus) endSweep(hours float32) {
	const fairShare, fewWatts = 0.9, 20_000
	share := s.share*exp(-hours/surplusHours) + overshoot*s.rise/(s.all+1)
	if s.seen > fairShare*s.all {
		share = s.share + (s.above/(s.seen+fewWatts)-s.share)*hours/(hours+2*seenHours)
	}
	*s = surplus{share: share}
}

// meanDraw is its normal draw, as its thermostat, its loop or its walls follow that.
func (d *device) meanDraw() float32 {
	if s := d.surplus(); s != nil {
		return max(1+s.share, 0) * d.normal
	}
	if d.modulates() {
		return d.normal + d.loop.above*d.plant.Rated
	}
	return d.normal + d.inertia.on*d.plant.Rated
}
