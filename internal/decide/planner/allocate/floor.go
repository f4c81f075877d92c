package allocate

import (
	"iter"

	"northmere.example/rebound/internal/decide/planner/constraint"
	"northmere.example/rebound/internal/decide/planner/measure"
	"northmere.example/rebound/protocol"
)

// A home that falls to its comfort floor runs there whatever its plan says, and the ledger has booked no room for that.

const (
	// A home counts as chilled once it has used up floorShare of the way from the deepest that a plan aims for to its floor.
	// All the way, it comes before most of its transformer's margins.
	floorShare = 0.6
	// It comes before the feeder's ceiling only within lastResort levels of its floor, or from half of the way on.
	// Plans aim to keep some homes far above their floors, for the sake of their strips.
	lastResort = 0.55
	// airError is how closely turns can hold a home's air at a level, if it follows its heater.
	airError = warmEnough / 2
	// airPace is the levels an hour by which such air is brought up before recovery is due.
	airPace = 0.15
	// wholePace is the same behind hubs. There the least that is owed costs a whole turn past the ceiling, so that is put off: see journal/more-behind-hubs.md.
	wholePace = 3 * airPace
	// dueSteps is the number of steps over which homes come due.
	dueSteps = 8
	// Any plan may run blind all night. It keeps this share more in hand for each hour of recovery that it looks ahead.
	drift = 0.025
)

// towardsFloor returns the debt that is so large a share of that way in step k, less the wary part of what is kept for drift.
func (x *Section) towardsFloor(u *Unit, share, wary float32, k int) float32 {
	return (u.Deepest + share*(u.Floor-u.Deepest)) * (1 - wary*drift*x.Steps[k].Recovering)
}

// needsRescue reports whether a held home would come near its floor if it got no heat in step k, or is very cold and overspent.
// One that serves a cut has turns to ask for instead.
func (x *Section) needsRescue(u *Unit, k int) bool {
	return (!x.Steps[k].Cutting || !u.enlisted) && (x.wouldPass(u, 0, k) || x.cannotWait(u, k) || u.Debt(k) > veryCold && x.overspent(u, k))
}

// outranksCeiling reports whether it would come so near that it must run, whatever the section draws.
func (x *Section) outranksCeiling(u *Unit, k int) bool {
	// Behind hubs most homes end a cut near that mark, and have only whole turns. A stricter one would start them all at once.
	if x.Steps[k].Cutting || u.BySetpoint {
		return x.wouldPass(u, floorShare, k)
	}
	return x.nearsFloor(u, k)
}

// overspent reports whether a step with no heat would take a home past what comfort allows: in a cut, what can be
// made up afterwards, and once recovery is due, what it may keep. It then comes before the promise, or is due.
func (x *Section) overspent(u *Unit, k int) bool {
	step := &x.Steps[k]
	if !u.Felt || step.Cut == nil {
		return false
	}
	debt := u.WholeDebt(k) + u.Drain[k]*step.Hours/u.Mass
	if step.Cutting {
		return u.held && debt > max(u.allowed, u.repayable)+warmEnough
	}
	if u.followsHeater() {
		return x.owed(u, k) > 0
	}
	// Turns keep homes about as cold as each other, so with one due time they would all pass the ceiling at once.
	due := step.Cut.Due
	if x.exact(k) {
		due += constraint.FineStep * protocol.Minute(u.Home%dueSteps-dueSteps/2)
	}
	return step.From >= min(due, step.Cut.Due) && debt > coldestKept+wholePace*max(0, measure.Hours(due-step.From))
}

// followsHeater reports whether a home's air can be kept just short of cold, in place of warming the whole house.
func (u *Unit) followsHeater() bool { return u.LightAir || u.Divisible() }

// owed returns the draw that keeps a home's air from counting as cold in step k, once recovery is due. Light air follows
// the heater, however warm its walls are. So one that is on or off gets its heat about when its own thermostat would call.
func (x *Section) owed(u *Unit, k int) float32 {
	step := &x.Steps[k]
	if !u.Felt || step.Cut == nil || step.From < step.Cut.Due-2*constraint.FineMargin {
		return 0
	}
	// It is brought there by degrees, since all of that air at once would be a peak.
	left := max(0, measure.Hours(step.Cut.Due+constraint.FineStep-step.From))
	pace := float32(airPace)
	if u.BySetpoint {
		pace = wholePace
	}
	kept := 1 - max(u.Band-warmEnough, leastAllowed) + pace*left
	hours := step.Hours
	if k == 1 { // its length depends on the minute of the round, and a long one would send homes past the ceiling at the same time each hour
		hours = min(hours, measure.Hours(constraint.FineStep))
	}
	return u.Keeping(u.Lack-u.Debt(k)+kept, u.Drain[k], hours)
}

