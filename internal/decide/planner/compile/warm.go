package compile

import (
	"slices"

	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/protocol"
)

// A plan that lacks room for some of its new turns still gives up its old ones, for the next wave's sake.
// But there may be no next wave, so it keeps as many of the old as hold its home off the floor.

// maxKept bounds the work spent on that.
const maxKept = 24

// keepWarm gives a trimmed plan back old turns until it owes no more than its wish may. It reports whether the plan is then safe to send.
func (f *fitter) keepWarm(a *attempt) bool {
	account, plan := a.Account, a.next
	if f.accounts[account].Nameplate.Battery || slices.Equal(a.wished, plan.Caps) {
		return true
	}
	most := f.deepest(account, a.wished) + a.Slack
	if a.old == nil {
		// Outside a round of first plans, to drop it would stall the waves that are to fill it in.
		return !a.First || f.deepest(account, plan.Caps) <= most
	}
	most = max(most, f.deepest(account, a.old.Caps))
	for range maxKept {
		cold, owes := f.firstOwing(account, plan.Caps, most)
		if !owes {
			return true
		}
		kept := *plan
		if kept.Caps = f.withOldTurn(plan, a.old, cold); slices.Equal(kept.Caps, plan.Caps) || len(kept.Caps) > protocol.MaxSteps {
			return false
		}
		if _, fits := f.Try(a.Account, &kept); !fits {
			return false
		}
		*plan = kept
	}
	return false
}

// withOldTurn returns a plan's caps with the last of an old plan's turns, before a minute, that they lack and may have.
func (f *fitter) withOldTurn(plan, old *protocol.Plan, before protocol.Minute) protocol.Schedule {
	lacks := func(m protocol.Minute) bool {
		return old.Caps.At(m) > 0 && plan.Caps.At(m) == 0 && (m < plan.CutEnd || m >= plan.Restart)
	}
	for m := min(before, old.Caps.End()) - 1; m >= f.origin; m-- {
		if lacks(m) {
			step := old.Caps.Index(m)
			return ledger.Rewrite(plan.Caps, max(f.origin, old.Caps[step].From), old.Caps[step+1].From, func(m protocol.Minute, limit protocol.Watts) protocol.Watts {
				if lacks(m) {
					return old.Caps.At(m)
				}
				return limit
			})
		}
	}
	return plan.Caps
}

// deepest returns the most that a device would owe under some caps.
func (f *fitter) deepest(account int, caps protocol.Schedule) (most ledger.WattMinutes) {
	for _, owed := range f.accounts[account].Debts(caps, f.Normal(account), f.now) {
		most = max(most, owed)
	}
	return most
}

// firstOwing returns the end of the first hold after which a device would owe more than so much, if there is one.
func (f *fitter) firstOwing(account int, caps protocol.Schedule, most ledger.WattMinutes) (protocol.Minute, bool) {
	for m, owed := range f.accounts[account].Debts(caps, f.Normal(account), f.now) {
		if owed > most {
			return m, true
		}
	}
	return 0, false
}
