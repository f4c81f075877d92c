package shard

import (
	"cmp"
	"fmt"
	"slices"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// Promise is a section's answer to a revision of an order. It goes with the Book that has the first plans for it.
// It can only add: what the section has promised for other minutes, and to other events, stays as it is, and no minute gets less.
type Promise struct {
	Order Order `wire:"1"`
	// Firm is promised for the minutes that the section has not answered for yet, if there are any, and if new plans can reach them.
	Firm protocol.Watts `wire:"3"`
	// Beside lists the other events that it was planned with.
	Beside []protocol.EventID `wire:"4"`
	// Whole, Capped and Limits are as in Commitment.
	Whole  bool    `wire:"120"`
	Capped bool    `wire:"5"`
	Limits []Limit `wire:"6"`
	// Reserve says that the event is undecided, so the booking's plans are held back.
	Reserve bool `wire:"2"`
	// Away is as in Commitment.
	Away int `wire:"584"`
	// Again says that it raises the promise for the commitment's open minutes to Firm, where that is more.
	Again bool `wire:"585"`
	// Steps bounds Firm in each minute of a shaped order.
	Steps commitment.Profile `wire:"950,needs5"`
	// Unneeded and Drag are as in Commitment.
	Unneeded []grid.Slot        `wire:"1200,since6"`
	Drag     commitment.Profile `wire:"1201,since6"`
	// Draw, unless nil, is its part of the holdout. Only a first promise's counts.
	Draw *Draw `wire:"3300,since7"`
	// Narrows says that it rests on all but the core of that.
	Narrows bool `wire:"3301,since7"`
}

// Span returns the minutes that p is for.
func (p *Promise) Span(s *State, section int32, now protocol.Minute) commitment.Span {
	if p.Again {
		return commitment.Span{From: max(s.Event(p.Order.Event).Commitment(section).OpenFrom, p.Order.Start, now+Notice), Until: p.Order.End}
	}
	return s.Promisable(&p.Order, section, now)
}

// Over returns what p promises for some minutes.
func (p *Promise) Over(span commitment.Span) commitment.Profile {
	firm := commitment.Flat(span, commitment.Watts(p.Firm))
	if len(p.Order.Shape) == 0 || p.Order.Target != nil {
		return firm
	}
	return firm.Under(p.Steps)
}

// Unanswered returns the minutes of an order's cut that a section has yet to answer for.
func (s *State) Unanswered(order *Order, section int32) commitment.Span {
	span := order.Cut()
	if e := s.Event(order.Event); e != nil && e.Commitment(section) != nil {
		span.From = max(span.From, e.Commitment(section).Cut.Until)
	}
	return span
}

// Promisable returns those of an order's unanswered minutes that a plan made now could change.
func (s *State) Promisable(order *Order, section int32, now protocol.Minute) commitment.Span {
	span := s.Unanswered(order, section)
	span.From = max(span.From, now+Notice)
	return span
}

// check refuses a promise that is out of date, or that could promise some kW a second time.
func (p *Promise) check(a *applier, section int32) error {
	if !p.answers(a.Event(p.Order.Event), section) || p.Order.Event < a.FirstEvent {
		return ErrStale
	}
	return cmp.Or(p.Draw.check(), a.Allows(p, section, a.now))
}

// Allows returns why a section cannot add a promise to those that it has made, or nil. It trusts no forecast, and so is a wide bound.
func (s *State) Allows(p *Promise, section int32, now protocol.Minute) error {
	span := p.Span(s, section, now)
	if p.Firm < 0 {
		return fmt.Errorf("promise of %d W is negative", p.Firm)
	} else if p.Firm == 0 || span.Empty() {
		return nil
	}
	total := p.Over(span)
	for _, e := range s.Events {
		if e.Event == p.Order.Event || p.Order.Replaces != 0 && e.Event == p.Order.Replaces || e.End <= now || !commitment.Touch(e.Cut(), p.Order.Cut()) {
			continue
		}
		promised := e.Promised(section)
		if len(promised) > 0 && !slices.Contains(p.Beside, e.Event) {
			return fmt.Errorf("promise was planned without event %d, which spends the same heat", e.Event)
		}
		total = total.Plus(promised.Within(span))
	}
	peak, _ := total.Peak()
	if rated := s.Resources(span, s.Sections[section].Transformers...).Rated; peak > rated {
		return fmt.Errorf("promises would come to %d W, and the section's devices are rated at %d W", peak, rated)
	}
	return nil
}

// answers reports whether p is a section's first answer to an event as it stands, or a better one for its open minutes. The event is nil if the shard has not heard of it.
func (p *Promise) answers(e *Event, section int32) bool {
	switch {
	case e == nil:
		return p.Reserve && !p.Again
	case p.Again:
		c := e.Commitment(section)
		return !p.Reserve && e.Stage == Admitted && e.Revision == p.Order.Revision && c != nil && c.Revision == e.Revision && p.Away < c.Away
	case e.Commitment(section) != nil && e.Commitment(section).Revision >= p.Order.Revision:
		return false
	case p.Reserve:
		return e.Stage == Reserving && e.AskPerHome == p.Order.AskPerHome
	}
	return e.Stage == Admitted && e.Revision == p.Order.Revision
}

// enter adds a checked promise to the section's commitment.
func (p *Promise) enter(a *applier, section int32) {
	span := p.Span(a.State, section, a.now)
	c := a.event(&p.Order).commitmentOf(section)
	if c.Revision == 0 {
		c.Unneeded = p.Unneeded
		if a.Level.Has(wire.Format7) { //oracle:alike older entries have no draw
			a.Event(p.Order.Event).addDraw(section, p.Draw)
		}
	}
	if p.Narrows && a.Level.Has(wire.Format7) { //oracle:alike older entries have no draw
		a.Event(p.Order.Event).narrow(section)
	}
	c.Revision, c.Cut, c.Limits, c.Capped = p.Order.Revision, p.Order.Cut(), p.Limits, c.Capped || p.Capped
	c.Promised = c.Promised.Within(c.Cut).Plus(p.Over(span).Over(c.Promised))
	c.Drag = c.Drag.Over(c.Drag.Within(span)).Plus(p.Drag.Within(span))
	switch {
	case p.Again:
		c.Away = p.Away
	case p.Away == 0 || span.Empty():
	case c.Away == 0:
		c.Away, c.OpenFrom = p.Away, span.From
	default:
		c.Away, c.OpenFrom = max(c.Away, p.Away), min(c.OpenFrom, span.From)
	}
	if c.Whole = c.Whole || p.Whole; !span.Empty() {
		// What the earlier minutes rest on is not forgotten, or an extension would hide why they fall short.
		now := a.Resources(commitment.Held(c.Cut), a.Sections[section].Transformers...)
		c.Resources = Resources{max(c.Resources.Rated, now.Rated), max(c.Resources.Limit, now.Limit)}
		if a.Level.Has(wire.Format7) {
			c.FeederLimit = max(c.FeederLimit, a.FeederLimit(section, commitment.Held(c.Cut)))
		}
	}
}

// withdraw leaves out of an undecided event a transformer whose booking was refused.
func (p *Promise) withdraw(a *applier, section int32, part *Part) {
	c := a.Event(p.Order.Event).Commitment(section)
	c.Whole = false
	c.Promised = c.Promised.Over(commitment.Flat(c.Cut, commitment.Watts(part.Firm)))
	c.Limits = slices.DeleteFunc(slices.Clone(c.Limits), func(l Limit) bool { return l.Transformer == part.Transformer })
	c.Limits = append(c.Limits, Limit{Transformer: part.Transformer, Asked: part.Asked, Reason: schema.ReasonRefused})
}
