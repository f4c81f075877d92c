package owner

import (
	"slices"

	"northmere.example/rebound/internal/decide/forecast"
	"northmere.example/rebound/internal/decide/planner"
	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
)

// A cut under protection is measured against the turns that protection would have given. Those are never booked, so they are planned aside.

// withheldLife is how long such a plan stands, if homes are still as they would be with no event.
const withheldLife protocol.Minute = 15

// foreseeWithheld has those turns planned for one cut that is due for it. It is for one call a minute.
func (s *section) foreseeWithheld() {
	o, now := s.owner, s.owner.now.Minute()
	if !s.protective() || s.withholding.open() || len(s.members) == 0 {
		return
	}
	for _, e := range o.active {
		if now > e.Start || now < e.Start-commitment.LongPreheat-withheldLife || e.End <= e.Start || !o.state.Covers(&e.Order, s.index) {
			continue
		}
		if now < e.Start && !o.elapsed(o.started, firstHearing) { // a new owner's models are still as they were saved
			continue
		}
		span := commitment.Span{From: e.Start, Until: e.End}
		at, upset := o.models.WithheldAt(s.stored().Feeder, span)
		if at == 0 || upset || now-at >= withheldLife && !s.preheats(e) {
			s.withholding = s.start(Routine, &Errand{begin: func(errand *Errand) (work, then func()) { return s.planWithheld(errand, span) }})
			return
		}
	}
}

// preheats reports whether an event's plans have begun to warm any of the section's homes.
func (s *section) preheats(e *shard.Event) bool {
	warms := func(p *protocol.Plan) bool {
		return p.Boost > 0 && p.Start() <= s.owner.now.Minute() && slices.Contains(p.Events, e.Event)
	}
	return slices.ContainsFunc(s.members, func(t int32) bool {
		return slices.ContainsFunc(s.owner.state.Transformers[t].Ledger.Accounts, func(a ledger.Account) bool { return slices.ContainsFunc(a.Plans, warms) })
	})
}

func (s *section) planWithheld(errand *Errand, span commitment.Span) (work, then func()) {
	o, problem := s.owner, s.protectingProblem(errand, nil)
	ids := make([]string, len(s.members))
	for position, t := range s.members {
		ids[position] = o.state.Transformers[t].ID
	}
	var withheld map[int][]forecast.Withheld
	return func() { withheld = planner.Withheld(problem, span) }, func() {
		byID := make(map[string][]forecast.Withheld, len(withheld))
		for position, watts := range withheld {
			byID[ids[position]] = watts
		}
		o.models.SetWithheld(s.stored().Feeder, problem.Now.Minute(), span, byID)
		s.modelsDue = true
	}
}
