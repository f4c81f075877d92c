package protect

import "slices"

// Taking turns brings thermostats into step, and ones that are let go together come back together, hours later.
// So each is kept near the top of its swing, where its state is known whatever its model's errors, until a time of its own.
// Those times are spread over one whole cycle, which leaves the street's phases as scattered as they would have been.

const (
	// leavingHours is the time over which units with no cycle are let go, and longestLeaving bounds that for those with one.
	leavingHours   = 3
	longestLeaving = float32(Leaving) / 60
	// overdueHours is how much longer a unit may wait for room.
	overdueHours = 4
	// A unit that is waiting to leave is held until it has fallen by this share of its swing.
	pinnedShare = 0.25
	// makingUp is the share of their need that homes may always draw on top of it, while they leave.
	makingUp = 0.1
)

// leaves returns the hours into the timeline from which a unit should be let go, in step k outside a window, and by which it must be.
func (s *Street) leaves(p *policy, i, k int) (from, by float32) {
	u, hours := &s.Units[i], float32(leavingHours)
	if rest, run := u.Cycle(u.Drain[k]); rest > 0 {
		hours = min(rest+run, longestLeaving)
	}
	// Steps of the golden ratio spread any run of neighbours evenly.
	const golden = 0.618034
	share := float32(i)*golden + s.Offset
	share -= float32(int(share))
	by = s.Steps[len(s.Steps)-1].Elapsed - (1-share)*leavingHours
	return min(p.windowEnd+share*hours, by), by
}

// letGo ends the plans whose time has come, if there is room for their devices to run flat out.
func (s *Street) letGo(p *policy, k int, t *tally, givenUp bool) {
	step := &s.Steps[k]
	if p.window.Has(k) {
		p.windowEnd = step.Elapsed + step.Hours
		return
	}
	s.order = slices.DeleteFunc(s.order, func(i int) bool {
		u, c := &s.Units[i], &s.courses[i]
		from, by := s.leaves(p, i, k)
		late := step.Elapsed - from
		if p.windowEnd == 0 && !u.Following.Holds(k) {
			late = max(late, 0) // it keeps its place in the queue, or each new plan would put it off again
		}
		switch {
		case !u.Felt && u.Lack <= 0.01 && u.Unsure <= 0 && (u.Supply != nil || late >= 0):
		case late < 0:
			return false
		case late >= overdueHours*(1+u.Grace/4) || step.Elapsed >= by:
		case !u.Felt || !s.mayGoFree(i, k, t) || !givenUp && s.within(p, s.room(p, k, t), k, t) < u.FreeDraw():
			return false
		case !givenUp && !u.Idle() && s.toMakeUp(p, k, t) < min(u.FreeDraw()-u.Drain[k], s.MeanTurn()):
			return false
		}
		c.left, t.needed = true, t.needed-u.Drain[k]
		s.advance(i, k, t)
		return true
	})
}

// pinned reports whether a unit that is waiting to leave should be held in step k, so that it does not begin its own cycle yet.
func (s *Street) pinned(p *policy, i, k int) bool {
	u := &s.Units[i]
	if rest, _ := u.Cycle(u.Drain[k]); rest == 0 || p.window.Has(k) {
		return false
	}
	return (u.Satisfied || !u.On) && u.Lack < u.Band*(2*pinnedShare-1)-0.05
}
