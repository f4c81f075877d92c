package check

import (
	"math"
	"slices"

	"northmere.example/rebound/protocol"
)

// Limits of the guards on each event. Smaller groups of homes are too noisy to judge.
const (
	minHomesToJudge    = 1000
	minDeliveredPct    = 90
	reportTolerance    = 0.10
	reportToleranceKW  = 0.07
	maxRecoveryMinutes = 360
	maxColdShare       = 0.05
	minArmedPct        = 95
)

func (c *conclusion) judgeEvent(e *event) EventResult {
	scope := c.area(e.call.Feeders)
	result := EventResult{
		Event: e.call.Event, Status: e.call.Status, Asked: e.call.AskPerHome.KW(), Admitted: round(e.call.AdmittedKW * scope.perHome()),
		Answer: e.call.Answered.Sub(e.call.Asked).Seconds(), FirmByFeeder: map[string]float64{},
	}
	e.judgeArming(c.tally.Armings[e.call.ID], c.run.End.Start(), &result)
	if armed := result.ArmedByStartPct; e.start > c.run.End {
		result.ArmedByStartPct = nil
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
		c.judgeDelivery(e, scope.homes >= minHomesToJudge, &result)
		c.judgeRecovery(e, scope, &result)
	}
	return result
}

func firm(cut series) *float64 {
	if len(cut) == 0 {
		return nil
	}
	return measured(slices.Min(cut.rolling()))
}

// judgeDelivery sets the true reduction against the promise and the report, with overlapping events summed.
func (c *conclusion) judgeDelivery(e *event, guarded bool, result *EventResult) {
	until := e.end
	if e.end > c.run.End {
		c.skip("delivered")
		c.skip("reported")
		// Whole windows that the report has had its allowed time to cover are still judged.
		if until = c.run.End - protocol.Minute(maxReportAge/protocol.OneMinute); until < e.start+window {
			return
		}
	}
	var truth, promised, reported, homes series
	group := c.overlapping(e)
	for m := max(e.start, c.run.Start); m < until; m++ {
		t, p, r, h := c.sumMinute(group, m)
		truth, promised, reported, homes = append(truth, t), append(promised, p), append(reported, r), append(homes, h)
	}
	if len(truth) == 0 {
		return
	}
	truth, promised, reported, homes = truth.rolling(), promised.rolling(), reported.rolling(), homes.rolling()
	delivered, worstError, misreported := math.Inf(1), 0.0, false
	for i := range truth {
		if promised[i] > 1e-6 {
			delivered = min(delivered, 100*truth[i]/promised[i])
		}
		gap := math.Abs(reported[i] - truth[i])
		worstError = max(worstError, gap/max(homes[i], 1))
		misreported = misreported || gap > max(reportTolerance*math.Abs(truth[i]), reportToleranceKW*homes[i])
	}
	if !math.IsInf(delivered, 1) {
		result.DeliveredPct = measured(delivered)
	}
	if guarded && delivered < minDeliveredPct {
		c.fail("delivered", "%s delivered %.1f%% of its promise in its worst 15 minutes", e.call.Event, delivered)
	}
	if c.run.Strategy == StrategyLedger {
		result.ReportError = measured(worstError)
		if guarded && misreported {
			c.fail("reported", "%s's report was off by up to %.3f kW a home", e.call.Event, worstError)
		}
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

// judgeRecovery counts from the end of the last overlapping event, and looks no further than the next one's start.
func (c *conclusion) judgeRecovery(e *event, scope *area, result *EventResult) {
	end, horizon := e.end, c.run.End
	for _, other := range c.overlapping(e) {
		end = max(end, other.end)
	}
	for _, next := range c.events {
		if next.ran() && next.start >= end && next.sharesFeeders(e) {
			horizon = min(horizon, next.start)
		}
	}
	cold := c.during(scope.cold, end, horizon)
	minutes := len(cold)
	for minutes > 0 && cold[minutes-1] <= maxColdShare*float64(scope.homes) {
		minutes--
	}
	if minutes < len(cold) {
		result.RecoveryMinutes = measured(float64(minutes))
	}
	switch {
	case minutes > maxRecoveryMinutes:
		c.fail("recovery", "over 5%% of %s's homes were still cold %d minutes after it", e.call.Event, minutes)
	case minutes == len(cold) && horizon == c.run.End:
		c.skip("recovery")
	}
}
