package owner

import (
	"cmp"
	"fmt"
	"slices"

	"northmere.example/rebound/internal/decide/planner"
	"northmere.example/rebound/internal/model/budget"
	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/model/protection"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// budgetLimits returns the limits on the section's whole load. Homes are held for them only while some order protects all of its feeder.
func (s *section) budgetLimits(budgets []budget.Budget, orders []protection.Order) (limits []planner.Limit) {
	for _, b := range budgets {
		bound := b.On(s.stored().Feeder)
		if bound == nil {
			continue
		}
		limits = append(limits, planner.Limit{Watts: bound, Yields: true})
		partial := slices.ContainsFunc(b.Shares, func(share budget.Share) bool { return share.Partial && share.Feeder == s.stored().Feeder })
		var spans []commitment.Span
		for i := range orders {
			leftOut := func(t int32) bool {
				row := s.owner.state.Transformers[t].Transformer
				if partial {
					row.ID = "" // to name each of these says nothing of the rest
				}
				return !orders[i].Scope.Covers(&row)
			}
			if !slices.ContainsFunc(s.members, leftOut) {
				spans = append(spans, orders[i].Span())
			}
		}
		for _, span := range joined(spans) { // or each order would have a copy of every other's steps
			limits = append(limits, planner.HoldingSection(bound, span))
		}
	}
	return limits
}

// joined sorts some spans, and makes one of any that overlap.
func joined(spans []commitment.Span) (apart []commitment.Span) {
	slices.SortFunc(spans, func(a, b commitment.Span) int { return cmp.Compare(a.From, b.From) })
	for _, span := range spans {
		if last := len(apart) - 1; last >= 0 && span.From < apart[last].Until {
			apart[last].Until = max(apart[last].Until, span.Until)
		} else {
			apart = append(apart, span)
		}
	}
	return apart
}

// NeedsQuery asks what some sections need of their budgets.
type NeedsQuery struct {
	Feeders []string
	// Supposed, if not nil, is an order that is taken to have been given.
	Supposed *protection.Order `json:",omitempty"`
}

// AddNeeds enters what a shard has answered to a NeedsQuery, if anything.
func (r *Reply) AddNeeds(into map[budget.Section]*budget.Need, from grid.Shard) {
	for i := 0; r.View != nil && i < len(r.View.Needs); i++ {
		into[budget.Section{Feeder: r.View.Needs[i].Feeder, Shard: from}] = &r.View.Needs[i]
	}
}

func (o *Owner) needs(r *Request) *job {
	q := r.Query.Needs
	return bySection(o, r,
		func(s *section, errand *Errand, need *budget.Need) (work, then func()) {
			if !slices.Contains(q.Feeders, s.stored().Feeder) {
				return nil, nil
			}
			return s.need(errand, q.Supposed, need), func() {}
		},
		func(needs []budget.Need) *View {
			return &View{Needs: slices.DeleteFunc(needs, func(n budget.Need) bool { return n.Feeder == "" })}
		})
}

func (s *section) need(errand *Errand, supposed *protection.Order, into *budget.Need) (work func()) {
	o, problem := s.owner, s.protectingProblem(errand, nil)
	if supposed != nil {
		problem.Limits = append(s.limitsOf(supposed), planner.HoldingSection(protocol.Schedule{{Watts: budget.Ample}}, supposed.Span()))
	} else if o.timeInDoubt() || !o.elapsed(o.started, firstHearing) {
		return nil
	}
	said := budget.Need{Section: budget.Section{Feeder: s.stored().Feeder}}
	// Plans that are still on their way to the log may have been made for an earlier share.
	if !s.replanning.open() && !s.offering.open() && !s.booking && o.state.ReservedFor(s.index) == 0 {
		said.Version = uint64(o.state.SettingsVersion)
	}
	for _, e := range o.state.Events {
		if until := max(e.End+commitment.Rebound, e.PlansEnd); until > o.now.Minute() && e.Stage != shard.Refused && e.End > e.Start && e.Commitment(s.index) != nil {
			said.Promised = said.Promised.With(grid.Span{From: e.Start - commitment.Preheat, Until: until})
		}
	}
	if i := slices.IndexFunc(o.state.Budgets, func(b budget.Budget) bool { return b.Key.Feeder == said.Feeder }); i >= 0 {
		rated := o.state.Budgets[i].On(said.Feeder)
		said.Rated = budget.NewProfile(o.now.Minute())
		for n := range said.Rated.Watts {
			said.Rated.Watts[n] = rated.At(said.Rated.Start(n))
		}
	}
	return func() {
		if need, found := planner.Need(problem); found {
			said.Wanted, said.Flexible, said.Booked = need.Wanted, need.Flexible, need.Booked
			*into = said
		}
	}
}

// FeederAlarms implements views.Owner.
func (v viewed) FeederAlarms() []schema.Alarm {
	alarms := v.newPeakAlarms()
	for _, s := range v.sections {
		p := s.protection.feeder
		limited := slices.ContainsFunc(s.protectingLimits(), func(l planner.Limit) bool { return l.Only == nil && l.Holds && l.Watts.End() > v.now.Minute() })
		if feeder := s.stored().Feeder; limited && p.ProtectedMinutes > 0 {
			alarms = append(alarms, schema.Alarm{
				ID: "beyond_feeder_limit:" + feeder, Code: "beyond_feeder_limit", Severity: schema.Warning, Feeder: feeder,
				Message: fmt.Sprintf("Protection cannot keep the feeder under its rating, or its share of a limit, and keep its homes warm. It is expected to pass that for %s in the next nine hours, and to reach %.0f kW. An event can cut deeper.",
					schema.Count(int(p.ProtectedMinutes), "minute"), p.ProtectedPeak),
			})
		}
	}
	return alarms
}
