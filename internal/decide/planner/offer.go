package planner

import (
	"math"
	"slices"

	"northmere.example/rebound/internal/decide/planner/allocate"
	"northmere.example/rebound/internal/decide/planner/constraint"
	"northmere.example/rebound/internal/decide/planner/measure"
	"northmere.example/rebound/protocol"
)

// Offer works out first plans for a new order, on top of those already
// admitted. It changes nothing, so it also serves as a preview.
func (p *Planner) Offer(now protocol.Instant, section Section, admitted []Order, order Order) Offer {
	order.Promised = 0
	near := inReach(now.Minute(), append(slices.Clip(admitted), order))
	// Replan makes the plans of an order that is out of reach, when its time comes.
	deferred := len(near) == 0 || near[len(near)-1].Event != order.Event
	if !deferred && !slices.ContainsFunc(admitted, order.touches) {
		return firstPlans(now, section, near, order.Ask)
	}
	weighed := around(now, section, admitted, order).weigh(order)
	if deferred || weighed.Firm == 0 && !order.Shed {
		return weighed
	}
	if weighed.Capped {
		near[len(near)-1].Ask = weighed.Firm
	}
	planned := firstPlans(now, section, near, order.Ask)
	weighed.Proposals, weighed.Later, weighed.Baseline, weighed.Load = planned.Proposals, Sketch{}, planned.Baseline, planned.Load
	if planned.Firm < weighed.Firm {
		weighed.Firm, weighed.Shares = planned.Firm, planned.Shares
		weighed.blamePromises(admitted, order)
	}
	return weighed
}

// firstPlans makes the offer to the last of some orders, which are all in reach.
func firstPlans(now protocol.Instant, section Section, orders []Order, ask protocol.Watts) Offer {
	r, order := newRound(now, section, orders, section.Outlook()), &orders[len(orders)-1]
	defer r.close()
	offer, _ := r.offer(order, ask)
	if offer.Firm == 0 && !order.Shed {
		return offer
	}
	for i := range r.sites {
		if s := &r.sites[i]; order.covers(s.position) {
			if proposal, _ := r.book(s, r.wishes(s, true)); len(proposal.Booking.Grants) > 0 {
				offer.Proposals = append(offer.Proposals, proposal)
			}
		}
	}
	return offer
}

// offer simulates first plans, and returns the section's load and what one order can have. Its shares are parts of ask.
func (r *round) offer(order *Order, ask protocol.Watts) (Offer, []float32) {
	load := r.simulateFirst(order)
	offer := Offer{Firm: r.promise(order, load), Baseline: r.schedule(r.Feeder.Baseline)}
	offer.Shares = r.shares(order, ask, offer.Firm)
	if offer.Load = r.schedule(load); offer.Firm == 0 && !order.Shed {
		offer.Load = r.loadAsPlanned()
	}
	return offer, load
}

// loadAsPlanned returns the section's load under the plans that are held already.
func (r *round) loadAsPlanned() protocol.Schedule {
	r.simulate(allocate.AsPlanned)
	return r.schedule(r.Load())
}

// simulateFirst makes this a whole round of first plans, and returns the section's load under them.
func (r *round) simulateFirst(order *Order) []float32 {
	r.First = true
	r.addAll()
	// What plans for earlier cuts say until this one begins stays, so that they lose no turn while the change is under way.
	kept := slices.IndexFunc(r.Steps, func(s constraint.Step) bool { return s.Until > order.Start })
	for i := range r.sites {
		for j, m := range r.sites[i].members {
			if m.plan != nil && m.plan.CutEnd <= order.Start && kept > 1 && order.Start > r.Origin()+constraint.FineMargin {
				r.Sites[i].Units[j].KeptUntil = kept
			}
			// A device whose plan is for a cut out of reach, as after an extension, cannot be counted on to take another in time.
			if m.plan != nil && m.plan.CutEnd > max(r.CutEnd(), r.now.Minute()+reach) {
				r.Sites[i].Units[j].Movable = false
			}
		}
	}
	if order.Only != nil {
		r.simulate(allocate.AsPlanned) // for unpromisedWithin
	}
	r.Size(1)
	r.Simulate(allocate.Afresh, r.Overrides.Feared())
	return r.Load()
}

