package planner

import (
	"northmere.example/rebound/internal/decide/planner/allocate"
	"northmere.example/rebound/internal/decide/planner/measure"
	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/protocol"
)

// Drag returns what is now expected of an admitted order's Offer.Drag, if its section has promised it nothing. The problem has the other orders.
func Drag(p Problem, order Ask) commitment.Profile {
	return around(partFor(p.Section, p.Asks, &order, max(p.Now.Minute(), order.Start)).of(p), order).drag(order)
}

// TakesBack returns by how much an admitted order's transformers are expected to pass their baselines in the worst minute of its cut from a minute on.
// They do if they can give it no more, and are catching up from its earlier minutes. The problem has the other orders.
func TakesBack(p Problem, order Ask, from protocol.Minute) commitment.Watts {
	n := around(partFor(p.Section, p.Asks, &order, from).of(p), order)
	r := n.round(n.with(order))
	defer r.close()
	r.addAll()
	r.simulate(allocate.Afresh)
	most, _ := r.excess(&order).Within(commitment.Span{From: from, Until: order.End}).Peak()
	return most
}

// drag returns by how much an order's transformers pass their baselines in its cut, for the sake of other orders, if it gets nothing of them.
// An event is measured on all of its scope, so other sections must make up for that before they give it anything.
func (n *neighbourhood) drag(order Order) (drag commitment.Profile) {
	if len(n.others) == 0 {
		return nil
	}
	p := n.with(Order{Start: order.Start, End: order.Start, Only: []int{}})
	r := n.round(p)
	defer r.close()
	r.addAll()
	// Plans that are held may stay, though new ones would draw less.
	for _, mode := range []allocate.Mode{allocate.AsPlanned, allocate.Afresh} {
		r.simulate(mode)
		drag = drag.Plus(r.excess(&order).Over(drag))
	}
	return drag
}

// excess returns by how much the last simulation has an order's transformers pass their baselines in its cut, where any order applies to them.
func (r *round) excess(order *Order) (drag commitment.Profile) {
	for k := 1; k < len(r.Steps); k++ {
		var excess, inCuts float32
		for i := range r.sites {
			switch s := &r.sites[i]; {
			case !order.covers(s.position) || len(s.standing) == 0:
			case s.Orders&r.InForce[k] != 0:
				inCuts += s.Load(k) - s.Baseline[k]
			default:
				excess += s.Load(k) - s.Baseline[k]
			}
		}
		excess += max(inCuts, 0) // what other orders cut is theirs, and makes up for nothing outside their scopes
		step := commitment.Span{From: max(r.Steps[k].From, order.Start), Until: min(r.Steps[k].Until, order.End)}
		if excess > 0 && !step.Empty() {
			drag = drag.Plus(commitment.Flat(step, commitment.Watts(measure.Watts(excess))))
		}
	}
	return drag
}
