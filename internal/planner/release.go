package planner

import "northmere.example/rebound/protocol"

const (
	// releaseDroop is the droop below which a home has caught up.
	releaseDroop = 0.2
	// releaseClaim is the unmet claim above which nobody is released. A freed
	// home heats to the top of its swing, which must not come before a colder one.
	releaseClaim = 0.3
	// releaseHours is the least time over which a transformer's homes are released. It is
	// about a thermostat's cycle, so that they leave in different phases and make no echo.
	releaseHours = 4
	// Homes are overdue for release shortestHold after a cut, plus twice its length.
	shortestHold protocol.Minute = 60
)

// lateRelease is how fast, in degrees an hour, releaseDroop eases once every debt should be
// settled. A house still behind then has a heater that can hardly keep up, plan or no plan.
const lateRelease = 0.25

// mayLeave reports whether a heater's first plan may end in step k, in place of a turn that the ledger has no room for.
//
// Until a device acknowledges, the ledger charges it its normal draw even while it is off. On a tight
// transformer that leaves too few turns to bring every home back. So some homes are let go as soon as the cut
// is over and their whole run fits, and the others take turns around them. The next round holds them again.
func (r *round) mayLeave(h *heater, k int, claim float32) bool {
	return r.first && h.unplanned && !r.steps[k].ahead() && claim >= patientClaim
}

// letGo ends a heater's plan as step k begins, and advances it by that step.
func (r *round) letGo(s *site, h *heater, k int) {
	r.hold(s, h, k, true)
	h.release()
	h.deciding = false
}

// hold returns how long after a cut its homes may be kept waiting for each other.
func (c *cut) hold() protocol.Minute { return shortestHold + 2*(c.end-c.start) }

// settled returns when a cut's batteries should be full again.
func (c *cut) settled() protocol.Minute { return c.end + min(60*settledHours, 2*c.hold()) }

// overdue returns the hours for which a site's homes should have been on their way out. A short cut earns
// only a short hold. But freed homes heat to the top of their swing, so batteries get time to fill first.
func (s *site) overdue(step *step) float32 {
	c := step.cut
	if c == nil {
		return step.elapsed
	}
	from := min(c.due, c.end+c.hold())
	if s.drained() > 0 {
		from = c.settled()
	}
	return most(0, hours(step.from-from))
}

// drained returns the kWh that a site's held batteries lack.
func (s *site) drained() (sum float32) {
	for i := range s.batteries {
		if b := &s.batteries[i]; b.held {
			sum += b.deficit()
		}
	}
	return sum
}

// releaseHomes ends, with step k, the plans of a few homes that have caught up.
func (r *round) releaseHomes(s *site, k int) {
	step := &r.steps[k]
	if step.cutting || step.ahead() && hours(step.cut.start-step.from) < releaseHours {
		return
	}
	if s.relieving {
		return
	}
	r.relieveBatteries(s, k)
	// Plans must end by the horizon, so the last homes go whether or not they are warm.
	left := hours(min(r.end(), r.cutEnd()+longestRecovery) - step.from)
	forced := left < releaseHours
	overdue := s.overdue(step)
	if r.first {
		overdue = 0 // hastening homes out takes readings; done blind, it leaves them cycling in step
	}
	waiting := r.auction.claimAtBar() - lateRelease*overdue
	if overdue == 0 {
		waiting = most(waiting, s.refused)
	}
	if !forced && waiting > releaseClaim {
		return
	}
	warmEnough := releaseDroop + lateRelease*overdue
	var room float32
	if overdue > 0 {
		room = r.harmless(s, k) - s.doubt - s.result.load[k]
	}
	s.releases += float32(len(s.heaters)) * step.hours / clamp(left, step.hours, releaseHours)
	for ; s.releases >= 1; s.releases-- {
		var warmest *heater
		for i := range s.heaters {
			// One that has just had a turn is known to fit.
			h := &s.heaters[i]
			ready := forced || h.droop < warmEnough && (h.on || h.droop < -holdSwing) || !h.on && h.rated <= room && h.droop < warmEnough+recoveredDroop
			if h.deciding && h.held && ready && (warmest == nil || h.droop < warmest.droop) {
				warmest = h
			}
		}
		if warmest == nil {
			s.releases = 1
			return
		}
		if !warmest.on {
			room -= warmest.rated
		}
		warmest.release()
	}
}
