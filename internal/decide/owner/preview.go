package owner

import (
	"slices"

	"northmere.example/rebound/internal/decide/planner"
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// Aside has work done away from the owner, which goes on with other things meanwhile. work touches
// nothing of the owner's. then must be called after it, as one of the owner's inputs, unless the term ends first.
type Aside func(work, then func())

// SetAside says where previews are worked out. Until it is called, they are worked out within Tick.
func (o *Owner) SetAside(aside Aside) { o.aside = aside }

// Abandon ends a preview that nobody waits for any more. Any other request runs to its end.
func (o *Owner) Abandon(id uint64) {
	if at := slices.IndexFunc(o.previews, func(j *job) bool { return j.id == id }); at >= 0 {
		o.previews = slices.Delete(o.previews, at, at+1)
		o.reply(id, Reply{}, schema.Errorf(schema.Unavailable, "the preview was abandoned"))
	}
}

// preview works out an offer section by section, and books nothing. The owner only takes
// a snapshot of each section, and holds one at a time however many previews are open.
func (o *Owner) preview(order *shard.Order) func() (bool, *Reply) {
	sections, offer := o.covered(order), new(Offer)
	return func() (bool, *Reply) {
		switch {
		case o.previewing:
			return false, nil
		case len(sections) == 0:
			return false, &Reply{Offer: offer}
		}
		s := sections[0]
		sections = sections[1:]
		if len(s.members) > 0 && o.state.Covers(order, s.index) {
			s.preview(order, offer)
		}
		return true, nil
	}
}

func (s *section) preview(order *shard.Order, total *Offer) {
	o := s.owner
	asked, homes := s.order(order)
	snapshot := planner.NewSnapshot(o.now, s, s.released(order.Event), asked)
	// The section may have other members by the time that the offer is there.
	was := &section{owner: o, index: s.index, members: slices.Clone(s.members)}
	var offer planner.Offer
	o.previewing = true
	o.aside(func() { offer = snapshot.Offer() }, func() {
		o.previewing = false
		total.addHomes(homes, asked.Ask, offer.Firm)
		total.Limits = o.appendLimits(total.Limits, was.limits(&offer))
		if e := o.state.Event(order.Event); e != nil && e.Stage == shard.Released {
			total.Moving += offer.Firm
		} else {
			total.Firm += offer.Firm
		}
		for _, p := range offer.Proposals {
			total.addPlans(snapshot.Transformers[p.Transformer].Homes, p.Booking.Grants)
		}
		total.addLoad(order, &offer)
	})
}

// addPlans counts those of a transformer's homes that would get a plan.
func (offer *Offer) addPlans(homes []planner.Home, grants []ledger.Grant) {
	planned := func(d planner.Device) bool {
		return d.Nameplate != nil && slices.ContainsFunc(grants, func(g ledger.Grant) bool { return g.Account == d.Account })
	}
	for i := range homes {
		if planned(homes[i].Heating) || planned(homes[i].Battery) {
			offer.PlannedHomes++
		}
	}
	for _, g := range grants {
		offer.RecoveredBy = max(offer.RecoveredBy, g.Plan.End())
	}
}

// addLoad adds a section's forecast. Every section and shard uses the same quarter hours, so that they add up.
func (offer *Offer) addLoad(order *shard.Order, part *planner.Offer) {
	const quarter, recovery = 15, 8 * 60
	first := order.Start/quarter*quarter - quarter
	for i, m := 0, first; m < order.End+recovery; i, m = i+1, m+quarter {
		if i == len(offer.Load) {
			offer.Load = append(offer.Load, schema.LoadPoint{At: m.Start().Time()})
		}
		offer.Load[i].BaselineKW += nearest(part.Baseline, m+quarter/2).KW()
		offer.Load[i].PredictedKW += nearest(part.Load, m+quarter/2).KW()
	}
}

// nearest returns a schedule's value in minute m, or at whichever end of it is nearer.
func nearest(s protocol.Schedule, m protocol.Minute) protocol.Watts {
	if len(s) == 0 {
		return 0
	}
	return max(0, s.At(max(min(m, s.End()-1), s[0].From)))
}
