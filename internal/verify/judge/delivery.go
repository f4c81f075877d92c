package judge

import (
	"math"
	"slices"

	"northmere.example/rebound/protocol"
)

// Limits of the guards on each event. Smaller groups of homes are too noisy to judge.
const (
	minHomesToJudge   = 1000
	minDeliveredPct   = 90
	reportTolerance   = 0.10
	reportToleranceKW = 0.07
	minArmedPct       = 95
	// A cut may pass its ask by overshootShare of it, and by overshootKW a home besides.
	overshootShare = 0.15
	overshootKW    = 0.07
	// chanceDeviations is how many standard deviations of the twins are put down to chance.
	chanceDeviations = 4
)

// roundingKW is more than a rolling sum leaves of a promise that has ended.
const roundingKW = 1e-6

func (c *conclusion) judgeEvent(e *event) EventResult {
	scope := c.area(e.scope)
	result := EventResult{
		Event: e.call.Event, Status: e.call.Status, Emergency: e.call.Emergency, Asked: e.call.AskPerHome.KW(),
		Answer: e.call.Answered.Sub(e.call.Asked).Seconds(), FirmByFeeder: map[string]float64{},
	}
	c.judgeArming(e, &result)
	if armed := result.ArmedByStartPct; e.call.Emergency {
		result.ArmedByStartPct, result.ArmedOfAllPct = nil, nil // it starts as it is called
	} else if e.start > c.run.End {
		result.ArmedByStartPct, result.ArmedOfAllPct = nil, nil
		c.skip("armed_by_start")
	} else if armed != nil {
		c.use("armed_by_start", 100-*armed, 100-minArmedPct)
		if *armed < minArmedPct {
			c.fail("armed_by_start", "%s had %.1f%% of its devices armed by the start", e.call.Event, *armed)
		}
	}
	c.judgeSteps(e, scope, &result)
	if cut := c.during(scope.cut(), e.start, e.end); len(cut) > 0 {
		result.Mean, result.FirmInExtension = measured(cut.mean()), firm(c.during(scope.cut(), e.call.End, e.end))
		for _, name := range e.scope.feeders() {
			feeder := c.area(e.scope.on(name))
			if firm := c.firmBySteps(e, feeder); firm != nil {
				result.FirmByFeeder[name] = *firm
			}
			if c.drawsMore(e, feeder) {
				result.DrewMore = append(result.DrewMore, name)
			}
		}
		if c.run.Strategy == StrategyLedger {
			result.Reported = measured(c.during(e.reported, e.start, e.end).mean() * scope.perHome())
		}
	}
	if e.ran() {
		c.judgeDelivery(e, &result)
	}
	if e.admitted() {
		c.judgeRecovery(e, &result)
		c.countOverrides(e, &result)
	}
	return result
}

// judgeSteps gives the admitted and firm kW of each step. The event's own are their means by length.
func (c *conclusion) judgeSteps(e *event, scope *area, result *EventResult) {
	var admitted, minutes float64
	steps := e.steps()
	for i, s := range steps {
		length := float64(max(s.until-s.from, 1))
		admitted, minutes = admitted+s.admittedKW*length, minutes+length
		if len(e.call.Shape)+len(e.targets) > 0 {
			result.Steps = append(result.Steps, StepResult{
				Minutes: s.until - s.from, Asked: s.askPerHome.KW(), Admitted: round(s.admittedKW * scope.perHome()), Firm: firm(c.cutIn(e, steps, i, scope)),
			})
		}
	}
	result.Admitted, result.Firm = round(admitted/minutes*scope.perHome()), c.firmBySteps(e, scope)
}

// cutIn returns the cut in as much of a step as took place. An extension lengthens the last.
func (c *conclusion) cutIn(e *event, steps []step, i int, a *area) series {
	if i == len(steps)-1 {
		return c.during(a.cut(), steps[i].from, e.end)
	}
	return c.during(a.cut(), steps[i].from, min(steps[i].until, e.end))
}

func (c *conclusion) firmBySteps(e *event, a *area) *float64 {
	var sum, minutes float64
	steps := e.steps()
	for i := range steps {
		if cut := c.cutIn(e, steps, i, a); len(cut) > 0 {
			sum, minutes = sum+slices.Min(cut.rolling())*float64(len(cut)), minutes+float64(len(cut))
		}
	}
	if minutes == 0 {
		return nil
	}
	return measured(sum / minutes)
}

// drawsMore reports whether a feeder draws more than its twins' mean in any 15 minutes of a cut, by more than a change of phase would.
func (c *conclusion) drawsMore(e *event, feeder *area) bool {
	mean, variance := feeder.twinMean.rolling(), 0.0
	for i, twin := range feeder.twin.rolling() {
		variance += (twin - mean[i]) * (twin - mean[i]) / float64(len(mean))
	}
	rise := feeder.load.scaled(1)
	rise.add(feeder.twinMean, -1)
	// One of five twins strays from their mean by 4/5 of its variance, and a sixth by 6/5.
	return c.during(rise, e.start, e.end).rolling().highest() > chanceDeviations*math.Sqrt(variance*6/4)+roundingKW
}

