package owner

import (
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
)

// What each section must give depends on what all the others have. So they are sounded first, and plan and book only once.

// sounding is what a section would commit to an event at the operator's own ask.
type sounding struct {
	event      protocol.EventID
	at         protocol.Instant
	commitment shard.Commitment
}

func (s *section) sound(errand *Errand, r *Request) (work, then func()) {
	asked, _ := s.order(r.Reserve)
	q, work := s.quote(errand, r.Reserve, asked, r)
	return work, func() {
		s.keep(q)
		promise := shard.Promise{Order: *r.Reserve, Firm: q.offer.Firm, Steps: q.offer.Steps}
		promised := promise.Over(promise.Span(s.owner.state, s.index, s.owner.now.Minute()))
		s.sounded = &sounding{r.Reserve.Event, s.owner.now, shard.Commitment{Promised: promised, Whole: roomy(asked.Ask, q.offer.Firm), Capped: q.offer.Capped}}
	}
}

// soundingLife outlasts the slowest sounding. Only an event that a restore has lost is still undecided then.
const soundingLife = 15 * protocol.Second

// called reports whether the section is making an offer, or has been sounded and is about to.
func (s *section) called() bool {
	if s.offering.open() || s.sounded == nil || s.owner.elapsed(s.sounded.at, soundingLife) {
		return s.offering.open()
	}
	e := s.owner.state.Event(s.sounded.event)
	return e == nil || e.Stage == shard.Reserving
}

// superseding returns the request to book an order, if that has come while its sounding waited, and otherwise r.
func (o *Owner) superseding(r *Request) *Request {
	for _, j := range o.jobs {
		if later := j.reserves; r.Sounding && later != nil && !later.Sounding && later.Reserve.Event == r.Reserve.Event && later.Reserve.AskPerHome == r.Reserve.AskPerHome {
			return later
		}
	}
	return r
}

// offered returns the section's part in the reply to a Reserve, or nil if it has none yet.
func (s *section) offered(r *Request) *shard.Commitment {
	if c := s.commitment(r.Reserve.Event); c != nil || !r.Sounding || s.sounded == nil || s.sounded.event != r.Reserve.Event {
		return c
	}
	return &s.sounded.commitment
}
