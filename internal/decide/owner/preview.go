package owner

import (
	"slices"

	"northmere.example/rebound/internal/decide/planner"
	"northmere.example/rebound/internal/model/commitment"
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
	sections, reply := o.covered(order), &Reply{Offer: new(commitment.Offer)}
	var withdrawal *rehearsal
	askedAt, isCall := o.now, o.state.Event(order.Event) == nil && order.Shed == ""
	return func() (bool, *Reply) {
		switch {
		case o.previewing:
			return false, nil
		case len(sections) == 0:
			return false, reply
		case isCall && sections[0].changing(askedAt):
			return false, nil
		}
		s := sections[0]
		sections = sections[1:]
		switch e := o.state.Event(order.Event); {
		case len(s.members) == 0 || !o.state.Covers(order, s.index):
		case e != nil && e.Stage == shard.Admitted && order.End < e.End && (o.state.Frozen || order.Cut().Empty()):
			if withdrawal == nil {
				withdrawal = o.newRehearsal(order)
			}
			s.previewWithdrawal(withdrawal, reply)
		case e != nil && e.Stage == shard.Admitted:
			s.previewRevision(order, reply)
		default:
			s.preview(order, reply)
		}
		return true, nil
	}
}

func (s *section) preview(order *shard.Order, total *Reply) {
	o := s.owner
	asked, homes := s.order(order)
	now, admitted := o.now, s.admitted(order.Event)
	snapshot := planner.NewSnapshot(now, s, admitted, asked)
	// The section may have other members by the time that the offer is there.
	was := &section{owner: o, index: s.index, members: slices.Clone(s.members)}
	var beside []protocol.EventID
	for _, e := range o.active {
		if commitment.Touch(e.Cut(), order.Cut()) && o.state.Covers(&e.Order, s.index) {
			beside = append(beside, e.Event)
		}
	}
	var offer planner.Offer
	o.previewing = true
	o.aside(func() {
		if offer = snapshot.Offer(); offer.Firm == 0 && len(admitted) > 0 {
			// An offer of nothing leaves the other events out of its load. A shed of no transformer has just theirs.
			idle := planner.Order{Start: asked.Start, End: asked.Start + 1, Shed: true, Only: []int{}}
			offer.Load = new(planner.Planner).Offer(now, snapshot, admitted, idle).Load
		}
	}, func() {
		o.previewing = false
		if !offer.Capped && roomy(asked.Ask, offer.Firm) {
			total.Offer.RoomyHomes += homes
		}
		total.Limits = o.appendLimits(total.Limits, was.limits(&offer))
		total.Offer.Add(commitment.Offer{Firm: commitment.Watts(offer.Firm), From: now.Minute() + shard.Notice, Beside: beside})
		for _, p := range offer.Proposals {
			addPlans(total.Offer, snapshot.Transformers[p.Transformer].Homes, p.Booking.Grants)
		}
		total.Offer.Add(commitment.Offer{PlannedHomes: offer.Later.Homes, RecoveredBy: offer.Later.RecoveredBy})
		total.addLoad(order, &offer)
	})
}

// addPlans counts those of a transformer's homes that would get a plan.
func addPlans(offer *commitment.Offer, homes []planner.Home, grants []ledger.Grant) {
	planned := func(d planner.Device) bool {
		return slices.ContainsFunc(grants, func(g ledger.Grant) bool { return g.Account == d.Account })
	}
	for i := range homes {
		if slices.ContainsFunc(homes[i].Devices, planned) {
			offer.PlannedHomes++
		}
	}
	for _, g := range grants {
		offer.RecoveredBy = max(offer.RecoveredBy, g.Plan.End())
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
