package judge

import (
	"math"
	"slices"

	"northmere.example/rebound/protocol"
)

// Limits of the guards on what an event leaves behind.
const (
	overloadWatch       protocol.Minute = 120 // after the last plan ends
	overloadOverTwins                   = 1.05
	maxOverloadedShare                  = 0.01
	reboundTolerancePct                 = 3
	maxRecoveryMinutes                  = 360
	maxColdShare                        = 0.05
	debtDue             protocol.Minute = 9 * 60
	maxDebtC                            = 0.25
	maxBatteryDebtPct                   = 5
)

// loading holds a transformer's rolling means, in kW.
type loading struct {
	*Truth
	load, limit series
	twins       []series
}

func (c *conclusion) judgeTransformers() {
	firstStart := c.run.End
	for _, e := range c.events {
		firstStart = min(firstStart, e.start)
	}
	for _, p := range c.protections {
		firstStart = min(firstStart, p.from)
	}
	worstPct := math.Inf(-1)
	var over overLimit
	orders := c.orders()
	for _, truth := range c.tally.Truths {
		t := loading{Truth: truth, load: kilowatts(truth.Load).rolling(), limit: c.limits(truth)}
		for _, twin := range truth.Twins {
			t.twins = append(t.twins, kilowatts(twin).rolling())
		}
		over.add(t)
		if slices.ContainsFunc(orders, func(o order) bool { return c.addsOverload(o, t) }) {
			c.result.AddedOverloadTransformers++
			if len(c.result.Overloaded) < maxFindings {
				c.result.Overloaded = append(c.result.Overloaded, t.Transformer)
			}
		}
		if c.index(firstStart) < len(t.load) {
			worstPct = c.chartTransformer(t, firstStart, worstPct)
		}
	}
	c.judgeTimeOverLimit(over)
	slices.Sort(c.result.Charts.PeakPcts)
	slices.Sort(c.result.Charts.TwinPeakPcts)
	c.use("added_overload", float64(c.result.AddedOverloadTransformers), max(maxOverloadedShare*float64(len(c.tally.Truths)), 1))
	if n := c.result.AddedOverloadTransformers; n > 1 && float64(n) > maxOverloadedShare*float64(len(c.tally.Truths)) {
		c.fail("added_overload", "%d of %d transformers", n, len(c.tally.Truths))
	}
}

// chartTransformer adds t's peak to the charts, and returns the worst peak so far.
func (c *conclusion) chartTransformer(t loading, from protocol.Minute, worstPct float64) float64 {
	charts, peakPct := &c.result.Charts, c.peakPct(t.load, t.limit, from)
	charts.PeakPcts = append(charts.PeakPcts, peakPct)
	charts.TwinPeakPcts = append(charts.TwinPeakPcts, c.peakPct(t.twins[0], t.limit, from))
	if peakPct > worstPct {
		c.result.WorstLoadPct, charts.WorstTransformer = measured(peakPct), t.Transformer
		charts.WorstLoad, charts.WorstTwin, charts.WorstLimit = t.load, t.twins[0], t.limit
	}
	return max(peakPct, worstPct)
}

// limits returns the transformer's limit in kW, averaged over the same windows as its load.
func (c *conclusion) limits(truth *Truth) series {
	limit := c.newSeries()
	for i := range limit {
		limit[i] = protocol.Schedule(truth.Limit).At(c.run.Start + protocol.Minute(i)).KW()
	}
	return limit.rolling()
}

func (c *conclusion) peakPct(load, limit series, from protocol.Minute) float64 {
	peak := 0.0
	for i := max(c.index(from), 0); i < min(len(load), len(limit)); i++ {
		peak = max(peak, 100*load[i]/max(limit[i], 0.001))
	}
	return peak
}

// orders returns what has given the dispatcher leave to act: each event that ran, from its call, and each protection.
func (c *conclusion) orders() []order {
	var orders []order
	for _, p := range c.protections {
		orders = append(orders, order{scope: p.scope, from: p.from, until: p.from}) // it answers for a transformer as long as its plans there do
	}
	for _, e := range c.events {
		if e.admitted() {
			orders = append(orders, order{scope: e.scope, from: e.called(), until: e.over()})
		}
	}
	return orders
}

// addsOverload watches a yardstick, which has no plans, to the end of the run.
func (c *conclusion) addsOverload(o order, t loading) bool {
	if !o.scope.has(c.districtOf(t.Truth)) {
		return false
	}
	until := c.run.End
	if c.run.Strategy == StrategyLedger {
		until = max(c.tally.LastPlanEnds[t.Transformer], o.until) + overloadWatch
	}
	if until >= c.run.End && c.stoppedEarly() || o.until+window > c.run.End {
		c.skip("added_overload")
	}
	twinPeak := math.Inf(-1)
	for _, twin := range t.twins {
		twinPeak = max(twinPeak, c.during(twin, o.from, c.run.End).highest())
	}
	limit := c.during(t.limit, o.from, until)
	for i, kw := range c.during(t.load, o.from, min(until, c.run.End)-window+1) {
		if kw > limit[i] && kw > overloadOverTwins*twinPeak {
			return true
		}
	}
	return false
}

