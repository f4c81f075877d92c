package judge

import (
	"math"

	"northmere.example/rebound/protocol"
)

// Limits of the guards on what plans do to equipment.
const (
	// Time over the limit may pass the twins' by chance, or by so many minutes a transformer.
	overLimitMinutes = 0.15
	maxLukewarmPct   = 0.5 // of all hot water, beyond the twin's
	maxStartsPerHour = 1.5
)

// excess is how long, and by how much energy, transformers' 15-minute means were over their limits.
type excess struct{ minutes, kWh float64 }

func (e *excess) add(load, limit series) {
	for i := range min(len(load), len(limit)) {
		if load[i] > limit[i] {
			e.minutes++
			e.kWh += (load[i] - limit[i]) / 60
		}
	}
}

// overLimit sums the excess of the run, and of each twin.
type overLimit struct {
	run   excess
	twins []excess
}

func (o *overLimit) add(t loading) {
	o.run.add(t.load, t.limit)
	for i, twin := range t.twins {
		if i == len(o.twins) {
			o.twins = append(o.twins, excess{})
		}
		o.twins[i].add(twin, t.limit)
	}
}

func (c *conclusion) judgeTimeOverLimit(o overLimit) {
	var mean excess
	n := float64(len(o.twins))
	for _, twin := range o.twins {
		mean.minutes, mean.kWh = mean.minutes+twin.minutes/n, mean.kWh+twin.kWh/n
	}
	var variance float64
	for _, twin := range o.twins {
		gap := twin.minutes - mean.minutes
		variance += gap * gap / max(n-1, 1)
	}
	if mean.minutes > 0 {
		c.result.OverLimitPct, c.result.OverLimitEnergyPct = measured(100*o.run.minutes/mean.minutes), measured(100*o.run.kWh/mean.kWh)
	}
	allowed := mean.minutes + max(chanceDeviations*math.Sqrt(variance), overLimitMinutes*float64(len(c.tally.Truths)))
	if c.stoppedEarly() {
		c.skip("over_limit")
		return
	}
	c.use("over_limit", o.run.minutes-mean.minutes, max(allowed-mean.minutes, overLimitMinutes))
	if o.run.minutes > allowed {
		c.fail("over_limit", "transformers were over their limits for %.0f minutes in all, and their twins for %.0f", o.run.minutes, mean.minutes)
	}
}

func (c *conclusion) judgeCompressors() {
	var starts, hours float64
	for _, truth := range c.tally.Truths {
		starts, hours = starts+float64(truth.CompressorStarts), hours+float64(truth.CompressorTime)/float64(protocol.Hour)
	}
	if hours == 0 {
		return
	}
	c.result.CompressorStarts = measured(starts / hours)
	if c.stoppedEarly() {
		c.skip("compressor_starts")
		return
	}
	c.use("compressor_starts", starts, maxStartsPerHour*hours)
	if starts > maxStartsPerHour*hours {
		c.fail("compressor_starts", "compressors started %.2f times for each hour under a plan", starts/hours)
	}
}

func (c *conclusion) judgeHotWater() {
	var taken, lukewarm float64
	for _, truth := range c.tally.Truths {
		taken, lukewarm = taken+float64(truth.HotWater), lukewarm+float64(truth.Lukewarm-truth.TwinLukewarm)
	}
	if taken == 0 {
		return
	}
	pct := 100 * lukewarm / taken
	c.result.LukewarmPct = measured(pct)
	if c.stoppedEarly() {
		c.skip("hot_water")
		return
	}
	c.use("hot_water", pct, maxLukewarmPct)
	if pct > maxLukewarmPct {
		c.fail("hot_water", "%.2f%% more of the hot water than in the twin came from tanks that were nearly empty", pct)
	}
}

// measureHardship gives what the run cost residents, which no guard bounds.
func (c *conclusion) measureHardship() {
	var chill, planned float64
	for _, truth := range c.tally.Truths {
		chill, planned = chill+truth.ChillMinutes, planned+float64(truth.PlanMinutes)
	}
	homeMinutes := 60 * float64(max(c.result.Homes, 1))
	c.result.ChillDegreeHours, c.result.PlanHours = round(chill/homeMinutes), round(planned/homeMinutes)
	c.result.PlansPerDevice = round(float64(c.tally.Plans) / float64(max(c.tally.Devices, 1)))
}
