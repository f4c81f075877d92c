package shard

import "slices"

// ReasonRefused is the reason for a transformer whose booking was refused on apply.
const ReasonRefused = "booking_refused"

// Promise is an order, and what a section will give to it.
type Promise struct {
	Order Order `wire:"1"`
	Share Share `wire:"2"`
	// Reserve says that the event is undecided, so the booking's plans are held back.
	Reserve bool `wire:"3"`
}

// answers reports whether p was made for an event as it stands. The event is nil if the shard has not heard of it.
func (p *Promise) answers(e *Event) bool {
	if p.Reserve {
		return e == nil || e.Stage == Reserving && e.AskPerHome == p.Order.AskPerHome
	}
	return e != nil && e.Stage == Released
}

func (s *Share) withdraw(part *Part) {
	s.Firm = max(0, s.Firm-part.Firm)
	s.Limits = slices.DeleteFunc(slices.Clone(s.Limits), func(l Limit) bool { return l.Transformer == part.Transformer })
	s.Limits = append(s.Limits, Limit{Transformer: part.Transformer, Asked: part.Asked, Reason: ReasonRefused})
}

func (p *Promise) check(a *applier, _ int32) error {
	if !p.answers(a.Event(p.Order.Event)) {
		return ErrStale
	}
	return nil
}

func (p *Promise) enter(a *applier, section int32) {
	e := a.event(&p.Order)
	if e.Share(section) == nil {
		e.Shares = append(e.Shares, Share{Section: section})
	}
	share := e.Share(section)
	*share = p.Share
	share.Section = section
}

// withdraw leaves out a transformer whose booking was refused.
func (p *Promise) withdraw(a *applier, section int32, part *Part) {
	a.Event(p.Order.Event).Share(section).withdraw(part)
}