// judgeFeeders reports the worst of the feeders that the guard covers, or of all if none is that large.
func (c *conclusion) judgeFeeders() {
	var large, all series
	for _, name := range c.grid.feeders() {
		feeder := c.area(c.grid.on(name))
		worstPct, overPct := c.rebound(name, feeder)
		if math.IsInf(worstPct, -1) {
			continue
		}
		all = append(all, worstPct)
		if !c.judges("feeder_rebound", float64(feeder.homes)) {
			continue
		}
		large = append(large, worstPct)
		c.use("feeder_rebound", overPct, reboundTolerancePct)
		if overPct > reboundTolerancePct {
			c.fail("feeder_rebound", "%s reached %.1f%% of its no-event peak", name, worstPct)
		}
	}
	if len(large) > 0 {
		all = large
	}
	if len(all) > 0 {
		c.result.WorstFeederReboundPct = measured(all.highest())
	}
}

// rebound returns a feeder's highest load from any call on, against its twin's, or minus infinity if there is none,
// and the most percentage points by which it passed a ceiling.
// An event's ceiling holds until the end of the next, so that one raised ceiling does not excuse every evening.
func (c *conclusion) rebound(name string, feeder *area) (worstPct, overPct float64) {
	load, twinPeak := feeder.load.rolling(), feeder.twin.rolling().highest()
	ceilingPcts := make(series, len(load)) // zero where no event answers for the load
	for _, e := range c.events {
		touched := e.scope.on(name)
		if !e.admitted() || len(touched) == 0 {
			continue
		}
		unseen := e.over()+window > c.run.End || twinPeak <= 0
		if unseen || c.stoppedEarly() {
			c.skip("feeder_rebound")
		}
		if unseen {
			continue
		}
		until := c.run.End
		if next := c.nextEvent(e, touched[0]); next != nil {
			until = next.end
		}
		watched := c.during(ceilingPcts, e.called(), until)
		for i := range watched {
			watched[i] = max(watched[i], 100, e.call.CeilingPct)
		}
	}
	for _, p := range c.protections {
		switch {
		case len(p.scope.on(name)) == 0:
		case c.stoppedEarly() || twinPeak <= 0:
			c.skip("feeder_rebound")
		default:
			watched := c.during(ceilingPcts, p.from, c.run.End)
			for i := range watched {
				watched[i] = max(watched[i], 100)
			}
		}
	}
	worstPct = math.Inf(-1)
	for i, ceilingPct := range ceilingPcts {
		if pct := 100 * load[i] / twinPeak; ceilingPct > 0 {
			worstPct, overPct = max(worstPct, pct), max(overPct, pct-ceilingPct)
		}
	}
	return worstPct, overPct
}

// judgeRecovery counts from the event's end. A district's homes drop out when a later event starts there, which answers for them.
func (c *conclusion) judgeRecovery(e *event, result *EventResult) {
	var count coldCount
	for _, d := range e.scope {
		until := c.run.End
		if next := c.nextEvent(e, d); next != nil {
			until = min(until, next.start)
		}
		count.add(c.during(c.districts[d].cold, e.over(), until), c.districts[d].homes)
	}
	result.RecoveryMinutes = c.recovery(count, e.call.Event)
}

// coldCount sums the homes that are watched in each minute, and those of them that are cold.
type coldCount struct{ cold, homes series }

func (n *coldCount) add(cold series, homes int) {
	for i, count := range cold {
		n.addMinute(i, count, homes)
	}
}

func (n *coldCount) addMinute(i int, cold float64, homes int) {
	for len(n.cold) <= i {
		n.cold, n.homes = append(n.cold, 0), append(n.homes, 0)
	}
	n.cold[i], n.homes[i] = n.cold[i]+cold, n.homes[i]+float64(homes)
}

// recovery judges the minutes until enough homes stay warm. It returns nil if they are not warm when the count ends.
func (c *conclusion) recovery(n coldCount, after string) *float64 {
	minutes := len(n.cold)
	for minutes > 0 && n.cold[minutes-1] <= maxColdShare*n.homes[minutes-1] {
		minutes--
	}
	if minutes > maxRecoveryMinutes || minutes < len(n.cold) {
		c.use("recovery", float64(minutes), maxRecoveryMinutes)
	}
	switch {
	case minutes > maxRecoveryMinutes:
		c.fail("recovery", "over 5%% of homes were still cold %d minutes after %s", minutes, after)
	case minutes == len(n.cold):
		c.skip("recovery")
	}
	if minutes == len(n.cold) {
		return nil
	}
	return measured(float64(minutes))
}

// judgeDebt averages over the homes that any event covered.
func (c *conclusion) judgeDebt() {
	var lastEnd protocol.Minute
	covered := map[district]bool{}
	for _, e := range c.events {
		if e.admitted() {
			lastEnd = max(lastEnd, e.over())
			for _, d := range e.scope {
				covered[d] = true
			}
		}
	}
	var homes, heat, battery, capacity float64
	for _, truth := range c.tally.Truths {
		if covered[c.districtOf(truth)] {
			homes, heat = homes+float64(truth.Homes), heat+truth.HeatDebt.C()
			battery, capacity = battery+float64(truth.BatteryDebt), capacity+float64(truth.BatteryCapacity)
		}
	}
	if homes == 0 {
		return
	}
	heat, battery = heat/homes, 100*battery/max(capacity, 1)
	c.result.EndDebtC, c.result.EndBatteryDebtPct = measured(heat), measured(battery)
	if lastEnd+debtDue > c.run.PlannedEnd || c.stoppedEarly() {
		c.skip("debt")
		return
	}
	c.use("debt", heat, maxDebtC)
	c.use("debt", battery, maxBatteryDebtPct)
	if heat > maxDebtC || battery > maxBatteryDebtPct {
		c.fail("debt", "homes ended %.2f °C and batteries %.1f%% below their twins", heat, battery)
	}
}

// called returns the minute from which an event may have changed anything.
func (e *event) called() protocol.Minute { return min(e.call.Asked.Minute(), e.start) }
