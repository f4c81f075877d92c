package settle

import (
	"slices"

	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// Some kWh depend on a fact that no report can give. They are not guessed. A row and a report leave them out, and say how many
// they are, and an operator's ruling then says what share of them is paid. Archives keep both figures, so a ruling may come at any time.

// leastHeld is the fewest kWh for which a row is held. Less rounds to no watt-hour.
const leastHeld = 0.0005

// doubted is the minutes of an event's cut for which nothing shows that a device's stand-in plan was followed.
type doubted struct {
	event protocol.EventID
	commitment.Span
	// inDepth says that some cut was made in them, and that the rooms may yet bear out how deep.
	inDepth bool
}

// doubt takes note of a minute's sum, if that is in doubt.
func (p *poster) doubt(event protocol.EventID, m protocol.Minute, sum *totals) {
	switch i := slices.IndexFunc(p.doubted, func(d doubted) bool { return d.event == event && d.Has(m) }); {
	case i < 0:
	case p.doubted[i].inDepth:
		p.entry.row(event).unsized.claimed += float32(sum.reduction())
	default:
		sum.held, sum.unconfirmed = sum.reduction(), 0
	}
}

// stake returns a row's doubt, if any, and the kWh that its figure falls and rises by with the two answers.
func (r *row) stake(a *account) (doubt schema.Doubt, less, more float64) {
	switch {
	case !a.Holds:
	case a.mistimed():
		return schema.DoubtWrongTime, float64(r.held) / perKWh, 0
	case r.presumed:
		return schema.DoubtLostPlans, float64(r.baseline-r.actual-r.elsewhere) / perKWh, 0
	case r.held != 0:
		return schema.DoubtLostPlans, float64(r.held) / perKWh, 0
	case r.twinned && r.echoes > 1:
		return schema.DoubtTwinMeters, 0, float64(r.baseline-r.actual-r.elsewhere) * float64(r.echoes-1) / perKWh
	case r.fuelInDoubt:
		return schema.DoubtDualFuel, float64(r.baseline-r.actual-r.elsewhere) / perKWh, 0
	}
	return "", 0, 0
}

// doubtApart returns the doubt for which some of a home's figure is set apart, if any. That is the first of schema.Questions that it has.
func doubtApart(parts []Part) schema.Doubt {
	for _, q := range schema.Questions {
		if slices.ContainsFunc(parts, func(p Part) bool { return p.apart(q.Doubt) != 0 }) {
			return q.Doubt
		}
	}
	return ""
}

// apart returns the kWh of a part's figure that are set apart for a doubt.
func (p *Part) apart(doubt schema.Doubt) float64 {
	if p.Terms == nil || !p.Terms.Apart || p.Terms.Doubt != doubt {
		return 0
	}
	return p.Terms.Less
}

// holdApart holds what a home's figure has set apart, in a row that has been credited without it.
func holdApart(home *schema.Settlement, f *figure, doubt schema.Doubt) {
	kWh := f.held
	if !f.chose {
		kWh *= f.heldShare
	}
	if f.gave && kWh >= leastHeld {
		home.HeldFor, home.HeldKWh = doubt, kWh
	}
}

// hold leaves out of a home's row what is in doubt, given its parts. A row has one doubt at most, which is the first of schema.Questions.
func hold(home *schema.Settlement, parts []Part) {
	for _, q := range schema.Questions {
		if !slices.ContainsFunc(parts, func(p Part) bool { return p.Terms != nil && p.Terms.Doubt == q.Doubt }) {
			continue
		}
		creditIf := func(change func(*Terms) float64) float64 {
			changed := slices.Clone(parts)
			for i := range changed {
				if t := changed[i].Terms; t != nil && t.Doubt == q.Doubt {
					changed[i].ReductionKWh += change(t)
				}
			}
			f := figureOf(changed)
			return f.credit()
		}
		booked := creditIf(func(*Terms) float64 { return 0 })
		no, yes := creditIf(func(t *Terms) float64 { return -t.Less }), creditIf(func(t *Terms) float64 { return t.More })
		if yes-no < leastHeld {
			continue
		}
		home.ReductionKWh, home.ActualKWh = home.ReductionKWh+no-booked, home.ActualKWh+booked-no
		home.HeldFor, home.HeldKWh = q.Doubt, yes-no
		return
	}
}

// Payable returns what a held row gets of a share of its held kWh. Nobody is paid for more than the baseline that the row would then have.
func Payable(row *schema.Settlement, share float64) float64 {
	if row.HeldFor == schema.DoubtTwinMeters {
		return share * row.HeldKWh
	}
	return min(share*row.HeldKWh, max(row.HeldKWh, row.ActualKWh))
}

// Release gives a held row a share of what was held, by an operator's answer.
func Release(row *schema.Settlement, answer schema.Answer, share float64) {
	paid := Payable(row, share)
	if row.HeldFor == schema.DoubtTwinMeters {
		row.BaselineKWh += paid
	} else {
		row.ActualKWh -= paid
		row.ReboundKWh -= min(max(row.ReboundKWh, 0), row.HeldKWh-paid) // the total that the device reported stays as it is
	}
	row.ReductionKWh, row.HeldFor, row.HeldKWh, row.Ruling = row.ReductionKWh+paid, "", 0, answer
}

// ReleaseReport is Release for a whole report, by a ruling on whether its cut was made.
func ReleaseReport(r *schema.Reduction, share float64) {
	r.Points, r.Parts = slices.Clone(r.Points), slices.Clone(r.Parts)
	for i := range r.Points {
		p := &r.Points[i]
		p.ReductionKW, p.ActualKW, p.HeldKW = p.ReductionKW+share*p.HeldKW, p.ActualKW-share*p.HeldKW, 0
	}
	for i := range r.Parts {
		p := &r.Parts[i]
		p.MeanKW, p.HeldKW = p.MeanKW+share*p.HeldKW, 0
	}
	r.ReboundKWh -= min(max(r.ReboundKWh, 0), (1-share)*r.HeldKWh)
	r.MeanKW, r.CutKWh, r.HeldKW, r.HeldKWh = r.MeanKW+share*r.HeldKW, r.CutKWh+share*r.HeldKWh, 0, 0
	r.FirmKW = firm(r)
}
