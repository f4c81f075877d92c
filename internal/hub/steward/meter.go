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

// gap is a time in which nobody watched a device that has no counter. It ended when the timer read until.
type gap struct {
	from    protocol.Instant
	until   protocol.Millis
	planEnd protocol.Instant
}

// meter adds what the device has drawn since it was last read.
func (s *Steward) meter(timer protocol.Millis, r *driver.Reading, power protocol.Watts) {
	k, since := &s.keeper, timer-s.readAt
	var estimate float64
	if s.InReach(timer) {
		estimate = energy(float64(max(s.power, 0)), since)
		k.Supplied.Total += energy(float64(max(-s.power, 0)), since)
		k.Mean += (float64(max(power, 0)) - k.Mean) * float64(since) / float64(protocol.Hour)
	} else if k.At != 0 && (!r.Energy.Known || !k.Drawn.Counter.Known) {
		if s.gap = (gap{from: k.At, until: timer}); s.Holds() != nil {
			s.gap.planEnd = s.Holds().End().Start().Add(catchingUp)
		}
	}
	k.Drawn.add(r.Energy, estimate)
}

// fillGap counts a gap, once a report tells the time. Under a plan it counts the whole rating, so that no reduction is claimed on a guess.
func (s *Steward) fillGap(timer protocol.Millis, r *protocol.Report) {
	if g := s.gap; g.from != 0 && r.At != 0 {
		end := max(g.from, r.At.Add(g.until-timer))
		freed := min(max(g.planEnd, g.from), end)
		s.keeper.Drawn.Total += energy(float64(s.spec.Rated+s.spec.Strips), freed.Sub(g.from)) + energy(s.keeper.Mean, end.Sub(freed))
		s.gap = gap{}
	}
}

func energy(watts float64, d protocol.Millis) float64 {
	return watts * float64(d) / float64(protocol.Hour)
}
