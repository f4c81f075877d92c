package hotspot

import (
	"cmp"
	"fmt"
	"iter"
	"math"
	"slices"
	"strings"
	"time"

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
	report.From, report.PeakHotSpotC = day.Blocks[0].Start.Start().Time(), math.Inf(-1)
	for block, heated := range heating(t.Nameplate, day) {
		report.PeakHotSpotC, report.LossOfLifeMin = max(report.PeakHotSpotC, heated.peakC), report.LossOfLifeMin+heated.lifeMin
		report.Until = (block.Start + forecast.BlockMinutes).Start().Time()
	}
	if report.PeakHotSpotC > ruined {
		peak := slices.MaxFunc(day.Blocks, func(a, b forecast.PastBlock) int { return cmp.Compare(max(a.Load, -a.Load), max(b.Load, -b.Load)) })
		report.From, report.Until, report.PeakHotSpotC, report.LossOfLifeMin = time.Time{}, time.Time{}, 0, 0
		report.Note = fmt.Sprintf("Its heating is not known: loads of up to %.0f kW would take it past %d °C, which it would not survive. Check its nameplate and which homes it serves. If both are right, relieve it at once.", peak.Load.KW(), ruined)
	}
	return report
}

// heated is a quarter-hour's highest hot spot, and the minutes of life that it used.
type heated struct{ peakC, lifeMin float64 }

// heating takes a transformer through a day, from the state that its first load would lead to. With no nameplate it does not heat.
func heating(nameplate protocol.Watts, day forecast.Day) iter.Seq2[forecast.PastBlock, heated] {
	return func(yield func(forecast.PastBlock, heated) bool) {
		var state State
		const stepMinutes = 5
		design := Distribution()
		lag := design.lag(stepMinutes)
		for i, block := range day.Blocks {
			var load float64
			if nameplate > 0 {
				load = float64(block.Load) / float64(nameplate)
			}
			goal := design.Steady(load, block.Outdoor.C())
			if i == 0 {
				state = goal
			}
			h := heated{peakC: state.HotSpot()}
			for range forecast.BlockMinutes / stepMinutes {
				state = state.toward(goal, lag)
				h = heated{max(h.peakC, state.HotSpot()), h.lifeMin + stepMinutes*Ageing(state.HotSpot())}
			}
			if !yield(block, h) {
				return
			}
		}
	}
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
