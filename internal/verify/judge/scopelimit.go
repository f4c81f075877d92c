package judge

import "northmere.example/rebound/protocol"

const (
	// limitNotice is how long an order's plans have to reach homes.
	limitNotice protocol.Minute = 30
	// maxScopePeakPct allows what the guard of feeders' rebound does.
	maxScopePeakPct = 103
)

// judgeScopeLimits checks the true load of each scope that an order was to hold under a figure.
func (c *conclusion) judgeScopeLimits() {
	var peaks series
	var excess, twinExcess float64
	for _, p := range c.protections {
		if p.limitKW == 0 {
			continue
		}
		held := c.area(p.scope)
		load, twin := c.during(held.load, p.from+limitNotice, p.until).rolling(), c.during(held.twin, p.from+limitNotice, p.until).rolling()
		if len(load) == 0 || p.until > c.run.End && c.stoppedEarly() {
			c.skip("scope_limit")
		}
		if len(load) == 0 {
			continue
		}
		for i := range load {
			excess, twinExcess = excess+max(load[i]-p.limitKW, 0), twinExcess+max(twin[i]-p.limitKW, 0)
		}
		peakPct := 100 * load.highest() / p.limitKW
		peaks = append(peaks, peakPct)
		if !c.judges("scope_limit", float64(held.homes)) {
			continue
		}
		c.use("scope_limit", peakPct-100, maxScopePeakPct-100)
		if peakPct > maxScopePeakPct {
			c.fail("scope_limit", "a scope that was to stay under %.0f kW reached %.1f%% of that", p.limitKW, peakPct)
		}
	}
	if len(peaks) > 0 {
		c.result.ScopePeakPct = measured(peaks.highest())
	}
	if twinExcess > 0 {
		c.result.ScopeExcessPct = measured(100 * excess / twinExcess)
	}
}
