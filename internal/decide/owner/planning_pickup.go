package owner

import (
	"cmp"
	"math"
	"slices"

	"northmere.example/rebound/internal/decide/planner"
	"northmere.example/rebound/internal/model/protection"
	"northmere.example/rebound/schema"
)

// PickupQuery asks what the transformers in an order's scope will draw when their power returns.
type PickupQuery struct {
	Order protection.Order
	planner.Outage
	// Limit is how many to list.
	Limit int
}

func (o *Owner) foreseePickup(r *Request) *job {
	q := r.Query.Pickup
	return bySection(o, r, q.begin, func(parts []schema.PickupForecast) *View { return &View{Pickup: q.Sum(parts)} })
}

func (q *PickupQuery) begin(s *section, errand *Errand, into *schema.PickupForecast) (work, then func()) {
	limits, feeder := s.limitsOf(&q.Order), s.stored().Feeder
	if limits == nil {
		return nil, nil
	}
	problem := s.protectingProblem(errand, nil)
	var sum *schema.PickupForecast
	return func() {
		var parts []schema.PickupForecast
		for _, r := range planner.ForeseeReturn(problem, limits[0].Only, q.Outage) {
			parts = append(parts, q.describe(&r, feeder))
		}
		sum = q.Sum(parts)
		sum.ByFeeder = map[string][]float64{}
		for _, step := range sum.Load {
			sum.ByFeeder[feeder] = append(sum.ByFeeder[feeder], step.LoadKW)
		}
	}, func() { *into = *sum }
}

func (q *PickupQuery) describe(r *planner.Return, feeder string) schema.PickupForecast {
	one := schema.PickupForecast{Transformers: 1, Load: q.steps()}
	for i := range one.Load {
		step := &one.Load[i]
		step.LoadKW, step.UncontrolledKW, step.UsualKW = float64(r.Load[i]), float64(r.Uncontrolled[i]), float64(r.Usual[i])
	}
	if findPeaks(&one); r.Lost == 0 {
		return one
	}
	one.Out, one.OutSince, one.Devices, one.TakingTurns = 1, r.Lost.Start().Time(), r.Devices, r.TakingTurns
	if one.PeakKW > r.Limit.KW() {
		one.OverLimit = 1
	}
	one.List = []schema.TransformerPickup{{
		Transformer: r.ID, Feeder: feeder, OutSince: one.OutSince, LimitKW: r.Limit.KW(), PeakKW: one.PeakKW, PeakAt: one.PeakAt, UncontrolledPeakKW: one.UncontrolledPeakKW,
	}}
	return one
}

func (q *PickupQuery) steps() []schema.PickupStep {
	steps := make([]schema.PickupStep, planner.ReturnSteps)
	for i := range steps {
		steps[i].From = q.Step(i).Start().Time()
	}
	return steps
}

// Sum adds up the parts of an answer.
func (q *PickupQuery) Sum(parts []schema.PickupForecast) *schema.PickupForecast {
	sum := &schema.PickupForecast{At: q.Back.Start().Time(), Load: q.steps(), List: []schema.TransformerPickup{}}
	for i := range parts {
		p := &parts[i]
		sum.Transformers, sum.Out, sum.OverLimit = sum.Transformers+p.Transformers, sum.Out+p.Out, sum.OverLimit+p.OverLimit
		sum.Devices, sum.TakingTurns, sum.List = sum.Devices+p.Devices, sum.TakingTurns+p.TakingTurns, append(sum.List, p.List...)
		if p.Out > 0 && (sum.OutSince.IsZero() || p.OutSince.Before(sum.OutSince)) {
			sum.OutSince = p.OutSince
		}
		for feeder, loads := range p.ByFeeder {
			addLoads(sum, feeder, loads)
		}
		for k, more := range p.Load {
			step := &sum.Load[k]
			step.LoadKW, step.UncontrolledKW, step.UsualKW = step.LoadKW+more.LoadKW, step.UncontrolledKW+more.UncontrolledKW, step.UsualKW+more.UsualKW
		}
	}
	slices.SortFunc(sum.List, func(a, b schema.TransformerPickup) int {
		return cmp.Or(cmp.Compare(b.PeakKW*a.LimitKW, a.PeakKW*b.LimitKW), cmp.Compare(a.Transformer, b.Transformer))
	})
	sum.List = sum.List[:min(len(sum.List), q.Limit)]
	findPeaks(sum)
	return sum
}

func addLoads(sum *schema.PickupForecast, feeder string, loads []float64) {
	if sum.ByFeeder == nil {
		sum.ByFeeder = map[string][]float64{}
	}
	total := make([]float64, len(loads))
	copy(total, sum.ByFeeder[feeder])
	for k, kW := range loads {
		total[k] = math.Round(10*(total[k]+kW)) / 10
	}
	sum.ByFeeder[feeder] = total
}

// findPeaks rounds a forecast's loads, and notes the highest.
func findPeaks(f *schema.PickupForecast) {
	for i := range f.Load {
		step := &f.Load[i]
		for _, kW := range [...]*float64{&step.LoadKW, &step.UncontrolledKW, &step.UsualKW} {
			*kW = math.Round(10**kW) / 10
		}
		if f.UncontrolledPeakKW = max(f.UncontrolledPeakKW, step.UncontrolledKW); i == 0 || step.LoadKW > f.PeakKW {
			f.PeakKW, f.PeakAt = step.LoadKW, step.From
		}
	}
}
