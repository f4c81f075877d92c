package planner

import (
	"math"
	"slices"

	"northmere.example/rebound/internal/decide/planner/allocate"
	"northmere.example/rebound/internal/decide/planner/measure"
	"northmere.example/rebound/internal/decide/planner/resource"
	"northmere.example/rebound/internal/decide/planner/risk"
	"northmere.example/rebound/protocol"
)

// A section has one capacity: what its first plans give when they aim at all that the guards allow. An ask gets the lesser of the two.

// pitch is how a round for a new order is aimed.
type pitch struct {
	aim protocol.Watts
	// ease and unwarmed are as in allocate.Guide. Unless it is sized, the round works them out.
	ease     float32
	unwarmed bool
	sized    bool
	// roughly means that its sample may do that alone, if the ask is well within what that gives.
	roughly bool
	// afresh means that what is planned for earlier cuts may change too.
	afresh bool
	// judged means that the strain on the guards is wanted too.
	judged bool
	// offered, if not nil, is what this pitch has given before.
	offered *capacity
}

// Sizing is the part of an offer that does not depend on the ask, and takes most of the work.
type Sizing struct {
	whole Offer // with no plans
	// sampled means that its capacity is a sample's, and rough that its ease is too.
	sampled, rough bool
	// peers has what its peers have been found to get beside it.
	peers []peerCapacity
}

// sizingOf returns the sizing of the capacity's own offer.
func sizingOf(whole *Offer) *Sizing {
	s := &Sizing{whole: Offer{Capacity: whole.Capacity, Steps: whole.Steps, yielded: whole.yielded, pitch: whole.pitch}}
	s.whole.pitch.offered = capacityOf(whole)
	return s
}

// Repeats reports whether it rests on the same search as an earlier sizing, which may be nil.
func (s *Sizing) Repeats(earlier *Sizing) bool {
	return earlier != nil && s.whole.pitch == earlier.whole.pitch
}

// lightens reports whether an ask should have lighter plans than the capacity's.
func (s *Sizing) lightens(ask protocol.Watts) bool {
	return ask < s.whole.Capacity && (!s.sampled || wellWithin(ask, s.whole.Capacity))
}

// firstAim returns what lighter plans first aim at. In a large event that is a little more than the ask, since a near miss doubles its time.
func (s *Sizing) firstAim(ask protocol.Watts) protocol.Watts {
	if s.sampled {
		return ask + ask/50
	}
	return ask
}

// wellWithin reports whether an ask is under a sample's capacity by a tenth. A greater one may be over the true one, and would be spared little.
func wellWithin(ask, capacity protocol.Watts) bool { return ask < capacity-capacity/10 }

// pitch returns that of the capacity's own plans.
func (s *Sizing) pitch() pitch {
	at := s.whole.pitch
	if !s.whole.yielded {
		at.aim = everything
	}
	return at
}

// wholeOffer returns the capacity's own offer, and the sizing by which that stands. It searches only if an earlier sizing is nil, or no longer holds.
func wholeOffer(earlier *Sizing, size func(pitch) Offer) (Offer, *Sizing) {
	if earlier != nil && earlier.whole.Capacity > 0 {
		at := earlier.pitch()
		at.sized = !earlier.rough
		switch whole := size(at); {
		case at.offered == nil: // it was a sample's
			sizing := sizingOf(&whole)
			sizing.sampled = true
			return whole, sizing
		case at.offered.stands(&whole):
			return whole, earlier
		}
	}
	whole := size(pitch{aim: everything})
	return whole, sizingOf(&whole)
}

