package allocate

import (
	"iter"
	"math"
	"slices"

	"northmere.example/rebound/internal/decide/planner/constraint"
	"northmere.example/rebound/internal/decide/planner/measure"
	"northmere.example/rebound/internal/decide/planner/resource"
	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/protocol"
)

const (
	// coldestKept is the levels that a home may still lack when recovery is due, whatever the objective allows the rest.
	coldestKept = 0.65
	// mostLead bounds what is counted on of walls, which show how long they last only in a cut.
	mostLead = 2
	// leastAllowed is the shallowest cut, in levels, that is worth a plan.
	leastAllowed = 0.1
	// forgivingHours is how long a debt lasts, on average, while it leaks away.
	forgivingHours = 4
)

// repayable is the debt that some units have the room to repay after a cut.
type repayable struct {
	// depth and depthByDue are levels for each felt unit: until debts are settled, and until recovery is due.
	depth, depthByDue float32
	// share is the part of what the others hold.
	share float32
	// bySurge is the levels for each felt unit whose surge will make up what it keeps.
	bySurge float32
	// any means that there is some room at all.
	any bool
}

// roomAfter sums some power from a cut's end until recovery is due, and until debts are settled.
// A debt that has been repaid stays so, even if the night then leaves no room, so each figure is the most that is reached.
func (x *Section) roomAfter(c *constraint.Cut, power func(k int) float32) (byDue, settled float32) {
	var sum float32
	until := x.settled(c)
	for k := c.Last + 1; k < len(x.Steps) && x.Steps[k].From < until; k++ {
		step, p := &x.Steps[k], power(k)
		if step.From < c.Due {
			byDue = sum + p*step.HoursBefore(c.Due)
		}
		sum += p * step.HoursBefore(until)
		settled = max(settled, sum)
	}
	return byDue, settled
}

// settled returns when a cut's debts are judged: once half the time for leaving has passed, or sooner after a long cut.
func (x *Section) settled(c *constraint.Cut) protocol.Minute {
	return min(c.Settled()+commitment.LeavingTime/2, c.End+commitment.Recovery)
}

// share divides some room among units. Felt ones are due first, so the others get what comes too late for them, or what they cannot use.
func share(units iter.Seq[*Unit], byDue, settled, crumbs float32) repayable {
	var usable, stored float32
	for u := range units {
		switch {
		case u.Felt:
			usable += u.Mass * min(u.gain, coldestKept+recovered)
		case u.Waits:
			stored += u.Mass * u.gain
		default:
			stored += u.Mass * u.Deepest
		}
	}
	forOthers := measure.Clamp(crumbs+settled-measure.Clamp(byDue, 0, min(usable, settled)), 0, stored)
	return repayable{
		depth: depth(units, settled-max(0, forOthers-crumbs)), depthByDue: depth(units, byDue),
		share: forOthers / max(stored, 1e-3), any: settled > 0,
	}
}

// depth returns the levels that each felt unit can make up from so many kWh, if none makes up more than it could alone.
func depth(units iter.Seq[*Unit], energy float32) float32 {
	var level float32
	// The sum is concave in the level, so Newton's steps approach it from below.
	for range Tries + 1 {
		var sum, mass float32
		for u := range units {
			if u.Felt {
				if sum += u.Mass * min(level, u.gain); u.gain >= level {
					mass += u.Mass
				}
			}
		}
		if mass == 0 {
			return math.MaxInt16
		}
		level += (energy - sum) / mass
	}
	return level
}

// prepare works out what each unit, each transformer and the feeder can repay of a cut.
func (x *Section) prepare(c *constraint.Cut) {
	if x.prepared == c {
		return
	}
	x.prepared = c
	for i := range x.Sites {
		s := &x.Sites[i]
		var finest, returning float32
		for u := range s.units {
			switch {
			case u.Felt:
				x.prepareUnit(s, u, c)
				returning += u.Returning
			case u.Waits:
				u.gain = x.deferrable(u, c)
			default:
				finest = max(finest, (s.MeanTurn()-u.Least)/2)
			}
		}
		byDue, settled := x.roomAfter(c, func(k int) float32 { return s.Spare[k] })
		byDue, settled = byDue-measure.Clamp(byDue, 0, returning), max(settled-returning, min(settled, leastAllowed))
		// Small turns also get the room that is too little for a large one.
		s.bearable = share(s.units, byDue, settled, finest*measure.Hours(x.settled(c)-c.End))
		s.bearable.bySurge = s.surgeDepth(settled)
		s.repays, s.relieved = x.repays(s, c), x.relieved(s, c)
	}
	if !x.Local {
		byDue, settled := x.roomAfter(c, func(k int) float32 { return x.Recovery[k] - x.Feeder.Baseline[k] })
		x.Guide.bearable = share(x.units, byDue, settled, 0)
	}
}

