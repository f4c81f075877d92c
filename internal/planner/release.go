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

// lateRelease is how fast, in degrees an hour, releaseDroop and releaseClaim ease once homes are overdue.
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
func (r *round) overdue(s *site, step *step) float32 {
	c := step.cut
	switch {
	case r.first:
		return 0 // hastening homes out takes readings; done blind, it leaves them cycling in step
	case c == nil:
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
	if step.cutting || step.ahead() && hours(step.cut.start-step.from) < releaseHours || s.relieving {
		return
	}
	r.relieveBatteries(s, k)
	// Plans must end by the horizon, so the last homes go whether or not they are warm.
	left, overdue := hours(min(r.end(), r.cutEnd()+longestRecovery)-step.from), r.overdue(s, step)
	terms := releaseTerms{forced: left < releaseHours, warmEnough: releaseDroop + lateRelease*overdue}
	waiting := most(r.auction.claimAtBar(), s.refused)
	if overdue > 0 {
		// A tight transformer always has a claim unmet, so from now on only the section's count.
		waiting, terms.room = r.auction.claimAtBar()-lateRelease*overdue, r.harmless(s, k)-s.doubt-s.result.load[k]
	}
	if !terms.forced && waiting > releaseClaim {
		return
	}
	s.releases += float32(len(s.heaters)) * step.hours / clamp(left, step.hours, releaseHours)
	for ; s.releases >= 1; s.releases-- {
		warmest := terms.warmest(s.heaters)
		if warmest == nil {
			s.releases = 1
			return
		}
		if !warmest.on {
			terms.room -= warmest.rated
		}
		warmest.release()
	}
}

// releaseTerms says which homes may be released in a step.
type releaseTerms struct {
	forced     bool
	warmEnough float32
	// room is the kW left for overdue homes that leave without having had a turn.
	room float32
}

// warmest returns the warmest heater that meets the terms, or nil.
func (t releaseTerms) warmest(heaters []heater) (warmest *heater) {
	for i := range heaters {
		h := &heaters[i]
		caughtUp := h.droop < t.warmEnough && (h.on || h.droop < -holdSwing) // one that has just had a turn is known to fit
		unserved := !h.on && h.rated <= t.room && h.droop < t.warmEnough+recoveredDroop
		if h.deciding && h.held && (t.forced || caughtUp || unserved) && (warmest == nil || h.droop < warmest.droop) {
			warmest = h
		}
	}
	return warmest
}