// clearOfFloor returns the part of a modulating unit's draw that comes before the ceiling, for its floor's sake.
// Light air answers at once, so it needs no whole turn. Many such turns would come together, as a cut nears its end.
func (x *Section) clearOfFloor(u *Unit, k int) float32 {
	if !x.outranksCeiling(u, k) {
		return 0
	}
	return max(u.Least/2, u.Keeping(u.Lack-u.Debt(k)+u.Deepest, u.Drain[k], x.Steps[k].Hours))
}

// nearsFloor reports whether it would come that near, in a cut or not.
func (x *Section) nearsFloor(u *Unit, k int) bool {
	return x.wouldPass(u, min(1-lastResort/max(u.Floor-u.Deepest, lastResort), 0.5), k)
}

// wouldPass reports whether a held home would use up more than a share of the way to its floor, with no heat in step k.
func (x *Section) wouldPass(u *Unit, share float32, k int) bool {
	return u.Felt && u.held && u.Debt(k)+u.Coasted(u.Drain[k], x.Steps[k].Hours+measure.Hours(constraint.Phases))-u.Lack > x.towardsFloor(u, share, 1, k)
}

// Chill returns the levels by which some caps would take a home nearer to its floor than it may come, or than it is already.
// It is negative if they keep it clear.
func (x *Section) Chill(u *Unit, caps []float32) (worst float32) {
	if !u.Felt || caps == nil {
		return 0
	}
	worst = -u.Floor
	for k, clearance := range x.Clearances(u, caps) {
		if u.capIn(caps, k) == 0 { // in a turn it gets all that a plan can give
			worst = max(worst, -clearance)
		}
	}
	return worst
}

// Clearances yields, for each step, the levels by which a home could be colder as it ends than some caps leave it.
func (x *Section) Clearances(u *Unit, caps []float32) iter.Seq2[int, float32] {
	return func(yield func(int, float32) bool) {
		house := u.Store
		house.State = house.Initial
		already := house.Debt(0) + leastAllowed
		for k, debt := range x.debts(u, caps) {
			most := x.towardsFloor(u, floorShare, 0.5, k)
			if u.Waits {
				most = u.Bound(k)
			}
			if !yield(k, max(most, already)-debt) {
				return
			}
		}
	}
}

// debts yields, for each step, the levels that a home owes as it ends, if it follows some caps from the round's beginning.
func (x *Section) debts(u *Unit, caps []float32) iter.Seq2[int, float32] {
	return func(yield func(int, float32) bool) {
		house := u.Store
		house.State = house.Initial
		for k := range x.Steps {
			house.Begin(k)
			if hours, limit := x.Steps[k].Hours, u.capIn(caps, k); limit != Free {
				house.RunHeld(limit, house.Drain[k], hours)
			} else {
				if k > 0 && u.capIn(caps, k-1) != Free {
					house.Release()
				}
				house.RunFree(house.Drain[k], hours)
			}
			if !yield(k, house.Debt(k)) {
				return
			}
		}
	}
}

// capIn returns a unit's cap in step k, if some caps replace its plan as soon as they may.
func (u *Unit) capIn(caps []float32, k int) float32 {
	if k < max(1, u.KeptUntil) && u.Following.Holds(k) {
		return u.Following.Caps[k]
	}
	return caps[k]
}

// BookIdeal takes a unit's ideal as booked, from when it may replace the plan that it follows.
func (u *Unit) BookIdeal() {
	u.Booked = u.Ideal
	for k := range max(1, u.KeptUntil) {
		if u.Booked.Caps[k] = u.Following.Caps[k]; u.Supply != nil {
			u.Booked.Supply[k] = u.Following.Supply[k]
		}
	}
}

// Chills reports whether a unit's ideal would take its home near its floor, and nearer than the plan that it follows does.
func (x *Section) Chills(u *Unit) bool {
	if u.mayChill {
		chill := x.Chill(u, u.Ideal.Caps)
		u.mayChill = chill > 0 && chill > x.Chill(u, u.Following.Caps)
	}
	return u.mayChill
}

// Spare leaves a unit out of this round's plans, for lack of room to warm it again.
func (u *Unit) Spare() { u.Movable, u.spared = false, true }

// CentreFree takes the homes that stay free at their mean. They would swing just the same
// with no event, and where few homes can be held, those cannot make up for the swings of all the others.
func (x *Section) CentreFree() {
	for u := range x.units {
		if u.Felt && u.Following.Caps == nil && !u.Overriding && !u.Stirred && (!u.enlisted || u.spared) {
			u.Centre()
		}
	}
}

// Spared reports whether the unit has been left out so.
func (u *Unit) Spared() bool { return u.spared }
