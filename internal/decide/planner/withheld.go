package planner

import (
	"slices"

	"northmere.example/rebound/internal/decide/forecast"
	"northmere.example/rebound/internal/decide/planner/measure"
	"northmere.example/rebound/internal/decide/planner/protect"
	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/protocol"
)

// Withheld returns, by position, the watts that protection would take off each protected transformer's load if there were no events,
// in each forecast.BlockMinutes of some minutes. Turns leave room for every home that may run, so the limit alone does not tell.
// The problem's section must be a Snapshot of the whole, which this changes.
func Withheld(p Problem, span commitment.Span) map[int][]forecast.Withheld {
	for _, t := range p.Section.(*Snapshot).Transformers {
		for i := range t.Ledger.Accounts {
			a := &t.Ledger.Accounts[i]
			if a.Newest() == nil || Protective(a.Newest()) {
				continue
			}
			old := a.LastProtecting()
			if a.Plans, a.Reserved = nil, false; old != nil && old.End() > p.Now.Minute() {
				a.Plans = []*protocol.Plan{new(*old)}
				a.Plans[0].Version = a.Held
			}
		}
	}
	p.Asks, p.Limits = nil, slices.DeleteFunc(slices.Clone(p.Limits), func(l Limit) bool { return l.Only == nil })
	r := newProtectingRound(p, p.Section.Outlook(), protect.Length)
	defer r.close()
	const minutes = float32(forecast.BlockMinutes)
	all := map[int][]forecast.Withheld{}
	for position := range p.Section.Len() {
		if !p.protects(position, span) {
			continue
		}
		st := r.protectedSite(position)
		if st == nil {
			continue
		}
		st.MostCold = protect.ColdShare(1, 1)
		st.awaitEvents()
		// As in a look, turns are replaced only by better ones.
		ideal := st.Follow()
		if following := ideal; st.Gain(following, nil) >= 1 {
			if ideal = st.Plan(following); st.Gain(following, ideal) < 1 {
				ideal = following
			}
		}
		// Until turns begin, the simulation differs from the forecast only by the rooms' present warmth and by chance.
		first := 0
		for first < len(st.Steps) && !ideal.Held.Has(first) {
			first++
		}
		for from := span.From; from < span.Until; from += forecast.BlockMinutes {
			var usual, withheld float32
			for m := from; m < from+forecast.BlockMinutes; m++ {
				k := max(st.stepAfter(m+1)-1, 0)
				if usual += st.Baseline[k] - st.Other[k]; k >= first {
					withheld += st.Baseline[k] - ideal.Load[k]
				}
			}
			all[position] = append(all[position], forecast.Withheld{Watts: measure.Watts(withheld / minutes), Of: measure.Watts(usual / minutes)})
		}
	}
	return all
}
