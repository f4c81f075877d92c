package judge

import (
	"math"
	"slices"

	"northmere.example/rebound/protocol"
)

// trackingPeriod is how long a cut has to reach a new target, and the length of each period that is then judged.
const trackingPeriod protocol.Minute = 5

// Limits of the guard on a target that moves.
const (
	trackingTolerance   = 0.10
	trackingToleranceKW = 0.07
	minTrackedPct       = 90
	// keptRoundingKW allows for the rounding of the figures in an answer.
	keptRoundingKW = 0.1
)

// target is an ask for the rest of a cut. Homes move to it from the minute moved, and its steps begin at from, once they have had the time.
type target struct {
	moved, from protocol.Minute
	steps       []step
}

// replace ends the steps where t takes their place.
func (t target) replace(steps []step) []step {
	steps = slices.DeleteFunc(steps, func(s step) bool { return s.from >= t.moved })
	for i := range steps {
		steps[i].until = min(steps[i].until, t.moved)
	}
	return append(steps, t.steps...)
}

// retarget applies a new target. While homes move to it, anything between it and the earlier ones will do.
// After that, each minute must keep the lesser of its earlier promise and the new ask, whatever the answer says.
func (c *conclusion) retarget(e *event, x *Exchange) {
	moved := max(x.Asked.Minute(), e.start)
	if x.Status == "refused" || moved >= e.end {
		return
	}
	reached := min(max(x.Asked.Minute()+trackingPeriod, e.start), e.end)
	t, askedKW, parts := target{moved: moved, from: reached}, x.AskPerHome.KW()*float64(e.homes), x.Uneven
	if len(parts) == 0 {
		parts = []Promise{{Until: e.end, KW: x.AdmittedKW}}
	}
	from := moved
	for _, part := range parts {
		until := min(part.Until, e.end)
		asked, promised := c.during(e.asked, from, min(reached, until)), c.during(e.promised, from, min(reached, until))
		for i := range asked {
			asked[i], promised[i] = max(asked[i], askedKW), min(promised[i], part.KW)
		}
		if settled := max(from, reached); settled < until || until == e.end {
			if had := c.during(e.promised, settled, until); len(had) > 0 {
				if due := min(slices.Max(had), askedKW); part.KW < due-keptRoundingKW {
					c.fail("tracked", "a new target left %s %.1f kW before %s, where it had to keep %.1f", e.call.Event, part.KW, stamp(until.Start()), due)
				}
			}
			t.steps = append(t.steps, step{from: settled, until: until, askPerHome: x.AskPerHome, admittedKW: part.KW})
			c.during(e.asked, settled, until).fill(askedKW)
			c.during(e.promised, settled, until).fill(part.KW)
		}
		from = until
	}
	e.targets = append(e.targets, t)
}

// judgeTracking sets the true reduction against each new target, in the whole periods before the next.
func (c *conclusion) judgeTracking(e *event, result *EventResult) {
	if len(e.targets) > 0 && c.run.End < e.end {
		c.skip("tracked")
	}
	var periods, missed, homes float64
	group := c.overlapping(e)
	for i, t := range e.targets {
		until := min(e.end, c.run.End)
		if i+1 < len(e.targets) {
			until = min(until, e.targets[i+1].moved)
		}
		for from := max(t.from, c.run.Start); from+trackingPeriod <= until; from += trackingPeriod {
			var d delivery
			for m := from; m < from+trackingPeriod; m++ {
				c.addMinute(&d, group, m)
			}
			periods, homes = periods+1, max(homes, d.homes.mean())
			if math.Abs(d.truth.mean()-d.promised.mean()) > max(trackingTolerance*d.promised.mean(), trackingToleranceKW*d.homes.mean()) {
				missed++
			}
		}
	}
	if periods == 0 {
		return
	}
	missedPct := 100 * missed / periods
	result.TrackedPct = measured(100 - missedPct)
	if c.judges("tracked", homes) {
		c.use("tracked", missedPct, 100-minTrackedPct)
		if missedPct > 100-minTrackedPct {
			c.fail("tracked", "%s was off its target in %.0f of %.0f periods of five minutes", e.call.Event, missed, periods)
		}
	}
}
