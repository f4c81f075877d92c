package planner

import (
	"slices"

	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/protocol"
)

// Problem is all that one section's plans follow from. Nothing here changes it, or keeps anything between calls,
// so the problems of different sections can be worked on side by side.
type Problem struct {
	Now protocol.Instant
	// Section has the devices. It must not change meanwhile: see Snapshot.
	Section Section
	// Limits bound the load, beside each transformer's own limit and each order's ceiling.
	Limits []Limit
	// Protective means that some limit Holds, or that plans made for one may still be in force.
	Protective bool
	// Asks are the orders that have been admitted.
	Asks []Ask
	// Recovery is for homes that are held though no ask has a claim on them.
	Recovery Recovery
	// Sized, if not nil, is from a recent offer to the same order with any ask, since when only the state of the devices has changed.
	// For Solve, it is what Offer.Deepest gave for the only order.
	Sized *Sizing
	// Sounding means that the ask may yet be raised. So a section that has more than that makes no plans for it.
	Sounding bool
	// Feedback, unless it is nil, has a cut under way steered. It is called once a minute, by Due if that comes first.
	Feedback func() Feedback

	// rough is for Roughly, and capacityOnly for Reach, which reads nothing of the hours after the cuts.
	rough, capacityOnly bool
	work                *Work
	// holds is nil unless its timed holds have been seen to.
	holds *holdings
	// protecting is what protection will look at in this turn. It goes before any trim.
	protecting Reading
}

// Ask is what one event wants of a section.
type Ask = Order

// Recovery is what permits leave of cuts that no ask stands for: one that was cancelled, another section's, or one that a restore lost.
// It asks for nothing, and gives the homes that are still held a time to recover in. The zero value is none.
type Recovery struct {
	// From is until when those cuts were made.
	From protocol.Minute
	// CeilingPct is as in an Order.
	CeilingPct int32
}

// cut returns a cut that would leave homes as much in step.
func (r Recovery) cut() commitment.Span {
	return commitment.Span{From: r.From - commitment.Preheat, Until: r.From}
}

// hasCuts reports whether there is a cut to plan, or to recover from.
func (p *Problem) hasCuts() bool { return len(p.Asks) > 0 || p.Recovery.From != 0 }

// Limit bounds a load by the minute. One on transformers ranks with their own limits, and one on the section with its ceiling.
type Limit struct {
	// Only lists, in rising order, the positions of the transformers that it bounds, each by itself. Nil means the section's whole load.
	Only []int
	// Watts is Free where it sets no bound.
	Watts protocol.Schedule
	// Holds means that homes are held for it with no event too. See Protecting.
	Holds bool
	// Yields means that a section may draw what it would have with no event, if that is more.
	Yields bool
}

// Work is how much simulation an answer took. Its time goes with Steps.
type Work struct {
	// Simulations counts passes through the timeline, and Steps the steps of all devices in them.
	Simulations, Steps int
}

// Add counts more work in.
func (w *Work) Add(more Work) {
	w.Simulations, w.Steps = w.Simulations+more.Simulations, w.Steps+more.Steps
}

// Solution is the bookings that would improve on the plans now held.
type Solution struct {
	Proposals []Proposal
	Work      Work
}

// Solve plans a section. Call it every 10 seconds or so while there are orders, and at once when they change.
// The crew is what is remembered of that section's earlier rounds, and nothing else may use it meanwhile.
func Solve(p Problem, crew *Crew) (solution Solution) {
	p.work = &solution.Work
	solution.Proposals = crew.replanWithHolds(p)
	return solution
}

// Capacity returns the most that a section could promise to a new order, on top of the problem's own. It ignores how much the order asks for.
func Capacity(p Problem, ask Ask) (commitment.Profile, Work) {
	ask.Ask, ask.Shape = everything, nil
	offer := Propose(p, ask)
	return commitment.Flat(commitment.Span{From: max(ask.Start, ask.Earlier.End()), Until: ask.End}, commitment.Watts(offer.Firm)), offer.Work
}

// everything is an ask that no section can meet, and of which a few still add up within 32 bits.
const everything protocol.Watts = 1 << 28

// limitOn returns the lowest of the limits in a minute on the transformer at a position, or on the section if that is negative. It may be Free.
func (p *Problem) limitOn(position int, m protocol.Minute) protocol.Watts {
	return p.lowest(m, func(l *Limit) bool {
		_, applies := slices.BinarySearch(l.Only, position)
		return applies || l.Only == nil && position < 0 && !l.Yields
	})
}

func (p *Problem) lowest(m protocol.Minute, counts func(*Limit) bool) protocol.Watts {
	lowest := protocol.Free
	for i := range p.Limits {
		if !counts(&p.Limits[i]) {
			continue
		}
		if w := p.Limits[i].Watts.At(m); w != protocol.Free && (lowest == protocol.Free || w < lowest) {
			lowest = w
		}
	}
	return lowest
}

// with returns the problem with other orders.
func (p Problem) with(orders []Order) Problem {
	p.Asks = orders
	return p
}
