package planner

import (
	"slices"

	"northmere.example/rebound/internal/decide/planner/allocate"
	"northmere.example/rebound/internal/decide/planner/constraint"
	"northmere.example/rebound/internal/decide/planner/measure"
	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/protocol"
)

// The check works out what a feeder would draw if the plans now booked were the last. It reads them from the ledgers, and has
// its own bound, so it shares only the forecast and the houses' model with whatever made them. It refuses nothing.
// See journal/the-check-after-bookings.md.

const (
	// checkEvery gathers the bookings of a minute into one check.
	checkEvery = protocol.OneMinute
	// fewestChecked is the size of feeder below which a peak is mostly chance.
	fewestChecked = 300
	// checkPlay is the share by which the expected load may pass the no-event peak.
	checkPlay = 0.05
	// bookedRise is the share of that peak which bookings must have added, to be blamed.
	bookedRise = 0.02
	// A moment's load is set against the no-event peak from peakSince before the first cut, until peakUntil after that moment or its cut.
	peakSince, peakUntil protocol.Minute = 60, 8 * 60
)

// NewPeak says that a feeder would pass its no-event peak if it got no more plans. The zero value says that it would not.
type NewPeak struct {
	At protocol.Minute
	// Load is what it would draw then, and Ceiling that peak, scaled as its events allow.
	Load, Ceiling protocol.Watts
	// Booked means that bookings have raised it, and not only the weather, residents or a new forecast.
	Booked bool
}

// check is what a Planner remembers for that. Each whole round starts it afresh.
type check struct {
	// middles has a minute for each step of that round, and the other series a figure in kW.
	middles           []protocol.Minute
	baseline, ceiling []float32
	// chance is what a few heaters add by being on together.
	chance float32
	sites  []checkedSite // by position
	at     protocol.Instant
	// before is the highest share of its ceiling that the load reached, without the bookings since.
	before float32
	found  NewPeak
}

type checkedSite struct {
	// added is its load above its baseline.
	added   []float32
	touched bool
	// plans changes whenever one is booked.
	plans protocol.Version
}

// NewPeak returns what the check last found.
func (p *Planner) NewPeak() NewPeak { return p.check.found }

// restart takes a whole round that has simulated the plans now held. If the orders have changed, any bookings for them are in those.
func (c *check) restart(r *round, changed bool) {
	last, sites := *c, c.sites
	if changed {
		last.middles, sites = slices.Clone(c.middles), nil
	}
	*c = check{middles: c.middles[:0], baseline: c.baseline[:0], ceiling: c.ceiling[:0], at: r.now}
	if r.Feeder.Homes < fewestChecked || len(r.Cuts) == 0 {
		return
	}
	if r.Feeder.Homes < constraint.SmallFeeder {
		c.chance = 2 * r.Feeder.LargestTurn
	}
	for k := range r.Steps {
		step := &r.Steps[k]
		from, until := r.Cuts[0].Start-peakSince, max(step.Until, step.Cut.End)+peakUntil
		if !step.Ahead() { // a recovery may use a peak that comes before its debts are judged
			until = max(until, step.Cut.End+commitment.Recovery+constraint.FineStep)
		}
		peak := max(r.Outlook.Peak(min(from, step.From), until), r.Outlook.UnprovenPeak(from, until))
		c.middles, c.baseline = append(c.middles, step.Middle()), append(c.baseline, r.Feeder.Baseline[k])
		c.ceiling = append(c.ceiling, max(r.Feeder.Baseline[k], measure.KW(peak)*float32(max(100, r.ceilingPct(step.From)))/100))
	}
	c.sites = slices.Grow(sites[:0], r.section.Len())[:r.section.Len()]
	for i := range c.sites {
		c.sites[i] = checkedSite{added: c.sites[i].added[:0]}
	}
	for i := range r.sites {
		c.take(r, &r.sites[i])
	}
	if share, _ := c.highest(r.now.Minute()); share > 1+checkPlay {
		c.simulate(r)
		r.simulate(allocate.AsPlanned) // as the round had it
	}
	if c.before, _ = c.highest(r.now.Minute()); changed {
		unbooked, _ := c.withPlansOf(&last).highest(r.now.Minute())
		c.before = min(c.before, unbooked)
	}
	c.judge(r.now.Minute())
}

