package planner

import (
	"cmp"

	"northmere.example/rebound/protocol"
)

const (
	// A feeder's load and its true peak both stray from their forecasts, as thermostats swing and as other load
	// comes in bursts. Recovery aims so far below the ceiling that ceilingSigmas standard deviations of the
	// one, and ceilingBends times the roughness of the other, would pass it by only ceilingPlay.
	ceilingSigmas, ceilingBends, ceilingPlay = 1.5, 2.6, 0.02
	// Below smallFeeder homes, the peak with no event is set by thermostats that happen to be on together.
	// It lies about coincidentTurns heaters above the peak of the mean.
	smallFeeder, coincidentTurns = 800, 2
	// The no-event peak is looked for from peakBefore the first cut until peakAfter
	// the present one, or until the step in question if that is later.
	peakBefore, peakAfter protocol.Minute = 60, 8 * 60
)

// totals describes a whole section.
type totals struct {
	homes int
	// swing is one standard deviation of its load with no event, from thermostats being on or off.
	swing       float32
	largestTurn float32
}

func (r *round) sumSites() (t totals) {
	for i := range r.sites {
		s := &r.sites[i]
		t.homes, t.swing, t.largestTurn = t.homes+len(s.Homes), t.swing+s.swing*s.swing, most(t.largestTurn, s.meanTurn)
	}
	t.swing = sqrt(t.swing)
	return t
}

// ceilingPct returns the ceiling in force in a minute: that of the order which ended last.
func (r *round) ceilingPct(m protocol.Minute) int32 {
	pct, end := int32(100), protocol.Minute(0)
	for _, o := range r.orders {
		if own := cmp.Or(o.CeilingPct, 100); o.Start < o.End && o.End <= m && (o.End > end || o.End == end && own > pct) {
			pct, end = own, o.End
		}
	}
	return pct
}

// recoveryCeiling returns the most that the section should draw in each step outside a cut.
func (r *round) recoveryCeiling() []float32 {
	ceiling, margin := r.series(), ceilingSigmas*r.totals.swing+ceilingBends*r.forecast.roughness()
	for k, step := range r.steps {
		from, until := r.steps[0].from, step.until
		if step.cut != nil {
			from, until = r.cuts[0].start-peakBefore, max(until, step.cut.end+peakAfter)
		}
		pct := r.ceilingPct(step.from)
		peak := kW(r.forecast.Peak(from, until)) * float32(pct) / 100
		if r.totals.homes < smallFeeder {
			peak += coincidentTurns * r.totals.largestTurn
		} else {
			peak = least(peak, peak*(1+ceilingPlay)-margin)
		}
		// Staying under the no-event load would be a second cut. It is made only if the operator asked for that.
		if ceiling[k] = peak; pct >= 100 {
			ceiling[k] = most(peak, r.baseline[k])
		}
	}
	return ceiling
}
