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
	// However tight the grid, each minute of a cut adds at most holdPerMinute to the releaseHours in which homes leave.
	holdPerMinute = 5
)

// lateRelease is how fast, in degrees an hour, releaseDroop and releaseClaim ease once homes are overdue.
const lateRelease = 0.25

// mayLeave reports whether a heater's first plan may leave it free in step k, in place of a turn that the ledger has no room for.
//
// Until a device acknowledges, the ledger charges it its normal draw even while it is off. On a tight
// transformer that leaves too few turns to bring every home back. So some homes are let go as soon as the cut
// is over and their whole run fits, and the others take turns around them. The next round holds them again.
// Likewise a home whose turn comes at the start of the cut may simply be held from later on.
func (r *round) mayLeave(h *heater, k int, claim float32) bool {
	switch step := &r.steps[k]; {
	case !r.first || !h.unplanned:
		return false
	case step.ahead():
		return step.cutting && k < step.cut.last && !h.held
	}
	return claim >= patientClaim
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

// deadline returns when every device must be free of a cut, caught up or not.
func (c *cut) deadline() protocol.Minute {
	return c.end + min(longestRecovery, 60*releaseHours+holdPerMinute*(c.end-c.start))
}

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
	overdue := r.overdue(s, step)
	terms := releaseTerms{warmEnough: releaseDroop + lateRelease*overdue}
	waiting := most(r.auction.claimAtBar(), s.refused)
	if overdue > 0 {
		// A tight transformer always has a claim unmet, so from now on only the section's count.
		waiting, terms.room = r.auction.claimAtBar()-lateRelease*overdue, r.harmless(s, k)-s.doubt-s.result.load[k]
	}
	if waiting > releaseClaim {
		return
	}
	for s.releases += float32(len(s.heaters)) * step.hours / releaseHours; s.releases >= 1; s.releases-- {
		warmest := s.warmest(terms.met)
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
	warmEnough float32
	// room is the kW left for overdue homes that leave without having had a turn.
	room float32
}

func (t *releaseTerms) met(h *heater) bool {
	caughtUp := h.droop < t.warmEnough && (h.on || h.droop < -holdSwing) // one that has just had a turn is known to fit
	unserved := !h.on && h.rated <= t.room && h.droop < t.warmEnough+recoveredDroop
	return h.deciding && (caughtUp || unserved)
}

// warmest returns the warmest of a site's held heaters that pass a test, or nil.
func (s *site) warmest(test func(*heater) bool) (warmest *heater) {
	for i := range s.heaters {
		if h := &s.heaters[i]; h.held && test(h) && (warmest == nil || h.droop < warmest.droop) {
			warmest = h
		}
	}
	return warmest
}

// left returns the share of the last releaseHours before the deadline that remains in step k. It is above 1 before them.
func (r *round) left(k int) float32 { return hours(r.deadline-r.steps[k].middle()) / releaseHours }

// meetDeadline frees devices as step k begins, caught up or not, so that the share still held falls evenly to
// nothing over the last hours. It goes by the time alone, so that no replan can put it off.
func (r *round) meetDeadline(s *site, k int) {
	left := r.left(k)
	if left >= 1 || r.steps[k].ahead() {
		return
	}
	held := 0
	for i := range s.heaters {
		if h := &s.heaters[i]; h.held && h.movable {
			held++
		}
	}
	for kept := s.quota(len(s.heaters), left); held > kept; held-- {
		s.warmest(func(h *heater) bool { return h.movable }).release()
	}
	// Batteries charge at full power once they are free, so they wait as long as they can.
	for i := s.quota(len(s.batteries), 2*left); i < len(s.batteries); i++ {
		s.batteries[i].held = false
	}
}

// quota returns a share of so many devices. Transformers round differently, so that small ones do not all release at once.
func (s *site) quota(devices int, share float32) int {
	return int(float32(devices)*most(0, share) + s.offset())
}

// offset returns a number from 0 to 1 that differs between neighbouring transformers.
func (s *site) offset() float32 { return float32(s.position*7%10) / 10 }
