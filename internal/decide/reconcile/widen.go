package reconcile

import (
	"cmp"
	"slices"

	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/protocol"
)

// widenTurns raises the turns of cramped heaters to what they need, coldest first, and as far ahead as there is room.
// It returns the plans that did not fit whole, for which neighbours must give up turns.
func (r *Reconciler) widenTurns() (wishes []ledger.Grant) {
	if len(r.Cramped) > 0 {
		r.borrowFeeder() // the ledger has counted their turns as used, so only temperatures say who is cold
	}
	for _, account := range slices.SortedStableFunc(slices.Values(r.Cramped), func(a, b int) int { return cmp.Compare(r.lack(b), r.lack(a)) }) {
		a, old := &r.ledger.Accounts[account], r.changeable(account)
		if old == nil || r.draft.Tried(account) != nil || r.Silent(a.Slot) || len(a.Unanswered()) > 0 {
			continue
		}
		from := r.originFor(a)
		for _, ahead := range horizons {
			plan := r.widened(account, old, from, from+ahead)
			if plan == nil {
				break
			}
			if _, fits := r.try(account, plan); fits {
				break
			}
			if ahead == ledger.Reach {
				wishes = append(wishes, ledger.Grant{Account: account, Plan: plan})
			}
		}
	}
	return wishes
}

// lack returns what an account's home has to catch up: by its temperature if that is known, and otherwise by its plans.
func (r *Reconciler) lack(account int) ledger.WattMinutes {
	return r.ledger.Accounts[account].Owes(r.Now) + r.colder(account)
}

// widened returns a plan with whole turns between two minutes, or nil if it has no others there.
func (r *Reconciler) widened(account int, old *protocol.Plan, from, until protocol.Minute) *protocol.Plan {
	if until = min(until, old.Caps.End()); from >= until {
		return nil
	}
	needs, raised := r.ledger.Accounts[account].Draws(), false
	caps := ledger.Rewrite(old.Caps, from, until, func(_ protocol.Minute, was protocol.Watts) protocol.Watts {
		if 0 < was && was < needs {
			was, raised = needs, true
		}
		return was
	})
	if !raised {
		return nil
	}
	return r.successor(account, old, caps)
}
