package planner

import (
	"slices"

	"northmere.example/rebound/protocol"
)

// Peaks that are asked for together are promised one at a time. So that the first does not spend the heat of the rest,
// it gives way until its neighbour gets as large a part of its ask. It gives up no larger a part of what it could have had alone than that one does.

// leastExchange is the least that a peer must gain by each kW that an order gives up.
const leastExchange = 0.1

// share is lighten for an order that must leave its peers their share.
func share(p Problem, whole Offer, order Order, plan func(pitch) Offer) Offer {
	var peersGet []protocol.Watts
	firm := whole.Firm
	for _, peer := range order.Peers {
		fair, gets := fairFirm(p, order, whole.Firm, peer)
		firm, peersGet = min(firm, fair), append(peersGet, gets)
	}
	firm += protocol.Watts(int64(whole.Firm-firm) * int64(order.KeepsPct) / 100)
	offer := lowered(whole, order, firm, plan)
	offer.Shared, offer.PeersGet = whole.Firm-firm, peersGet
	return offer
}

// lowered returns an offer of no more than some Firm.
func lowered(whole Offer, order Order, firm protocol.Watts, plan func(pitch) Offer) Offer {
	if firm == whole.Firm {
		offer, _ := lighten(whole, &order, order.Ask, plan)
		return offer
	}
	// The shape stays, so the deepest steps give way first.
	at := whole.pitch
	at.aim = firm
	offer := whole.within(plan(at))
	offer.Firm = min(offer.Firm, firm)
	offer.Capacity, offer.Capped, offer.yielded = offer.Firm, true, true
	for i := range offer.Shares {
		if share := &offer.Shares[i]; share.Firm < share.Asked && !share.Bound.local() {
			share.Bound = BoundPromised
		}
	}
	return offer
}

// fairFirm returns what an order may keep, beside a peer, of what it could have alone, and what the peer can then have.
// What the peer can have is taken to fall evenly with what the order is promised.
func fairFirm(p Problem, order Order, firm protocol.Watts, peer Order) (fair, peerGets protocol.Watts) {
	capacity := func(promised protocol.Watts) float64 {
		n := around(p.with(append(slices.Clip(p.Asks), order.promisedWith(promised))), peer)
		return float64(n.weigh(peer, pitch{aim: everything}).Capacity)
	}
	// even is what the peer would get if both had the same part of their asks.
	beside, even := capacity(firm), float64(firm)/float64(order.Ask)*float64(peer.Ask)
	if beside >= even {
		return firm, protocol.Watts(beside)
	}
	taken := 2 * (capacity(firm/2) - beside)
	if taken < leastExchange*float64(firm) {
		return firm, protocol.Watts(beside)
	}
	alone := beside + taken
	kept := alone / (min(even, alone) + taken)
	return protocol.Watts(float64(firm) * kept), protocol.Watts(alone - taken*kept)
}

// promisedWith returns a new order as it would stand if its offer had a Firm.
func (o Order) promisedWith(firm protocol.Watts) Order {
	o.Promised, o.Earlier, o.Peers = firm, nil, nil
	for _, step := range o.Shape {
		if step.Watts != protocol.Free {
			step.Watts = min(step.Watts, firm)
		}
		o.Earlier = o.Earlier.Then(step.From, step.Watts)
	}
	return o
}

// forecastTimes returns when each forecast begins that an offer to an order may need.
func forecastTimes(now protocol.Instant, admitted []Order, order Order) []protocol.Instant {
	times := []protocol.Instant{forecastTime(now, admitted, order)}
	for _, peer := range order.Peers {
		if order.touches(peer) {
			times = append(times, forecastTime(now, append(slices.Clip(admitted), order), peer))
		}
	}
	return times
}
