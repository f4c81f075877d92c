package forecast

import "math"

// A heater whose figures are late reports switches of which its meter then shows nothing. They say nothing of anyone's scale,
// but in a regression they pass for watts that all heaters overstate. So their share is counted, and taken out.
// A relay that calls on a gas furnace does overstate, and is told apart because its meter has not shown the switch earlier either.

// leastSwitch is in watts. A step that is within sameSwitch of a switch's size may be that switch.
const leastSwitch, sameSwitch = 500, 0.25

// unmade counts the switches of one term by what a meter showed of them within minutes.
type unmade struct {
	asked  float64 `wire:"1"`
	missed float64 `wire:"2"`
	// chance are those that it overshot by as much. Other load causes as many of them as it hides switches.
	chance float64 `wire:"3"`
	// stops is missed less chance, of those that end a run.
	stops     float64   `wire:"4"`
	foreshown foreshown `wire:"5"`
}

// askAbout counts the switches of the minute before last. It is for a meter that reads by the minute.
func (c *calibration) askAbout(l *switchLog, now *comparison) {
	minute := now.until - 2
	before := &l.earlier[minute%compareMinutes]
	if before.until != minute || minute <= l.since {
		return
	}
	l.steps.measure(minute, now.rest-before.rest)
	for i := range c.unmade {
		u, change := &c.unmade[i], float64(l.made[minute%switchMinutes][i])
		if math.Abs(change) < leastSwitch {
			continue
		}
		u.asked++
		was, off := u.missed-u.chance, float64(now.rest-before.rest)/change
		if math.Abs(off+1) < sameSwitch {
			u.missed++
			u.foreshown.lookBack(&l.steps, minute, float32(change))
		}
		if math.Abs(off-1-2*float64(c.errors[i])) < sameSwitch {
			u.chance++
		}
		if change < 0 {
			u.stops += u.missed - u.chance - was
		}
	}
}

func (u *unmade) fade(keep float64) {
	*u = unmade{keep * u.asked, keep * u.missed, keep * u.chance, keep * u.stops, u.foreshown}
	u.foreshown.fade(float32(keep))
}

// share returns that of the switches which were not made when they were reported, and its variance, if it is more than chance.
// Starts alone do not show it, since a compressor may wait for some minutes after its relay has closed.
func (u *unmade) share() (share, variance float64) {
	const sigmas, perStop, notable = 2, 5, 0.1
	excess := min(u.missed-u.chance, perStop*u.stops)
	// Other load is not quite even-handed: sound heaters miss up to twice as often as they overshoot, though seldom.
	if luck := sigmas * math.Sqrt(u.missed+u.chance); excess <= luck || excess <= min(luck+u.chance, notable*u.asked) {
		return 0, 0
	}
	late := float64(u.foreshown.share())
	return late * excess / u.asked, late * (u.missed + u.chance) / (u.asked * u.asked)
}
