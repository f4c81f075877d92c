package allocate

import (
	"northmere.example/rebound/internal/decide/planner/constraint"
	"northmere.example/rebound/internal/decide/planner/measure"
	"northmere.example/rebound/internal/decide/planner/resource"
	"northmere.example/rebound/internal/state/ledger"
)

// A store that waits is a load which nobody feels, and which takes back all that it is denied. It costs no comfort until
// it nears its bound, so it gives all that it can in a cut, and afterwards takes the room that cold homes leave.

const (
	// boundClaim is the claim of one that has reached its bound: that of a home as cold as a plan may leave it.
	boundClaim = 2
	// leastDeferred is the kWh that it must be expected to draw in a cut, to be worth a plan.
	leastDeferred = 0.05
	// lastLevels is the slack at which a car's deadline is as good as come.
	lastLevels = 1
	// fillSteps is the number before a cut in which tanks are topped up.
	fillSteps = 2
)

// deferrable returns the levels that a unit would lack as a cut ends if it got nothing until then, as far as it may.
func (x *Section) deferrable(u *Unit, c *constraint.Cut) float32 {
	lack, c := max(0, u.Lack), new(x.partOf(c, &u.InScope))
	for k := c.First; k <= c.Last; k++ {
		lack += u.Drain[k] * x.Steps[k].Hours / u.Mass
	}
	return measure.Clamp(u.Bound(c.Last), 0, lack)
}

// worthWaiting reports whether a unit has enough to give to a cut. A charger that is held must find room for any car that comes
// afterwards. Where none is to come, it is held only if most of what it will want falls in the cut.
func (x *Section) worthWaiting(s *Site, u *Unit, c *constraint.Cut) bool {
	deferred := u.gain * u.Mass
	return deferred >= leastDeferred && (u.Floors == nil || x.roomComes(s, c) || 2*deferred >= u.Allowance*measure.Hours(ledger.Night))
}

// fills reports whether a unit that waits may be topped up in step k, ahead of a cut for which homes are warmed.
// Only the last steps are of any use, since it soon loses what it gains.
func (x *Section) fills(s *Site, u *Unit, k int) bool {
	return u.Waits && u.Boost > 0 && u.enlisted && x.preheats(s, k) && k+fillSteps >= x.Steps[k].Cut.First && !u.Dismissed.Has(k)
}

// topsUp reports whether a turn that a unit's plan gives it in step k is for that. Such a plan names no boost.
// If the turn has begun, the unit is full already.
func (x *Section) topsUp(u *Unit, k int) bool {
	c := x.Steps[k].Cut
	if !u.Waits || c == nil || c.Warming == 0 || k >= c.First || k+fillSteps < c.First {
		return false
	}
	return u.Following.cap(k) > 0 && (u.Following.cap(0) == 0 || c.First > fillSteps+1)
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
	step, cutting := &x.Steps[k], x.inCut(s, u, k)
	// A turn that it would not half use takes as much of its transformer's room as any other.
	worthTurn := u.Divisible() || wanted > u.Full/2
	switch {
	case cutting && (!u.enlisted || !u.InScope.Has(k)):
		return mustRun, 0, true
	case cutting:
		claim, slope = u.claimAhead(step, u.Drain[k])
		return claim, slope, worthTurn
	case x.cannotWait(u, k):
		return mustRun, 0, true
	case u.Lift > 0:
		return u.Lack + u.Lift, 0, true
	}
	bound := u.Bound(k)
	if step.Cut != nil {
		bound = min(bound, u.Full*max(0, x.untilDue(u, step))/u.Mass)
	}
	used := min(1, (x.unserved(u, k)+max(0, u.Unsure)/u.Mass/2)/max(bound, leastAllowed))
	if u.Floors != nil && !u.refilled() {
		if used = max(used, min(1, s.backlog)); u.Floors[k] < hurriedLevels {
			x.hurry(u, carHomes)
		}
	}
	switch claim = boundClaim * used * used * used; {
	case step.Cut == nil || step.Ahead() || step.From >= step.Cut.Due+x.byLot(u, 0):
	case x.roomComes(s, step.Cut):
		claim = min(claim, caughtUp/2) // homes are due first
	default:
		claim = boundClaim // it would only fall further behind, and take its turn when there is even less room
	}
	if u.On && u.Divisible() {
		claim += habit // a car that is paused may not wake, so it is slowed instead
	}
	return claim, claim / u.Full / 2, true
}

// backlog returns what a site's held units owe in step k, as a share of the room for turns until its cars are due, or zero if
// it holds none. Each car alone may have hours in hand, when there is no longer room for them all.
func (x *Section) backlog(s *Site, k int) float32 {
	if s.cars == 0 || x.Steps[k].Cutting {
		return 0
	}
	var owed, room float32
	var floors []float32
	for u := range s.units {
		if u.held && u.Supply == nil {
			if owed += max(0, u.Debt(k)) * u.Mass; u.Floors != nil && !u.refilled() {
				floors = u.Floors
			}
		}
	}
	if floors == nil {
		return 0
	}
	// A car that has been left for last must begin as long before its deadline as it needs.
	for j := k; j < len(x.Steps) && floors[j] > lastLevels; j++ {
		room += s.Spare[j] * x.Steps[j].Hours
	}
	return owed / max(room, 1e-3)
}

// unused returns the share of a bid's turn that is expected to go unused, as by a car that has not come. It takes as much
// of a transformer's room as any other, so it comes after turns that will be used.
func (b *bid) unused() float32 { return 1 - measure.Clamp(b.expected/max(b.drawn, 1e-3), 0, 1) }

// roomComes reports whether a site has any room left once a cut's homes are due, for what has yielded to them.
func (x *Section) roomComes(s *Site, c *constraint.Cut) bool {
	if s.lateRoomOf != c {
		byDue, settled := x.roomAfter(c, func(k int) float32 { return s.Spare[k] })
		var most float32
		for k := c.Last + 1; k < len(x.Steps) && x.Steps[k].From < c.Due; k++ {
			most = max(most, s.Spare[k])
		}
		s.lateRoomOf, s.lateRoom = c, settled-byDue > most
	}
	return s.lateRoom
}

// waited reports whether a unit that waits should leave after step k, given whether it has had all its turns. Where room is
// to come it stays while it may yet want much, so that this can be put off too. Elsewhere it leaves as soon as it has caught up.
func (x *Section) waited(s *Site, u *Unit, k int, served bool) bool {
	if x.fills(s, u, k) {
		return false
	}
	if step := &x.Steps[k]; step.Cut != nil && !step.Ahead() && !x.roomComes(s, step.Cut) {
		return u.refilled()
	}
	for j := k + 1; served && u.Floors != nil && j < len(x.Steps) && x.Steps[j].Elapsed < x.Steps[k].Elapsed+1; j++ {
		served = u.Drain[j] <= resource.LeastShare*u.Full
	}
	return served
}

// addWaiting adds to a capacity what a unit gives that would draw so many kWh in a cut, and returns that.
func (x *Section) addWaiting(sum *capacity, u *Unit, c *constraint.Cut, drain float32) (given float32) {
	given = measure.Clamp((u.allowed-u.Lack)*u.Mass, 0, drain)
	sum.energy, sum.last = sum.energy+given, sum.last+u.Drain[c.Last]
	// One that is overridden takes back what it lacks, and no more.
	sum.rebound += min(max(0, u.Full-u.Drain[c.Last]), (max(0, u.Lack)*u.Mass+given/2)/constraint.OverrideHours)
	return given
}
