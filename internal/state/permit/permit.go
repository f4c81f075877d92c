// Package permit says when a device may be held, and for what.
//
// A permit follows from the orders in force, and is never stored: shard.State.Permit works it out.
// Replicas refuse a plan that adds a hold outside it (Check), the planner plans within it, a home is outstanding
// while a plan that it may hold lies outside it (Outside), and a home's page names the span that holds it (Reasons).
//
// A cancel changes no device. It shortens its event's cut, and every permit is shorter from then on.
package permit

import (
	"math"
	"slices"

	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/model/protection"
	"northmere.example/rebound/protocol"
)

// Notice is the time that a new plan is given to reach its device. What an old plan does within it is past changing.
const Notice protocol.Minute = 3

// Purpose is what a device is held for. Each span of a permit has one, and each booking names one.
type Purpose uint8

// The purposes. A booking for a Cut has the preheating and the recovery too. Bookings are stored, so the numbers must not change.
const (
	None Purpose = iota
	Preheat
	Cut
	// Recovery follows a cut, or an order to protect. With no event, it is what an ended order or a pickup has left.
	Recovery
	// Protection keeps a transformer under its limit, or a scope under an order's.
	Protection
	// Pickup is the turns that follow an outage.
	Pickup
	// Leaving is the turns of a home that was preheated for a cut which was then cancelled. It is outstanding until they end.
	Leaving
	// Withdrawal is a booking that is for no hold, and only takes some away. No span has it.
	Withdrawal
)

// String returns the purpose's stable name.
func (p Purpose) String() string {
	return [...]string{"none", "preheating", "cut", "recovery", "protection", "pickup", "leaving", "withdrawal"}[min(p, Withdrawal)]
}

// Permit is one device's. The zero value allows no hold.
type Permit struct {
	// Spans may overlap. Those of events come in the order of their cuts.
	Spans []Span
	// GivenUp has the minutes that cancels and shortenings have taken from its cuts.
	GivenUp []GivenUp
	// Exclusions outrank every span.
	Exclusions
}

// Span is some minutes in which a device may be held for one purpose.
type Span struct {
	commitment.Span
	Purpose Purpose
	// Booked means that the device is on its event's roll.
	Booked bool
	// Emergency marks an emergency cut, which takes all that there is, and so shares its minutes with no other.
	Emergency bool
	// It is on the order of Event, or else of Order. With neither, the order has ended.
	Event protocol.EventID
	Order protection.ID
	// LostBefore, unless zero, says that a restore has lost its event, and that only plans of earlier generations mean
	// that event by its id. Nobody has changed such an event, so its plans run their course.
	LostBefore uint32
}

// AnyGeneration is the LostBefore of an event whose id has not been given out again.
const AnyGeneration = math.MaxUint32

// GivenUp is the minutes that an event has taken from its cut.
type GivenUp struct {
	commitment.Span
	Event protocol.EventID
	// Cancelled means that none of the cut is left, and Amended that another event has taken its place.
	Cancelled, Amended bool
	// MetFrom, unless zero, is the device's first plan that was not made for those minutes. Replanned means that a planner has given it one since.
	MetFrom   protocol.Version
	Replanned bool
	// Borne is Cut if the device made some of that cut all the same, as one does that is out of reach, and Preheat if it was warmed for it.
	Borne Purpose
}

// Outdates reports whether an issued plan was made for the minutes that were given up. One with no version is being made now.
func (g *GivenUp) Outdates(version protocol.Version) bool {
	return version != 0 && (g.MetFrom == 0 || version < g.MetFrom)
}

// Exclusions are the times at which nothing may hold a device.
type Exclusions struct {
	Unenrolled, Medical bool
	// ReleasedUntil is when an operator's release ends.
	ReleasedUntil protocol.Minute
	// Overridden is when its resident's override of another device in the home has not freed this one.
	Overridden commitment.Span
	OptOuts    grid.Spans
}

// Exempts reports whether what operators have entered rules out a plan that applies between two minutes.
func (x *Exclusions) Exempts(from, until protocol.Minute) bool {
	return x.Unenrolled || x.Medical || x.ReleasedUntil > from || x.OptOuts.Overlaps(from, until)
}

