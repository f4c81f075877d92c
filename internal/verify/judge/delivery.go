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
)

// roundingKW is more than a rolling sum leaves of a promise that has ended.
const roundingKW = 1e-6

func (c *conclusion) judgeEvent(e *event) EventResult {
	scope := c.area(e.call.Feeders)
	result := EventResult{
		Event: e.call.Event, Status: e.call.Status, Asked: e.call.AskPerHome.KW(), Admitted: round(e.call.AdmittedKW * scope.perHome()),
		Answer: e.call.Answered.Sub(e.call.Asked).Seconds(), FirmByFeeder: map[string]float64{},
	}
	e.judgeArming(c.tally.Armings[e.call.ID], c.run, &result)
	if armed := result.ArmedByStartPct; e.start > c.run.End {
		result.ArmedByStartPct, result.ArmedOfAllPct = nil, nil
		c.skip("armed_by_start")
	} else if armed != nil && *armed < minArmedPct {
		c.fail("armed_by_start", "%s had %.1f%% of its devices armed by the start", e.call.Event, *armed)
	}
	if cut := c.during(scope.cut(), e.start, e.end); len(cut) > 0 {
		result.Firm, result.Mean = firm(cut), measured(cut.mean())
		result.FirmInExtension = firm(c.during(scope.cut(), e.call.End, e.end))
		for _, name := range e.call.Feeders {
			result.FirmByFeeder[name] = *firm(c.during(c.area([]string{name}).cut(), e.start, e.end))
		}
		if c.run.Strategy == StrategyLedger {
			result.Reported = measured(c.during(e.reported, e.start, e.end).mean() * scope.perHome())
		}
	}
	if e.ran() {
		c.judgeDelivery(e, &result)
		c.judgeRecovery(e, &result)
	}
	return result
}

func firm(cut series) *float64 {
	if len(cut) == 0 {
		return nil
	}
	return measured(slices.Min(cut.rolling()))
}

// delivery holds the rolling means of an event's cut, with overlapping events summed. Power is in kW.
type delivery struct{ truth, promised, reported, homes series }

// judgeDelivery sets the true reduction against the promise and the report. Of a cut that the run's
// end interrupts it judges the whole windows, and the report only as far as that was due.
func (c *conclusion) judgeDelivery(e *event, result *EventResult) {
	until := min(e.end, c.run.End)
	if until < e.end {
		c.skip("delivered")
	}
	reportDue := min(e.end, c.serversLost()-protocol.Minute(maxReportAge/protocol.OneMinute))
	if reportDue < e.end {
		c.skip("reported")
	}
	if until == e.end || until >= e.start+window {
		c.judgePromise(e, c.deliveryUntil(e, until), result)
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
	var truth, promised, reported, homes series
	group := c.overlapping(e)
	for m := max(e.start, c.run.Start); m < until; m++ {
		t, p, r, h := c.sumMinute(group, m)
		truth = append(truth, t)
		promised = append(promised, p)
		reported = append(reported, r)
		homes = append(homes, h)
	}
	return delivery{truth.rolling(), promised.rolling(), reported.rolling(), homes.rolling()}
}

func (c *conclusion) judgePromise(e *event, d delivery, result *EventResult) {
	worstPct, short := math.Inf(1), false
	for i, promised := range d.promised {
		if promised > roundingKW {
			pct := 100 * d.truth[i] / promised
			worstPct = min(worstPct, pct)
			short = c.judges("delivered", d.homes[i]) && pct < minDeliveredPct || short
		}
	}
	if !math.IsInf(worstPct, 1) {
		result.DeliveredPct = measured(worstPct)
	}
	if short {
		c.fail("delivered", "%s delivered %.1f%% of its promise in its worst 15 minutes", e.call.Event, worstPct)
	}
}

func (c *conclusion) judgeReport(e *event, d delivery, result *EventResult) {
	worstKWPerHome, misreported := 0.0, false
	for i, truth := range d.truth {
		gap, allowed := math.Abs(d.reported[i]-truth), max(reportTolerance*math.Abs(truth), reportToleranceKW*d.homes[i])
		worstKWPerHome = max(worstKWPerHome, gap/max(d.homes[i], 1))
		misreported = c.judges("reported", d.homes[i]) && gap > allowed || misreported
	}
	result.ReportError = measured(worstKWPerHome)
	if misreported {
		c.fail("reported", "%s's report was off by up to %.3f kW a home", e.call.Event, worstKWPerHome)
	}
}

// sumMinute adds up, in kW, the events of a group that are on in minute m, counting each feeder once.
func (c *conclusion) sumMinute(group []*event, m protocol.Minute) (truth, promised, reported, homes float64) {
	i := c.index(m)
	seen := map[string]bool{}
	for _, e := range group {
		if m < e.start || m >= e.end {
			continue
		}
		promised, reported = promised+e.promised[i], reported+e.reported[i]
		for _, name := range e.call.Feeders {
			if feeder := c.feeders[name]; feeder != nil && !seen[name] {
				seen[name] = true
				truth, homes = truth+feeder.twinMean[i]-feeder.load[i], homes+float64(feeder.homes)
			}
		}
	}
	return truth, promised, reported, homes
}
