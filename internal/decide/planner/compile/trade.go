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
	usual := a.usualTurn()
	// A turn that is lost in preheating is not owed, and moving it would crowd the feeder's ceiling.
	first := max(f.origin, a.next.BoostUntil)
	traded, counted, short := *a.next, first, -usual*ledger.WattMinutes(a.Stalled)
	countUntil := func(until protocol.Minute) { short, counted = short+a.lacks(counted, until), max(counted, until) }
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
		if until == from {
			until = a.nextChange(from)
		}
		from = until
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
	for until = from; was > 0 && a.old.Caps.At(until) == was && plan.Caps.At(until) == 0 && allowed(until); {
		if until = a.nextChange(until); until >= from+2*length {
			return from + length
		}
	}
	return until
}

// nextChange returns the first minute after m of which turnGivenUp may say otherwise.
func (a *attempt) nextChange(m protocol.Minute) protocol.Minute {
	_, old := runAt(a.old.Caps, m)
	_, until := runAt(a.next.Caps, m)
	for _, mark := range [...]protocol.Minute{old, a.next.CutEnd, a.next.Restart} {
		if mark > m {
			until = min(until, mark)
		}
	}
	return until
}

// runAt returns a schedule's value in minute m, and the minute of its next step.
func runAt(s protocol.Schedule, m protocol.Minute) (_ protocol.Watts, until protocol.Minute) {
	watts := protocol.Free
	for _, step := range s {
		if step.From > m {
			return watts, step.From
		}
		watts = step.Watts
	}
	return watts, ledger.Never
}

// keepLastTurns lets a trimmed plan that is still well short go on with the old one's turns, where it would have ended.
// A cancel lets homes leave hours sooner, but its first wave has room for few of the turns that would warm them by then.
func (f *fitter) keepLastTurns(a *attempt) {
	kept, end := *a.next, a.next.Caps.End()
	if a.old == nil || a.Urgent || end <= f.origin || end >= min(a.Lingers, a.old.Caps.End()) || a.lacks(f.origin, end) <= a.usualTurn() {
		return
	}
	kept.Caps = f.splice(f.splice(kept.Caps, a.old.Caps, end), nil, a.Lingers)
	if len(kept.Caps) > protocol.MaxSteps {
		return
	}
	if _, fits := f.Try(a.Account, &kept); fits {
		*a.next = kept
	}
}

// lacks returns how much of the wished turns the next plan lacks in some minutes.
func (a *attempt) lacks(from, until protocol.Minute) (short ledger.WattMinutes) {
	for from < until {
		wished, wishedUntil := runAt(a.wished, from)
		got, gotUntil := runAt(a.next.Caps, from)
		next := min(until, wishedUntil, gotUntil)
		if wished > 0 && got != protocol.Free {
			short += ledger.WattMinutes(wished-got) * ledger.WattMinutes(next-from)
		}
		from = next
	}
	return short
}

func (a *attempt) usualTurn() ledger.WattMinutes {
	return ledger.WattMinutes(a.wished.Peak()) * ledger.WattMinutes(constraint.FineStep)
}
