package control

import (
	"math"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// Among the servers, one figure for a shaped event is always that of its deepest step. Operators are told its mean.

// shaped reports whether the ask changes during the cut.
func (r Round) shaped() bool { return len(r.Call.Shape) > 0 }

// cut returns the minutes that were called.
func (r Round) cut() commitment.Span {
	start := protocol.InstantOf(schema.NextMinute(r.Call.Start)).Minute()
	return commitment.Span{From: start, Until: start + protocol.Minute(r.Call.Length())}
}

// steps yields the minutes of each step of a shape, and what is asked in them.
func (r Round) steps(yield func(commitment.Span, commitment.Watts) bool) {
	span := commitment.Span{Until: r.cut().From}
	for _, step := range r.Call.Shape {
		span = commitment.Span{From: span.Until, Until: span.Until + protocol.Minute(step.ForMin)}
		if !yield(span, r.ofAll(step.AskKW, step.AskKWPerHome)) {
			return
		}
	}
}

// Shape returns what a shaped call asks of the whole scope.
func (r Round) Shape() (asked commitment.Profile) {
	for span, watts := range r.steps {
		asked = asked.Plus(commitment.Flat(span, watts))
	}
	return asked
}

// checkShape returns what is wrong with a call's shape, or nil.
func checkShape(call schema.Call) error {
	switch {
	case len(call.Shape) > schema.MaxSteps:
		return schema.Errorf(schema.Invalid, "a shape has at most %d steps", schema.MaxSteps)
	case call.AskKW > 0 || call.AskKWPerHome > 0 || call.AllAvailable:
		return schema.Errorf(schema.Invalid, "give either an ask or a shape, and not both")
	}
	for i, step := range call.Shape {
		switch {
		case step.ForMin < 1 || step.ForMin > int(maxCut):
			return schema.Errorf(schema.Invalid, "step %d of the shape must last from 1 to %d minutes", i+1, maxCut)
		case step.AskKW > 0 == (step.AskKWPerHome > 0) || max(step.AskKW, step.AskKWPerHome) < 0.001:
			return schema.Errorf(schema.Invalid, "step %d of the shape needs one ask, in all or for each home, of at least 0.001 kW; for a pause, call two events", i+1)
		case step.AskKWPerHome > MostAsked.KW() || step.AskKW > 1e9:
			return schema.Errorf(schema.Invalid, "step %d of the shape must ask at most %g kW a home", i+1, MostAsked.KW())
		}
	}
	if call.DurationMin != 0 && call.DurationMin != call.Length() {
		return schema.Errorf(schema.Invalid, "the shape lasts %d minutes, and the duration is %d; leave the duration out", call.Length(), call.DurationMin)
	}
	return nil
}

// shapeOrder gives an order a round's shape. Its last step lasts for as long as the event could be extended.
func (r Round) shapeOrder(order *shard.Order) {
	deepest := max(r.Asked(), 1)
	order.AskPerHome = protocol.Watts(min(math.Ceil(float64(deepest)/float64(max(r.Homes, 1))), float64(MostAsked)))
	for span, watts := range r.steps {
		if span.Until == order.End {
			span.Until = max(span.Until, order.Start+maxCut)
		}
		order.Shape = order.Shape.Plus(commitment.Flat(span, (watts*shard.WholeStep+deepest-1)/deepest))
	}
}

// least returns what a promise gives to a step, in its worst minute that plans can reach.
func least(promised commitment.Profile, step commitment.Span, reached protocol.Minute) commitment.Watts {
	watts, from := promised.Least(commitment.Span{From: max(step.From, reached), Until: step.Until})
	if from > max(step.From, reached) {
		return 0
	}
	return watts
}

// Admissible returns what some offers give to a shaped call, within its ask. Each step has one figure, as a flat call does.
func (r Round) Admissible(offer *commitment.Offer) (promised commitment.Profile) {
	for span, asked := range r.steps {
		reached := commitment.Span{From: max(span.From, offer.From), Until: span.Until}
		promised = promised.Plus(commitment.Flat(reached, min(asked, least(offer.Shaped, span, offer.From))))
	}
	return promised
}

// Flattened returns a round and its offers as the operator is told of them. For a shape that is the mean of its steps, by length.
func (r Round) Flattened(offer commitment.Offer) (Round, commitment.Offer) {
	if !r.shaped() {
		return r, offer
	}
	var steps commitment.Profile
	for span, asked := range r.steps {
		steps = steps.Plus(commitment.Flat(span, min(asked, least(offer.Shaped, span, offer.From))))
	}
	offer.Firm, offer.Shaped = steps.Mean(r.cut()), nil
	mean, inAll := r.Shape().Mean(r.cut()), r.Call.Shape[0].AskKW > 0
	if r.Call.Shape, r.Call.DurationMin = nil, r.Call.Length(); inAll {
		r.Call.AskKW = mean.KW()
	} else {
		r.Call.AskKWPerHome = r.each(mean)
	}
	return r, offer
}

// Steps says what each step of a shape gets of a promise, in its worst minute that plans can reach.
func (r Round) Steps(promised commitment.Profile, reached protocol.Minute) (steps []schema.AnsweredStep) {
	for span, asked := range r.steps {
		steps = append(steps, schema.AnsweredStep{From: span.From.Start().Time(), Until: span.Until.Start().Time(), AskedKW: asked.KW(), AdmittedKW: least(promised, span, reached).KW()})
	}
	return steps
}

// answerShaped judges a shaped call by its mean, as a flat one would be.
func (s *State) answerShaped(round Round, order *shard.Order, offers *Decide, now protocol.Minute) *Answer {
	means := *offers
	var flat Round
	flat, means.Offer = round.Flattened(offers.Offer)
	a := s.Answer(flat, order, &means, now)
	if a.Shaped = round.Admissible(&offers.Offer); a.Firm < min(means.Offer.Firm, flat.Asked()) {
		a.Shaped, a.AsShown = a.Shaped.Share(a.Firm*shard.WholeStep/means.Offer.Firm, shard.WholeStep), true
	}
	a.Firm, _ = a.Shaped.Peak()
	return a
}

// lastStepOn lengthens the last step of a profile that was for the minutes called, as an extension does.
func (e *event) lastStepOn(p commitment.Profile) commitment.Profile {
	return p.Plus(commitment.Flat(commitment.Span{From: e.order.End, Until: e.order.Start + maxCut}, p.At(e.order.End-1)))
}

// viewShape gives the view of a shaped event its steps and its mean ask.
func (e *event) viewShape(view *schema.Event) {
	if round := e.round(); round.shaped() {
		view.Steps, view.AskedKW = round.Steps(e.revision(1).offer.Shaped, e.revision(1).offer.From), round.Shape().Mean(round.cut()).KW()
	}
}

// admitted returns what the call was promised, as the operator is told.
func (e *event) admitted() commitment.Watts {
	_, mean := e.round().Flattened(e.revision(1).offer)
	return mean.Firm
}

// recordedAsAdmitted returns that for the record. Until format 7, a shape had the mean of each minute that plans could reach.
func (s *State) recordedAsAdmitted(e *event) commitment.Watts {
	round, offer := e.round(), &e.revision(1).offer
	if !round.shaped() || s.Level.Has(wire.Format7) {
		return e.admitted()
	}
	return offer.Shaped.Under(round.Shape()).Mean(commitment.Span{From: max(offer.From, round.cut().From), Until: round.cut().Until})
}
