package settle

import (
	"northmere.example/rebound/internal/forecast"
	"northmere.example/rebound/protocol"
)

// gap is the time from what is booked for a device until some later moment.
type gap struct {
	*entry
	sample *forecast.Sample
	// plan is the one that the device holds, and heaterPlan the one that a battery's heater does.
	plan, heaterPlan *protocol.Plan
	until            protocol.Instant
}

func (g *gap) findPlans(held forecast.Held) {
	if g.plan = held(g.slot); g.sample.Heater.Rated > 0 {
		g.heaterPlan = held(g.sample.Heater.Slot)
	}
}

// planAt returns the plan that ruled minute m, or nil. One that came at the end of the gap starts only there.
func (g *gap) planAt(m protocol.Minute) *protocol.Plan {
	if g.plan != nil && len(g.plan.Caps) > 0 && m < g.plan.Caps[0].From && g.earlier != nil {
		return g.earlier
	}
	return g.plan
}

// first returns the gap's first minute that any event can care about.
func (g *gap) first() protocol.Minute {
	return max(g.at.Minute(), g.until.Minute()-2*protocol.Horizon-Recovery-Patience)
}

// part returns how much of minute m is in the gap.
func (g *gap) part(m protocol.Minute) float32 {
	return float32(min((m+1).Start(), g.until)-max(m.Start(), g.at)) * (1 / float32(protocol.OneMinute))
}

func (g *gap) powerCut(m protocol.Minute) bool {
	if s := g.sample; s.PowerBackAt > max(g.darkFrom, g.at.Minute()) {
		return m >= s.PowerCutAt && m < s.PowerBackAt // the device knows better than the meter
	}
	return m >= g.darkFrom && m < g.darkUntil
}

// normalAt returns the normal draw, which moves steadily from one end of the gap to the other.
func (g *gap) normalAt(m protocol.Minute) float32 {
	return g.normal + (g.sample.Normal-g.normal)*max(float32(m.Start()-g.at), 0)/float32(g.until-g.at)
}

// baseline returns the draw with no event in part of minute m, and takes the twin through it.
func (g *gap) baseline(m protocol.Minute, part float32, t *twin) float32 {
	if g.powerCut(m) {
		t.thermostat.Unpowered(part)
		t.afterCut = true
		return 0
	}
	if t.afterCut {
		var share float32
		if share, t.afterCut = t.thermostat.Run(part); t.afterCut {
			return share * float32(g.sample.Rated)
		}
	}
	return g.normalAt(m)
}

// expected returns what the device probably drew and supplied in minute m, going by its plan and its notes.
func (g *gap) expected(m protocol.Minute) (draw, supply float32) {
	s, plan := g.sample, g.planAt(m)
	normal, limit := g.normalAt(m), protocol.Free
	if plan != nil {
		limit = plan.Caps.At(m)
	}
	// A note explains a minute if it fell within the gap, or if the device was already in that mode.
	since := func(noted protocol.Minute, mode protocol.Mode) bool {
		return m >= noted && (noted >= g.at.Minute() || s.Mode == mode)
	}
	switch {
	case g.powerCut(m):
		return 0, 0
	case limit != protocol.Free && since(s.OverrodeAt, protocol.ModeOverride):
		return g.overriddenDraw(m), 0
	case s.Battery:
		if plan != nil {
			supply = min(float32(max(plan.Discharge.At(m), 0)), float32(s.HomeLoad)+g.heaterDraw(m))
		}
		return float32(min(max(limit, 0), s.Rated)), supply
	case limit >= s.Rated:
		return float32(s.Rated), 0
	case limit == protocol.Free, since(s.FloorRunAt, protocol.ModeFloor), s.Mode == protocol.ModeFallback && m >= plan.CutEnd:
		return normal, 0
	}
	return 0, 0
}

// heaterDraw returns what the heater in a battery's home probably drew in minute m.
func (g *gap) heaterDraw(m protocol.Minute) float32 {
	heater := &g.sample.Heater
	switch {
	case g.heaterPlan == nil || g.heaterPlan.Caps.At(m) == protocol.Free:
		return heater.Normal
	case g.heaterPlan.Caps.At(m) >= heater.Rated:
		return float32(heater.Rated)
	}
	return 0
}

// overriddenDraw is a guess at what a device draws after an override: a heater has some catching up to do.
func (g *gap) overriddenDraw(m protocol.Minute) float32 {
	if g.sample.Battery {
		return 0
	}
	return (g.normalAt(m) + 3*float32(g.sample.Rated)) / 4
}

// fill books measured energy, in watt-minutes, in the shape that was expected.
func (g *gap) fill(drawn, supplied float32, p *poster) {
	var expectedDraw, expectedSupply, powered float32
	for m := g.first(); m.Start() < g.until; m++ {
		draw, supply := g.expected(m)
		part := g.part(m)
		expectedDraw, expectedSupply = expectedDraw+draw*part, expectedSupply+supply*part
		if !g.powerCut(m) {
			powered += part
		}
	}
	for m := g.first(); m.Start() < g.until; m++ {
		draw, supply := g.expected(m)
		var watts float32
		if !g.powerCut(m) {
			watts = stretch(draw, expectedDraw, drawn, powered) - stretch(supply, expectedSupply, supplied, powered)
		}
		part := g.part(m)
		p.post(m, part, g.baseline(m, part, &g.twin), watts, confirmed)
	}
}

// stretch adjusts one minute's expected power so that the minutes sum to what
// was measured. It scales them, unless the measure is so much larger that the
// plan cannot explain it: that excess is spread evenly.
func stretch(power, expected, measured, minutes float32) float32 {
	const mostScale = 1.25
	if expected > 0 && measured <= mostScale*expected {
		return power * measured / expected
	}
	return power + (measured-expected)/minutes
}

// estimate posts what the device has probably done, allowing for the chance,
// at the given rate an hour, that its resident has since overridden.
func (g *gap) estimate(t *twin, p *poster, overrideRate float32) {
	certainty := unconfirmed
	if g.until.Sub(g.at) <= forecast.SilentAfter {
		certainty = confirmed
	}
	var overridden float32
	for m := g.first(); m.Start() < g.until; m++ {
		part := g.part(m)
		baseline := g.baseline(m, part, t)
		draw, supply := g.expected(m)
		watts := draw - supply
		switch plan := g.planAt(m); {
		case plan == nil || plan.Caps.At(m) == protocol.Free:
			watts += baseline - draw // it does as it would with no event
		case certainty == confirmed:
			watts = float32(min(max(g.sample.Power, -g.sample.Most), g.sample.Most))
		case m < plan.CutEnd && !g.powerCut(m):
			overridden = min(overridden+overrideRate*part/60, 1)
			watts += overridden * (g.overriddenDraw(m) - watts)
		}
		p.post(m, part, baseline, watts, certainty)
	}
}
