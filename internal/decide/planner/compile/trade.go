package compile

import (
	"slices"

	"northmere.example/rebound/internal/decide/planner/constraint"
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/protocol"
)

// A wave may be the last. If its plans gave up old turns and lacked room for new ones, their homes would leave still owing, and
// catch up together with no cap. So a plan gives up an old turn only for a new one that it gets.

// tradeAhead is how long before a turn that is lost an old one may stand in for it.
const tradeAhead = 2 * constraint.FineStep

// tradeTurns gives a trimmed plan old turns in place of the new ones that it lacks. It reports false if the
// plan would still be well short, and the old one serves the same orders: the device is then better off with that.
func (f *fitter) tradeTurns(a *attempt) bool {
	// Plans for recovery alone have the reserve to move in, and gain nothing by it.
	if a.old == nil || a.Urgent || f.SpendsReserve || ledger.Slotless(a.next) || slices.Equal(a.wished, a.next.Caps) {
		return true
	}
	optional := !a.Needed && a.old.CutEnd == a.next.CutEnd && slices.Equal(a.old.Events, a.next.Events)
	// Neighbours can each need a turn that the other keeps. So with each wave that is answered, a plan gives up one more on trust.
	usual := ledger.WattMinutes(a.wished.Peak()) * ledger.WattMinutes(constraint.FineStep)
	// A turn that is lost in preheating is not owed, and moving it would crowd the feeder's ceiling.
	first := max(f.origin, a.next.BoostUntil)
	traded, counted, short := *a.next, first, -usual*ledger.WattMinutes(a.Stalled)
	countUntil := func(until protocol.Minute) {
		for ; counted < until; counted++ {
			if wished, got := a.wished.At(counted), a.next.Caps.At(counted); wished > 0 && got != protocol.Free {
				short += ledger.WattMinutes(wished - got)
			}
		}
	}
	shortest := f.accounts[a.Account].Nameplate.ShortestTurn()
	for from := first; from < a.wished.End(); {
		until := a.turnGivenUp(from, max(shortest, constraint.FineStep), optional)
		if until-from >= shortest {
			countUntil(until + tradeAhead)
			was := a.old.Caps.At(from)
			if turn := ledger.WattMinutes(was) * ledger.WattMinutes(until-from); 2*short >= turn && len(traded.Caps)+2 <= protocol.MaxSteps {
				traded.Caps, short = ledger.Map(traded.Caps, from, until, func(protocol.Watts) protocol.Watts { return was }), short-turn
			}
		}
		from = max(until, from+1)
	}
	countUntil(a.wished.End())
	if optional && 2*short > 3*usual {
		return false
	}
	if _, fits := f.Try(a.Account, &traded); fits {
		*a.next = traded
	}
	return true
}

// turnGivenUp returns the end of an old turn that the next plan lacks from a minute on, or that minute if there is none. A long turn counts as several of some length.
func (a *attempt) turnGivenUp(from, length protocol.Minute, inCutToo bool) (until protocol.Minute) {
	was, plan := a.old.Caps.At(from), a.next
	allowed := func(m protocol.Minute) bool {
		return inCutToo && m < plan.CutEnd || m >= max(plan.Restart, plan.CutEnd)
	}
	for until = from; was > 0 && a.old.Caps.At(until) == was && plan.Caps.At(until) == 0 && allowed(until); until++ {
		if until+1 == from+2*length {
			return from + length
		}
	}
	return until
}
