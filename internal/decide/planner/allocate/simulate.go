package allocate

import (
	"slices"

	"northmere.example/rebound/internal/decide/planner/constraint"
	"northmere.example/rebound/internal/decide/planner/measure"
	"northmere.example/rebound/internal/decide/planner/risk"
)

const (
	// echoHours is how long after its last plan a transformer's load is back to its usual mean.
	echoHours = 5
	// freeSigmas is the margin kept for free thermostats whose phase is unknown, in standard deviations.
	// Turns that can wait leave as much again for all the free ones, whose timing may be misjudged.
	freeSigmas = 1.0
	// pressedSigmas is the swings kept in hand as homes are let go, when the section is pressed.
	pressedSigmas = 0.3
	// playShare is the part of a load over the limit, which a transformer would carry anyway, that may stand in for that margin.
	playShare = 0.5
)

// Mode says what a simulation may decide.
type Mode uint8

// The modes.
const (
	AsPlanned Mode = iota // every device follows the plan it has; the result is each site's Following
	Afresh                // movable devices get new turns; the result is each site's Ideal
	Sizing                // the same, with the room that later rounds will have, and only until the verdict is known
)

// progress is a site's part of the state of a simulation.
type progress struct {
	result *Outcome
	// heldUntil is the end of the last step so far in which any of its devices was under a cap.
	heldUntil float32 // in hours from the start of the timeline
	// releases is the number of homes that may now be let go.
	releases float32
	// warmFrom is the step from which its homes are preheated.
	warmFrom int

	// The rest is about the present step.
	bids  []bid
	hours float32
	// starved means that its homes are being let go, since turns cannot repay them.
	starved bool
	// overdue is the hours for which they should have been on their way out.
	overdue float32
	// room and bookable are what is left for new turns, as they would be drawn and as the ledger counts.
	room, bookable float32
	// leeway is what is left for devices that leave, and underCeiling for both under the ledger's ceiling.
	leeway, underCeiling float32
	// doubt is the room that bids which can wait must leave, and refused the strongest claim that found none.
	doubt, refused float32
}

// home is what one home's devices draw together in a step, and what its batteries could cover on top of that.
type home struct{ draw, cover float32 }

// usage is what a site's devices take of its room in one step, before any new turn.
type usage struct {
	booked  float32 // as the ledger counts
	catchUp float32 // what it counts on top, for devices that are catching up
	drawn   float32 // if every turn is used, and free thermostats do as foreseen
	lasting float32 // the same, with each free thermostat that is not catching up at its mean
	// These are the variances of the free thermostats that cannot be foreseen, and of all the free ones.
	unforeseen, free float32
	// beyond is what the free devices draw beyond their allowances, and owing the part of those that are catching up.
	beyond, owing float32
	held          bool
}

// Simulate runs the sites through the timeline, with overrides at the given rate an hour.
//
// A step has three parts. Each site advances the devices whose turns are not in
// question, and keeps those bids of the others that fit its transformer. The
// auction picks the winners for the whole section. Then the bidders advance too.
func (x *Section) Simulate(mode Mode, rate float32) {
	x.begin(mode, rate)
	for k := range x.Steps {
		step, deciding := &x.Steps[k], mode != AsPlanned && k > 0
		if mode == Sizing && x.judge(k) {
			return
		}
		if c := step.Cut; deciding && c != nil && c.Last > 0 && (k == c.First || k == c.Warming) {
			x.sizeCut(c, k)
		}
		x.pressed = deciding && x.isPressed(k)
		var firm float32
		for i := range x.Sites {
			if s := &x.Sites[i]; s.isQuiet(step) {
				s.result.Load[k] = s.Baseline[k]
				firm += s.Baseline[k]
			} else {
				firm += x.openStep(s, k, deciding)
			}
		}
		if mode == Sizing && !step.Ahead() {
			firm += x.Feeder.Doubt[k]
		}
		if deciding {
			x.clearAuction(k, firm)
		}
		for i := range x.Sites {
			if s := &x.Sites[i]; !s.isQuiet(step) {
				x.closeStep(s, k, deciding)
			}
		}
	}
}