// promise returns what an order can be promised: most of what it gets in its worst step, once the others have theirs.
func (r *round) promise(order *Order, load []float32) protocol.Watts {
	firm := float32(math.MaxFloat32)
	for k := 1; k < len(r.Steps); k++ {
		if step := &r.Steps[k]; max(order.Start, order.Earlier.End()) <= step.From && step.From < order.End {
			if !order.Shed { // the rest of the section has no bearing on a shed, and its noise would swamp one
				reduction := min(r.Feeder.Baseline[k]-load[k], r.DepthOf(step.Cut).Safe)
				firm = min(firm, (reduction-r.Noise())/allocate.PromiseMargin-step.Promised)
			}
			if order.Only != nil {
				firm = min(firm, r.unpromisedWithin(order, k))
			}
		}
	}
	switch {
	case firm == math.MaxFloat32 || firm < 0:
		return 0
	case order.Shed:
		return measure.Watts(firm)
	}
	return min(measure.Watts(firm), order.Ask)
}

// unpromisedWithin returns what an order's own transformers give in step k, less what they alone have promised
// already. The rest of the section may be giving more than it promised, and that is not this order's to promise.
// Nor is what they give to wider events, so it is no more than their meters would fall from the plans that they hold.
func (r *round) unpromisedWithin(order *Order, k int) (left float32) {
	var fall, variance float32
	for i := range r.sites {
		if s := &r.sites[i]; order.covers(s.position) {
			left += (s.Baseline[k] - s.Ideal.Load[k]) / allocate.PromiseMargin
			variance += s.Swing() * s.Swing()
			fall += (s.Following.Load[k] - s.Ideal.Load[k]) / allocate.PromiseMargin
		}
	}
	for i := range r.orders {
		if o, from := &r.orders[i], r.Steps[k].From; o.cut().Has(from) && slices.Equal(o.Only, order.Only) {
			left -= measure.KW(o.PromisedAt(from))
		}
	}
	return min(left, fall) - measure.Sqrt(variance)
}

var bounds = [...]Bound{
	allocate.ByLoad: BoundLoad, allocate.ByComfort: BoundComfort, allocate.ByRoom: BoundHeadroom,
	allocate.ByDevices: BoundDevices, allocate.ByNotHeating: BoundNotHeating,
}

// local reports whether a limit is a transformer's own trouble.
func (b Bound) local() bool { return b == BoundHeadroom || b == BoundDevices || b == BoundNotHeating }

// shares divides a promise among the transformers in scope, by what the held devices of each give up.
func (r *round) shares(order *Order, ask, firm protocol.Watts) []Share {
	var shares []Share
	var given []float32
	var homes int
	var total float32
	for i := range r.sites {
		s := &r.sites[i]
		if !order.covers(s.position) {
			continue
		}
		share := Share{Transformer: s.position, Asked: protocol.Watts(s.Homes), Bound: bounds[s.Limited]}
		if r.FeederBound && !share.Bound.local() {
			share.Bound = BoundFeeder
		}
		shares, given = append(shares, share), append(given, max(0, s.Ideal.Given))
		homes, total = homes+s.Homes, total+max(0, s.Ideal.Given)
	}
	for i := range shares {
		share := &shares[i]
		share.Asked = protocol.Watts(int64(ask) * int64(share.Asked) / int64(max(homes, 1)))
		share.Firm = protocol.Watts(float32(firm) * given[i] / max(total, 1e-6))
		// When the section gives all that was asked, only a transformer that was held back has a limit to name.
		if share.Firm >= share.Asked || firm >= ask && !share.Bound.local() {
			share.Bound = Unbound
		}
	}
	return shares
}

func (r *round) schedule(series []float32) protocol.Schedule {
	var schedule protocol.Schedule
	for k, x := range series {
		schedule = schedule.Then(r.Steps[k].From, measure.Watts(max(0, x)))
	}
	return schedule.Then(r.End(), protocol.Free)
}