func firm(cut series) *float64 {
	if len(cut) == 0 {
		return nil
	}
	return measured(slices.Min(cut.rolling()))
}

// delivery holds the rolling means of an event's cut, with overlapping events summed. Power is in kW.
type delivery struct{ truth, asked, promised, reported, homes series }

// judgeDelivery sets the true reduction against the ask, the promise and the report. Of a cut that the run's
// end interrupts it judges the whole windows, and the report only as far as that was due.
func (c *conclusion) judgeDelivery(e *event, result *EventResult) {
	until := min(e.end, c.run.End)
	if until < e.end {
		c.skip("delivered")
		c.skip("overshoot")
	}
	c.judgeTracking(e, result)
	reportDue := min(e.end, c.serversLost()-protocol.Minute(maxReportAge/protocol.OneMinute))
	if reportDue < e.end {
		c.skip("reported")
	}
	if until == e.end || until >= e.start+window {
		d := c.deliveryUntil(e, until)
		c.judgePromise(e, d, result)
		c.judgeOvershoot(e, d, result)
	}
	if c.run.Strategy == StrategyLedger && (reportDue == e.end || reportDue >= e.start+window) {
		c.judgeReport(e, c.deliveryUntil(e, reportDue), result)
	}
}

// serversLost returns when the servers lost their majority for good, or the run's end.
func (c *conclusion) serversLost() protocol.Minute {
	for _, span := range c.run.NoMajority {
		if span.Until >= c.run.End.Start() {
			return min(span.From.Minute(), c.run.End)
		}
	}
	return c.run.End
}

func (c *conclusion) deliveryUntil(e *event, until protocol.Minute) delivery {
	var d delivery
	group := c.overlapping(e)
	for m := max(e.start, c.run.Start); m < until; m++ {
		c.addMinute(&d, group, m)
	}
	return delivery{d.truth.rolling(), d.asked.rolling(), d.promised.rolling(), d.reported.rolling(), d.homes.rolling()}
}

func (c *conclusion) judgePromise(e *event, d delivery, result *EventResult) {
	worstPct, short := math.Inf(1), false
	for i, promised := range d.promised {
		if promised > roundingKW {
			pct := 100 * d.truth[i] / promised
			worstPct = min(worstPct, pct)
			if c.judges("delivered", d.homes[i]) {
				c.use("delivered", 100-pct, 100-minDeliveredPct)
				short = short || pct < minDeliveredPct
			}
		}
	}
	if !math.IsInf(worstPct, 1) {
		result.DeliveredPct = measured(worstPct)
	}
	if short {
		c.fail("delivered", "%s delivered %.1f%% of its promise in its worst 15 minutes", e.call.Event, worstPct)
	}
}

func (c *conclusion) judgeOvershoot(e *event, d delivery, result *EventResult) {
	worstKWPerHome, over := math.Inf(-1), false
	for i, truth := range d.truth {
		kwPerHome := (truth - (1+overshootShare)*d.asked[i]) / max(d.homes[i], 1)
		worstKWPerHome = max(worstKWPerHome, kwPerHome)
		if c.judges("overshoot", d.homes[i]) {
			c.use("overshoot", truth-d.asked[i], overshootShare*d.asked[i]+overshootKW*d.homes[i])
			over = over || kwPerHome > overshootKW
		}
	}
	if len(d.truth) > 0 {
		result.Overshoot = measured(worstKWPerHome)
	}
	if over {
		c.fail("overshoot", "%s cut up to %.3f kW a home more than 115%% of its ask", e.call.Event, worstKWPerHome)
	}
}

func (c *conclusion) judgeReport(e *event, d delivery, result *EventResult) {
	worstKWPerHome, misreported := 0.0, false
	for i, truth := range d.truth {
		gap, allowed := math.Abs(d.reported[i]-truth), max(reportTolerance*math.Abs(truth), reportToleranceKW*d.homes[i])
		worstKWPerHome = max(worstKWPerHome, gap/max(d.homes[i], 1))
		if c.judges("reported", d.homes[i]) {
			c.use("reported", gap, allowed)
			misreported = misreported || gap > allowed
		}
	}
	result.ReportError = measured(worstKWPerHome)
	if misreported {
		c.fail("reported", "%s's report was off by up to %.3f kW a home", e.call.Event, worstKWPerHome)
	}
}

// addMinute appends the sums, in kW, of the events of a group that are on in minute m. It counts each home once.
func (c *conclusion) addMinute(sums *delivery, group []*event, m protocol.Minute) {
	var truth, asked, promised, reported, homes float64
	i := c.index(m)
	seen := map[district]bool{}
	for _, e := range group {
		if m < e.start || m >= e.end {
			continue
		}
		asked, promised, reported = asked+e.asked[i], promised+e.promised[i], reported+e.reported[i]
		for _, d := range e.scope {
			if a := c.districts[d]; !seen[d] {
				seen[d] = true
				truth, homes = truth+a.twinMean[i]-a.load[i], homes+float64(a.homes)
			}
		}
	}
	sums.truth, sums.asked, sums.promised = append(sums.truth, truth), append(sums.asked, asked), append(sums.promised, promised)
	sums.reported, sums.homes = append(sums.reported, reported), append(sums.homes, homes)
}
