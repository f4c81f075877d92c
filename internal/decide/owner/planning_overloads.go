package owner

import (
	"math"
	"slices"

	"northmere.example/rebound/internal/decide/planner"
	"northmere.example/rebound/internal/model/budget"
	"northmere.example/rebound/internal/model/protection"
	"northmere.example/rebound/schema"
)

// OverloadQuery asks what an order would do for the transformers in its scope.
type OverloadQuery struct {
	Order protection.Order
	// Budget is this shard's part of the order's own, if it has a limit.
	Budget budget.Budget
	// Limit is how many to list.
	Limit int
	// Kept asks for a prompt answer, from what has been worked out before. The order must be a standing one for whole feeders, with no limit.
	Kept bool `json:",omitempty"`
}

// SectionLoad is the whole load of a section that has a limit, with no protection and with it.
type SectionLoad struct {
	Feeder           string
	Usual, Protected budget.Profile
}

func (o *Owner) foresee(r *Request) *job {
	q := r.Query.Overloads
	var loads []SectionLoad
	return bySection(o, r,
		func(s *section, errand *Errand, part *schema.Overloads) (work, then func()) {
			return s.foresee(errand, q, part, &loads)
		},
		func(parts []schema.Overloads) *View {
			return &View{Overloads: SumOverloads(parts, q.Limit), Loads: loads}
		})
}

// bySection answers a query with an errand for each section, and books nothing.
func bySection[Part any](o *Owner, r *Request, begin func(*section, *Errand, *Part) (work, then func()), sum func([]Part) *View) *job {
	sections := slices.Clone(o.sections)
	j, parts := &job{id: r.ID}, make([]Part, len(sections))
	j.step = func() (bool, *Reply) {
		if i := len(j.errands); i < len(sections) {
			j.errands = append(j.errands, sections[i].start(Preview, &Errand{begin: func(errand *Errand) (work, then func()) {
				return begin(sections[i], errand, &parts[i])
			}}))
			return true, nil
		}
		if slices.ContainsFunc(j.errands, (*Errand).open) {
			return false, nil
		}
		return false, &Reply{View: sum(parts)}
	}
	return j
}

// SumOverloads adds up the parts of an answer, and lists so many of their worst transformers.
func SumOverloads(parts []schema.Overloads, limit int) *schema.Overloads {
	sum := &schema.Overloads{List: []schema.Overload{}}
	for i := range parts {
		sum.Add(parts[i].OverloadTotals)
		if sum.Pending += parts[i].Pending; sum.AsOf.IsZero() || !parts[i].AsOf.IsZero() && parts[i].AsOf.Before(sum.AsOf) {
			sum.AsOf = parts[i].AsOf
		}
		sum.List = append(sum.List, parts[i].List...)
	}
	slices.SortFunc(sum.List, schema.CompareOverloads)
	sum.List = sum.List[:min(len(sum.List), limit)]
	return sum
}

func (s *section) foresee(errand *Errand, q *OverloadQuery, into *schema.Overloads, loads *[]SectionLoad) (work, then func()) {
	o, limits, name := s.owner, s.limitsOf(&q.Order), s.stored().Feeder
	if limits == nil {
		return nil, nil
	}
	limits = append(limits, s.budgetLimits(append(slices.Clip(o.state.Budgets), q.Budget), []protection.Order{q.Order})...)
	rows, orders := make([]schema.Overload, len(s.members)), make([][]protection.Order, len(s.members))
	silent := make([]int, len(s.members))
	for position, index := range s.members {
		t := o.state.Transformers[index]
		silent[position] = o.countHomes(index, o.silent)
		rows[position] = schema.Overload{
			Transformer: t.ID, Feeder: t.Feeder, Homes: o.transformers[index].enrolled, LimitKW: t.Limit.KW(),
		}
		orders[position] = slices.DeleteFunc(slices.Clone(o.state.Protections), func(order protection.Order) bool { return !order.Scope.Covers(&t.Transformer) })
	}
	problem := s.protectingProblem(errand, s.admitted(0))
	var prospects []planner.Prospect
	var feeder planner.FeederProspect
	return func() { prospects, feeder = planner.Foresee(problem, limits...) }, func() {
		if len(feeder.Usual.Watts) > 0 {
			*loads = append(*loads, SectionLoad{name, feeder.Usual, feeder.Protected})
		}
		for _, p := range prospects {
			row := rows[p.Transformer]
			row.Protected = slices.ContainsFunc(orders[p.Transformer], func(order protection.Order) bool { return order.Span().Has(p.PeakAt) })
			addProspect(into, row, p, silent[p.Transformer])
		}
	}
}

func addProspect(into *schema.Overloads, row schema.Overload, p planner.Prospect, silentHomes int) {
	rounded := func(x float32, per float64) float64 { return math.Round(per*float64(x)) / per }
	row.Chance, row.MeanKW, row.PeakKW, row.PeakAt = rounded(p.Chance, 100), rounded(p.Mean, 10), rounded(p.Peak, 10), p.PeakAt.Start().Time()
	row.OverMin, row.ProtectedOverMin, row.HeldHomes = rounded(p.Minutes, 10), rounded(min(p.Protected, p.Minutes), 10), p.HeldHomes
	if row.Chance > 0 {
		row.From, row.Until = p.From.Start().Time(), p.Until.Start().Time()
	}
	row.Remedy = remedyOf(p, silentHomes > 0 && 4*silentHomes >= row.Homes)
	one := schema.OverloadTotals{Transformers: 1, Homes: row.Homes, OverMin: row.OverMin, ProtectedOverMin: row.ProtectedOverMin, TakingTurns: min(1, p.HeldHomes), HeldHomes: p.HeldHomes}
	if p.Chance > 0.5 {
		if one.Likely = 1; row.Remedy == schema.RemedySaved {
			one.Saved = 1
		}
	}
	if into.Add(one); one.Likely+one.TakingTurns > 0 {
		into.List = append(into.List, row)
	}
}

// remedyOf judges protection by the time over the limit that it leaves, and not only by the share that it removes. See journal/what-protection-leaves.md.
func remedyOf(p planner.Prospect, silent bool) schema.Remedy {
	// In minutes. Less than half a step over the limit is more likely none.
	const negligible, slight, bearable = 7.5, 30, 60
	const eased = 0.75
	switch {
	case p.Unavoidable < negligible && p.Protected < min(max(negligible, p.Minutes/2), slight):
		return schema.RemedySaved
	case p.Protected <= min(eased*p.Minutes, bearable):
		return schema.RemedyEased
	case p.Outside >= negligible && p.Protected-p.Outside <= bearable:
		return schema.RemedyOutside
	case silent:
		return schema.RemedyUnknown
	}
	return schema.RemedyBeyond
}
