// Package resource has the one model by which the planner sees every device: a leaky store with a
// drain, bounds, power levels and a due time. Each kind of device has one file, which describes it as such a store.
//
// A store's lack is counted in levels. A house's level is a degree. Other kinds choose theirs
// so that a level still lacking when it is due matters about as much.
package resource

import (
	"math"

	"northmere.example/rebound/internal/decide/planner/measure"
	"northmere.example/rebound/protocol"
)

const (
	// Parts is the number of levels of power that a store with a choice of them is given.
	Parts = 4
	// LeastShare is the smallest part of a turn that matters.
	LeastShare = 0.1
	// lostSwitches is the number of changes after which a free thermostat can no longer be foreseen.
	lostSwitches = 2
	// echoSwitches is the number for which one that has been held is simulated all the same. Its own timing is lost, but it is in step with others.
	echoSwitches = 5
	// settleHours is how fast such a thermostat is taken to reach its setpoint, over all its possible phases.
	settleHours = 1.5
	// stray is the levels by which a store may lie outside its swing by chance.
	stray = 0.3
	// unaided is the share of its full draw that does any good, in a store whose surge a turn keeps off. Strips also make up for a heat pump's defrosts.
	unaided = 0.88
	// showsDefrosts is the exchange from which air is light enough to show each defrost, so that the drain has them already.
	showsDefrosts = 0.5
	// SurgeEfficiency is the heat from a watt of strips, against a watt of compressor.
	SurgeEfficiency = 0.4
)

// Store is a device and what it keeps full.
//
// What a simulation reads in each step comes last and is packed closely, since fetching it from memory takes as long as the rules do.
type Store struct {
	Initial State
	// Normal is the draw that the ledger is to allow it, if it Waits.
	Normal protocol.Watts
	// FloorBelow and Reserve are the terms that its plans carry, so that it keeps its bounds by itself.
	FloorBelow protocol.CentiC
	Reserve    protocol.WattHours
	// Lottery is how much chance adds to its Reluctance.
	Lottery float32
	// Error is one standard deviation of its model, as a share of Drain, or of what it can supply.
	Error float32
	// Returning is the kWh that it will take once its resident undoes a change that was made for the cut. No baseline has them.
	Returning float32
	// noEvent is what it draws with no event, by step. It is nil if that is just its Drain.
	noEvent []float32

	walls
	// Turn is the cap of a whole turn, and Full what it draws under that cap. With no cap it draws up to Unbounded.
	Turn, Full, Unbounded float32
	// Passing is the part of Turn that it draws only for moments.
	Passing float32
	// Least is the lowest cap that it can use, and Grain the step from there up to Turn. One that is on or off has Least equal to Turn.
	Least, Grain float32
	// Bend is how much more good each watt does near no load than at Full. Its Mass is in watts as good as those of its Drain.
	Bend float32
	// Surge is what it adds with no cap while it lacks more than SurgeFrom.
	Surge, SurgeFrom float32
	// thaw is what its surge adds in passing, on average, however full it is. A turn keeps that off too.
	thaw            float32
	MinRun, MinRest float32
	// Mass is the kWh in one level, and Leak the share of a lack that is forgiven each hour.
	Mass, Leak float32
	// Band is half the swing of its own control, and Boost how much fuller a plan may make it ahead of a cut.
	Band, Boost float32
	// Deepest is the lack that no plan aims beyond. At Floor it runs whatever its cap.
	Deepest, Floor float32
	// Grace is the hours after a cut in which its lack does no harm.
	Grace float32
	// Reluctance, from 0 to 2, is how late it is asked when not everyone is needed.
	Reluctance float32
	setBack

	// LightAir means that the part which is sensed fills and drains much faster than the rest.
	LightAir bool
	// Felt means that residents feel its lack, so it is repaid first. Waits means that nobody does, and that it cannot supply.
	Felt, Waits bool
	// Stopped means that it would use no turn. It is let go, so that it has power as soon as it can use any.
	Stopped bool
	// Resumes means that its own control takes up the call that it would have had, once no cap applies.
	Resumes bool
	// Blind means that its lack can only be reckoned.
	Blind bool
	// Unfit says why it must take no part, if it must not.
	Unfit Unfitness

	// Drain is the mean draw that keeps it full, by step.
	Drain []float32
	// Floors, unless it is nil, has its Floor for each step.
	Floors []float32
	// Raised is how much its resident raises its target as each step begins, and Excused what it would then lack
	// with no event. Both are nil if there is no such change.
	Raised, Excused []float32
	// sagging is how much nearer to its surge it would have come by each step with no event. It is nil if it keeps up.
	sagging []float32
	// Supply is nil unless it can give energy back.
	Supply *Supply

	State
}

