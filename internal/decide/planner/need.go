package planner

import (
	"cmp"
	"slices"

	"northmere.example/rebound/internal/decide/planner/protect"
	"northmere.example/rebound/internal/model/budget"
	"northmere.example/rebound/protocol"
)

// Need returns what a section wants of its budgets in the next day, what its turns could give, and what the plans that it holds would draw. It reports false if there is no forecast.
func Need(p Problem) (budget.Need, bool) {
	outlook := p.Section.Outlook()
	r := newRoundOver(Foresight, p.with(nil), cmp.Or(outlook.IfColder, outlook))
	defer r.close()
	r.First = true
	pool, wanted, flexible, booked, found := protect.NewPool(r.Series), r.Series(), r.Series(), r.Series(), false
	for position := range r.section.Len() {
		st := r.protectedSite(position)
		if st == nil {
			continue
		}
		pool.Add(&st.Street)
		var heard, devices float32
		for _, d := range st.site.view.devices {
			if devices++; !d.Silent {
				heard++
			}
		}
		// Silent homes give what their plans say, and no more.
		heard, following := heard/max(devices, 1), st.Follow()
		for k, step := range r.Steps {
			wanted[k] += max(following.Load[k], heard*st.Baseline[k]+(1-heard)*following.Load[k])
			if booked[k] += following.Load[k]; p.limitOn(-1, step.Middle()) != protocol.Free {
				flexible[k] += heard * st.Flexible(k)
			}
		}
		found = true
	}
	for k := range r.Steps {
		usual, narrow := pool.Margins(k)
		wanted[k], booked[k] = wanted[k]+usual, booked[k]+narrow
	}
	need := budget.Need{Wanted: r.profile(wanted), Flexible: r.profile(flexible), Booked: r.profile(booked)}
	// Later days are shared by their peaks, and no plan reaches them.
	later, peak := budget.Quarters-1, slices.Index(need.Wanted.Watts, slices.Max(need.Wanted.Watts))
	need.Wanted.Watts[later], need.Flexible.Watts[later], need.Booked.Watts[later] = need.Wanted.Watts[peak], need.Flexible.Watts[peak], 0
	return need, found
}

// profile returns kW by step as watts by quarter hour.
func (r *round) profile(kW []float32) budget.Profile {
	p, k := budget.NewProfile(r.now.Minute()), 0
	for i := range p.Watts {
		for k+1 < len(r.Steps) && r.Steps[k].Until <= p.Start(i)+budget.Quarter/2 {
			k++
		}
		p.Watts[i] = protocol.WattsOf(float64(kW[k]))
	}
	return p
}
