package intake

import "northmere.example/rebound/protocol"

// step is a change, or a level, in kW: of the heaters by their switching and by their counters, of the batteries,
// and of the meter without those. Batteries follow their homes, so they are no independent witness.
type step struct{ heaters, counted, batteries, meter float32 }

// step returns the level of a draw and of the meter's load in watts.
func (d *Draw) step(load float32) step {
	return step{kW(d.Heaters), kW(d.Likely - d.Batteries), kW(d.Batteries), kW(load - d.Batteries)}
}

// switching is the best witness of the heaters: reported power misses short runs of strips, and counters are coarse and late.
func (s step) switching() float32 { return (s.heaters + s.counted) / 2 }

// agreed is the part of a change that both witnesses show.
func (s step) agreed() float32 {
	return max(min(s.heaters, s.counted), 0) + min(max(s.heaters, s.counted), 0)
}

func (s step) less(o step) step {
	return step{s.heaters - o.heaters, s.counted - o.counted, s.batteries - o.batteries, s.meter - o.meter}
}

func (s step) toward(to step, share float32) step {
	move := func(from, to float32) float32 { return from + share*(to-from) }
	return step{move(s.heaters, to.heaters), move(s.counted, to.counted), move(s.batteries, to.batteries), move(s.meter, to.meter)}
}

// bounded returns the change from a level, scaled down so that it alone cannot decide a gain:
// at the start of a cut the reports and the meter can fall in different spans.
func (s step) bounded(from step, rating float32) (heaters, meter float32) {
	heaters, meter = s.heaters-from.heaters, s.meter-from.meter
	share := min(kW(rating)/largestStep/max(abs(heaters), 0.001), 1)
	return share * heaters, share * meter
}

// span is the mean level over some minutes, and the one before it, if it follows one without a gap.
type span struct {
	step
	before  step
	follows bool
	until   protocol.Minute
	minutes float32
}

// stepper averages readings into spans.
type stepper span

// add returns a span once it has at least so many minutes.
func (s *stepper) add(r *Reading, minutes float32) (_ span, whole bool) {
	if r.Until-protocol.Minute(r.Minutes) > s.until+1 {
		*s = stepper{}
	}
	s.until, s.minutes = r.Until, s.minutes+r.Minutes
	if s.step = s.toward(r.Devices.step(r.Load), r.Minutes/s.minutes); s.minutes < 0.99*minutes {
		return span{}, false
	}
	done := span(*s)
	*s = stepper{before: done.step, follows: true, until: r.Until}
	return done, true
}