func (x *Section) begin(mode Mode, rate float32) {
	x.mode, x.rate, x.Verdict = mode, rate, Verdict{}
	if mode != AsPlanned && !x.Local {
		copy(x.Ceiling, x.Recovery)
		x.Guide.bars, x.Guide.pressed, x.Depths = nil, false, make([]Depth, len(x.Cuts))
	}
	for i := range x.Sites {
		s := &x.Sites[i]
		s.progress = progress{result: &s.Following, bids: s.bids[:0], releases: s.Offset}
		if mode != AsPlanned {
			s.result = &s.Ideal
		}
		*s.result = Outcome{Load: s.result.Load, CatchUp: s.result.CatchUp}
		clear(s.result.CatchUp)
		if s.Homes > len(x.homes) {
			x.homes = slices.Grow(x.homes, s.Homes)[:s.Homes]
		}
		var felt float32
		s.meanMass = 0
		for u := range s.units {
			if u.Felt {
				felt++
				s.meanMass += (u.Mass - s.meanMass) / felt
			}
			held := u.Following.Holds(0) && !u.Overriding
			u.State, u.course = u.Initial, course{debt: u.FirstDebt, held: held, touched: held}
			if mode != AsPlanned {
				u.Boosted = 0
				unlimit(u.Ideal.Caps)
				unlimit(u.Ideal.Supply)
			}
		}
	}
}

func unlimit(limits []float32) {
	for k := range limits {
		limits[k] = Free
	}
}

// isQuiet reports whether nothing is left to simulate at a site.
func (s *Site) isQuiet(step *constraint.Step) bool {
	return step.Elapsed > s.heldUntil+echoHours && !step.Ahead()
}

// openStep advances the devices that get no new turns, collects the others' bids
// that fit the transformer, and returns the site's expected load if every bid loses.
func (x *Section) openStep(s *Site, k int, deciding bool) float32 {
	step := &x.Steps[k]
	var use usage
	var idle float32
	s.bids, s.hours, s.result.Load[k] = s.bids[:0], step.Hours, s.Other[k]
	if s.starved, s.overdue = false, 0; deciding {
		x.meetDeadline(s, k)
		s.starved, s.overdue = x.starves(s, k), x.overdue(s, step)
	}
	clear(x.homes[:s.Homes])
	for i := range s.Units {
		u := &s.Units[i]
		if x.openUnit(s, u, k, deciding && u.Movable && (!x.First || k >= u.KeptUntil), &use); u.deciding {
			idle += (1 - u.Overridden) * u.idle
		}
		if x.homes[u.Home].draw += u.idle; u.Supply != nil {
			idle -= (1 - u.Overridden) * x.openSupply(s, i, k)
		}
	}
	if use.held {
		s.heldUntil = step.Elapsed + step.Hours
	}
	s.result.CatchUp[k] = measure.Clamp(use.beyond, 0, use.owing)
	x.setRoom(s, k, &use)
	if deciding {
		for i := range s.Units {
			if s.Units[i].deciding {
				x.bidToDraw(s, i, k)
			}
		}
		if s.admitBids(); !x.Local {
			x.auction.enter(s.bids)
		}
	}
	return s.result.Load[k] + idle
}

// setRoom works out what a site has left in step k for new turns, and for units that leave.
func (x *Section) setRoom(s *Site, k int, use *usage) {
	available, grantable := s.Available[k], s.Grantable[k]
	if x.mode == Sizing {
		available = s.Calm[k]
		grantable = max(grantable, available)
	}
	// Where the transformer passes its limit anyway, free thermostats may take it a little way past.
	free, play := freeSigmas*measure.Sqrt(use.free), playShare*max(0, min(s.Harmless[k], s.Baseline[k])-s.Limit)
	if x.pressed {
		play = playShare * max(0, s.Harmless[k]-s.Limit)
	}
	margin := freeSigmas*measure.Sqrt(use.unforeseen) + x.blindness(k)*free/2
	s.room, s.doubt = available-use.drawn-max(0, margin-play), max(0, free-max(0, play-margin))
	s.bookable, s.underCeiling = grantable-use.booked, s.Ceiling-s.Other[k]-use.booked-use.catchUp
	if s.leeway = s.room; s.overdue > 0 {
		s.leeway = max(s.room, min(s.Harmless[k], s.Limit)-s.Other[k]-max(use.drawn, use.lasting)-free)
	}
	if s.starved {
		// Those that have been let go can no longer be steered, so their swing is kept in hand.
		if margin = risk.Quantile*free + risk.Likely*s.Swing(); x.pressed {
			margin = pressedSigmas * s.Swing()
		}
		s.leeway = max(s.leeway, s.Relief[k]-s.Other[k]-max(use.drawn, use.lasting)-margin)
	}
}