// Unfitness is a reason to leave a device alone.
type Unfitness uint8

// The reasons.
const (
	Fit        Unfitness = iota
	NotHeating           // it is cooling, or its home needs no heat
	NoMargin             // its home is kept so cool that any cut could harm it
	Doubted              // its reports or its obedience cannot be relied on
)

// State is what a simulation changes.
type State struct {
	// step is the one that has begun.
	step     int
	Lack     float32
	wallLack float32
	sagged   float32
	// overshoot is how far past its target a turn that began now would take it.
	overshoot float32
	// Lift is the boost in force.
	Lift float32
	// InStep means that a plan has set its timing, and that of its neighbours.
	InStep bool
	// On means drawing, or free to. Owing means under no cap, in a run that began below its own swing.
	On, Owing bool
	// Satisfied means that its own control has stopped calling. It calls again at the
	// bottom of its swing, or once it has been held, so a turn that only goes on is wasted.
	Satisfied bool
	// rests is Satisfied as its lack alone has set it, whatever holds and boosts have done.
	rests bool
	// switches counts a free thermostat's changes.
	switches int8
	// Settles is the hours left of a minimum run or rest.
	Settles float32
	// Stock is the kWh that it could supply, and Unsure the kWh of turns still to book once it is expected to be full.
	Stock, Unsure float32
	// Overridden is the chance that its resident has overridden since the simulation began.
	Overridden float32
	overriders
}

// Times is what a kind needs to know of the steps of a simulation.
type Times struct {
	// Middles has a minute in each step that the forecast covers, and Hours each step's length.
	Middles []protocol.Minute
	Hours   []float32
	// After is the first step after the last cut.
	After int
	// Series returns a zero for each step.
	Series func() []float32
}

// Reading is a device's latest report.
type Reading struct {
	// Fresh means that it is recent enough to use as it stands.
	Fresh            bool
	Power            protocol.Watts
	Indoor, Setpoint protocol.CentiC
	Stored, Reserve  protocol.WattHours
	// Held means that the device is under a cap, and InTurn that the cap is above zero.
	Held, InTurn, Overriding bool
	Abilities                protocol.Abilities
	// Withheld is the kWh that its plans have kept from it, by the ledger's reckoning.
	Withheld float32
	// Protected means that its transformer is under protection. ForCut means that it is being planned for a cut that has yet to end.
	Protected, ForCut bool
}

// NoEvent returns its part of its transformer's baseline in step k.
func (s *Store) NoEvent(k int) float32 {
	if s.noEvent != nil {
		return s.noEvent[k]
	}
	return s.Drain[k] - s.OwnSupply(k)
}

// Begin moves its target, as step k begins.
func (s *Store) Begin(k int) {
	s.step = k
	if s.sagging != nil {
		s.sagged = s.sagging[k]
	}
	if s.Floors != nil {
		s.Floor = s.Floors[k]
	}
	if s.Raised != nil && s.Raised[k] != 0 {
		s.Lack += s.Raised[k]
		s.wallLack += s.Raised[k]
		s.Satisfied, s.switches = s.Raised[k] < 0 && s.Band > 0, 0
	}
}

// Debt returns what it lacks in step k because of events.
func (s *Store) Debt(k int) float32 {
	if s.Excused != nil {
		return s.Lack - s.Excused[k]
	}
	return s.Lack
}

// NeedsSurge reports whether no turn is sure to keep it full in step k, and only its surge would be.
func (s *Store) NeedsSurge(k int) bool { return s.Surge > 0 && s.Surplus(k) <= 0 }

// Surges reports whether it would have fallen far enough by step k, with no event, for its surge to keep it from falling further.
func (s *Store) Surges(k int) bool { return s.Surge > 0 && s.Drain[k] > s.Full+s.thaw+rounding }

// ClearOfSurge returns what it could lack in step k, and not bring on its surge.
func (s *Store) ClearOfSurge(k int) float32 {
	if s.sagging != nil {
		return s.SurgeFrom - s.sagging[k]
	}
	return s.SurgeFrom
}

// Surplus returns what a whole turn leaves it beyond its drain in step k.
func (s *Store) Surplus(k int) float32 {
	surplus := s.worth(s.Full, s.Drain[k]) - s.Drain[k]
	if s.Surge > 0 && s.exchange < showsDefrosts {
		surplus -= (1 - unaided) * s.Full
	}
	return surplus
}

// partGain returns the good that each watt of a draw does, over that at Full.
func (s *Store) partGain(draw float32) float32 { return 1 + s.Bend*max(1-draw/s.Full, 0) }

