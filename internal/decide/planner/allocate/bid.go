package allocate

import (
	"northmere.example/rebound/internal/decide/planner/constraint"
	"northmere.example/rebound/internal/decide/planner/measure"
	"northmere.example/rebound/internal/decide/planner/resource"
	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/protocol"
)

// A claim is in levels: the less slack a store has, the higher it is. Ahead of a cut's end, slack is the time for which
// it could give all it has and not lack more than is allowed. Afterwards it is what it could still make up before it is due.
const (
	// levelsAnHour converts the first to the second. It is about how fast a house cools.
	levelsAnHour = 0.5
	// habit favours a turn in progress, for fewer and longer turns, and one that is already booked, so that replans change little.
	habit = 0.2
	// A store that cannot make up a level in outlookHours claims up to a level more. In deep cold such houses need nearly every turn.
	outlookHours = 3
	// steepness is how much faster claims rise once a home would count as cold.
	steepness = 1.5
	// lightest is the most by which a lack counts for more, because a kWh makes up more of it.
	lightest = 2.0
	// laterShare is the share of its turn that a store with time in hand counts on getting later.
	laterShare = 0.5
	// supplyGrain is the least change of supply that is worth a step in a plan, in kW.
	supplyGrain = 0.25
)

// bidToDraw enters a unit's claims to power in step k: one for its least cap, and one for each grain above that.
func (x *Section) bidToDraw(s *Site, i, k int) {
	u, step := &s.Units[i], &x.Steps[k]
	drain := u.Drain[k]
	wanted := u.UntilFull(drain, step.Hours)
	if u.BySetpoint {
		wanted = u.OnceCalling(wanted, drain, step.Hours)
	}
	claim, slope, wants := x.claim(s, u, k, wanted)
	if !wants {
		return
	}
	var prepaid float32
	if u.Unplanned && x.First {
		prepaid = u.Allowance
	}
	home, booked := &x.homes[u.Home], u.Following.cap(k)
	rescue := x.needsRescue(u, k)
	// A compressor that has just started cannot be stopped.
	pledged := x.pledged(s, u, k) && (u.Settles <= 0 || u.Divisible())
	mayLeave := rescue || !pledged && x.mayLeave(s, u, k, claim)
	accepted, _ := u.Accepts()
	// Light air and tanks take their heat as a step begins, and load is judged by any quarter of an hour.
	if (u.LightAir || u.Waits && u.Lift > 0) && !u.Divisible() && !step.Cutting {
		if wanted *= max(1, step.Hours/measure.Hours(constraint.FineStep)); u.Waits {
			wanted = max(wanted, (wanted+u.Full)/2) // topping up comes all at once, after a step that was full to its end
		}
	}
	wanted, useful := min(wanted, accepted), min(wanted+max(0, u.Unsure)/step.Hours, accepted)
	// Only so much of a modulating unit's draw is for its floor's sake, or is due.
	var vital, owed float32
	if u.Divisible() {
		vital = x.clearOfFloor(u, k)
		owed = max(x.owed(u, k), vital)
	}
	for from, to := float32(0), u.Least; from < u.Turn-supplyGrain/100 && from < useful; from, to = to, to+u.Grain {
		// It is filled in where it lies. Copying one that has just been written field by field stalls the processor.
		s.bids = append(s.bids, bid{})
		b, floor, under := &s.bids[len(s.bids)-1], u.idle, u.Under(to)
		if from > 0 {
			floor = max(u.Under(from), floor)
		}
		b.claim, b.unit, b.mayLeave, b.rescue, b.cap, b.booked = claim, int32(i), mayLeave && from == 0, rescue, to-from, to-from
		if b.expected, b.drawn = min(under, wanted), under; floor > 0 {
			b.expected, b.drawn = max(0, b.expected-floor), max(0, under-floor)
		}
		if prepaid > from {
			b.booked = max(0, to-prepaid)
		}
		if claim < due && from >= owed {
			if b.claim -= slope * from; from < booked {
				b.claim += habit
			}
			if b.claim = min(b.claim, strongest); u.Waits {
				b.claim -= b.unused()
			}
		} else {
			b.claim, b.due = mustRun+u.precedence(k), claim < mustRun && from >= vital
			if claim == unfitForCut && from >= vital && !rescue {
				b.unfit, x.auction.anyUnfit = true, true
			}
		}
		if pledged && from > booked-supplyGrain/100 {
			x.Deferred, s.bids = x.Deferred || b.grade() > x.lastBar(k, u.Orders), s.bids[:len(s.bids)-1]
			return
		}
		// What its home's battery has to spare costs the section nothing. For one that waits it would only move the debt to the battery, and lose some on the way.
		if home.cover > 0 && !u.Waits {
			covered := min(b.expected, home.cover)
			if home.cover, home.covered = home.cover-covered, home.covered+covered; covered > 0.75*b.expected {
				b.win()
			}
			b.expected -= covered
		}
		if u.Felt && k < x.Undrawn.Until {
			b.expected *= 1 - x.Undrawn.Share
		}
		b.expected *= 1 - u.Overridden
	}
}