// ForgetRoom has the next simulation work that out again, since the ceiling or the guide has been changed.
func (x *Section) ForgetRoom() { x.prepared = nil }

// relieved reports whether a site can repay more than its turns do: it passes its limit with no event too, and its load
// falls soon enough for homes to be let go under that peak.
func (x *Section) relieved(s *Site, c *constraint.Cut) bool {
	peak := slices.Max(s.Baseline[c.First : c.Last+1])
	for k := c.Last + 1; k < len(x.Steps) && x.Steps[k].From < min(c.Due, c.Settled()); k++ {
		if s.Baseline[k]+s.MeanTurn() < peak {
			return s.Relief[c.Last+1] > 0
		}
	}
	return false
}

// mayPause reports whether a unit may be paused for a cut. At short notice that is left to first plans, or it would be armed late.
func (x *Section) mayPause(u *Unit, c *constraint.Cut) bool {
	return x.First || x.offering || u.Following.Caps != nil || c.Start > x.Origin()+2*constraint.FineStep
}

// Pauses reports whether the last simulation had the site take part with no turns.
func (s *Site) Pauses() bool { return s.pauses }

// surgeDepth returns the levels that a site's weak homes may keep, if it has so many kWh to repay a cut with. Their strips will make
// those up unasked, at several times the cost and in no turn, so they may have only half of what the other homes leave.
func (s *Site) surgeDepth(room float32) float32 {
	var mass float32
	for u := range s.units {
		if u.weak() {
			mass += u.Mass
		} else if u.Felt {
			room -= u.Mass * min(u.gain, u.Deepest, s.bearable.depth)
		}
	}
	return resource.SurgeEfficiency * max(0, room) / 2 / max(mass, 1e-3)
}

// weak reports whether a unit's turns cannot make up a level after the cut, so that its surge will.
func (u *Unit) weak() bool { return u.Surge > 0 && u.gain < 1 }

// prepareUnit works out what a felt unit can make up after a cut.
func (x *Section) prepareUnit(s *Site, u *Unit, c *constraint.Cut) {
	u.setBack = 0
	for k := c.Last + 1; u.Raised != nil && u.setBack == 0 && k < len(x.Steps) && x.Steps[k].From < c.Due; k++ {
		if u.Raised[k] < -recovered {
			u.setBack = k
		}
	}
	u.gainByDue, u.gain = x.roomAfter(c, func(k int) float32 {
		own := max(0, u.Surplus(k)) / u.Mass
		if u.LightAir { // only there are the strips' runs in defrosts told from those in a sag
			u.clear = u.ClearOfSurge(k)
		}
		if u.setBack == 0 {
			return own
		} else if k >= u.setBack {
			return 0
		}
		// It must find its room early, when there is least.
		room := s.Spare[k] / float32(s.Homes)
		if !x.Local {
			room = min(room, (x.Recovery[k]-x.Feeder.Baseline[k])/float32(x.Feeder.Homes))
		}
		return measure.Clamp(room/u.Mass, 0, own)
	})
}

// capacity is what some units could give to the rest of a cut, before overrides.
type capacity struct {
	// energy is in kWh. Last is the reduction that they could hold in the last step, and rebound what it would turn into if all overrode.
	energy, last, rebound float32
	// felt counts the felt ones, and fall sums the levels by which they would fall.
	felt, fall float32
	// drained is the kWh that those which supply would give. One that is overridden takes its part back at once.
	drained float32
	// rationed means that some felt unit would pass its allowance if it had no turn.
	rationed bool
}

func (c *capacity) add(more capacity) {
	c.energy, c.last, c.rebound, c.drained = c.energy+more.energy, c.last+more.last, c.rebound+more.rebound, c.drained+more.drained
	c.felt, c.fall, c.rationed = c.felt+more.felt, c.fall+more.fall, c.rationed || more.rationed
}

