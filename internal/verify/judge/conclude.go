package judge

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"northmere.example/rebound/protocol"
)

// conclusion is the working state of Conclude.
type conclusion struct {
	run    *Run
	tally  *Tally
	result *Result
	events []*event
	guards []string // descriptions of the failed ones

	protections []order
	named       map[string]bool // the transformers that any scope names
	districts   map[district]*area
	grid        scope
}

// Conclude works out every figure and guard of a run from the tallies of its parts.
func Conclude(run *Run, tallies ...*Tally) *Result {
	tally := Merge(tallies...)
	// Sums of floats depend on their order, and the result must not depend on how the run was split.
	slices.SortFunc(tally.Truths, func(a, b *Truth) int { return cmp.Compare(a.Transformer, b.Transformer) })
	c := &conclusion{run: run, tally: tally, result: &Result{
		Scenario: run.Scenario, Seed: run.Seed, Mode: run.Mode, Strategy: run.Strategy, Settings: run.Settings,
		Devices: tally.Devices, Transformers: len(tally.Truths), ReconnectP99: percentile(tally.Reconnects, 99),
		GuardsFailed: []string{}, AllowanceUsed: map[string]float64{}, TooSmall: []string{}, NotRun: append([]string{}, run.NotRun...), Overloaded: []string{}, Events: []EventResult{},
	}}
	c.divideGrid()
	c.gatherEvents()
	if run.Strategy == StrategyLedger {
		c.checkPolls()
		for _, e := range c.events {
			c.checkAccount(e)
		}
	}
	for _, e := range c.events {
		c.result.Events = append(c.result.Events, c.judgeEvent(e))
	}
	c.judgeTransformers()
	c.judgeFeeders()
	c.judgeDebt()
	c.judgeCompressors()
	c.judgeHotWater()
	c.judgeProtectedComfort()
	c.judgePickup()
	c.judgeScopeLimits()
	if run.Disagreement != "" {
		c.fail("replicas_agree", "%s", run.Disagreement)
	}
	c.judgeBookedPeaks()
	c.measureHardship()
	c.chartFleet()
	c.result.Violations = tally.Violations
	c.result.Findings = append(append([]string{}, tally.Findings...), c.guards...)
	return c.result
}

// judgeBookedPeaks fails any that the dispatcher has found. It tells only of those past bookedPeakPct.
func (c *conclusion) judgeBookedPeaks() {
	const bookedPeakPct = 5
	var worst float64
	var finding string
	for _, peak := range c.run.BookedPeaks {
		figure, _, _ := strings.Cut(peak, "%")
		if pct, _ := strconv.ParseFloat(figure, 64); pct >= worst {
			worst, finding = pct, peak
		}
	}
	if finding != "" {
		c.use("booked_peak", worst-100, bookedPeakPct)
		c.fail("booked_peak", "%s, the worst of %d", finding, len(c.run.BookedPeaks))
	}
}

func (c *conclusion) chartFleet() {
	fleet := c.area(c.grid)
	promised, reported := c.newSeries(), c.newSeries()
	for _, e := range c.events {
		promised.add(e.promised, fleet.perHome())
		reported.add(e.reported, fleet.perHome())
	}
	charts := &c.result.Charts
	charts.Load, charts.Twin = fleet.load.scaled(fleet.perHome()), fleet.twinMean.scaled(fleet.perHome())
	charts.Promised = promised
	charts.Reported = reported
	charts.ColdPct = fleet.cold.scaled(100 * fleet.perHome())
}

func (c *conclusion) fail(guard, format string, args ...any) {
	if !slices.Contains(c.result.GuardsFailed, guard) {
		c.result.GuardsFailed = append(c.result.GuardsFailed, guard)
	}
	c.guards = append(c.guards, guard+": "+fmt.Sprintf(format, args...))
}

// use notes how much of a guard's allowance was used, if that is the most so far.
func (c *conclusion) use(guard string, used, allowed float64) {
	c.result.AllowanceUsed[guard] = max(c.result.AllowanceUsed[guard], round(used/allowed))
}

// skip lists a guard that the run was too short to judge.
func (c *conclusion) skip(guard string) {
	if name := "guard " + guard; !slices.Contains(c.result.NotRun, name) {
		c.result.NotRun = append(c.result.NotRun, name)
	}
}

// judges reports whether so many homes are enough for a guard, and lists the guard if they are not.
func (c *conclusion) judges(guard string, homes float64) bool {
	if homes < minHomesToJudge && !slices.Contains(c.result.TooSmall, guard) {
		c.result.TooSmall = append(c.result.TooSmall, guard)
	}
	return homes >= minHomesToJudge
}

func (c *conclusion) stoppedEarly() bool { return c.run.End < c.run.PlannedEnd }

func (c *conclusion) index(m protocol.Minute) int { return int(m - c.run.Start) }

func (c *conclusion) newSeries() series { return make(series, c.index(c.run.End)) }

func (c *conclusion) during(s series, from, until protocol.Minute) series {
	return s.between(c.index(from), c.index(until))
}
