package reconcile

import (
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/protocol"
)

// Devices in doubt leave a ledger so little room that homes which have not been held yet may not fit beside each other's
// old plans, though they would all fit with none. Freeing each wherever there is room would leave it holds here and there,
// and the catching up after those would take the room for good. So their plans are taken away from the front instead:
// a first turn can always go, and its room lets the neighbours' first holds go in the next wave.

// freeFromTheFront puts off the start of such leavers' plans as far as there is room, and reports whether any has a new plan or one to answer.
func (r *Reconciler) freeFromTheFront(leavers []*leaver) (moving bool) {
	for _, l := range leavers {
		if l.old.Start() < l.From || l.Until != ledger.Never || !l.turnless || l.owed > 0 {
			continue
		}
		moving = r.tryWhole(l, l.From) || !l.unanswered && r.putOffStart(l) || moving
	}
	return moving
}

func (r *Reconciler) putOffStart(l *leaver) bool {
	start, _ := r.try(l.account, r.whole(l, l.From))
	for ; start > l.old.Start() && start != ledger.Never; start = (start - 1) / ledger.Block * ledger.Block {
		plan := r.successor(l.account, l.old, fill(l.old.Caps, l.From, start, protocol.Free))
		if _, fits := r.try(l.account, plan); fits {
			return true
		}
	}
	return false
}
