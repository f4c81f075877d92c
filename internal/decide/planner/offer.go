package planner

import (
	"math"
	"slices"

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
			if proposal, _ := r.book(s, r.wishes(s, func(*member) bool { return true })); len(proposal.Booking.Grants) > 0 {
				offer.Proposals = append(offer.Proposals, proposal)
			}
		}
	}
	return offer
}

// offer simulates first plans, and returns the section's load and what one order can have. Its shares are parts of ask.
func (r *round) offer(order *Order, ask protocol.Watts) (Offer, []float32) {
	load := r.simulateFirst()
	offer := Offer{Firm: r.promise(order, load), Baseline: r.schedule(r.baseline)}
	offer.Shares = r.shares(order, ask, offer.Firm)
	if offer.Load = offer.Baseline; offer.Firm > 0 || order.Shed {
		offer.Load = r.schedule(load)
	}
	return offer, load
}

// simulateFirst makes this a whole round of first plans, and returns the section's load under them.
func (r *round) simulateFirst() []float32 {
	r.first = true
	r.addAll()
	for i := range r.sites {
		for m := range r.sites[i].members {
			// A device whose plan is for a cut out of reach, as after an extension, cannot be counted on to take another in time.
			if m.plan != nil && m.plan.CutEnd > max(r.cutEnd(), r.now.Minute()+reach) {
				m.movable = false
			}
		}
	}
	r.simulate(afresh)
	return r.total(func(s *site) []float32 { return s.ideal.load })
}

// promise returns what an order can be promised: most of what it gets in its worst step, once the others have theirs.
func (r *round) promise(order *Order, load []float32) protocol.Watts {
	firm := float32(math.MaxFloat32)
	for k := 1; k < len(r.steps); k++ {
		if step := &r.steps[k]; max(order.Start, order.Earlier.End()) <= step.from && step.from < order.End {
			reduction := r.baseline[k] - load[k]
			if !order.Shed {
				reduction = least(reduction, step.cut.safeLevel)
			}
			firm = least(firm, (reduction-r.noise())/promiseMargin-step.promised)
			if order.Only != nil {
				firm = least(firm, r.unpromisedWithin(order, k))
			}
		}
	}
	switch {
	case firm == math.MaxFloat32 || firm < 0:
		return 0
	case order.Shed:
		return watts(firm)
	}
	return min(watts(firm), order.Ask)
}

// unpromisedWithin returns what an order's own transformers give in step k, less what they alone have promised
// already. The rest of the section may be giving more than it promised, and that is not this order's to promise.
func (r *round) unpromisedWithin(order *Order, k int) (left float32) {
	for i := range r.sites {
		if s := &r.sites[i]; order.covers(s.position) {
			left += (s.baseline[k] - s.ideal.load[k]) / promiseMargin
		}
	}
	for i := range r.orders {
		if o, from := &r.orders[i], r.steps[k].from; o.cut().Has(from) && slices.Equal(o.Only, order.Only) {
			left -= kW(o.PromisedAt(from))
		}
	}
	return left
}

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
		share := Share{Transformer: s.position, Asked: protocol.Watts(len(s.Homes)), Bound: s.bound}
		if r.feederBound && s.bound != BoundHeadroom && s.bound != BoundDevices {
			share.Bound = BoundFeeder
		}
		shares, given = append(shares, share), append(given, most(0, s.ideal.given))
		homes, total = homes+len(s.Homes), total+most(0, s.ideal.given)
	}
	for i := range shares {
		share := &shares[i]
		share.Asked = protocol.Watts(int64(ask) * int64(share.Asked) / int64(max(homes, 1)))
		share.Firm = protocol.Watts(float32(firm) * given[i] / most(total, 1e-6))
		// When the section gives all that was asked, only a transformer that was held back has a limit to name.
		if share.Firm >= share.Asked || firm >= ask && share.Bound != BoundHeadroom && share.Bound != BoundDevices {
			share.Bound = Unbound
		}
	}
	return shares
}

func (r *round) schedule(series []float32) protocol.Schedule {
	var schedule protocol.Schedule
	for k, x := range series {
		schedule = schedule.Then(r.steps[k].from, watts(most(0, x)))
	}
	return schedule.Then(r.end(), protocol.Free)
}