// precedence orders the units that must run, since their transformer may not have room for all: those nearest to their floors go first.
func (u *Unit) precedence(k int) float32 {
	if u.Excluded || u.On && u.Settles > 0 {
		return mustRun / 2
	}
	return measure.Clamp(u.Debt(k)/max(u.Floor, recovered), 0, mustRun/2)
}

// claim returns how much a held unit needs power in step k, and how much less for each kW that it has already.
// Wanted is the draw that would fill it within the step.
func (x *Section) claim(s *Site, u *Unit, k int, wanted float32) (claim, slope float32, wants bool) {
	step, drain := &x.Steps[k], u.Drain[k]
	switch {
	case u.Settles > 0 && !u.On || u.Satisfied && !u.CallsSoon(drain, step.Hours):
		return 0, 0, false
	case !u.On && !u.Excluded && step.Hours < u.MinRun && !s.Shed.Has(k) && s.Shed.Has(k+1):
		return 0, 0, false // its shortest run would last into the shed
	case x.inCut(s, u, k) && u.Supply != nil && !u.Excluded:
		return 0, 0, false
	case u.Settles > 0 && !u.Divisible() || u.Excluded || u.idle > 0 && !u.Divisible() && u.Debt(k) > u.Deepest/2:
		return mustRun, 0, true
	case (!u.LightAir || !u.Divisible() || s.Shed.Has(k)) && x.outranksCeiling(u, k) || step.Cutting && x.overspent(u, k):
		return mustRun, 0, true
	case u.OnlyPreheated() && u.callsUncut(k, step.Hours) || !u.Divisible() && x.overspent(u, k):
		return due, 0, true
	case !u.On && !u.Divisible() && u.Outlasts(step.Hours) && x.orderBegins(u, k+1):
		return 0, 0, false // its shortest run would last into the cut, and count for a whole step of it
	case !u.canUseTurn(wanted, step.Hours) || s.Shed.Has(k) && u.Coasted(drain, step.Hours/2) < u.Deepest:
		return 0, 0, false
	case u.Waits:
		if claim, slope, wants = x.claimWaiting(s, u, k, wanted); claim == mustRun {
			return claim, slope, wants
		}
	// One that is still cold from an earlier cut recovers first. Its slack for the next would put it behind homes that are only being warmed.
	case u.enlisted && u.Felt && (u.InScope.Has(k) || x.preheats(s, k) && !x.stillCold(u, k) || x.staysWarm(u, k)):
		claim, slope = u.claimAhead(step, drain)
		if wants = u.Divisible() || wanted > (u.Full+drain)/2 || claim > -levelsAnHour*step.Hours; !u.InScope.Has(k) {
			claim, wants = max(claim, u.Lack+u.Dip(drain, step.Hours)), wants && (u.On || u.Divisible() || u.Lack+u.Lift > -caughtUp)
		}
	case x.inCut(s, u, k):
		return unfitForCut, 0, true
	default:
		claim, slope, wants = x.claimAfter(s, u, k)
	}
	if u.On && !u.Divisible() {
		claim += habit
	}
	return min(claim, strongest), slope, wants
}

// canUseTurn reports whether a unit that wants so many kW may draw enough of a turn of so many hours to matter.
func (u *Unit) canUseTurn(wanted, hours float32) bool {
	return wanted+max(0, u.Unsure)/hours >= resource.LeastShare*u.Least
}

// orderBegins reports whether an order begins with step k, and the unit has a part in that step.
func (x *Section) orderBegins(u *Unit, k int) bool {
	return k < len(x.Steps) && x.Steps[k].Begins && u.InScope.Has(k)
}

// inCut reports whether a unit's bids in step k would be weighed against a cut. Only an auction among scopes sets bystanders apart.
func (x *Section) inCut(s *Site, u *Unit, k int) bool {
	return u.InScope.Has(k) || !x.Guide.scoped && s.InScope.Has(k)
}

// claimAhead goes by how long the unit could give all it has. Light and leaky homes thus heat early.
func (u *Unit) claimAhead(step *constraint.Step, drain float32) (claim, slope float32) {
	left := measure.Hours(max(1, u.cutEnd-max(step.From, step.Cut.Start)))
	fall := max(u.Coasted(drain, left)-u.Lack, 0.01) / left
	return levelsAnHour * (u.Lack - u.allowed) / fall, levelsAnHour * left / max(drain, 0.01)
}

