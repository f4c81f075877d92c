package intake

// followGain measures how far the meter moves with its heaters.
func (m *Meter) followGain(r *Reading) {
	s, whole := m.stepper.add(r, stepMinutes)
	if !whole || !s.follows {
		return
	}
	heaters, meter := s.bounded(s.before, r.Rating)
	m.recent.add(heaters, meter, 1-1.0/gainSteps)
	m.whileOdd.add(heaters, meter, 1-1.0/(2*gainSteps))
	m.followMultiplier(heaters, meter, r)
}

// followFingerprint asks whether the meter still shows its own heaters' switching.
func (m *Meter) followFingerprint(r *Reading) {
	s, whole := m.minutely.add(r, 1)
	if !whole {
		return
	}
	f := &m.fingerprint
	if m.Faulty() && m.Finding.Reason != MeterUnrelated { // its steps are explained already
		f.odds, f.worry, f.lost, m.fall, m.minutely = 0, 0, false, fall{}, stepper{}
		return
	}
	const watts = 1000
	surprise, spread := r.surprise()
	misfit, settled := max(f.usual, leastMisfit), f.steps >= lateSteps
	if unexplained := f.add(s); settled && r.OwnPast {
		m.fall.add(s.minutes, r.Load, surprise, spread, watts*unexplained, watts*misfit)
	}
	if f.odds == 0 {
		// A swap takes some minutes to miss its first switch, so a fall is slow to be proven.
		m.proven = max(m.excess, m.proven+(m.excess-m.proven)*s.minutes/(s.minutes+2*levelMinutes))
		f.lost = false
	}
	f.lost = f.lost || f.odds+f.otherOdds(m.excess/spread) >= lostOdds
}

// Feared returns the watts above the usual load to allow for, and the strength, from 0 to 1, of the signs that the meter hides load.
func (m *Meter) Feared(spread float32) (watts, strength float32) {
	const ofFall, weakest = 0.5, 0.4
	if m.fall.watts > 0 {
		watts, strength = m.fall.level+m.fall.watts+spread, ofFall
	}
	if worry := m.fingerprint.worry; worry >= waverOdds {
		// The longer it strays, the further the true load may have moved unseen.
		const spreads = 3
		watts, strength = max(watts, m.proven+spreads*spread*worry/lostOdds), max(strength, worry/lostOdds, weakest)
	}
	return watts, strength
}

// lose forgets the spans so far, when there is nothing to compare the meter with.
func (m *Meter) lose() { m.stepper, m.minutely = stepper{}, stepper{} }