// openUnit advances a unit unless its cap is in question. It leaves in u.idle what the unit draws if it wins nothing.
func (x *Section) openUnit(s *Site, u *Unit, k int, movable bool, use *usage) {
	step := &x.Steps[k]
	u.Begin(k)
	warming := u.enlisted && u.Felt && x.preheats(s, k)
	u.deciding = movable && (u.held || warming || u.enlisted && s.InScope.Has(k))
	u.refused, u.leaves, u.won, u.forgone, u.Lift = false, false, 0, 0, 0
	held := u.deciding || !movable && !u.Overriding && u.Following.Holds(k)
	var rate float32
	if use.held = use.held || held; held && s.InScope.Has(k) {
		rate = x.rate
	}
	if rate > 0 || u.Overridden > 0 {
		s.result.Load[k] += u.Override(rate, k, step.Hours)
	}
	switch {
	case u.deciding:
		// A plan has one boost, which applies from now on.
		if warming && u.Boost > 0 && step.Cut == x.Steps[1].Cut {
			u.Lift, u.Boosted = u.Boost, step.Cut.First
		}
		u.idle = u.AtFloor(u.Drain[k], step.Hours)
		if use.drawn, use.lasting = use.drawn+u.idle, use.lasting+u.idle; u.Unplanned && x.First {
			use.booked += u.Allowance
		}
	case held:
		if k < u.LiftUntil {
			u.Lift = u.FollowingLift
		}
		limit := u.Following.cap(k)
		u.idle = x.hold(s, u, k, limit)
		drawn := max(u.idle, u.Under(limit))
		use.drawn, use.lasting, use.booked = use.drawn+drawn, use.lasting+drawn, use.booked+u.bookedIn(k)
	default:
		u.idle = x.leaveFree(s, u, k, use)
	}
}

// bookedIn returns what the ledger charges for the plan that a unit follows.
func (u *Unit) bookedIn(k int) float32 {
	if u.Unplanned || !u.Following.Holds(k) {
		return max(u.Allowance, u.Following.cap(k))
	}
	return u.Following.cap(k)
}

// openSupply sets what a unit may supply in step k, and returns what it will if every bid loses.
func (x *Section) openSupply(s *Site, i, k int) float32 {
	u, hours := &s.Units[i], x.Steps[k].Hours
	home := &x.homes[u.Home]
	named := u.deciding && u.enlisted && s.InScope.Has(k)
	switch {
	case named:
		u.limit = u.ration(k, hours)
	case !u.deciding && u.held && u.Following.Supply[k] != Free:
		u.limit = u.Following.Supply[k]
	default:
		u.limit = u.OwnSupply(k)
	}
	supply := u.Supplying(u.limit, u.Supply.HomeLoad[k]+home.draw, hours)
	if home.draw -= supply; named {
		home.cover += max(0, min(u.limit, u.Spendable(u.allowed, u.ownAhead)/hours)-supply)
		x.bidToForgo(s, i, k, supply)
	}
	return supply
}

// hold advances a unit under a cap, and returns its draw.
func (x *Section) hold(s *Site, u *Unit, k int, limit float32) float32 {
	step := &x.Steps[k]
	draw := u.RunHeld(limit, u.Drain[k], step.Hours)
	u.held, u.touched = true, true
	u.debt.Hold(measure.Watts(limit), 0, step.Until-step.From)
	s.result.Load[k] += (1 - u.Overridden) * draw
	if step.Cutting {
		s.result.Given += (1 - u.Overridden) * (u.Drain[k] - draw) * step.Hours
	}
	if debt := u.Debt(k); debt > recovered {
		s.result.Harm += max(0, debt-x.tolerated(u, step)) * step.Hours
	}
	return draw
}

