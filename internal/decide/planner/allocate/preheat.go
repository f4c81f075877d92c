package allocate

import (
	"northmere.example/rebound/internal/decide/planner/constraint"
	"northmere.example/rebound/internal/model/commitment"
)

// Heat that is stored before a cut is given up in it, and never has to be repaid. Homes are warmed as late as still fills them.

// leastWarming is the levels by which a site must have room to warm its homes. Less is not worth holding them, nor the hours that a cancel would then take.
const leastWarming = 0.075

// preheats reports whether a site's homes are being warmed for a cut in step k.
func (x *Section) preheats(s *Site, k int) bool {
	c := x.Steps[k].Cut
	return x.Guide.preheat && c != nil && 0 < c.Warming && max(c.Warming, s.warmFrom) <= k && k < c.First
}

// stillCold reports whether a unit has yet to recover, in step k, from a cut before the one that is to come.
func (x *Section) stillCold(u *Unit, k int) bool {
	return x.Steps[k].Cut != &x.Cuts[0] && u.Debt(k) >= warmEnough
}

// unwarmedIfDeeper returns the share that a search has found, or that of a deeper cut with no preheating, which the guide then rules out.
// Warmed homes come through a short cut with heat to spare, whatever its depth. They then call together, and take the room of those that are still held.
func (x *Section) unwarmedIfDeeper(share, bound float32) float32 {
	if share > 0.5 || !x.Guide.preheat || len(x.Cuts) > 1 || x.some(func(u *Unit) bool { return u.Following.LiftUntil > 0 }) {
		return share
	}
	level := func(share float32) float32 {
		x.Guide.Ease = 1 - share
		x.simulate(Sizing, x.Overrides.Rate, true)
		return x.deepestAim(&x.Cuts[0], x.Depths[0].Level)
	}
	warmed, strained := level(share), x.Guide.strained
	x.Guide.Unwarmed, x.Guide.strained = true, false
	if other := x.deepestShare(bound); level(other) > warmed || strained && !x.Guide.strained && x.Verdict.Sag == 0 {
		return other
	}
	x.Guide.Unwarmed, x.Guide.strained = false, strained
	return share
}

// warms reports whether a unit is held for that in step k.
func (x *Section) warms(s *Site, u *Unit, k int) bool {
	return u.enlisted && !s.pauses && u.stocksUp() && x.preheats(s, k) && !u.Dismissed.Has(k) && (u.held || !early(&x.Steps[k]) || u.warmsEarly(&x.Steps[k]))
}

// callsUncut reports whether a unit that is held only because it was preheated would now call for heat with no event.
// It has given nothing, and is owed a turn before it grows any cooler.
func (u *Unit) callsUncut(k int, hours float32) bool {
	return u.Coasted(u.Drain[k], hours) > max(u.Band, caughtUp)
}

// OnlyPreheated reports whether a unit was warmed for a cancelled cut, and has neither a cut to make nor one to recover from.
func (u *Unit) OnlyPreheated() bool {
	return u.Preheated && u.RecoverOnly && len(u.MayCut) == 0 && u.Initial.Lack < max(u.Band, caughtUp)+caughtUp
}

// stocksUp reports whether a unit keeps what it is given hours ahead of a cut. A furnace gets no boost, nor does a home behind a hub, so turns would only chill those.
func (u *Unit) stocksUp() bool {
	return u.Felt && u.Reluctance == 0 && !u.BySetpoint || u.Supply != nil && u.Boost > 0
}

// tooSoonToWarm reports whether a boost would begin too soon for a unit, if it applied in step k.
func (x *Section) tooSoonToWarm(u *Unit, k int) bool {
	c, step := x.Steps[k].Cut, &x.Steps[max(k, 1)]
	return c != nil && (max(k, 1) < c.Warming || step.Cut == c && early(step) && step.From < u.WarmFrom)
}

// early reports whether a step is too long before its cut for every home to be warmed in it.
func early(step *constraint.Step) bool { return step.From < step.Cut.Start-commitment.Preheat }

func (u *Unit) warmsEarly(step *constraint.Step) bool { return u.Boost > 0 && step.From >= u.WarmFrom }

// warmFrom returns the step from which a site's homes are warmed: the latest that leaves ample room to fill them, or else
// the one that leaves the most. Held from sooner, they would only be denied heat.
func (x *Section) warmFrom(s *Site, c *constraint.Cut) int {
	var mass, wanted float32
	for u := range s.units {
		if u.held && u.Following.LiftUntil > 0 {
			return c.Warming
		}
		if u.stocksUp() {
			mass, wanted = mass+u.Mass, wanted+u.Mass*(u.Boost+u.Band)
		}
	}
	from := c.First
	var sum, most, spare, mostSpare float32
	for k := c.First - 1; k >= c.Warming && (most < laterMargin*wanted || !early(&x.Steps[k])); k-- {
		if sum += x.roomToWarm(s, k) * x.Steps[k].Hours; sum > most {
			from, most = k, sum
		}
		spare += x.spareToWarm(s, k) * x.Steps[k].Hours
		mostSpare = max(mostSpare, spare)
	}
	if mostSpare < leastWarming*mass {
		return c.First
	}
	return from
}

// roomToWarm returns the kW that a site's homes can store in step k, for its own room, their heaters' power and its part of the feeder's room.
func (x *Section) roomToWarm(s *Site, k int) float32 {
	var surplus float32
	for u := range s.units {
		if u.Felt && (!early(&x.Steps[k]) || u.warmsEarly(&x.Steps[k])) {
			surplus += max(0, u.Full-u.Drain[k])
		}
	}
	room := min(x.spareToWarm(s, k), surplus)
	if x.Local {
		return room
	}
	return min(room, max((x.Recovery[k]-x.Feeder.Baseline[k])*float32(s.Homes)/float32(x.Feeder.Homes), s.MeanTurn()/2))
}

// spareToWarm returns what a site's homes can draw beyond their usual in step k, if all are held. Until a device has
// acknowledged a plan it is charged its usual draw while it is off too, which may leave too few turns even for that.
func (x *Section) spareToWarm(s *Site, k int) float32 {
	var usual, turns, full float32
	for u := range s.units {
		if u.Felt && u.Unplanned && x.First {
			usual, turns, full = usual+u.Allowance, turns+u.Turn, full+u.Full
		}
	}
	if turns <= usual {
		return s.Spare[k]
	}
	return min(s.Spare[k], full*(s.Grantable[k]-usual)/(turns-usual)-usual)
}
