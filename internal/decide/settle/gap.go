package settle

import (
	"northmere.example/rebound/internal/decide/forecast"
	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

// gap is the time from what is booked for a device until some later moment.
type gap struct {
	*entry
	sample *forecast.Sample
	// own is the device's plans, and heater those of the heater in a battery's home.
	own, heater plans
	until       protocol.Instant
	// measured says that its totals at both ends are known.
	measured bool
	// givenUp has the minutes that its last plan shows to have been taken from a cut, by a change that a restore lost.
	givenUp commitment.Span
	// doubted has the minutes in which its stand-in is in doubt. sizable says that only the depth is, and depth is the least that its total shows.
	doubted []doubted
	sizable bool
	depth   float32
	// chill is the watt-minutes by which the house was below its setpoint, before its plan withheld any.
	chill float32
	// build is the house that its thermostat is being run in, if any, and cycles the draw in each minute that such runs have found.
	build  *build
	cycles []float32
}

func (g *gap) findPlans(held forecast.Held) {
	g.own = plans{earlier: g.earlier, last: held(g.slot)}
	g.heater = plans{earlier: g.heaterEarlier, last: heaterPlan(g.sample, held)}
	if g.lostPlans() {
		g.standInForLostPlans()
	}
}

// first returns the gap's first minute that any event can care about.
func (g *gap) first() protocol.Minute {
	return max(g.at.Minute(), g.until.Minute()-2*protocol.Horizon-Recovery-Patience)
}

// part returns how much of minute m is in the gap.
func (g *gap) part(m protocol.Minute) float32 {
	return float32(min((m+1).Start(), g.until)-max(m.Start(), g.at)) * (1 / float32(protocol.OneMinute))
}

// meterTellsOfPowerCut reports whether the meter is the only witness. A device knows better.
func (g *gap) meterTellsOfPowerCut() bool {
	return g.sample.PowerBackAt <= max(g.darkFrom, g.at.Minute())
}

func (g *gap) powerCut(m protocol.Minute) bool {
	if g.during(grid.PowerCut, m) {
		return true
	}
	if g.meterTellsOfPowerCut() {
		return m >= g.darkFrom && m < g.darkUntil
	}
	return m >= g.sample.PowerCutAt && m < g.sample.PowerBackAt
}

// baselines yields each minute of the gap, with the draw that there would have been with no event.
func (g *gap) baselines(yield func(protocol.Minute, float32) bool) {
	course := g.sample.NoEvent
	if g.meterTellsOfPowerCut() && g.darkUntil > g.at.Minute() {
		course.PowerCut(g.darkFrom, g.darkUntil)
	}
	// The normal draw is known as the gap began, and now. In between it follows the weather, and the luck of either end fades.
	// Each is that of the whole minute in which its report was made.
	const luckLasts = 60 // minutes
	began, ended := (g.at - 1).Minute(), (g.until - 1).Minute()
	usual, fade := g.sample.Normal-g.sample.Luck-course.SteadyNow(), float32(max(ended-began, 1))
	if !g.sample.Mirrored { // what a mirror has beyond its normal draw is the sun's or the wind's, and lasts
		fade = min(fade, luckLasts)
	}
	if g.sample.Battery && g.until.Sub(g.at) > forecast.SilentAfter {
		usual = min(usual, g.chargedThroughout())
	}
	firstLuck := g.normal - course.Steady(g.at.Minute()) - usual
	for m := g.first(); m.Start() < g.until; m++ {
		var baseline float32
		if !g.powerCut(m) {
			luck := firstLuck*max(1-float32(m-min(began, ended-1))/fade, 0) + g.sample.Luck*max(1-float32(ended-m)/fade, 0)
			baseline = course.Draw(m, course.Steady(m)+usual+luck)
		}
		if !yield(m, baseline) {
			return
		}
	}
}

// chargedThroughout returns the most that a battery would have drawn all through a silence. That it charges at the end says nothing of the hours before.
func (g *gap) chargedThroughout() float32 {
	const longestCharge = 3 * protocol.Hour
	if g.until.Sub(g.at) > longestCharge {
		return 0
	}
	return max(g.normal, 0)
}

// fill books measured energy, in watt-minutes, in the shape that was expected.
func (g *gap) fill(drawn, supplied float32, p *poster) {
	g.fitDepth(drawn, supplied)
	p.doubted = g.doubted
	defer func() { p.doubted = nil }()
	g.fitTaken(drawn, supplied)
	g.fitRuns(drawn, p.sheet)
	var tight, loose, supplies tally
	var recharged, suppliesAgain bool
	for e := range g.expectations {
		if g.powerCut(e.minute) {
			continue
		}
		recharged = recharged || supplies.energy > 0 && e.draw > 0
		suppliesAgain = suppliesAgain || recharged && e.supply > 0
		if supplies.add(e.supply, e.part); e.loose {
			loose.add(e.draw, e.part)
		} else {
			tight.add(e.draw, e.part)
		}
	}
	// Any surprise belongs in the loose minutes, as far as they can hold it.
	looseDrawn := drawn
	if tight.minutes > 0 {
		looseDrawn = min(max(drawn-tight.energy, 0), loose.minutes*float32(g.sample.Most))
	}
	charge := supplied
	for e := range g.expectations {
		switch {
		case g.powerCut(e.minute):
			p.post(e.minute, e.part, 0, 0, confirmed)
			continue
		case e.loose:
			e.draw = loose.stretch(e.draw, looseDrawn)
		default:
			e.draw = tight.stretch(e.draw, drawn-looseDrawn)
		}
		supply := supplies.stretch(e.supply, supplied)
		if supplied < supplies.energy && !suppliesAgain {
			// Either its home needed less throughout, or it ran out early. Both are as likely.
			untilSpent := min(e.supply, charge/e.part)
			supply, charge = (supply+untilSpent)/2, charge-untilSpent*e.part
		}
		// What its plan and its habit cannot explain was for another programme, and would have been anyway.
		unasked := max(supply-mostScale*max(e.supply, e.asked), 0)
		p.post(e.minute, e.part, g.credited(e.minute, e.baseline-unasked, e.draw-supply), e.draw-supply, confirmed)
	}
}

// mostScale is how far above its expectation a device can be and still have followed its plan.
const mostScale = 1.25

// tally sums the power expected over some minutes.
type tally struct{ energy, minutes float32 }

func (t *tally) add(watts, minutes float32) {
	t.energy, t.minutes = t.energy+watts*minutes, t.minutes+minutes
}

// stretch adjusts one minute's expected power so that the minutes sum to what
// was measured. It scales them, unless the measure is so much larger that the
// plan cannot explain it: that excess is spread evenly.
func (t tally) stretch(power, measured float32) float32 {
	if t.energy > 0 && measured <= mostScale*t.energy {
		return power * measured / t.energy
	}
	return power + (measured-t.energy)/t.minutes
}

// estimate posts what the device has probably done, allowing for the chance,
// at the given rate an hour, that its resident has since overridden.
func (g *gap) estimate(p *poster, overrideRate float32) {
	p.doubted = g.doubted
	defer func() { p.doubted = nil }()
	certainty := unconfirmed
	if g.until.Sub(g.at) <= forecast.SilentAfter {
		certainty = confirmed
	}
	var overridden float32
	for e := range g.expectations {
		m, watts := e.minute, e.draw-e.supply
		switch plan := g.own.at(m); {
		case plan == nil || plan.Caps.At(m) == protocol.Free || certainty != confirmed && g.untended(m): // it does as it would with no event
		case certainty == confirmed && g.sameTerms(plan, m):
			watts = float32(min(max(g.sample.Power, -g.sample.Most), g.sample.Most))
		case m < plan.CutEnd && !g.powerCut(m):
			overridden = min(overridden+overrideRate*e.part/60, 1)
			watts += overridden * (g.overriddenDraw(e.baseline) - watts)
		}
		p.post(m, e.part, g.credited(m, e.baseline, watts), watts, certainty)
	}
}

// sameTerms reports whether the plan allows the same in minute m as it did at the last report.
func (g *gap) sameTerms(plan *protocol.Plan, m protocol.Minute) bool {
	reported := (g.sample.At - 1).Minute()
	return plan.Caps.At(m) == plan.Caps.At(reported) && plan.Discharge.At(m) == plan.Discharge.At(reported)
}
