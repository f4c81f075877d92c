package allocate

import (
	"northmere.example/rebound/internal/decide/planner/constraint"
	"northmere.example/rebound/internal/decide/planner/measure"
	"northmere.example/rebound/internal/decide/planner/resource"
)

// A store that waits is a load which nobody feels, and which takes back all that it is denied. It costs no comfort until
// it nears its bound, so it gives all that it can in a cut, and afterwards takes the room that cold homes leave.

const (
	// boundClaim is the claim of one that has reached its bound: that of a home as cold as a plan may leave it.
	boundClaim = 2
	// leastDeferred is the kWh that it must be expected to draw in a cut, to be worth a plan.
	leastDeferred = 0.05
)

// deferrable returns the levels that a unit would lack as a cut ends if it got nothing until then, as far as it may.
func (x *Section) deferrable(u *Unit, c *constraint.Cut) float32 {
	lack := max(0, u.Lack)
	for k := c.First; k <= c.Last; k++ {
		lack += u.Drain[k] * x.Steps[k].Hours / u.Mass
	}
	return measure.Clamp(u.Bound(c.Last), 0, lack)
}

// unserved returns the levels that a unit would lack after step k with no turn in it.
func (x *Section) unserved(u *Unit, k int) float32 {
	return u.Lack + u.Drain[k]*x.Steps[k].Hours/u.Mass
}

// cannotWait reports whether a held unit that waits would pass its bound in step k. Soon it would run unbooked.
func (x *Section) cannotWait(u *Unit, k int) bool {
	return u.Waits && u.held && x.unserved(u, k) > max(u.Bound(k), leastAllowed)
}

// claimWaiting goes by how much of its slack a unit has used: the lack that it may have, or that it could make up in time with its share of the turns.
func (x *Section) claimWaiting(s *Site, u *Unit, k int, wanted float32) (claim, slope float32, wants bool) {
	step, cutting := &x.Steps[k], s.InScope.Has(k)
	// A turn that it would not half use takes as much of its transformer's room as any other.
	worthTurn := u.Divisible() || wanted > u.Full/2
	switch {
	case cutting && !u.enlisted:
		return mustRun, 0, true
	case cutting:
		claim, slope = u.claimAhead(step, u.Drain[k])
		return claim, slope, worthTurn
	case x.cannotWait(u, k):
		return mustRun, 0, true
	}
	bound := u.Bound(k)
	if step.Cut != nil {
		bound = min(bound, u.Full*max(0, x.untilDue(u, step))/u.Mass)
	}
	used := min(1, (x.unserved(u, k)+max(0, u.Unsure)/u.Mass/2)/max(bound, leastAllowed))
	if claim = boundClaim * used * used * used; step.Cut != nil && !step.Ahead() && step.From < step.Cut.Due {
		claim = min(claim, caughtUp/2) // homes are due first
	}
	if u.On && u.Divisible() {
		claim += habit // a car that is paused may not wake, so it is slowed instead
	}
	return claim, claim / u.Full / 2, true
}

// waited reports whether a unit that waits is unlikely to want much soon after step k. Until then it stays held, even if it lacks nothing.
func (x *Section) waited(u *Unit, k int) bool {
	for j := k + 1; u.Floors != nil && j < len(x.Steps) && x.Steps[j].Elapsed < x.Steps[k].Elapsed+1; j++ {
		if u.Drain[j] > resource.LeastShare*u.Full {
			return false
		}
	}
	return true
}

// addWaiting adds to a capacity what a unit gives that would draw so many kWh in a cut, and returns that.
func (x *Section) addWaiting(sum *capacity, u *Unit, c *constraint.Cut, drain float32) (given float32) {
	given = measure.Clamp((u.allowed-u.Lack)*u.Mass, 0, drain)
	sum.energy, sum.last = sum.energy+given, sum.last+u.Drain[c.Last]
	// One that is overridden takes back what it lacks, and no more.
	sum.rebound += min(max(0, u.Full-u.Drain[c.Last]), (max(0, u.Lack)*u.Mass+given/2)/constraint.OverrideHours)
	return given
}
