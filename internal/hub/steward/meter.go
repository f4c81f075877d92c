package steward

import (
	"northmere.example/rebound/internal/hub/driver"
	"northmere.example/rebound/protocol"
)

// drawOf returns a heater's power by its meter, or else by its own word, or else by whether it should be calling.
func drawOf(r *driver.Reading, running protocol.Watts, calling bool) protocol.Watts {
	switch {
	case r.Power.Known:
		return max(r.Power.Value, 0)
	case r.Duty.Known:
		return protocol.Watts(r.Duty.Value * float64(running))
	case calling:
		return running
	}
	return 0
}

// catchingUp is how long after its plan a device that nobody watched is taken to run flat out.
const catchingUp = protocol.Hour

// meter adds what the device has drawn since it was last read.
func (s *Steward) meter(timer protocol.Millis, r *driver.Reading, power protocol.Watts) {
	k := &s.keeper
	since := max(timer-k.Seen, 0)
	var estimate float64
	if s.InReach(timer) {
		estimate = energy(float64(max(s.power, 0)), since)
		k.Supplied.Total += energy(float64(max(-s.power, 0)), since)
		k.Mean += (float64(max(power, 0)) - k.Mean) * float64(since) / float64(protocol.Hour)
	} else {
		estimate = s.guess(k.now(timer-since), k.now(timer))
	}
	k.Drawn.add(r.Energy, estimate, since, s.spec.Rated+s.spec.Strips)
	k.Seen = timer
}

// meterLastRun counts a device that was out of reach when the power failed. That may have been just before the next save.
func (s *Steward) meterLastRun() {
	if k := &s.keeper; !k.Stopped && k.Unseen == 0 && k.Alive-k.Seen >= staleAfter {
		k.Drawn.add(driver.Maybe[protocol.WattHours]{}, s.guess(k.now(k.Seen), k.now(k.Alive+saveEvery)), 0, s.spec.Rated)
	}
}

// guess returns what the device drew while nobody watched. Under a plan that is its whole rating, so that no reduction is claimed on a guess.
func (s *Steward) guess(from, until protocol.Instant) float64 {
	k := &s.keeper
	freed, until := from, max(from, until)
	if k.PlanEnd != 0 {
		freed = min(max(k.PlanEnd.Start().Add(catchingUp), from), until)
	}
	return energy(float64(s.spec.Rated+s.spec.Strips), freed.Sub(from)) + energy(k.Mean, until.Sub(freed))
}

// keepTime takes the follower's time, if it has one. That tells how long the machine was switched off, which is then counted.
func (s *Steward) keepTime(timer protocol.Millis) {
	k := &s.keeper
	if now := s.follower.Now(timer); now != 0 {
		if !k.Dated && !k.Visit.Undated && now.Sub(k.now(timer)) > shortestTrip {
			k.Visit.Given = 0 // the machine was off for long enough that this may be another car
		}
		if k.Visit.Undated {
			k.Visit.Since, k.Visit.Undated = k.Visit.Since.Add(now.Sub(k.now(timer))), false
		}
		s.news = s.news || !k.Dated && k.Unseen != 0 // its totals are about to change
		k.Began, k.Dated = now.Add(-timer), true
	}
	if k.Unseen != 0 && s.read {
		k.Drawn.add(s.reading.Energy, s.guess(k.Unseen, k.Began), 0, s.spec.Rated)
		if k.Unseen = max(k.Unseen, k.Began); k.At != 0 { // the dispatcher has confirmed the time
			k.Unseen = 0
		}
	}
	if k.Alive = timer; s.Holds() != nil {
		k.PlanEnd = s.Holds().End()
	} else if k.Dated {
		k.PlanEnd = min(k.PlanEnd, k.now(timer).Minute())
	}
}

func energy(watts float64, d protocol.Millis) float64 {
	return watts * float64(d) / float64(protocol.Hour)
}
