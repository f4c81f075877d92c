package settle

import (
	"slices"

	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/protocol"
)

// Events that overlap on a device, in their cuts or their recoveries, divide each of its minutes. So no watt is counted twice.

const (
	// leastShed is the weight that a shed keeps, however much other events have promised.
	leastShed = 0.1
	// leastKept is the share of its weight that any other event keeps, however much its other devices give.
	leastKept = 0.05
	// repayMinutes is the time in which homes make up a cut, if no other comes.
	repayMinutes = 6 * 60
)

// depth returns the share of its held devices' draw that an event has to cut. A shed's is what the others leave, or its own promise if that is more.
func (a *account) depth(others float32) float32 { return a.depthWithout(others, 0, 0) }

// sharedDepth is depth for the devices that it shares with another cut. If those that it has to itself pass their baselines, the shared ones must make up for that too.
func (a *account) sharedDepth(others float32) float32 {
	if a.bystanders.unsharedOver <= 0 || a.Admitted <= 0 {
		return a.depth(others)
	}
	return a.depthWithout(others, a.bystanders.unshared, a.bystanders.unsharedOver)
}

// depthWithout leaves out held devices with so much load, which pass it by so many watts.
func (a *account) depthWithout(others, load, over float32) float32 {
	if a.Shed {
		promised := float32(a.Admitted)
		return max(1-others, leastShed, promised/max(a.load, promised, 1))
	}
	if a.Admitted <= 0 {
		return 1 / max(a.load, 1) // next to nothing beside an event that has a promise here
	}
	// A section's promise is net of what its other homes draw in catching up, so those that it holds make up for that.
	promised := float32(a.Admitted) + max(a.bystanders.catchingUp, 0) + over
	return promised / max(a.load-a.bystanders.load-load, promised/2)
}

// beside works out how an event stands to the others that have a device in their scope.
func (s *sheet) beside(one *account, e *entry) target {
	t := target{event: &one.Event, ownFrom: one.Start, nextCut: one.until(), swamped: one.swamped(), apart: one.apart[e.transformer]}
	var others, othersShared float32
	for _, a := range s.accounts {
		switch overlaps := a.Start < one.End && one.Start < a.End; {
		case a.End <= a.Start || !a.includes(e):
		case overlaps && !a.Shed:
			others, othersShared = others+a.depth(0), othersShared+a.sharedDepth(0)
		case overlaps && one.Shed && a.ID < one.ID:
			t.ownFrom = max(t.ownFrom, min(a.End, one.End))
		case a.Start >= one.End:
			t.nextCut = min(t.nextCut, a.Start)
		}
	}
	t.depth, t.sharedDepth = one.depth(others), one.sharedDepth(othersShared)
	if others > 1 && !one.Shed { // they want more than the device draws, so each asks of it only what its other devices leave
		t.sharedDepth = max(one.depthWithout(0, one.bystanders.unshared, one.bystanders.unsharedOver), leastKept*t.depth)
	}
	return t
}

// tier orders the events that have a claim on a device's minute. Those of the highest tier share it, by their weights.
type tier int

const (
	// noClaim is that of a recovery that never held the device, or of a shed that repeats an earlier one.
	noClaim tier = iota
	recovering
	// A cut's report counts every device in its scope. Only a cut that has the device on its roll can pay it, so that comes first.
	cuttingAround
	cutting
	tiers
)

// claim returns the event's weight and tier in minute m. The weight is zero if it does not measure that minute.
func (t *target) claim(m protocol.Minute) (float32, tier) {
	// leastOwing lets a recovery that is long over keep the minutes that no other claims.
	const leastOwing = 1e-6
	switch e := t.event; {
	case m < e.Start || m >= e.until():
		return 0, noClaim
	case m < t.ownFrom || t.ownFrom == e.End || m >= e.End && !t.served || t.apart && !t.gave:
		return 1, noClaim
	case m < e.End && t.gave:
		return t.sharedDepth * e.promisedIn(m), cutting
	case m < e.End:
		return t.sharedDepth * e.promisedIn(m), cuttingAround
	case m < t.nextCut:
		return t.size(), recovering
	}
	return t.size() * max(t.owing(t.nextCut), leastOwing), recovering
}

// size returns the depth of the event's cut times the minutes that were its own.
func (t *target) size() float32 {
	return t.depth * (t.event.length() - float32(t.ownFrom-t.event.Start))
}

// owing returns the share of the cut that homes have yet to make up in a later minute.
func (t *target) owing(m protocol.Minute) float32 {
	left := max(1-float32(m-t.event.End)/repayMinutes, 0)
	return left * left
}

// noteWarming keeps the minutes in which a plan warms the home ahead of a cut, since the next plan may not show them.
func (e *entry) noteWarming(plan *protocol.Plan, now protocol.Minute) {
	switch warms := plan != nil && plan.Boost > 0 && plan.BoostUntil > now; {
	case !warms:
		e.warming.Until = min(e.warming.Until, now)
	case e.warming.Has(now - 1):
		e.warming.Until = plan.BoostUntil
	default:
		e.warming = commitment.Span{From: max(plan.Start(), now), Until: plan.BoostUntil}
	}
}

// servedBy reports whether an event's recovery counts the device. One that had no plan has nothing to make up, and no row to show
// it in. But a battery covers its home's heater, and so has a part in that one's recovery.
func (e *entry) servedBy(r *row, battery bool) bool {
	if r != nil && (r.served || r.gave || r.awaited) {
		return !r.late
	}
	return battery && !slices.ContainsFunc(e.rows, func(r row) bool { return r.served })
}
