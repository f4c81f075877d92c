package planner

import (
	"slices"

	"northmere.example/rebound/internal/decide/planner/allocate"
	"northmere.example/rebound/internal/decide/planner/measure"
	"northmere.example/rebound/internal/decide/planner/protect"
	"northmere.example/rebound/protocol"
)

// Foresight is how far ahead Foresee looks.
const Foresight = protocol.Horizon

// Prospect is what is expected of one transformer, with no protection and with it.
type Prospect struct {
	protect.Prospect
	Transformer int
	// Protected is its minutes over the limit with protection, and Unavoidable those of them in which it is not kept on purpose.
	Protected, Unavoidable float32
	HeldHomes              int
}

// Foresee previews a limit that Holds, in place of the problem's own, for each transformer that it bounds and that has a forecast.
// Beside it may go a limit on the whole section.
func Foresee(p Problem, limits ...Limit) (prospects []Prospect, feeder FeederProspect) {
	p.Limits = limits
	r := newProtectingRound(p, p.Section.Outlook(), Foresight+protect.Leaving)
	defer r.close()
	var homes, strained int
	foresee := func(position int, mostCold float32) (_ Prospect, found bool) {
		st, until := r.protectedSite(position), p.Now.Minute()+Foresight
		if st == nil {
			return Prospect{}, false
		}
		st.MostCold, st.Covers = mostCold, measure.Hours(Foresight)
		prospect, ideal := Prospect{Prospect: st.Unprotected(until), Transformer: position}, st.Plan(st.Follow())
		prospect.Protected, prospect.Unavoidable = st.Minutes(ideal, until)
		st.expect(ideal)
		held := make([]bool, st.Homes)
		for i := range st.Units {
			if u := &st.Units[i]; u.Movable && !held[u.Home] && slices.ContainsFunc(u.Ideal.Caps, capped) {
				held[u.Home], prospect.HeldHomes = true, prospect.HeldHomes+1
			}
		}
		if homes += st.Homes; ideal.Strained {
			strained += st.Homes
		}
		return prospect, true
	}
	for _, position := range limits[0].Only {
		if prospect, found := foresee(position, protect.ColdShare(1, 1)); found {
			prospects = append(prospects, prospect)
		}
	}
	mostCold := protect.ColdShare(homes, strained)
	for i, prospect := range prospects {
		if prospect.Unavoidable > 0 && mostCold > protect.ColdShare(1, 1) {
			prospects[i], _ = foresee(prospect.Transformer, mostCold)
		}
	}
	return prospects, r.feederProspect(p.Now.Minute() + Foresight)
}

func capped(limit float32) bool { return limit != allocate.Free }
