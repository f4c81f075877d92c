package world

import (
	"cmp"
	"math"
	"slices"

	"northmere.example/rebound/internal/verify/judge"
	"northmere.example/rebound/internal/verify/sim/scenario"
	"northmere.example/rebound/protocol"
)

// In a cut residents override more readily once the house is chilly. Outside one they do so only while it is cool.
const (
	chillyBelowSetpoint protocol.CentiC = 200
	coolBelowSetpoint   protocol.CentiC = 100
)

// call is an event as the timeline has called it. Residents know of it only through their devices' plans.
type call struct {
	name       string
	scope      scenario.Scope
	day        int
	start, end protocol.Instant
}

// followOperator keeps track of when events are on.
func (p *Partition) followOperator(step *scenario.Step) {
	request := step.RequestID + " " + step.Event // one request may book several events
	if step.Event == "" || step.Expect == "error" || p.changes[request] {
		return
	}
	if step.RequestID != "" {
		p.changes[request] = true
	}
	if step.Do == scenario.CallEvent || step.Do == scenario.ShedTransformer {
		start, day := p.world.Instant(step.Start), step.Start.Day
		if step.Do == scenario.ShedTransformer {
			start, day = p.now, p.world.Local(p.now).Day
		}
		p.calls = append(p.calls, call{step.Event, step.Scope, day, start, start.Add(scenario.Minutes(float64(step.DurationMin)))})
		p.lastCall = p.now
		return
	}
	for i := range p.calls {
		switch c := &p.calls[i]; {
		case c.name != step.Event || c.end <= p.now:
		case step.Do == scenario.CancelEvent:
			c.end = p.now
		default:
			c.end = c.end.Add(scenario.Minutes(float64(step.ByMin)))
		}
	}
}

// eventOn reports whether a transformer is in an event, and on how many earlier days it has had one.
func (p *Partition) eventOn(transformer int) (on bool, earlierDays int) {
	var days []int
	for _, c := range p.calls {
		if c.start <= p.now && c.start < c.end && p.world.Covers(c.scope, transformer) {
			on = on || p.now < c.end
			if !slices.Contains(days, c.day) {
				days = append(days, c.day)
			}
		}
	}
	return on, len(days) - 1
}

// drawOverrides gives each resident under a plan the minute's chance to override it.
func (p *Partition) drawOverrides(s *site) {
	on, earlierDays := p.eventOn(s.number)
	residents := &p.world.Residents
	if !on && residents.OverridePctPerColdHour.Mean() == 0 {
		return
	}
	for i := range s.homes {
		h := &s.homes[i]
		if h.planEnd().Start() <= p.now {
			continue
		}
		temper, below := h.habits.chance.Named("temper"), h.setpoint-centiC(h.air())
		pctPerHour := residents.OverridePctPerHour.Draw(&temper)
		if whenCold := residents.WhenColdX.Draw(&temper); below >= chillyBelowSetpoint {
			pctPerHour *= whenCold
		}
		if earlierDays > 0 {
			pctPerHour *= math.Pow(residents.PerFurtherDayX.Draw(&temper), float64(earlierDays))
		}
		if patience := h.habits.chance.Named("patience"); !on {
			pctPerHour = 0
			if below > coolBelowSetpoint {
				pctPerHour = residents.OverridePctPerColdHour.Draw(&patience)
			}
		}
		if whim := temper.For(int(p.now.Minute())); whim.Percent(pctPerHour / 60) {
			p.override(s, h)
		}
	}
}

// PastOverrides returns how many overrides the utility counted in so many home-hours of past events.
func (w *World) PastOverrides() (overrides, homeHours int) {
	const counted = 20_000
	s := w.chance.Named("past overrides")
	expected := cmp.Or(w.Residents.PastOverridePctPerHour, w.Residents.OverridePctPerHour).Mean() / 100 * counted
	return int(max(math.Round(expected+math.Sqrt(expected)*s.Normal()), 0)), counted
}

// planEnd returns when the last plan that the home's devices hold ends, or zero.
func (h *home) planEnd() protocol.Minute {
	var end protocol.Minute
	for n := range h.nodes {
		if plan := n.follower.Plan(); plan != nil {
			end = max(end, plan.End())
		}
	}
	return end
}

// override frees all of a home's devices until its plan, or the episode of it, would have ended.
func (p *Partition) override(s *site, h *home) {
	var until protocol.Minute
	for n := range h.nodes {
		until = max(until, n.follower.OverrideEnd(p.timerOf(n)))
	}
	if until.Start() <= p.now || p.now < h.overrideUntil {
		return
	}
	h.overrideUntil = until.Start()
	s.truth.Overrides = append(s.truth.Overrides, judge.Override{Home: h.number, At: p.now.Minute()})
	for n := range h.nodes {
		if n.off {
			n.store.overridePending = true
		} else if t := n.timed(); t != nil {
			t.overrodeAt = p.now
		} else if n.follower.Override(p.timerOf(n), until) {
			p.reportNow(n)
		}
	}
}
