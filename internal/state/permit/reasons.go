package permit

import (
	"slices"

	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/protocol"
)

// Reasons divides what is left of a plan, and of a pickup under it, among the spans that account for it, in order of time.
// Cuts that overlap are all named. A part that is among those outside has the purpose Withdrawal, and the event that gave it up, if any.
func (p *Permit) Reasons(account *ledger.Account, plan *protocol.Plan, outside []Excess, from protocol.Minute) (reasons []Span) {
	pickupEnd := account.PickupEndUnder(plan)
	for m := from; m < max(plan.End(), pickupEnd); m++ {
		var spans []Span
		switch i := slices.IndexFunc(outside, func(e Excess) bool { return !e.Shared && e.From <= max(m, from+Notice) && m < e.Until }); {
		case m < pickupEnd:
			spans = []Span{{Purpose: Pickup}}
		case m < plan.Start():
		case i >= 0:
			spans = []Span{{Purpose: Withdrawal, Event: outside[i].Event}}
		default:
			spans = p.reasonsAt(plan, m)
		}
		for _, s := range spans {
			s.Span = commitment.Span{From: m, Until: m + 1}
			goesOn := func(r Span) bool {
				return r.Until == m && r.Purpose == s.Purpose && r.Event == s.Event && r.Order == s.Order
			}
			if i := slices.IndexFunc(reasons, goesOn); i >= 0 {
				reasons[i].Until++
			} else {
				reasons = append(reasons, s)
			}
		}
	}
	return reasons
}

// reasonsAt returns the cuts that a plan serves in a minute, or else the one span that best accounts for it.
func (p *Permit) reasonsAt(plan *protocol.Plan, m protocol.Minute) (cuts []Span) {
	best, bestRank := Span{Purpose: Recovery}, 0
	for _, s := range p.Spans {
		if !s.Has(m) || s.Event != 0 && !slices.Contains(plan.Events, s.Event) || s.Purpose == Pickup {
			continue
		}
		if s.Purpose == Cut {
			cuts = append(cuts, s)
		}
		// Of two recoveries the later has the say, and of two preheatings the sooner.
		if rank := s.rank(plan, m); rank > bestRank || rank == bestRank && s.Purpose == Recovery && s.From > best.From {
			best, bestRank = s, rank
		}
	}
	if cuts == nil {
		return []Span{best}
	}
	return cuts
}

// rank says how well a span that has a minute accounts for a plan's hold in it. Higher is better.
func (s *Span) rank(plan *protocol.Plan, m protocol.Minute) int {
	warms := plan.Boost > 0 && s.Until <= plan.BoostUntil && plan.BoostUntil <= s.Until+Notice
	switch {
	case s.Purpose == Leaving:
		return 7
	case s.Purpose == Preheat && warms && m >= s.Until-commitment.Preheat:
		return 6
	case s.Purpose == Recovery && s.Event != 0:
		return 5
	case s.Purpose == Protection:
		return 4
	case s.Purpose == Preheat:
		return 3
	case s.Order != 0:
		return 2
	}
	return 1
}