// leaveFree advances a unit under no cap, and returns its draw.
func (x *Section) leaveFree(s *Site, u *Unit, k int, use *usage) float32 {
	step, drain := &x.Steps[k], u.Drain[k]
	if u.held {
		x.noteEarlyEnd(s, u, k)
		u.release()
	}
	variance := u.Variance(drain)
	if use.free += variance; !u.Foreseen() {
		use.unforeseen += variance
	}
	if minutes := step.Until - step.From; u.Overriding && u.Following.Holds(k) {
		u.debt.Hold(measure.Watts(u.Following.cap(k)), 0, minutes) // the ledger goes by its plan
	} else {
		use.catchUp += max(0, measure.KW(u.debt.Free(minutes))-u.Allowance)
	}
	draw := u.RunFree(drain, step.Hours)
	if use.beyond += draw - u.Allowance; u.Owing {
		use.owing, use.lasting = use.owing+max(0, draw-u.Allowance), use.lasting+draw
	} else {
		use.lasting += drain
	}
	s.result.Load[k] += (1 - u.Overridden) * draw
	if use.drawn += draw; u.Movable {
		use.booked += u.Allowance
	} else {
		use.booked += u.bookedIn(k)
	}
	return draw
}

// release ends a unit's plan.
func (u *Unit) release() {
	if u.held {
		u.debt.Release()
	}
	u.held = false
	u.Release()
}

// closeStep advances the units that were bidding, and then those that supply, which follow their homes' load.
func (x *Section) closeStep(s *Site, k int, deciding bool) {
	for i := range s.bids {
		switch b, u := &s.bids[i], &s.Units[s.bids[i].unit]; {
		case !x.auction.wins(b):
		case b.forgoes:
			u.forgone += b.cap
		default:
			u.won, u.leaves = u.won+b.cap, u.leaves || b.leaves
		}
	}
	clear(x.homes[:s.Homes])
	for i := range s.Units {
		u := &s.Units[i]
		draw := u.idle
		if u.deciding {
			draw = x.award(s, u, k)
		}
		if x.homes[u.Home].draw += draw; u.Supply != nil {
			x.closeSupply(s, u, k)
		}
	}
	if deciding {
		x.releaseUnits(s, k)
	} else {
		s.noteOverload(&x.Steps[k], k)
	}
}

// award advances a unit under what it has won, and returns its draw.
func (x *Section) award(s *Site, u *Unit, k int) float32 {
	if u.leaves {
		u.deciding = false
		u.release()
		u.touched = true
		return x.leaveFree(s, u, k, new(usage))
	}
	if u.won < u.Least-supplyGrain/100 {
		u.won = 0
	}
	u.Ideal.Caps[k] = u.won
	return x.hold(s, u, k, u.won)
}

func (x *Section) closeSupply(s *Site, u *Unit, k int) {
	step, home := &x.Steps[k], &x.homes[u.Home]
	load := u.Supply.HomeLoad[k] + home.draw
	if u.deciding && u.enlisted && s.InScope.Has(k) {
		if u.forgone > 0 {
			u.limit = max(0, u.Supplying(u.limit, load, step.Hours)-u.forgone)
		}
		// The ledger takes a limit to be used in full, so it is no higher than the home could need.
		if !u.Supply.Exports {
			u.limit = min(u.limit, load+u.Supply.HomeLoad[k])
		}
		u.limit = min(u.Supply.Most, float32(int(u.limit/supplyGrain+0.5))*supplyGrain)
		u.Ideal.Supply[k] = u.limit
	}
	supply := u.Supplying(u.limit, load, step.Hours)
	home.draw -= supply
	u.Give(supply, k, step.Hours)
	s.result.Load[k] -= (1 - u.Overridden) * supply
	if u.held && step.Cutting {
		s.result.Given += (1 - u.Overridden) * (supply - u.OwnSupply(k)) * step.Hours
		u.debt.Hold(0, measure.Watts(u.limit), step.Until-step.From)
	}
}
