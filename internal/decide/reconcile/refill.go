package reconcile

import (
	"slices"

	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/protocol"
)

// A battery takes whatever it still lacks at full power once it has no cap. Where a transformer has lost the room
// for that in a freeze, the refill is put off like a turn, and before any heater gives up one of its own.
// Otherwise the planner paces refills, and it knows what each battery holds.

// putOffRefills holds batteries off wherever they would refill with no cap, and there is no room for it.
func (r *Reconciler) putOffRefills(neighbours []neighbour) {
	for _, silent := range [...]bool{false, true} {
		for i := range neighbours {
			if n := &neighbours[i]; n.silent == silent && r.ledger.Accounts[n.account].Nameplate.Battery {
				r.putOffRefill(n)
			}
		}
	}
}

func (r *Reconciler) putOffRefill(n *neighbour) {
	origin := r.originFor(&r.ledger.Accounts[n.account])
	r.spans = r.hoped.AppendCharge(r.spans[:0], n.account)
	spare := allotment{r.Now, r.hoped.Spare}
	for _, span := range r.spans {
		from, refill := max(span.From, origin), span.CatchUp-span.Load
		if refill > 0 && n.caps.At(from) == protocol.Free && spare.lacks(from, span.Until) {
			n.caps = fill(n.caps, from, span.Until, 0)
			spare.take(from, span.Until, -refill)
		}
	}
}

// mayPutOff reports whether a battery may be given a plan with a later refill. That must begin within a day of its cut.
func (r *Reconciler) mayPutOff(n *neighbour, plan *protocol.Plan) bool {
	return plan.End() <= max(plan.CutEnd+protocol.Horizon, n.old.End()) && r.State.Forbids(&r.ledger.Accounts[n.account], plan, true, r.Now) == nil
}

// refillAtRisk reports whether a battery may refill in a freeze with no cap where there is no room, far enough ahead to be put off.
func (r *Reconciler) refillAtRisk(account int) bool {
	a := &r.ledger.Accounts[account]
	if !r.State.Frozen || !a.Nameplate.Battery || !r.State.Yields(a, r.Now) {
		return false
	}
	r.spans = r.draft.AppendCharge(r.spans[:0], account)
	spare := allotment{r.Now, r.draft.Spare}
	return slices.ContainsFunc(r.spans, func(span ledger.Span) bool {
		return span.CatchUp > span.Load && spare.lacks(max(span.From, r.origin()), span.Until)
	})
}
