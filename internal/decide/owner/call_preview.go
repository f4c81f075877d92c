package owner

import (
	"slices"

	"northmere.example/rebound/internal/decide/planner"
	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// Abandon ends a preview that nobody waits for any more. Any other request runs to its end.
func (o *Owner) Abandon(id uint64) {
	if at := slices.IndexFunc(o.previews, func(j *job) bool { return j.id == id }); at >= 0 {
		for _, e := range o.previews[at].errands {
			if e.open() {
				e.stop()
			}
		}
		o.previews = slices.Delete(o.previews, at, at+1)
		o.reply(id, Reply{}, schema.Errorf(schema.Unavailable, "the preview was abandoned"))
	}
}

func (o *Owner) previewRank(r *Request) Rank {
	switch e := o.state.Event(r.Preview.Event); {
	case e != nil && r.Preview.End <= e.End:
		return Trial
	case e != nil && r.Quoted: // an extension waits for it
		return Call
	}
	return Preview
}

// preview works out an offer with an errand for each section, and books nothing.
func (o *Owner) preview(r *Request, sections []*section, rank Rank) *job {
	order := r.Preview
	j := &job{id: r.ID, errands: make([]*Errand, len(sections))}
	parts := make([]Reply, len(sections)) // added up in order, so that the sum does not depend on which is done first
	askedAt, isCall := o.now, o.state.Event(order.Event) == nil && order.Shed == ""
	patient := r.Estimate == nil || !r.Estimate.Rough // in a large fleet, some section is nearly always waiting for a slow link
	e := o.state.Event(order.Event)
	extends := e != nil && order.End > e.End
	waits := func(s *section) bool { return isCall && s.calledFirst(askedAt) || extends && s.turnTaken() }
	j.step = func() (bool, *Reply) {
		done := true
		for i, s := range sections {
			part := &parts[i]
			done = done && part.Offer != nil && !j.errands[i].open()
			switch {
			case part.Offer != nil || j.errands[i].open():
				continue
			case extends && (r.Quoted || waits(s)) && o.stalled() != nil:
				return false, &Reply{Err: o.stalled()}
			case waits(s) || isCall && patient && s.changing(askedAt):
				continue
			}
			j.errands[i] = s.start(rank, &Errand{begin: func(errand *Errand) (work, then func()) {
				if waits(s) {
					return nil, nil // the change has overtaken it in the queue
				}
				part.Offer = new(commitment.Offer)
				return s.preview(errand, r, part)
			}})
			return true, nil
		}
		if !done {
			return false, nil
		}
		total := &Reply{Offer: new(commitment.Offer)}
		for i := range parts {
			total.Add(&parts[i])
		}
		return false, total
	}
	return j
}

// Add takes in the offer of other sections, with its limits and load.
func (r *Reply) Add(other *Reply) {
	r.Offer.Add(*other.Offer)
	r.Limits, r.Rooms = append(r.Limits, other.Limits...), append(r.Rooms, other.Rooms...)
	r.Drag, r.Shared, r.Parts = r.Drag.Plus(other.Drag), r.Shared+other.Shared, append(r.Parts, other.Parts...)
	r.Shown = append(r.Shown, other.Shown...)
	for i, gets := range other.PeersGet {
		if i == len(r.PeersGet) {
			r.PeersGet = append(r.PeersGet, 0)
		}
		r.PeersGet[i] += gets
	}
	for i, point := range other.Load {
		if i == len(r.Load) {
			r.Load = append(r.Load, schema.LoadPoint{At: point.At})
		}
		r.Load[i].BaselineKW += point.BaselineKW
		r.Load[i].PredictedKW += point.PredictedKW
	}
}

func (s *section) preview(errand *Errand, r *Request, total *Reply) (work, then func()) {
	o, order := s.owner, r.Preview
	switch e := o.state.Event(order.Event); {
	case len(s.members) == 0 || !o.state.Covers(order, s.index):
		return nil, nil
	case e != nil && e.Stage == shard.Admitted:
		return s.previewRevision(errand, r, total)
	}
	return s.previewCall(errand, r, total)
}

func (s *section) previewCall(errand *Errand, r *Request, total *Reply) (work, then func()) {
	o, order := s.owner, r.Preview
	asked, homes := s.order(order)
	if asked.Event == 0 && o.state.Event(r.NextEvent) == nil {
		asked.Event = r.NextEvent
	}
	if r.Estimate != nil {
		return s.estimate(errand, r, asked, total)
	}
	// The section may have other members by the time that the offer is there.
	now, was := o.now, &section{owner: o, index: s.index, members: slices.Clone(s.members)}
	var beside []protocol.EventID
	for _, e := range o.active {
		if e.Event != order.Replaces && commitment.Touch(e.Cut(), order.Cut()) && o.state.Covers(&e.Order, s.index) {
			beside = append(beside, e.Event)
		}
	}
	q, work := s.quote(errand, order, asked, r)
	return work, func() {
		s.keep(q)
		offer := q.offerTo(asked)
		if !offer.Capped && roomy(asked.Ask, offer.Firm) {
			total.Offer.RoomyHomes, total.Rooms = homes, s.appendRoom(nil, asked, homes)
		}
		shaped := commitment.Flat(order.Cut(), commitment.Watts(offer.Firm)).Under(offer.Steps)
		total.Offer.Add(commitment.Offer{Firm: commitment.Watts(offer.Firm), Shaped: shaped, From: now.Minute() + shard.Notice, Beside: beside})
		s.addShared(total, asked)
		total.Drag = offer.Drag
		if r.Sounding {
			return
		}
		if promise := (shard.Promise{Order: *order, Firm: offer.Firm, Steps: offer.Steps}); offer.Firm > 0 {
			total.Parts = []SupposedPart{{was.firstTransformer(), promise.Over(order.Cut()), o.unneeded(order, &offer), q.draw}}
		}
		total.Limits = o.appendLimits(total.Limits, was.limits(&offer))
		total.Offer.Add(commitment.Offer{Margin: commitment.Watts(max(0, offer.Expected-offer.Firm)), PlannedHomes: q.planned + offer.Later.Homes, RecoveredBy: offer.Later.RecoveredBy})
		for _, p := range offer.Proposals {
			for _, g := range p.Booking.Grants {
				total.Offer.RecoveredBy = max(total.Offer.RecoveredBy, g.Plan.End())
			}
		}
		total.addLoad(order, &offer)
	}
}

// addLoad adds a section's forecast. Every section and shard uses the same quarter hours, so that they add up.
// They go on for as long as a plan may, since only their sum knows when the last one ends.
func (r *Reply) addLoad(order *shard.Order, part *planner.Offer) {
	const quarter = 15
	first := order.Start/quarter*quarter - quarter
	for i, m := 0, first; m < order.End+protocol.Horizon; i, m = i+1, m+quarter {
		if i == len(r.Load) {
			r.Load = append(r.Load, schema.LoadPoint{At: m.Start().Time()})
		}
		r.Load[i].BaselineKW += nearest(part.Baseline, m+quarter/2).KW()
		r.Load[i].PredictedKW += nearest(part.Load, m+quarter/2).KW()
	}
}

// nearest returns a schedule's value in minute m, or at whichever end of it is nearer.
func nearest(s protocol.Schedule, m protocol.Minute) protocol.Watts {
	if len(s) == 0 {
		return 0
	}
	return max(0, s.At(max(min(m, s.End()-1), s[0].From)))
}
