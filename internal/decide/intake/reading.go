package intake

import "northmere.example/rebound/protocol"

// Site is what bounds a transformer's load, in watts.
type Site struct {
	Rating float32
	// Devices is the most that its enrolled devices can draw.
	Devices           float32
	Homes, OtherHomes int32
	// Batteries has the marks of the homes that have one enrolled.
	Batteries []uint32
}

// Ceiling returns a load that no true reading passes, even when every home restarts after a power cut.
func (s Site) Ceiling() float32 {
	const perHome, perOtherHome = 4000, 15_000 // one that is not enrolled may have electric heat
	return s.Devices + max(2.5*s.Rating, perHome*float32(s.Homes)+perOtherHome*float32(s.OtherHomes))
}

// Draw is what a transformer's enrolled devices drew, in watts. The first three agree if every device was heard.
type Draw struct {
	Least, Likely, Most float32
	// Heaters sums the changes in their power that were reported promptly. Only its differences mean anything, but they are sharper than Likely's.
	Heaters float32
	// Batteries is their part of Likely.
	Batteries float32
	// Heard is the share of the devices that were reporting.
	Heard float32
	// Swapped is the most power that some heaters took up as others gave it up, within a minute or two.
	Swapped float32
	// Protected is the share of the devices that have lately taken turns to keep the load level.
	Protected float32
	// Unseen is the variance of what timed thermostats draw. Their part of Likely is only simulated.
	Unseen float32
}

// Blend moves a mean draw toward another, by a share of the way.
func (d *Draw) Blend(to *Draw, share float32) {
	move := func(from, to float32) float32 { return from + share*(to-from) }
	*d = Draw{
		move(d.Least, to.Least), move(d.Likely, to.Likely), move(d.Most, to.Most),
		move(d.Heaters, to.Heaters), move(d.Batteries, to.Batteries), move(d.Heard, to.Heard), move(d.Swapped, to.Swapped), move(d.Protected, to.Protected),
		move(d.Unseen, to.Unseen),
	}
}

// Reading is a meter's mean load over some minutes, and all that is known to check it by. Loads are in watts.
type Reading struct {
	Until   protocol.Minute
	Minutes float32
	Load    float32
	Devices Draw
	// Usual is the load besides the devices' that is usual then, and Spread its standard deviation.
	// OwnPast says that they come from this meter's past, and are not a guess.
	Usual, Spread float32
	OwnPast       bool
	// Enrolled is how much of Usual may be devices that have been enrolled since, or had no history.
	Enrolled float32
	Rating   float32
	// Heaters counts the transformer's, and Gains is what sound meters have on its feeder. With none, no multiplier is judged.
	Heaters int32
	Gains   Gains
}

// Covered reports whether the load is nil while batteries supply more than the heaters draw. Those that may not export hold it there.
func (r *Reading) Covered() bool { return r.Load == 0 && r.Devices.Likely < 0 }

// surprise returns the watts by which a reading is outside what the devices and the past allow for, and their spread.
func (r *Reading) surprise() (watts, spread float32) {
	const deviceError = 0.04 // of their draw, from late reports and rough counters
	spread = max(sqrt(r.Spread*r.Spread+r.Devices.Unseen+deviceError*deviceError*r.Devices.Likely*r.Devices.Likely), r.Rating/50)
	// Silent devices are seldom all on or all off, unless most are silent.
	d, reach := r.Devices, min(2*(1-r.Devices.Heard), 1)
	least, most := r.Load-d.Likely-reach*(d.Most-d.Likely), r.Load-d.Likely+reach*(d.Likely-d.Least)
	switch {
	case least > r.Usual:
		return least - r.Usual, spread
	case r.OwnPast:
		return min(most-(r.Usual-r.Enrolled), 0), spread
	}
	// A guess allows for any load, but not for export.
	return min(most, 0), r.Rating / 50
}