// worth returns a draw in watts as good as those of a drain. So making up a lack at high power costs more than the cut saved.
func (s *Store) worth(draw, drain float32) float32 {
	if s.Bend == 0 {
		return draw
	}
	return draw * s.partGain(draw) / s.partGain(drain)
}

// Divisible reports whether it can run at part power.
func (s *Store) Divisible() bool { return s.Least < s.Turn }

// Foreseen reports whether it is known when it will be on, if it is free.
func (s *Store) Foreseen() bool { return s.switches < lostSwitches && !s.Waits }

// Blur starts a thermostat that is anywhere in its swing at the middle of it, and forgets its phase. Left free, it then draws its mean.
func (s *Store) Blur() {
	if s.Band > 0 {
		s.Centre()
	}
}

// Centre is Blur for a unit that modulates too.
func (s *Store) Centre() {
	if lack := s.Initial.Lack; s.Raised == nil && max(lack, -lack) <= s.Band+stray {
		// A home that was cooler than that is as much nearer to its bounds.
		s.Initial, s.Deepest, s.Floor = State{switches: lostSwitches}, s.Deepest-max(0, lack), s.Floor-max(0, lack)
	}
}

// Variance returns that of its draw with no event, at a moment chosen at random.
func (s *Store) Variance(drain float32) float32 {
	variance := s.cycling(drain)
	if s.Surge != 0 { // it comes in runs of a few minutes, and load is judged by the quarter-hour
		variance += max(s.thaw*min(1, drain/s.Full), min(drain-s.Full, s.Surge-(drain-s.Full))) * s.Surge / 4
	}
	return variance
}

// UsualVariance returns that of a quarter-hour's mean with no event. Light air takes a thermostat through much of its cycle in that time.
// One that is catching up runs for longer, so margins for freed homes go by Variance.
func (s *Store) UsualVariance(drain float32) float32 {
	cycling := s.cycling(drain)
	if !s.LightAir || cycling == 0 {
		return s.Variance(drain)
	}
	const quarterHour = 0.25
	angle := math.Pi * quarterHour * cycling / (s.Full * 2 * s.Band * s.air)
	return s.Variance(drain) - cycling + cycling/(1+angle*angle/2)
}

func (s *Store) cycling(drain float32) float32 {
	if s.Band == 0 && !s.Waits {
		return 0
	}
	return drain * max(0, s.Full-drain)
}

// Cycle returns the hours for which a free thermostat rests and runs. They are zero if it has no such rhythm, or one too quick or too slow to matter.
func (s *Store) Cycle(drain float32) (rest, run float32) {
	if s.Band == 0 || s.exchange > 0 || min(drain, s.Full-drain) < LeastShare*s.Full {
		return 0, 0
	}
	swing := 2 * s.Band * s.Mass
	return swing / drain, swing / (s.Full - drain)
}

// Under returns the most that it draws under a cap. A device that goes by its nameplate may draw more than its whole turn.
func (s *Store) Under(limit float32) float32 {
	if limit >= s.Turn-rounding || !s.Divisible() && limit >= s.Least*wornTurn {
		return s.Full
	}
	return min(limit, s.Full)
}

// FreeDraw returns what it would draw while it caught up under no cap.
func (s *Store) FreeDraw() float32 {
	if s.Lack+s.sagged > s.SurgeFrom {
		return s.Unbounded + s.Surge
	}
	return s.Unbounded
}

// AtFloor returns the mean draw that its floor forces in a step with no turn.
func (s *Store) AtFloor(drain, hours float32) float32 {
	draw := s.Keeping(s.Floor, drain, hours)
	if s.BySetpoint && s.On && s.Lack > s.runsTo {
		return max(draw, s.runningOn(drain, hours))
	}
	return draw
}

// Keeping returns the mean draw that ends a step with its sensed part lacking no more than so many levels, as far as a turn can.
func (s *Store) Keeping(lack, drain, hours float32) float32 {
	need, mass := s.felt(drain, hours)
	if draw := need - (lack-s.Lack)*mass/hours; draw > 0 {
		return min(draw, s.Full)
	}
	return 0
}

// UntilFull returns the mean draw of a run that stops at the top of its swing, or of its boost, whatever its power.
func (s *Store) UntilFull(drain, hours float32) float32 {
	need, mass := s.felt(drain, hours)
	top := s.Band + s.Lift + s.overshoot
	// Light air soon reaches the top, and swings about the middle for the rest of the step.
	if s.LightAir && s.Band > 0 && s.Full > need {
		resting := hours - max(0, s.Lack+top)*mass/(s.Full-need)
		top -= measure.Clamp(resting*need/mass, 0, s.Band+s.overshoot)
	}
	return max(0, need+(s.Lack+top)*mass/hours)
}
