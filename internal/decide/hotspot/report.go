package hotspot

import (
	"math"

	"northmere.example/rebound/internal/decide/forecast"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/schema"
)

// Report gives a transformer's heating over the last day, and the winter rating
// that the warmest moment of that day and the next would allow.
func Report(t grid.Transformer, day forecast.Day) schema.Heating {
	report := schema.Heating{Transformer: t.ID, NameplateKW: t.Nameplate.KW(), LimitKW: t.Limit.KW(), ProposedLimitKW: t.Nameplate.KW()}
	if t.Nameplate <= 0 {
		return report
	}
	design := Distribution()
	if day.WeatherKnown {
		report.ProposedLimitKW = math.Floor(10*t.Nameplate.KW()*design.Rating(day.Warmest.C())) / 10
	}
	var state State
	for i, block := range day.Blocks {
		load, ambient := float64(block.Load)/float64(t.Nameplate), block.Outdoor.C()
		if i == 0 {
			state, report.From = design.Steady(load, ambient), block.Start.Start().Time()
			report.PeakHotSpotC = state.HotSpot()
		}
		const stepMinutes = 5
		for range forecast.BlockMinutes / stepMinutes {
			state = design.Step(state, load, ambient, stepMinutes)
			report.PeakHotSpotC = max(report.PeakHotSpotC, state.HotSpot())
			report.LossOfLifeMin += stepMinutes * Ageing(state.HotSpot())
		}
		report.Until = (block.Start + forecast.BlockMinutes).Start().Time()
	}
	return report
}
