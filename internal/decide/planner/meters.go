package planner

import (
	"slices"

	"northmere.example/rebound/internal/decide/forecast"
	"northmere.example/rebound/internal/decide/planner/allocate"
	"northmere.example/rebound/internal/decide/planner/constraint"
	"northmere.example/rebound/internal/decide/planner/measure"
	"northmere.example/rebound/internal/decide/planner/risk"
	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/protocol"
)

// The feeder's ceiling bounds what meters read, and homes seldom draw just what their turns allow: a unit defrosts, is
// satisfied early, or draws less than it reports. So each whole round compares the meters with what the last one expected.

// mostUndrawn bounds the share of heaters' turns that is put down to that.
const mostUndrawn = 0.25

// foresee notes what a site is expected to draw until the next rounds, outside cuts. It keeps what meters have yet to be compared with.
func (r *round) foresee(n *notes, s *site, expected *allocate.Outcome) {
	const kept = 3 * constraint.FineStep
	n.foreseen = slices.Delete(n.foreseen, 0, max(0, n.foreseen.Index(r.Origin()-kept)))
	n.foreseen = slices.DeleteFunc(n.foreseen, func(step protocol.Step) bool { return step.From >= r.Origin() })
	k := 1
	for ; k < len(r.Steps) && k <= 2 && !r.Steps[k].Cutting; k++ {
		n.foreseen = n.foreseen.Then(r.Boundary(k, s.Phase), measure.Watts(max(0, expected.Load[k])))
	}
	n.foreseen = n.foreseen.Then(r.Boundary(k, s.Phase), protocol.Free)
}

// undrawnBy returns how much less a transformer has drawn in its meter's last quarter of an hour than was foreseen, if both are known.
// A single minute would not do: turns begin together, and thermostats that are soon satisfied leave their ends unused.
func (n *notes) undrawnBy(view *forecast.Transformer) (kW float32, known bool) {
	until := view.MeteredAt.Minute()
	for m := until - forecast.BlockMinutes; m < until; m++ {
		expected := n.foreseen.At(m)
		if expected == protocol.Free {
			return 0, false
		}
		kW += measure.KW(expected) / float32(forecast.BlockMinutes)
	}
	return kW - measure.KW(view.Lately), view.Lately != 0
}

// followMeters lowers a round's ceiling by as much as the section has lately drawn more than was expected. If it has drawn less,
// heaters' turns count for less. A higher ceiling would go to tanks and batteries too, which draw all that they are expected to.
func (p *Planner) followMeters(r *round, sinceLast protocol.Millis) {
	var gap float32
	var metered int
	for i := range r.sites {
		s := &r.sites[i]
		view := find(r.Outlook.Transformers, s.position, func(t *forecast.Transformer) bool { return t.ID == s.view.ID })
		if kW, known := p.notes[s.position].undrawnBy(view); known {
			gap, metered = gap+kW, metered+s.Homes
		}
	}
	if r.Feeder.Homes < constraint.SmallFeeder {
		return // a few thermostats would move it more
	}
	const weight = float32(constraint.FineStep) / 60 // it goes by the last hour or so
	if 2*metered > r.Feeder.Homes {
		gap *= float32(r.Feeder.Homes) / float32(metered)
		// Load beyond what chance explains cannot wait for that.
		chance := risk.Quantile * max(measure.Sqrt(p.scatter), r.Feeder.Swing())
		p.undrawn += min(0, gap-p.undrawn+chance) / 2
		news, step := gap-p.undrawn, min(weight, float32(sinceLast)/float32(protocol.Hour))
		p.undrawn, p.scatter = p.undrawn+step*news, p.scatter+step*(news*news-p.scatter)
	} else if r.Steps[1].Cutting {
		p.undrawn = min(p.undrawn, 0) // turns that went unused before a cut will be used after it
	}
	// It says little of the hours beyond the next cut, and is no reason for a deeper one. No room is taken that may be
	// only a lull in other load, or that plans use already by straying a little before they are replaced.
	doubt := tolerance*r.Recovery[1] + risk.Quantile*measure.Sqrt(p.scatter*weight/2)
	doubt = max(0, doubt-r.Feeder.Lift[1]) // a swing that stays under the load to come is no new peak
	r.Undrawn.Share = measure.Clamp((p.undrawn-doubt)/max(r.HeldHeat(), 1), 0, mostUndrawn)
	if len(r.Cuts) > 0 && r.Origin() < r.Cuts[0].Start {
		r.Undrawn.Share = 0 // rooms at the top of their boost leave turns unused, and use the next in full
	}
	for k := 1; k < len(r.Steps) && !r.Steps[k].Cutting; k++ {
		r.Recovery[k], r.Undrawn.Until = r.Recovery[k]+min(p.undrawn, 0), k+1
	}
}

// keepInHand sets the ceiling of each recovery by the time that it has to spare. Preheating is left alone, since a promise rests on it.
func (p *Planner) keepInHand(r *round) {
	r.easePreheating()
	const slight = 0.05 // of the ceiling; the few homes of a lesser ask would only be held for longer
	if ask := r.deepestAsk(); r.Feeder.Homes < constraint.SmallFeeder || len(r.Cuts) == 0 || 0 < ask && ask < slight*r.Recovery[1] {
		return
	}
	for k := range r.Steps {
		if step := &r.Steps[k]; step.From >= r.Cuts[0].End && (!step.Ahead() || step.From < step.Cut.Start-commitment.Preheat) && !step.Cut.Brief() {
			r.KeepInHand(k, p.leisure)
		}
	}
}

// easePreheating lowers the ceiling in the next hours of preheating for an amended event. Old and new turns mix as its plans change.
func (r *round) easePreheating() {
	amended := func(o Order) bool { return o.Warmed && o.Replaces != 0 }
	if r.Feeder.Homes < constraint.SmallFeeder || len(r.Cuts) == 0 || !slices.ContainsFunc(r.orders, amended) {
		return
	}
	for k := 0; k < len(r.Steps) && r.Steps[k].From < min(r.Cuts[0].Start, r.Origin()+constraint.FineMargin); k++ {
		r.Recovery[k] -= measure.Clamp(r.Recovery[k]-r.Feeder.Baseline[k], 0, risk.Likely*r.Feeder.Swing())
	}
}
