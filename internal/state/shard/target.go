package shard

import (
	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/protocol"
)

// Target is the latest ask that was admitted for the rest of a running cut. It takes the place of the call's ask and its shape.
// Sections planned any raise before it was committed, with no other change in between, so their promises move with the order.
type Target struct {
	// Revision is the one that set it.
	Revision int32 `wire:"1"`
	// Span is the minutes of the cut that were then left.
	commitment.Span `wire:"2"`
	Parts           []TargetPart `wire:"3"`
}

// TargetPart is what one section promises of a target.
type TargetPart struct {
	// Transformer is the section's first, which names it in any shard.
	Transformer string         `wire:"1"`
	Promised    protocol.Watts `wire:"2"`
	// Steps, unless empty, takes the place of Promised, since the part is not the same in every minute.
	Steps commitment.Profile `wire:"3,needs8"`
}

// Over returns the part in some of its target's minutes.
func (p *TargetPart) Over(span commitment.Span) commitment.Profile {
	if len(p.Steps) > 0 {
		return p.Steps.Within(span)
	}
	return commitment.Flat(span, commitment.Watts(p.Promised))
}

// Brief returns the order without what it says of single sections, which each section's booking would otherwise carry for all.
func (o Order) Brief() Order {
	if o.Shown = nil; o.Target != nil {
		o.Target = &Target{Revision: o.Target.Revision, Span: o.Target.Span}
	}
	return o
}

// retarget replaces the sections' promises with their parts of an event's target, unless that is no later than a revision that they had.
func (a *applier) retarget(e *Event, had int32) {
	if e.Target == nil || e.Target.Revision <= had {
		return
	}
	parts := map[int32]commitment.Profile{}
	for _, part := range e.Target.Parts {
		if t, here := a.transformers[part.Transformer]; here {
			section := a.Transformers[t].Section
			parts[section] = parts[section].Plus(part.Over(e.Target.Span))
		}
	}
	before := commitment.Span{From: e.Start, Until: e.Target.From}
	e.Copied = e.Copied.Within(before)
	for i := range e.Commitments {
		c := &e.Commitments[i]
		span := commitment.Span{From: e.Target.From, Until: min(e.Target.Until, c.Cut.Until)}
		rated := commitment.Flat(span, a.Resources(span, a.Sections[c.Section].Transformers...).Rated)
		c.Promised, c.Away = c.Promised.Within(before).Plus(parts[c.Section].Within(span).Under(rated)), 0
	}
}