// claimAfter goes by what the unit will lack when it is due, if it gets no power now and its share later.
func (x *Section) claimAfter(s *Site, u *Unit, k int) (claim, slope float32, wants bool) {
	step, drain := &x.Steps[k], u.Drain[k]
	if !u.Felt {
		var later float32
		if step.Cut != nil {
			later = max(0, x.untilDue(u, step)-1)
		}
		claim = u.Lack + u.Lift - laterShare*u.Full*later/u.Mass
		if claim > 0 && !step.Ahead() && !x.Behind {
			claim *= lightest // a level takes it a fraction of what it takes a house
		}
		// It yields to cold homes at first. A cut is sized without that, which leaves room for error.
		// It always does ahead of a cut, in which it would only have to run their heaters.
		if step.Ahead() && !step.Cutting || x.mode != Sizing && step.Cut != nil && !step.Ahead() && step.From < step.Cut.Due+lastChance+x.byLot(u, -3) {
			claim = min(claim, recovered)
		}
		return claim, 1 / u.Mass, true
	}
	ahead := u.Drain[min(k+outlookHours, len(u.Drain)-1)]
	slow := 1 - measure.Clamp(outlookHours*(u.Full-ahead)/u.Mass, 0, 1)
	if k < u.setBack {
		slow = 1 + steepness*recovered
	}
	if u.Divisible() {
		// It bids by where each cap would leave it in an hour.
		return s.worth(u, u.Lack) + u.Favour + slow + (u.Steadying(drain, step.Hours)-u.Least/2)/u.Mass, 1 / u.Mass, true
	}
	lack := u.Lack + u.Dip(drain, step.Hours)
	return s.worth(u, lack) + u.Favour + slow, 0, lack+slow >= caughtUp || lack >= -caughtUp && (u.On || s.releases >= 1)
}

// worth returns the claim of a felt lack. A kWh does most good in a light house, and in one that is about to count as cold.
func (s *Site) worth(u *Unit, lack float32) float32 {
	if lack <= 0 {
		return lack
	}
	return lack*measure.Clamp(s.meanMass/u.homeMass(), 1/lightest, lightest) + steepness*max(0, lack-recovered)
}

// untilDue returns the hours from a step until a unit should be full.
func (x *Section) untilDue(u *Unit, step *constraint.Step) float32 {
	c := step.Cut
	if step.Ahead() {
		return measure.Hours(c.Start - step.From)
	}
	return min(u.Grace, measure.Hours(c.Settled()+commitment.LeavingTime/2-c.End)) - measure.Hours(step.From-c.End+x.byLot(u, 0))
}

// byLot returns the minutes by which a time moves for a store that nobody feels, from so many steps on. If all came due in one step,
// a third of the feeder's load would change hands in it, and a few minutes' delay in some of those plans would be a peak.
func (x *Section) byLot(u *Unit, first int) protocol.Minute {
	if !x.large() || x.mode == Sizing {
		return 0
	}
	return constraint.FineStep * protocol.Minute(first+u.lot)
}

// ration returns the most that a unit should supply in step k of a cut.
//
// The end of a cut is the hardest part, because overrides have mounted up by then. So its
// home's load in the rest of the cut has first call, and only what is left may run its home's heater.
func (u *Unit) ration(k int, hours float32) float32 {
	load, spendable := u.Supply.HomeLoad[k], u.Spendable(u.allowed, u.ownAhead)
	u.ahead, u.ownAhead = max(0, u.ahead-load*hours), max(0, u.ownAhead-u.OwnSupply(k)*hours)
	most := measure.Clamp(u.Stock/hours, 0, u.Supply.Most)
	if u.Supply.Exports {
		return most
	}
	return min(most, max(load, (spendable-u.ahead*overshoot)/hours))
}

// bidToForgo enters a unit's claims to supply less than it could, in step k of a cut. Each goes by how long it could keep up that supply.
func (x *Section) bidToForgo(s *Site, i, k int, supply float32) {
	u, step := &s.Units[i], &x.Steps[k]
	if s.Shed.Has(k) {
		return
	}
	left, spendable := measure.Hours(u.cutEnd-step.From), u.Spendable(u.allowed, u.ownAhead+u.OwnSupply(k)*step.Hours)
	grain := max(supplyGrain, supply/resource.Parts)
	for power := supply; power > supplyGrain/2; power -= grain {
		slack := left + (spendable-power*left)/supply
		s.bids = append(s.bids, bid{
			claim: min(-levelsAnHour*slack, strongest), expected: (1 - u.Overridden) * min(grain, power), cap: min(grain, power), unit: int32(i), forgoes: true,
		})
	}
}
