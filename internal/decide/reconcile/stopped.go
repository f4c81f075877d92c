package reconcile

import (
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/internal/state/shard"
)

// letStoppedGo ends the plans of heaters that use no turn, each as soon as there is room for it to catch up.
// One may only need more than its turns give, and would otherwise get no heat until its floor.
// Most are switched off, so no neighbour gives up a turn for them.
func (r *Reconciler) letStoppedGo() {
	for _, account := range r.Stopped {
		a, old := &r.ledger.Accounts[account], r.changeable(account)
		if old == nil || r.draft.Tried(account) != nil || r.Silent(a.Slot) || len(a.Unanswered()) > 0 {
			continue
		}
		l := r.leaver(account, part{Excess: shard.Excess{Until: ledger.Never, Excluded: true}})
		l.turnless = true
		for start := l.From; start+worthMoving <= old.End(); start += slotStep {
			l.From = start
			if _, fits := r.try(account, r.whole(l, start)); fits {
				break
			}
		}
	}
}
