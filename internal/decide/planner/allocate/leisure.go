package allocate

import "northmere.example/rebound/internal/decide/planner/measure"

// Both a feeder's load and its no-event peak are matters of chance, so one that runs at its ceiling for hours often passes
// its peak. So a recovery takes only as much of its room as its guards need. Each round's verdict is of the room
// that the last one chose, so the choice settles where the guards are just safe.

const (
	// A car is hurried if it still wants power with so many hours left to take it in. It then counts as carHomes, since it draws as much as those.
	hurriedLevels = 1.5
	carHomes      = 2
)

// Leisure is how well a recovery can do without the last of the feeder's room, from 0 to 1.
type Leisure struct {
	// Debts goes by what homes and batteries will owe and by those that will be hurried, and Cold by the homes that will be late too.
	Debts, Cold float32
}

// Follow moves it half of the way to what a verdict shows.
func (l *Leisure) Follow(v Verdict) {
	const ample = 0.3 // of each bound
	// Plans keep margins in their later hours that the next ones give back, so their figures may be a little over the bounds of sizing.
	const latest, deepest = Alarming * Alarming * MostCold, 0.24
	// What is owed after debts are judged must still be repaid, by the time that plans end or cars are due. A peak may leave no room then.
	const mostHurried = 0.1
	var now Leisure
	if v.done {
		now.Debts = measure.Clamp((1-max(v.Debt/deepest, v.Drain/mostDrain))/ample, 0, 1)
		now.Debts = min(now.Debts, measure.Clamp(2*(1-v.Hurried/mostHurried), 0, 1))
		now.Cold = measure.Clamp((1-v.Late/latest)/ample, 0, now.Debts)
	}
	l.Debts, l.Cold = (l.Debts+now.Debts)/2, (l.Cold+now.Cold)/2
}

// hurry counts a unit as so many hurried homes, unless it has been.
func (x *Section) hurry(u *Unit, homes float32) {
	if !u.hurried {
		u.hurried, x.Verdict.Hurried = true, x.Verdict.Hurried+homes/float32(max(x.Feeder.Homes, 1))
	}
}

// KeepInHand has new plans leave some of the room in step k unused, or use more than a cut is sized with.
func (x *Section) KeepInHand(k int, l Leisure) {
	// It keeps a share of the ceiling and a share of the room, since what catches up is the least known load. The last is the most, of the room.
	const ofCeiling, ofRoom, mostKept = 0.03, 0.15, 0.6
	if x.inHand == nil {
		x.inHand, x.fromWarm = x.Series(), x.Series()
	}
	room, beyond := max(0, x.Recovery[k]-x.Feeder.Baseline[k]), x.Feeder.Beyond[k]
	span := beyond + min(mostKept*room, max(x.Feeder.Risen[k], ofRoom*room)+ofCeiling*x.Recovery[k])
	x.inHand[k], x.fromWarm[k] = l.Cold*span-beyond, (l.Debts-l.Cold)*span
}

// lowerCeiling applies that to a simulation of new plans.
func (x *Section) lowerCeiling() {
	for k := 0; x.mode == Afresh && k < len(x.inHand); k++ {
		x.Ceiling[k] -= x.inHand[k]
	}
}

// keepFromWarm keeps room out of step k's auction that only cold homes need. Where they are late for lack of power or of room
// on their transformers, it would otherwise go to stores that can wait.
func (x *Section) keepFromWarm(k int) {
	if x.mode == Afresh && x.fromWarm != nil {
		x.auction.reserve((1-x.hasteIn(k))*x.fromWarm[k], recovered+warmEnough/2)
	}
}
