package judge

import (
	"math"
	"slices"

	"northmere.example/rebound/protocol"
)

// servesCut reports whether a plan must name a restart slot. One that only protects a transformer has no cut, and so none.
func servesCut(plan *protocol.Plan) bool {
	return plan.Restart != 0 || plan.CutEnd != 0 || len(plan.Events) > 0
}

// episodesOf returns those of a plan's episodes that have a restart slot. An earlier one's counts from its first turn at the latest.
func episodesOf(plan *protocol.Plan) (episodes []protocol.Episode) {
	for _, e := range plan.Earlier {
		episodes = append(episodes, protocol.Episode{CutEnd: e.CutEnd, Restart: min(e.Restart, firstTurn(plan, e.CutEnd)), End: min(e.End, plan.End())})
	}
	if servesCut(plan) {
		episodes = append(episodes, protocol.Episode{CutEnd: plan.CutEnd, Restart: plan.Restart, End: plan.End()})
	}
	return episodes
}

// firstTurn returns when a plan first lets its device draw after a cut.
func firstTurn(plan *protocol.Plan, cutEnd protocol.Minute) protocol.Minute {
	for i, step := range plan.Caps {
		if step.Watts > 0 && i+1 < len(plan.Caps) && plan.Caps[i+1].From > cutEnd {
			return max(step.From, cutEnd)
		}
	}
	return min(max(cutEnd, plan.Caps.End()), plan.End())
}

// sameEpisode reports whether two cuts end with no episode of any of the plans ending between them.
func sameEpisode(plans []*protocol.Plan, a, b protocol.Minute) bool {
	return !slices.ContainsFunc(plans, func(p *protocol.Plan) bool {
		return slices.ContainsFunc(p.Earlier, func(e protocol.Episode) bool { return min(a, b) <= e.End && e.End < max(a, b) })
	})
}

// slotRange is the restart slots that some plans name in one episode, and the most that any of those plans allows.
type slotRange struct {
	cutEnd, earliest, latest protocol.Minute
	load                     protocol.Watts
}

// charges is what a device that holds any of some plans counts for.
type charges struct {
	plans  []*protocol.Plan
	ranges []slotRange
}

func chargesOf(plans []*protocol.Plan, now protocol.Minute) charges {
	c := charges{plans: plans}
	for i := 0; i < len(plans) && len(plans) > 1; i++ {
		for _, e := range episodesOf(plans[i]) {
			if e.End <= now {
				continue
			}
			at := slices.IndexFunc(c.ranges, func(r slotRange) bool { return sameEpisode(plans, r.cutEnd, e.CutEnd) })
			if at < 0 {
				at, c.ranges = len(c.ranges), append(c.ranges, slotRange{cutEnd: e.CutEnd, earliest: e.Restart})
			}
			r := &c.ranges[at]
			r.earliest, r.latest, r.load = min(r.earliest, e.Restart), max(r.latest, e.Restart), max(r.load, plans[i].Caps.Peak())
		}
	}
	return c
}

// at returns the most that it counts for in minute m, and the next minute in which that could change.
func (c charges) at(m protocol.Minute) (charge protocol.Watts, next protocol.Minute) {
	next = math.MaxInt32
	for _, plan := range c.plans {
		i := plan.Caps.Index(m)
		if i >= 0 {
			charge = max(charge, plan.Caps[i].Watts)
		}
		if i+1 < len(plan.Caps) {
			next = min(next, plan.Caps[i+1].From)
		}
	}
	for _, r := range c.ranges {
		switch {
		case r.earliest == r.latest || m > r.latest:
		case m < r.earliest:
			next = min(next, r.earliest)
		default:
			charge, next = max(charge, r.load), min(next, r.latest+1)
		}
	}
	return charge, next
}

// honestSlot returns a plan's first turn after its last cut, and reports whether its slot is that, or is no earlier
// than the slot of a plan that it replaces. Any other would escape the charge from earliest slot through latest.
func (d *deviceLog) honestSlot(plan *protocol.Plan, now protocol.Minute) (first protocol.Minute, ok bool) {
	first = firstTurn(plan, plan.CutEnd)
	inherited := slices.ContainsFunc(d.earlier, func(p *protocol.Plan) bool {
		return p.End() > now && slices.ContainsFunc(episodesOf(p), func(e protocol.Episode) bool {
			return e.Restart <= plan.Restart && sameEpisode([]*protocol.Plan{p, plan}, e.CutEnd, plan.CutEnd)
		})
	})
	return first, plan.End() <= now || !servesCut(plan) || plan.Restart == first || plan.Restart < first && inherited
}
