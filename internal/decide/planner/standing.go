package planner

import (
	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/protocol"
)

// A capacity comes from searches on a simulation, in which a few thermostats' phases can tip the answer. Asked again seconds later,
// they would give another figure that is no truer. So a capacity stands once it has been offered, as its promise would have if it had been booked.
// It is simulated again as it was aimed, with no search, and is worked out afresh only if that no longer bears it out.

// capacity is the most that an order has been offered, whatever it asked.
type capacity struct {
	firm, expected protocol.Watts
	steps          commitment.Profile
	// yielded means that it was lowered for the sake of other promises.
	yielded bool
}

func capacityOf(whole *Offer) *capacity {
	return &capacity{firm: whole.Capacity, expected: whole.Expected, steps: whole.Steps, yielded: whole.yielded}
}

// restate gives a simulation's offer the capacity's figures, if it bears them out: that is, if they differ by no more than the margin for error.
// First plans that must keep the promise by themselves may spend only half of that. One that yielded was never all that its plans could give.
func (c *capacity) restate(offer *Offer, byFirstPlans bool) {
	const leastPlayPct, mostUnofferedPct = 3, 10
	lacking, _ := c.steps.Over(offer.Steps).Peak()
	spare, _ := offer.Steps.Over(c.steps).Peak()
	lacking, spare = max(lacking, commitment.Watts(c.firm-offer.Capacity)), max(spare, commitment.Watts(offer.Capacity-c.firm))
	firm, margin := commitment.Watts(c.firm), commitment.Watts(c.expected-c.firm)
	below, above := margin, max(margin, firm*mostUnofferedPct/100)
	if byFirstPlans {
		below /= 2
	}
	if offer.Capacity > 0 && lacking <= max(below, firm*leastPlayPct/100) && (c.yielded || spare <= above) {
		offer.Capacity, offer.Expected, offer.Steps = c.firm, c.expected, c.steps
	}
}

// stands reports whether an offer has the capacity's figures.
func (c *capacity) stands(offer *Offer) bool {
	return offer.Capacity == c.firm && len(c.steps.Over(offer.Steps))+len(offer.Steps.Over(c.steps)) == 0
}

// Deepest returns the sizing that an offer's first plans were made by, if they aim at all there is, and otherwise nil.
// The round that follows them would make the same search again.
func (o *Offer) Deepest() *Sizing {
	if o.pitch.aim != everything || o.yielded || o.Firm == 0 {
		return nil
	}
	return &Sizing{whole: Offer{pitch: o.pitch}}
}

// keepsSizing sizes a whole round as its only order's offer was, and reports whether it could.
func (r *round) keepsSizing() bool {
	sized := r.problem.Sized
	return sized != nil && len(r.orders) == 1 && r.SizeAs(sized.whole.pitch.ease, sized.whole.pitch.unwarmed)
}