// enlist sets what is allowed of every unit in a cut, and returns their capacity.
func (x *Section) enlist(c *constraint.Cut) (whole capacity) {
	x.prepare(c)
	x.rankSites(c)
	var joined Orders
	for k := c.First; k <= c.Last; k++ {
		joined |= x.InForce[k]
	}
	for i := range x.Scopes {
		x.Scopes[i].capacity = capacity{}
	}
	for i := range x.Sites {
		s := &x.Sites[i]
		s.joins = x.allow(s, c)
		s.pauses = !s.joins && s.relieved && s.InScope.Meets(c) && x.Guide.reach >= 1
		clear(x.homes[:s.Homes])
		var available, idle, limited int
		var spared bool
		for u := range s.units {
			own := x.partOf(c, &u.InScope)
			if u.enlisted, u.cutEnd, u.called = false, own.End, u.called&^joined; s.rank(u) < x.Guide.reachOf(u, c) {
				u.called |= u.Orders & joined
			}
			switch {
			case u.Unfit == resource.NotHeating:
				idle++
			case u.spared && !x.available(u, c):
				available, spared = available+1, true
			case x.available(u, c):
				available++
				worth := u.allowed >= leastAllowed || u.Programmed() && u.allowed-u.Lack >= leastAllowed
				if u.Waits {
					u.enlisted = s.joins && (u.held || u.Unlearned || x.worthWaiting(s, u, c)) && x.calledOn(s, u, c)
					break
				}
				if u.Felt && !u.held && !s.Shed.Meets(c) {
					worth = u.allowed-x.Guide.unspent >= leastAllowed
				}
				if u.enlisted = (s.joins || s.pauses && x.mayPause(u, c)) && worth && x.calledOn(s, u, c); !worth {
					limited++
				}
			}
			var given capacity
			if !x.addCapacity(&given, u, &own) {
				limited++
			}
			if whole.add(given); u.enlisted {
				u.called |= u.Orders & joined
			}
			for j := range x.Scopes {
				if o := &x.Scopes[j]; u.Orders&o.All != 0 {
					o.capacity.add(given)
				}
			}
		}
		switch {
		case 2*idle > len(s.Units):
			s.Limited = ByNotHeating
		case 2*available < len(s.Units):
			s.Limited = ByDevices
		case !s.joins || spared || 2*limited > available && s.bearable.depth < min(x.Guide.bearable.depth, 1):
			s.Limited = ByRoom
		case 2*limited > available:
			s.Limited = ByComfort
		default:
			s.Limited = ByLoad
		}
	}
	return whole
}

// allow sets the lack that each of a site's units may end a cut with, and reports whether the site should take part.
// It should not if holding its homes under its limit would deny them more than that.
func (x *Section) allow(s *Site, c *constraint.Cut) (joins bool) {
	own, feeder := &s.bearable, &x.Guide.bearable
	keep := float32(coldestKept)
	// Where the promises alone are too much for the guards, a site that has only turns to repay with keeps no more than they can.
	if x.Guide.strained && s.Relief[min(c.Last+1, len(x.Steps)-1)] == 0 {
		keep = min(keep, own.depth)
	}
	if s.cars > 0 && x.fillsUp(s, c) {
		keep = 0
	}
	var spendable float32
	var holds bool
	for u := range s.units {
		switch {
		case s.Shed.Meets(c):
			u.allowed = u.Deepest
		case u.Felt:
			u.repayable = u.allowance(own, feeder, keep)
			u.allowed = min(u.Deepest, u.repayable) - max(0, u.Favour)
			if s.relieved && !u.weak() {
				u.repayable += min(recovered, u.gainByDue)
			}
			spendable += max(0, u.allowed-x.Guide.unspent-min(u.Lack, 0)) * u.Mass
		case u.Waits:
			u.allowed = max(0, u.Bound(c.Last))
			spendable += min(u.allowed, u.gain) * u.Mass
		default:
			u.allowed = u.Deepest * min(own.share, feeder.share+max(0, coldestKept-x.Guide.unspent))
		}
		holds = holds || u.held
	}
	if !s.InScope.Meets(c) {
		return false
	}
	var denied float32
	for k, last := s.InScope.Within(c); k <= last; k++ {
		denied = max(0, denied-s.Spare[k]*x.Steps[k].Hours)
	}
	return holds && s.repays || s.Shed.Meets(c) || own.any && denied <= spendable
}

// fillsUp reports whether a site has room in a cut, and on the whole none afterwards. What its homes kept would be repaid over its limit,
// and the cut spares it no such time in return.
func (x *Section) fillsUp(s *Site, c *constraint.Cut) bool {
	var during, after float32
	for k := c.First; k < len(x.Steps) && x.Steps[k].From < c.Settled(); k++ {
		if k <= c.Last {
			during += s.Spare[k] * x.Steps[k].Hours
		} else {
			after += s.Spare[k] * x.Steps[k].Hours
		}
	}
	return during > 0 && after < 0
}

