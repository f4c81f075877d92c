package planner

import (
	"math"
	"slices"

	"northmere.example/rebound/protocol"
)

// Offer works out first plans for a new order, on top of those already
// released. It changes nothing, so it also serves as a preview.
func (p *Planner) Offer(now protocol.Instant, section Section, released []Order, order Order) Offer {
	order.Promised = 0
	r := newRound(now, section, append(slices.Clip(released), order), section.Outlook())
	defer r.close()
	r.addAll()
	r.simulate(true)
	load := r.total(func(s *site) []float32 { return s.ideal.load })
	trace(r, "offer", nil)

	offer := Offer{Baseline: r.schedule(r.baseline), Load: r.schedule(load)}
	worst, firm := r.worstStep(&order, load)
	if worst > 0 && order.Shed {
		offer.Firm = watts(most(0, firm) * promiseShare)
	} else if worst > 0 {
		offer.Firm = min(order.Ask, watts(most(0, firm)*promiseShare))
	}
	offer.Shares = r.shares(&order, offer.Firm)
	if offer.Firm == 0 && !order.Shed {
		offer.Load = offer.Baseline
		return offer
	}
	for i := range r.sites {
		if s := &r.sites[i]; order.covers(s.position) {
			if proposal, _ := r.book(s, r.wishes(s, everyone)); len(proposal.Booking.Grants) > 0 {
				offer.Proposals = append(offer.Proposals, proposal)
			}
		}
	}
	return offer
}

func everyone(*member) bool { return true }

// worstStep returns the step in which an order gets least, once the others have what
// they were promised, and the kW that it gets then. The step is 0 if the order has none.
func (r *round) worstStep(order *Order, load []float32) (worst int, firm float32) {
	firm = math.MaxFloat32
	for k := 1; k < len(r.steps); k++ {
		step := &r.steps[k]
		if step.from < order.Start || step.from >= order.End {
			continue
		}
		if reduction := r.baseline[k] - load[k] - step.promised/promiseShare; reduction < firm {
			worst, firm = k, reduction
		}
	}
	return worst, firm
}

// shares divides a promise among the transformers in scope, by what each gives over the order's length.
func (r *round) shares(order *Order, firm protocol.Watts) []Share {
	var shares []Share
	var given []float32
	var homes int
	var total float32
	for i := range r.sites {
		s := &r.sites[i]
		if !order.covers(s.position) {
			continue
		}
		var energy float32
		for k, step := range r.steps {
			if order.Start <= step.from && step.from < order.End && s.takesPart(k) {
				energy += (s.baseline[k] - s.ideal.load[k]) * step.hours
			}
		}
		share := Share{Transformer: s.position, Asked: protocol.Watts(len(s.Homes)), Bound: s.bound}
		if r.feederBound && s.bound != BoundHeadroom && s.bound != BoundDevices {
			share.Bound = BoundFeeder
		}
		shares, given = append(shares, share), append(given, most(0, energy))
		homes, total = homes+len(s.Homes), total+most(0, energy)
	}
	for i := range shares {
		share := &shares[i]
		share.Asked = protocol.Watts(int64(order.Ask) * int64(share.Asked) / int64(max(homes, 1)))
		share.Firm = protocol.Watts(float32(firm) * given[i] / most(total, 1e-6))
		// When the section gives all that was asked, only a transformer that was held back has a limit to name.
		if share.Firm >= share.Asked || firm >= order.Ask && share.Bound != BoundHeadroom && share.Bound != BoundDevices {
			share.Bound = Unbound
		}
	}
	return shares
}

// takesPart reports whether the ideal holds any of a site's devices in step k.
func (s *site) takesPart(k int) bool {
	for i := range s.heaters {
		if s.heaters[i].ideal.held.has(k) {
			return true
		}
	}
	return slices.ContainsFunc(s.batteries, func(b battery) bool { return b.ideal.held.has(k) })
}

func (r *round) schedule(series []float32) protocol.Schedule {
	var schedule protocol.Schedule
	for k, x := range series {
		schedule = schedule.Then(r.steps[k].from, watts(most(0, x)))
	}
	return schedule.Then(r.end(), protocol.Free)
}
