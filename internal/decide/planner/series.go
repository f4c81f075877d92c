package planner

import (
	"slices"

	"northmere.example/rebound/protocol"
)

// Peaks that are asked for together are promised one at a time. So that the first does not spend the heat of the rest,
// each gets the same part of what it could have had alone. One that can have little for reasons of its own thus costs the others nothing.

// offerAmongPeers is offerIn for an order that must leave its peers their share.
func offerAmongPeers(p Problem, order Order) Offer {
	peers := order.Peers
	order.Peers = nil
	whole, part := offerIn(p, order), 1.0
	for _, peer := range peers {
		if whole.Firm > 0 {
			part = min(part, fairPart(p, order, whole.Firm, peer))
		}
	}
	if part == 1 {
		return whole
	}
	asked := order.Ask
	order.Ask = max(1, protocol.Watts(part*float64(whole.Firm)))
	offer := offerIn(p, order)
	offer.Capped, offer.Capacity = true, offer.Firm
	for i := range offer.Shares {
		share := &offer.Shares[i]
		if share.Asked = protocol.Watts(int64(share.Asked) * int64(asked) / int64(order.Ask)); share.Firm < share.Asked && !share.Bound.local() {
			share.Bound = BoundPromised
		}
	}
	return offer
}

// fairPart returns the part of what it could have alone that an order and its peer can both be given.
// What the peer can have is taken to fall evenly with what the order is promised.
func fairPart(p Problem, order Order, firm protocol.Watts, peer Order) float64 {
	capacity := func(p Problem) protocol.Watts { return around(p, peer).weigh(peer, pitch{aim: everything}).Capacity }
	beside := capacity(p.with(append(slices.Clip(p.Asks), order.promisedWith(firm))))
	if beside >= peer.Ask {
		return 1
	}
	alone := capacity(p)
	wanted := min(alone, peer.Ask)
	if beside >= wanted {
		return 1
	}
	return float64(alone) / float64(wanted+alone-beside)
}

// promisedWith returns a new order as it would stand if its offer had a Firm.
func (o Order) promisedWith(firm protocol.Watts) Order {
	o.Promised, o.Earlier = firm, nil
	for _, step := range o.Shape {
		if step.Watts != protocol.Free {
			step.Watts = min(step.Watts, firm)
		}
		o.Earlier = o.Earlier.Then(step.From, step.Watts)
	}
	return o
}

// vantages returns each time from which an offer to an order may be weighed.
func vantages(now protocol.Instant, admitted []Order, order Order) []protocol.Instant {
	own, _ := vantage(now, admitted, order)
	times := []protocol.Instant{own}
	for _, peer := range order.Peers {
		alone, _ := vantage(now, admitted, peer)
		beside, _ := vantage(now, append(slices.Clip(admitted), order), peer)
		times = append(times, alone, beside)
	}
	return times
}
