package hotspot

import (
	"fmt"
	"math"
	"strings"

	"northmere.example/rebound/internal/decide/forecast"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// Report gives a transformer's heating over the last day, and the winter rating
// that the warmest moment of that day and the next would allow.
func Report(t grid.Transformer, day forecast.Day) schema.Heating {
	report := schema.Heating{Transformer: t.ID, NameplateKW: t.Nameplate.KW(), LimitKW: t.Limit.KW(), ProposedLimitKW: t.Nameplate.KW()}
	if t.Nameplate <= 0 {
		report.Note = "It has no nameplate rating."
		return report
	}
	design := Distribution()
	if day.WeatherKnown {
		report.ProposedLimitKW = math.Floor(10*t.Nameplate.KW()*design.Rating(day.Warmest.C())) / 10
	}
	var known bool
	if report.Note, known = lacks(day); !known {
		return report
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

// lacks says what is missing from a day, and whether enough is left to work out the heating.
func lacks(day forecast.Day) (note string, known bool) {
	var read, withWeather int
	for _, block := range day.Blocks {
		if !block.Unread {
			read++
		}
		if !block.NoWeather {
			withWeather++
		}
	}
	hours := func(blocks int) float64 { return float64(blocks) * float64(forecast.BlockMinutes) / 60 }
	var notes []string
	switch all := len(day.Blocks); {
	case read == 0:
		notes = append(notes, "Its heating is not known: the last 24 hours have no meter reading, or none that is believed.")
	case withWeather == 0:
		notes = append(notes, "Its heating is not known: there is no weather for its readings.")
	default:
		if all < int(protocol.Horizon/forecast.BlockMinutes) {
			notes = append(notes, fmt.Sprintf("The figures cover only %g of the last 24 hours.", hours(all)))
		}
		if read < all {
			notes = append(notes, fmt.Sprintf("For %g h with no reading, the load before is assumed.", hours(all-read)))
		}
		if withWeather < all {
			notes = append(notes, fmt.Sprintf("For %g h with no weather, the temperature is assumed.", hours(all-withWeather)))
		}
	}
	if !day.WeatherKnown {
		notes = append(notes, "The nameplate is proposed, since the weather does not cover the last day and the next.")
	}
	return strings.Join(notes, " "), read > 0 && withWeather > 0
}