// withPlansOf returns a copy in which each site that has had new plans since an earlier check draws as it did in that.
// New orders can move the ceiling too, which is no booking's doing.
func (c *check) withPlansOf(earlier *check) *check {
	mixed := *c
	mixed.sites = slices.Clone(c.sites)
	for i := range mixed.sites {
		var was checkedSite
		if i < len(earlier.sites) {
			was = earlier.sites[i]
		}
		if s := &mixed.sites[i]; s.plans != was.plans {
			s.added = make([]float32, len(c.middles))
			for k, m := range c.middles {
				if j, _ := slices.BinarySearch(earlier.middles, m); j < len(was.added) {
					s.added[k] = was.added[j]
				}
			}
		}
	}
	return &mixed
}

// simulate runs a round's sites as their plans have it. A round takes every freed thermostat to start at once, to be safe. Some will rest, and those do here.
func (c *check) simulate(r *round) {
	swap := func() {
		for i := range r.sites {
			for j := range r.sites[i].members {
				u, m := &r.sites[i].Units[j], &r.sites[i].members[j]
				u.Resumes, m.resumes = m.resumes, u.Resumes
			}
		}
	}
	swap()
	r.simulate(allocate.AsPlanned)
	swap()
	for i := range r.sites {
		c.take(r, &r.sites[i])
	}
}

// take notes what a site was simulated to draw. The round's steps may be later ones than the check's.
func (c *check) take(r *round, s *site) {
	into, k := &c.sites[s.position], 0
	into.added, into.plans = into.added[:0], planCount(s.view.Ledger)
	for _, m := range c.middles {
		for k+1 < len(r.Steps) && r.Steps[k].Until <= m {
			k++
		}
		into.added = append(into.added, s.Following.Load[k]-s.Baseline[k])
	}
}

func planCount(l *ledger.Ledger) (sum protocol.Version) {
	for i := range l.Accounts {
		if plan := l.Accounts[i].Newest(); plan != nil {
			sum += plan.Version
		}
	}
	return sum
}

// highest returns the greatest share of its ceiling that the load reaches in a step to come, beyond chance.
func (c *check) highest(now protocol.Minute) (share float32, peak NewPeak) {
	load := slices.Clone(c.baseline)
	for i := range c.sites {
		for k, kW := range c.sites[i].added {
			load[k] += kW
		}
	}
	for k, m := range c.middles {
		if k > 0 && m > now+constraint.Lead && load[k]-c.chance > share*c.ceiling[k] {
			share, peak = (load[k]-c.chance)/c.ceiling[k], NewPeak{At: m, Load: measure.Watts(load[k]), Ceiling: measure.Watts(c.ceiling[k])}
		}
	}
	return share, peak
}

func (c *check) judge(now protocol.Minute) {
	share, peak := c.highest(now)
	if c.found = (NewPeak{}); share > 1+checkPlay {
		peak.Booked = share > c.before+bookedRise
		c.found = peak
	}
}

// touch is Planner.Touch. Every plan that reaches a device comes that way, since it is acknowledged.
func (c *check) touch(position int) {
	if position < len(c.sites) {
		c.sites[position].touched = true
	}
}

// due returns the positions to look at now.
func (c *check) due(now protocol.Instant) (positions []int) {
	for i := 0; i < len(c.sites) && now.Sub(c.at) >= checkEvery; i++ {
		if c.sites[i].touched {
			positions = append(positions, i)
		}
	}
	return positions
}

// recheck simulates again those of some transformers that have new plans.
func (p *Planner) recheck(problem Problem, positions []int) {
	c, r := &p.check, newRound(problem.with(p.orders), p.outlook)
	defer r.close()
	r.Local, r.Guide, r.Rise = true, p.guide, p.guide.Rise
	for _, position := range positions {
		c.sites[position].touched = false
		if problem.Section.Read(position, &p.view); planCount(p.view.Ledger) != c.sites[position].plans {
			r.add(position)
		}
	}
	c.simulate(r)
	c.at = problem.Now
	c.judge(problem.Now.Minute())
}
