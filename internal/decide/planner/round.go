package planner

import (
	"cmp"
	"math"
	"slices"
	"sync"

	"northmere.example/rebound/internal/decide/forecast"
	"northmere.example/rebound/internal/decide/planner/allocate"
	"northmere.example/rebound/internal/decide/planner/compile"
	"northmere.example/rebound/internal/decide/planner/constraint"
	"northmere.example/rebound/internal/decide/planner/measure"
	"northmere.example/rebound/internal/decide/planner/resource"
	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/protocol"
)

// round is one pass of planning over some or all of a section's transformers.
type round struct {
	sharing *sharing // nil unless it protects a section that has a limit
	// events has the orders that a protecting round works beside.
	events []Order
	// freeSite, in a protecting round, frees the series of the site that was last loaded.
	freeSite func()
	allocate.Section
	now     protocol.Instant
	section Section
	orders  []Order
	problem Problem
	// marks has each order's member of an allocate.Orders. Limited means that some home's programme keeps it out of some of them.
	marks   []allocate.Orders
	limited bool
	// sites has an entry for each of Sites.
	sites []site
	times resource.Times
	// overriding is as constraint.Frame.Overriding gives it.
	overriding []float32
	draft      ledger.Draft
	// wary means that the round counts on no plan that has long gone unanswered. One that makes plans cannot be: the ledger charges for those.
	wary      bool
	returning returning
	// rough means that only its sample has been sized.
	rough bool
	// unlimited is what Recovery would be with no limit on the section.
	unlimited []float32
}

// Rounds are pooled because one holds megabytes, and a server has many sections but plans only a few at a time.
var rounds = sync.Pool{New: func() any { return new(round) }}

// newRound returns a round that can make plans, and so looks no further than a plan may last.
func newRound(p Problem, forecast *forecast.Outlook) *round {
	return newRoundOver(constraint.PlanLength, p, forecast)
}

// newRoundOver returns a round that looks up to the given time beyond the preheating of its first cut.
func newRoundOver(length protocol.Minute, p Problem, forecast *forecast.Outlook) *round {
	r, now, orders := rounds.Get().(*round), p.Now, p.Asks
	*r = round{Section: r.Reuse(), now: now, section: p.Section, problem: p, orders: orders, sites: r.sites[:0], draft: r.draft}
	r.Simulating = p.Section.Simulating
	asks := make([]constraint.Ask, len(orders))
	for i := range orders {
		if !orders[i].apart {
			asks[i] = constraint.Ask{Span: orders[i].cut(), WarmFrom: orders[i].warmFrom(), Warmed: orders[i].Warmed, Changes: []protocol.Minute{orders[i].Earlier.End()}}
			for _, step := range orders[i].Shape {
				asks[i].Changes = append(asks[i].Changes, step.From)
			}
			// A step counts what is promised in its first minute, so no promise may rise within one.
			for j, step := range orders[i].Earlier {
				if j > 0 && step.Watts > orders[i].Earlier[j-1].Watts {
					asks[i].Changes = append(asks[i].Changes, step.From)
				}
			}
		}
	}
	if p.Recovery.From != 0 {
		cut := p.Recovery.cut()
		asks = append(asks, constraint.Ask{Span: cut, WarmFrom: commitment.Claim(cut).From})
	}
	r.Open(now.Minute(), length, asks, forecast)
	r.times = resource.Times{Middles: make([]protocol.Minute, len(r.Steps)), Hours: r.Series(), Series: r.Series}
	for k := range r.Steps {
		step := &r.Steps[k]
		r.times.Middles[k], r.times.Hours[k] = r.SameTime(step.Middle()), step.Hours
		if k == 0 || step.From < r.CutEnd() {
			r.times.After = min(k+1, len(r.Steps)-1)
		}
	}
	r.sumAsks()
	r.markOrders()
	return r
}

// sumAsks works out what the orders want, and have been promised, in each step.
func (r *round) sumAsks() {
	for k := range r.Steps {
		step := &r.Steps[k]
		step.Ask, step.Promised, step.Anyway = 0, 0, 0
		for i := range r.orders {
			if o := &r.orders[i]; step.Cutting && o.cut().Has(step.From) {
				step.Ask += measure.KW(o.wantedAt(step.From)) / r.Sure(k)
				step.Promised += measure.KW(o.PromisedAt(step.From)) / r.Sure(k)
			}
		}
	}
}

func (r *round) close() {
	if r.problem.work != nil {
		r.problem.work.Add(Work{Simulations: r.Simulations, Steps: r.UnitSteps})
	}
	r.problem, r.section, r.Simulating, r.Outlook = Problem{}, nil, nil, nil // or the pool would keep a snapshot
	rounds.Put(r)
}

