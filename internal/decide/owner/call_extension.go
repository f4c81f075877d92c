package owner

import (
	"slices"

	"northmere.example/rebound/internal/decide/planner"
	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
)

// An extension is committed before it is planned, so it cannot then be refused. One that was confirmed on a figure
// is therefore planned just before, in its turn, and its order carries what each section offered then. No other change takes those kW meanwhile.

// extension is a section's offer for the minutes that an order has gained. A dry run and a booking make it alike.
type extension struct {
	enquiry
	// revised is the order, and planned the same in the planner's terms.
	revised shard.Order
	planned planner.Order
	// added is the minutes that can be promised, and transformer the section's first.
	added       commitment.Span
	transformer string
	problem     planner.Problem
	offer       planner.Offer
	// most is as mostToAdd gave it.
	most protocol.Watts
}

func (s *section) extend(errand *Errand, order *shard.Order, confirmed bool) *extension {
	x := &extension{revised: *order, added: s.owner.state.Promisable(order, s.index, s.owner.now.Minute()), transformer: s.firstTransformer()}
	x.planned, _ = s.order(order)
	x.planned, x.most = s.atFullDepth(x.planned), s.mostToAdd(order.Event)
	x.problem = s.problemFor(errand, x.planned)
	x.enquiry = s.enquire(x.planned, x.problem.Asks, false, confirmed)
	x.problem.Sized = x.standing.sizing
	return x
}

// propose makes the offer, and gives it to its event among some orders. It returns the problem of planning those.
func (x *extension) propose(orders []planner.Order) planner.Problem {
	x.offer = planner.Propose(x.problem, x.planned)
	x.offer.Firm = min(x.offer.Firm, x.most)
	if i := slices.IndexFunc(x.revised.Shown, func(shown shard.Shown) bool { return shown.Transformer == x.transformer }); i >= 0 {
		shown := &x.revised.Shown[i]
		firm, _ := shown.Promised.Peak()
		x.offer.Firm, x.offer.Steps, x.offer.Drag, x.offer.Capped = narrow(firm), shown.Promised, shown.Drag, shown.Capped
	}
	if i := slices.IndexFunc(orders, func(order planner.Order) bool { return order.Event == x.planned.Event }); i >= 0 {
		if orders[i].Promised = x.offer.Firm; x.offer.Capped {
			orders[i].Ask = x.offer.Firm
		}
	}
	problem := x.problem
	problem.Asks = orders
	return problem
}

// show returns what the section would commit to.
func (x *extension) show() shard.Shown {
	promise := shard.Promise{Order: x.revised, Firm: x.offer.Firm, Steps: x.offer.Steps}
	return shard.Shown{Transformer: x.transformer, Promised: promise.Over(x.added), Drag: x.offer.Drag.Within(x.added), Capped: x.offer.Capped}
}