// ExemptsFrom reports whether an opt-out keeps the device out of what is left of a cut after a minute.
func (x *Exclusions) ExemptsFrom(cut commitment.Span, from protocol.Minute) bool {
	return cut.Until > from && x.OptOuts.Overlaps(cut.From, cut.Until)
}

// Excludes reports whether the device must be left out of a plan from a minute on. One plan cannot span an exclusion.
func (p *Permit) Excludes(plan *protocol.Plan, from protocol.Minute) bool {
	from = max(from, plan.Start())
	return p.Exempts(from, plan.End()) || p.Overridden.Has(from) || len(p.OptOuts) > 0 && slices.ContainsFunc(p.Spans, func(s Span) bool {
		return s.standingCut() && slices.Contains(plan.Events, s.Event) && p.ExemptsFrom(s.Span, from)
	})
}

func (s *Span) standingCut() bool { return s.Purpose == Cut && s.LostBefore == 0 }

// AddCut adds the spans of a cut that stands. Cuts must come in order, and after all of GivenUp.
func (p *Permit) AddCut(cut Span) {
	preheat, recovery := cut, cut
	preheat.Purpose, preheat.Span = Preheat, commitment.Span{From: cut.From - commitment.LongPreheat, Until: cut.From}
	recovery.Purpose, recovery.Span = Recovery, commitment.Span{From: cut.Until, Until: cut.Until + protocol.Horizon}
	for i := range p.GivenUp {
		// A cancel must be seen to free a home, so only the last hours of preheating may fall in minutes that it gave up.
		if g := &p.GivenUp[i]; g.From < cut.From {
			preheat.From = max(preheat.From, min(g.Until, cut.From-commitment.Preheat))
		}
	}
	cut.Purpose = Cut
	p.Spans = append(p.Spans, preheat, cut, recovery)
}

// preheatFrom returns the first minute of preheating for a cut that stands.
func (p *Permit) preheatFrom(cut *Span) protocol.Minute {
	for i := range p.Spans {
		if s := &p.Spans[i]; s.Purpose == Preheat && s.Event == cut.Event {
			return s.From
		}
	}
	return cut.From
}

// cutsOf yields the cuts that stand of those that a plan serves, earliest first.
func (p *Permit) cutsOf(plan *protocol.Plan) func(func(*Span) bool) {
	return func(yield func(*Span) bool) {
		for i := range p.Spans {
			s := &p.Spans[i]
			if !s.standingCut() {
				continue
			}
			unnamed := len(plan.Events) == protocol.MaxEvents && s.Until > plan.Start() && s.Until <= plan.CutEnd // it has room to name only so many
			if (unnamed || slices.Contains(plan.Events, s.Event)) && !yield(s) {
				return
			}
		}
	}
}

// CutsOf returns what stands of the cuts that a plan was made for.
func (p *Permit) CutsOf(plan *protocol.Plan) (cuts []commitment.Span) {
	for cut := range p.cutsOf(plan) {
		if cut.From < plan.CutEnd {
			cuts = append(cuts, commitment.Span{From: cut.From, Until: min(cut.Until, plan.CutEnd)})
		}
	}
	if p.Lost(plan) {
		cuts = append(cuts, commitment.Span{From: plan.Start(), Until: plan.CutEnd})
	}
	return cuts
}

// Lost reports whether a plan serves an event that a restore has lost.
func (p *Permit) Lost(plan *protocol.Plan) bool {
	return slices.ContainsFunc(p.Spans, func(s Span) bool {
		means := s.LostBefore == AnyGeneration || plan.Version != 0 && plan.Version.Generation() < s.LostBefore
		return means && slices.Contains(plan.Events, s.Event)
	})
}

// Has reports whether any span has a purpose.
func (p *Permit) Has(purpose Purpose) bool {
	return slices.ContainsFunc(p.Spans, func(s Span) bool { return s.Purpose == purpose })
}

// Borne reports whether the device was cut or preheated for any minutes that were given up. It then recovers in turns, as from any cut.
func (p *Permit) Borne() bool {
	return slices.ContainsFunc(p.GivenUp, func(g GivenUp) bool { return g.Borne != None })
}