// add brings the transformer at a position into the round, if there is a forecast for it.
func (r *round) add(position int) {
	if r.overriding == nil {
		r.overriding = r.Overriding()
	}
	n := len(r.sites)
	r.sites, r.Sites = slices.Grow(r.sites, 1)[:n+1], slices.Grow(r.Sites, 1)[:n+1]
	for i := n; i >= 0 && r.sites[i].Site != &r.Sites[i]; i-- {
		r.sites[i].Site = &r.Sites[i]
	}
	if !r.load(&r.sites[n], position) {
		r.sites, r.Sites = r.sites[:n], r.Sites[:n]
	}
}

// addAll makes this a whole round.
func (r *round) addAll() {
	r.SetRise()
	r.Guide.Rise, r.Feeder.Baseline, r.Feeder.Lift = r.Rise, r.Series(), r.Series()
	r.Feeder.Peak, r.Feeder.Risen, r.Feeder.Beyond = r.Series(), r.Series(), r.Series()
	for position := range r.section.Len() {
		r.add(position)
	}
	for i := range r.Sites {
		r.Feeder.Add(&r.Sites[i].Transformer, r.Sites[i].Homes)
	}
	r.Guide.Homes = r.Feeder.Homes
	r.cutBeyondProtection()
	r.leaveToThoseWhoWait()
	r.findScopes()
	r.leaveOutOthers()
	r.SpareSmallAsk(r.deepestAsk())
	r.WeighErrors(r.pool)
	r.unlimited, r.Recovery, r.Ceiling = r.Feeder.Ceiling(&r.Frame, r.ceilingPct), r.Series(), r.Series()
	for k := range r.Steps {
		r.Recovery[k] = min(r.unlimited[k], r.sectionLimit(k))
		r.Feeder.Lift[k] = min(r.Feeder.Lift[k], r.sectionLimit(k)-r.Recovery[k])
		r.Feeder.Beyond[k] = min(r.Feeder.Beyond[k], r.sectionLimit(k)-r.Recovery[k])
	}
	copy(r.Ceiling, r.Recovery)
	r.freePreheated()
}

// pool returns the homes of the smallest event that cuts in step k.
func (r *round) pool(k int) int {
	homes := math.MaxInt32
	for i := range r.orders {
		if o := &r.orders[i]; o.cut().Has(r.Steps[k].From) {
			homes = min(homes, o.Pool)
		}
	}
	return homes
}

// deepestAsk returns the most kW that the orders want at once, in cuts past or to come. A shed wants all there is.
func (r *round) deepestAsk() (deepest float32) {
	for i := range r.orders {
		if o := &r.orders[i]; o.Shed && !o.apart {
			return math.MaxFloat32
		}
		deepest = max(deepest, measure.KW(r.orders[i].aimed()))
	}
	for k := range r.Steps {
		deepest = max(deepest, r.Steps[k].Ask, r.Steps[k].Promised)
	}
	return deepest
}

// simulate runs the round with overrides at their likeliest rate.
func (r *round) simulate(mode allocate.Mode) { r.Simulate(mode, r.Overrides.Rate) }

// ceilingPct returns the ceiling in force in a minute: the lowest of the events that are recovering, or else that of the one
// which ended last. A shed has a say only where no event has ended.
func (r *round) ceilingPct(m protocol.Minute) int32 {
	var binding *Order
	// Until its recovery is over, an event counts as having only just ended.
	ended := func(o *Order) protocol.Minute { return min(m, o.End+commitment.Recovery) }
	pct := func(o *Order) int32 { return cmp.Or(o.CeilingPct, 100) }
	for i := range r.orders {
		switch o := &r.orders[i]; {
		case o.End <= o.Start || o.End > m || o.apart:
		case binding == nil || binding.Shed && !o.Shed:
			binding = o
		case o.Shed == binding.Shed && (ended(o) > ended(binding) || ended(o) == ended(binding) && pct(o) < pct(binding)):
			binding = o
		}
	}
	if left := r.problem.Recovery; left.From != 0 && left.From <= m {
		end := min(m, left.From+commitment.Recovery)
		if binding == nil || binding.Shed || end > ended(binding) || end == ended(binding) && left.CeilingPct < pct(binding) {
			return left.CeilingPct
		}
	}
	if binding == nil {
		return 100
	}
	return pct(binding)
}

// booksItsPlans is false for a round that only works out a figure. An extension's plans are made afterwards, by a replan.
func (r *round) booksItsPlans() bool {
	return !r.wary && !slices.ContainsFunc(r.orders, func(o Order) bool { return o.proposed && len(o.Earlier) > 0 })
}

// expected returns the plan that a device is taken to follow, or nil if none is in force.
func (r *round) expected(d *Device, account *ledger.Account) *protocol.Plan {
	if d.pickingUp(account, r.now.Minute()) {
		return account.Following(account.Plans[0], r.now.Minute())
	}
	if !r.wary || !d.Unanswering {
		return compile.Expected(account, r.now.Minute())
	}
	if plan := account.Acknowledged(); plan != nil && plan.End() > r.now.Minute() {
		return plan
	}
	return nil
}
