package settle

import (
	"math"
	"slices"

	"northmere.example/rebound/internal/decide/forecast"

	"northmere.example/rebound/internal/model/grid"
)

// A total says how much a heater drew in a gap, but not when. Where no plan says so either, that depends on how much heat its house
// holds, and how fast it loses it. With the temperatures at both ends, the total gives the loss for any capacity.
// So the thermostat is run through the gap in houses of several capacities, and each counts by how likely it is, and by how nearly it draws the total.

// build is a house's capacity and its loss, as multiples of its model's.
type build struct{ capacity, loss float32 }

const (
	// builds are tried over this many standard deviations of the capacity, either way.
	builds, buildSigmas = 15, 2.5
	// No model is trusted to better than this share, since the sun and the household change within a gap.
	leastBuildError = 0.15
	// A run may miss the total by this share of a swing, and by driftError of the total, and still be the true one.
	swingError, driftError = 0.25, 0.05
)

// fitRuns finds when a heater ran, if its plans do not say.
func (g *gap) fitRuns(drawn float32, s *sheet) {
	last := g.until.Minute()
	overridden := g.freed(last) || g.began(grid.Overridden, last)
	if g.sample.Swing <= 0 || !overridden && !g.driftsIntoCut(s) {
		return
	}
	if fitted := g.sample.Exchange == 0 && g.house.Known && g.sample.House.Known && g.fitCycles(drawn); !fitted && overridden {
		g.fitChill(drawn)
	}
}

// driftsIntoCut reports whether a cut begins after the heater has long been left alone and unheard. Its mean draw would not
// do then, since the planner gives the first turns to the heaters that it expects to be on.
func (g *gap) driftsIntoCut(s *sheet) bool {
	return slices.ContainsFunc(s.accounts, func(a *account) bool {
		from := a.Start - forecast.SettleMinutes
		return from > g.at.Minute() && a.Start < min(a.End, g.until.Minute()) && !keepsOff(g.own.at(a.Start), from, a.Start+1)
	})
}

// fitCycles leaves the mean of the likely houses' draws in g.cycles. It reports false if none is likely, as when the heat was turned up.
func (g *gap) fitCycles(drawn float32) bool {
	s := g.sample
	var usual float32
	for m, baseline := range g.baselines {
		usual += baseline * g.part(m)
	}
	if usual <= 0 {
		return false
	}
	capacityError, lossError := max(s.SwingError, leastBuildError), max(s.NormalError/max(s.Normal, 1), leastBuildError)
	var mean, draws []float32
	var weights float64
	for i := range builds {
		sigmas := buildSigmas * (2*float32(i)/(builds-1) - 1)
		capacity := float32(math.Exp(float64(sigmas * capacityError)))
		g.build = &build{capacity, max(drawn-capacity*(g.house.Debt-s.House.Debt), 0) / usual}
		miss := drawn
		draws = draws[:0]
		for e := range g.expectations {
			draws, miss = append(draws, e.draw), miss-e.draw*e.part
		}
		miss /= swingError*s.Swing + driftError*drawn
		strange := (g.build.loss - 1) / lossError
		weight := math.Exp(-float64(sigmas*sigmas+strange*strange+miss*miss) / 2)
		if weights += weight; mean == nil {
			mean = make([]float32, len(draws))
		}
		for m := 0; m < len(draws) && weight > 0; m++ {
			mean[m] += (draws[m] - mean[m]) * float32(weight/weights)
		}
	}
	const leastLikely = 1e-4
	if g.build = nil; weights >= leastLikely {
		g.cycles = mean
	}
	return g.cycles != nil
}