func offerIn(p Problem, order Order) Offer {
	near := InReach(p.Now.Minute(), append(slices.Clip(p.Asks), order))
	first := firstRounds{problem: p.with(near)}
	defer first.close()
	n, size, plan, sizing := around(p, order), first.plans, first.plans, p.Sized
	switch {
	case len(near) == 0 || near[len(near)-1].Event != order.Event || p.awaitsPickups(&order):
		// Solve makes the plans of an order that is out of reach, or whose devices are, when its time comes.
		size, plan = func(at pitch) Offer { return n.weigh(order, at) }, func(at pitch) Offer { return n.try(order, at) }
	case slices.ContainsFunc(p.Asks, order.touches):
		beside := func(at pitch) Offer {
			weighed := n.weigh(order, at)
			if weighed.Firm == 0 && !order.Shed {
				return weighed
			}
			plans := plan(weighed.pitch)
			if plans.partial {
				weighed.Proposals, weighed.Later.Homes = plans.Proposals, 0
				return weighed
			}
			return weighed.within(plans)
		}
		size = func(at pitch) Offer {
			// Plans for earlier cuts are changed only if they would leave this one nothing.
			whole := beside(at)
			if whole.Capacity == 0 && whole.pitch.ease < 1 && !whole.yielded && !at.afresh {
				whole.pitch.afresh = true
				whole = beside(whole.pitch)
			}
			return whole
		}
	case len(order.Peers) == 0 && (sizing == nil || sizing.rough && !sizing.lightens(order.Ask)):
		if p.rough {
			if capacity := first.sampleCapacity(); capacity > 0 {
				return Offer{Capacity: capacity}
			}
		}
		sizing = first.sizeRoughly()
	}
	var offer Offer
	switch {
	case sizing == nil || len(order.Peers) > 0:
		offer, sizing = wholeOffer(sizing, size)
		if offer.Unplanned = p.Sounding && order.Ask < offer.Capacity && len(order.Peers) == 0; offer.Unplanned {
			offer.Proposals = nil
		} else {
			sizing = new(*sizing)
			offer = share(p, offer, order, plan, &sizing.peers)
		}
	case !sizing.lightens(order.Ask):
		offer, sizing = wholeOffer(sizing, size)
	case p.Sounding && sizing.sampled:
		offer = Offer{Firm: order.Ask, Capacity: sizing.whole.Capacity, Unplanned: true}
	default:
		var lighter bool
		whole := sizing.whole
		whole.Firm, whole.pitch = order.Ask, sizing.pitch()
		// The capacity's own plans are needed only if no lighter ones will do.
		if offer, lighter = lighten(whole, &order, sizing.firstAim(order.Ask), plan); !lighter {
			offer, sizing = wholeOffer(sizing, size)
		}
	}
	offer.Sizing, offer.pitch.offered = sizing, nil
	for _, o := range n.others {
		offer.Beside = append(offer.Beside, o.Event)
	}
	if offer.Firm == 0 && !order.Shed {
		offer.Drag = n.drag(order)
	}
	n.blamePromises(&offer, order)
	return offer
}

// lighten gives an ask that is under the capacity plans which aim no deeper than it needs. The capacity's own are the last resort.
func lighten(whole Offer, order *Order, firstAim protocol.Watts, plan func(pitch) Offer) (_ Offer, lighter bool) {
	at, ask := whole.pitch, float64(order.Ask)
	at.aim, at.offered = firstAim, nil
	for i := 1; i <= allocate.Tries && !order.Shed && 0 < order.Ask && at.aim < whole.Capacity; i++ {
		light := plan(at)
		if light.Firm == order.Ask && len(whole.Steps.Over(light.Steps)) == 0 {
			light.Capacity = whole.Capacity
			return whole.within(light), true
		}
		// Plans that fell short gain about half of what is added to their aim.
		short, rung := ask/max(float64(light.Firm), ask/allocate.Alarming), float64(i*i)/(allocate.Tries*allocate.Tries)
		at.aim = protocol.Watts(max(float64(at.aim)*short*short, ask*math.Pow(float64(whole.Capacity)/ask, rung)))
	}
	return whole, false
}

// within returns an offer with other plans, which promises no more than either does.
func (o Offer) within(plans Offer) Offer {
	if o.Steps != nil {
		plans.Steps = plans.Steps.Under(o.Steps)
	}
	if plans.Firm > o.Firm {
		plans.Firm, plans.Expected, plans.Shares = o.Firm, o.Expected, o.Shares
	}
	plans.Capacity, plans.Capped, plans.yielded = min(plans.Capacity, o.Capacity), o.Capped || plans.Firm == 0 && o.Firm > 0, o.yielded
	return plans
}

// mostToCut returns the kW that the devices which can be counted on for some orders surely draw or can supply in step k, on average.
func (r *round) mostToCut(k int, orders allocate.Orders) (most float32) {
	var variance, squares float32
	var counted int
	for i := range r.sites {
		s := &r.sites[i]
		for j := range s.Units {
			u := &s.Units[j]
			given := u.Drain[k]
			switch {
			case u.Silent || u.Excluded || u.Overriding || !u.InScope.Has(k) || u.Orders&orders == 0 || u.Unfit != resource.Fit:
				continue
			case u.Supply != nil:
				given = u.Supply.Within(u.Supply.Most, k)
				most += given
			}
			most += u.NoEvent(k)
			own := u.Error * u.Error
			if u.Felt { // the part that houses share is in the event's margin
				own = max(0, own-r.Outlook.Unknown*r.Outlook.Unknown)
			}
			variance, squares, counted = variance+given*given*own, squares+given*given, counted+1
		}
	}
	// A model's error is that of a home's daily mean. Its hours differ too, as when appliances heat it, and among a handful nothing evens that out.
	const handful, hourlyError = 15, 0.1
	if counted <= handful {
		variance += hourlyError * hourlyError * squares
	}
	return most - risk.Quantile*measure.Sqrt(variance)
}
