package planner

import (
	"slices"

	"northmere.example/rebound/internal/decide/planner/allocate"
	"northmere.example/rebound/protocol"
)

// Peaks that are asked for together are promised one at a time. So that the first does not spend the heat of the rest,
// it gives way until its neighbour gets as large a part of its ask. It gives up no larger a part of what it could have had alone than that one does.

// leastExchange is the least that a peer must gain by each kW that an order gives up.
const leastExchange = 0.1

// peerCapacity is what a peer could have beside an order. It is taken to fall evenly with what that is promised, so that it is the same for any ask.
type peerCapacity struct {
	// beside is what it has if the order has all of its capacity, and slope what it gains by each watt less, or negative until that is needed.
	beside, slope float64
}

// share is lighten for an order that must leave its peers their share. It adds to what is known of those.
func share(p Problem, whole Offer, order Order, plan func(pitch) Offer, known *[]peerCapacity) Offer {
	var peersGet []protocol.Watts
	firm := whole.Firm
	*known = slices.Clone(*known)
	for i, peer := range order.Peers {
		capacity := func(promised protocol.Watts) float64 {
			n := around(p.with(append(slices.Clip(p.Asks), order.promisedWith(promised))), peer)
			return float64(n.weigh(peer, pitch{aim: everything}).Capacity)
		}
		if i == len(*known) {
			*known = append(*known, peerCapacity{beside: capacity(whole.Capacity), slope: -1})
		}
		// even is what the peer would get if both had the same part of their asks.
		c, even := &(*known)[i], float64(whole.Firm)/float64(order.Ask)*float64(peer.Ask)
		if c.beside < even && c.slope < 0 {
			c.slope = max(0, 2*(capacity(whole.Capacity/2)-c.beside)/float64(whole.Capacity))
		}
		fair, gets := c.fairFirm(&whole, even)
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
	at.aim, at.offered = firm, nil
	plans := plan(at)
	for i := 1; i < allocate.Tries && plans.Firm < firm; i++ {
		at.aim += 2 * (firm - plans.Firm) // plans that fell short gain about half of what is added to their aim
		plans = plan(at)
	}
	if plans.Firm < firm {
		plans = whole
	}
	offer := whole.within(plans)
	offer.Firm = min(offer.Firm, firm)
	offer.Capacity, offer.Capped, offer.yielded = offer.Firm, true, true
	for i := range offer.Shares {
		if share := &offer.Shares[i]; share.Firm < share.Asked && !share.Bound.local() {
			share.Bound = BoundPromised
		}
	}
	return offer
}

// fairFirm returns what an order may keep, beside the peer, of what it could have alone, and what the peer can then have.
func (c *peerCapacity) fairFirm(whole *Offer, even float64) (fair, peerGets protocol.Watts) {
	alone, taken := c.beside+max(0, c.slope)*float64(whole.Capacity), max(0, c.slope)*float64(whole.Firm)
	if alone-taken >= even || c.slope < leastExchange {
		return whole.Firm, protocol.Watts(alone - taken)
	}
	kept := alone / (min(even, alone) + taken)
	return protocol.Watts(float64(whole.Firm) * kept), protocol.Watts(alone - taken*kept)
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
