package owner

import (
	"reflect"
	"slices"

	"northmere.example/rebound/internal/decide/forecast"
	"northmere.example/rebound/internal/decide/planner"
	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
)

// A section keeps its latest offers with their plans. A call that was confirmed on a preview then gets the
// preview's own plans, and a raise plans again only the sections that can give more.
const (
	// quoteLife leaves a quote's plans at least a minute in which to be adopted.
	quoteLife = protocol.OneMinute
	// quotesKept is enough for the rounds of one call. Each holds a plan for every device.
	quotesKept = 3
	// outlookLife is how long a sounding's forecast serves for the plans that follow it.
	outlookLife = 5 * protocol.Second
)

// quote is an offer, and what it rests on.
type quote struct {
	enquiry
	from     *footing
	asked    planner.Order
	admitted []planner.Order
	offer    planner.Offer
	// seed is its order's, and draw the homes that its offer leaves out, or nil.
	seed uint64
	draw *shard.Draw
	// planned counts the homes to which it gives a plan.
	planned int
	// outlook is a sounding's forecast, until outlookLife is over.
	outlook *forecast.Outlook
}

// foreseen is a section whose forecast has just been made.
type foreseen struct {
	planner.Section
	outlook *forecast.Outlook
}

// Outlook implements planner.Section.
func (s foreseen) Outlook() *forecast.Outlook { return s.outlook }

// quote returns an order's quote, and the work that must be done before its offer is read, which may be nil.
func (s *section) quote(errand *Errand, order *shard.Order, asked planner.Order, r *Request) (*quote, func()) {
	supposed := s.suppose(r.Supposed)
	q := &quote{from: s.footing(), asked: asked, admitted: append(s.beside(asked), supposed.orders...), seed: order.Seed}
	q.from.urgent = true
	q.enquiry = s.enquire(asked, q.admitted, order.Seed != 0, r.Quoted)
	var sounded *quote
	for _, old := range slices.Backward(s.quotes) {
		// A promise allows for a few homes that fall silent or override.
		same := r.Quoted && old.seed == q.seed && 100*max(q.away-old.away, q.overriding-old.overriding) <= q.homes && reflect.DeepEqual(old.admitted, q.admitted) && reflect.DeepEqual(old.ground, q.ground)
		if !same || s.owner.elapsed(old.from.at, quoteLife) {
			continue
		}
		if old.answers(asked) && (r.Sounding || !old.offer.Unplanned) && s.fits(old.asked, old.from, old.offer.Proposals) {
			return old, nil
		}
		if old.outlook != nil && s.standsOn(old.from) && old.from.at.Minute() == q.from.at.Minute() {
			sounded = old
		}
	}
	problem := s.problem(errand, slices.Clone(q.admitted))
	supposed.Section = problem.Section
	problem.Section = supposed
	if problem.Sized = q.standing.sizing; sounded != nil {
		problem.Section = foreseen{problem.Section, sounded.outlook}
	}
	if problem = problem.Snapshot(asked); r.Sounding {
		problem.Sounding, q.outlook = true, problem.Section.Outlook()
	}
	drawing := s.drawing(order, r.Supposed)
	return q, func() {
		if q.offer, q.draw = drawing.propose(problem, asked); q.offer.Firm == 0 && len(problem.Asks) > 0 && errand.books == nil {
			// An offer of nothing leaves the other events out of a preview's load. A shed of no transformer has just theirs.
			idle := planner.Order{Start: asked.Start, End: asked.Start + 1, Shed: true, Only: []int{}}
			q.offer.Load = planner.Propose(problem, idle).Load
		}
		for _, p := range q.offer.Proposals {
			q.planned += plannedHomes(problem.Section.(*planner.Snapshot).Transformers[p.Transformer].Homes, p.Booking.Grants)
		}
	}
}

// answers reports whether the quote is for an order. One that gives all that the section has is for any higher ask too.
func (q *quote) answers(asked planner.Order) bool {
	if !roomy(q.asked.Ask, q.offer.Firm) {
		asked.Ask = min(asked.Ask, q.asked.Ask) // a shape rises with it, and is planned again
	}
	return reflect.DeepEqual(q.asked, asked)
}

// offerTo returns the offer as it answers an order. Its plans are still the quote's.
func (q *quote) offerTo(asked planner.Order) planner.Offer {
	offer := q.offer
	offer.Shares = slices.Clone(offer.Shares)
	for i := range offer.Shares {
		offer.Shares[i].Asked = protocol.Watts(int64(offer.Shares[i].Asked) * int64(max(1, asked.Ask)) / int64(max(1, q.asked.Ask)))
	}
	return offer
}

// keep makes a quote the section's newest.
func (s *section) keep(q *quote) {
	s.stand(&q.enquiry, q.offer.Sizing)
	s.quotes = append(slices.DeleteFunc(s.quotes, func(old *quote) bool { return reflect.DeepEqual(old.asked, q.asked) }), q)
	s.quotes = slices.Delete(s.quotes, 0, max(0, len(s.quotes)-quotesKept))
}

func (o *Owner) dropOldQuotes() {
	for _, s := range o.sections {
		s.quotes = slices.DeleteFunc(s.quotes, func(q *quote) bool { return o.elapsed(q.from.at, quoteLife) })
		for _, q := range s.quotes {
			if o.elapsed(q.from.at, outlookLife) {
				q.outlook = nil
			}
		}
	}
}

// appendRoom appends what a section of so many homes could give beyond its offer to an order, if that is known.
func (s *section) appendRoom(rooms []Room, asked planner.Order, homes int) []Room {
	for _, q := range slices.Backward(s.quotes) {
		if q.answers(asked) {
			return append(rooms, Room{homes, max(0, q.offer.Capacity-q.offer.Firm)})
		}
	}
	return rooms
}

// addShared adds what the section's offer to an order has given up for its peers, if that is known.
func (s *section) addShared(reply *Reply, asked planner.Order) {
	for _, q := range slices.Backward(s.quotes) {
		if len(asked.Peers) > 0 && q.answers(asked) {
			part := Reply{Offer: new(commitment.Offer), Shared: commitment.Watts(q.offer.Shared)}
			for _, gets := range q.offer.PeersGet {
				part.PeersGet = append(part.PeersGet, commitment.Watts(gets))
			}
			reply.Add(&part)
			return
		}
	}
}

// plannedHomes counts those of a transformer's homes that would get a plan.
func plannedHomes(homes []planner.Home, grants []ledger.Grant) (n int) {
	planned := func(d planner.Device) bool {
		return slices.ContainsFunc(grants, func(g ledger.Grant) bool { return g.Account == d.Account })
	}
	for i := range homes {
		if slices.ContainsFunc(homes[i].Devices, planned) {
			n++
		}
	}
	return n
}