// allowance returns the lack that a felt unit may end a cut with, given what its transformer and its feeder can repay.
func (u *Unit) allowance(own, feeder *repayable, keep float32) float32 {
	// Light air springs back once the cut is over. Given the power and the room, it is warm long before its walls are.
	kept, lead := float32(coldestKept), min(u.Lead(), mostLead)
	if u.LightAir {
		ahead := min(max(0, lead*recovered-coldestKept)+min(u.gain/2, coldestKept), own.depth)
		if kept, keep = kept+ahead, keep+ahead; u.gain > u.Deepest {
			keep = min(keep, own.depth) // where there is no room it is let go, and then keeps nothing
		}
	}
	if u.weak() {
		keep = min(keep, measure.Clamp(lead*u.clear, own.bySurge, own.bySurge/resource.SurgeEfficiency))
	}
	if u.setBack > 0 {
		kept = recovered - u.Band/2 // it will coast for hours with whatever it still lacks
	}
	repaid, byDue := min(u.gain, own.depth, feeder.depth), min(u.gainByDue, own.depthByDue)
	return u.beforeLeaking(min(repaid+keep, byDue+kept))
}

// beforeLeaking returns the lack at the end of a cut of which so many levels do not leak away by themselves.
func (u *Unit) beforeLeaking(levels float32) float32 { return (1 + forgivingHours*u.Leak) * levels }

// available reports whether a unit can be counted on in a cut.
func (x *Section) available(u *Unit, c *constraint.Cut) bool {
	first, last := u.InScope.Within(c)
	if last < first || u.RecoverOnly && !anyHas(u.MayCut, x.Steps[last].Until-1) {
		return false
	}
	return !u.Overriding && !u.Excluded && u.Unfit == resource.Fit && (u.Movable || u.Following.Holds(last))
}

// calledOn reports whether a unit is among those needed for a cut. One that is already deeper than any plan would take it is not,
// nor one that needs its surge in the cut itself: no turn would keep it full.
func (x *Section) calledOn(s *Site, u *Unit, c *constraint.Cut) bool {
	first, last := u.InScope.Within(c)
	if (u.Following.Holds(first) || u.Following.Holds(last) || u.held) && (!u.Uncalled || u.taken) {
		return true
	}
	return (s.rank(u) < x.Guide.reachOf(u, c) || s.Shed.Meets(c)) && u.Lack < u.Deepest && !u.Surges(last)
}

// cutSums are a unit's kWh with no event in the rest of a cut, whose last step tells it from the others.
type cutSums struct {
	last                       int32
	drain, homeLoad, ownSupply float32
}

// sumOver returns them. Each simulation asks several times.
func (x *Section) sumOver(u *Unit, c *constraint.Cut) *cutSums {
	if sums := (cutSums{last: int32(c.Last)}); sums.last != u.inCut.last {
		for k := c.First; k <= c.Last; k++ {
			hours := x.Steps[k].Hours
			if sums.drain += u.Drain[k] * hours; u.Supply != nil {
				sums.homeLoad, sums.ownSupply = sums.homeLoad+u.Supply.HomeLoad[k]*hours, sums.ownSupply+u.OwnSupply(k)*hours
			}
		}
		u.inCut = sums
	}
	return &u.inCut
}

// addCapacity adds what a unit could give, if it is enlisted, and reports whether its allowance leaves it free to give all.
// It leaves in its home's draw the kWh that the unit would still take in the cut.
func (x *Section) addCapacity(sum *capacity, u *Unit, c *constraint.Cut) (whole bool) {
	home, length := &x.homes[u.Home], x.Remaining(c)
	sums := x.sumOver(u, c)
	drain := sums.drain
	u.ahead, u.ownAhead = sums.homeLoad, sums.ownSupply
	if home.draw += drain; !u.enlisted {
		return true
	}
	if u.Supply != nil {
		spendable, power := max(0, u.Spendable(u.allowed, u.ownAhead)), u.Supply.Most
		if !u.Supply.Exports {
			spendable, power = min(spendable, max(0, u.ahead+home.draw)), min(power, u.Supply.HomeLoad[c.Last])
		}
		spendable = min(spendable, u.Supply.Most*length)
		home.draw -= spendable
		sum.energy, sum.drained = sum.energy+spendable-u.ownAhead, sum.drained+max(0, spendable-u.ownAhead)
		sum.last += min(power, spendable/min(length, 1)) - u.OwnSupply(c.Last)
		return true
	}
	if u.Waits {
		home.draw -= x.addWaiting(sum, u, c, drain)
		return true
	}
	coasted := u.Coasted(drain/length, length)
	given := drain
	if coasted > u.allowed {
		given, sum.rationed = drain*max(0, u.allowed-u.Lack)/max(coasted-u.Lack, 1e-3), true
	}
	home.draw -= given
	sum.energy, sum.last = sum.energy+given, sum.last+u.Drain[c.Last]
	sum.felt, sum.fall = sum.felt+1, sum.fall+max(0, min(coasted, u.allowed)-u.Lack)
	// A home that overrides while it is still warm draws nothing extra.
	sum.rebound += max(0, u.Full-u.Drain[c.Last]) * measure.Clamp((u.Lack+min(coasted, u.allowed))/2+u.Band, 0, 1)
	return coasted <= u.allowed
}
