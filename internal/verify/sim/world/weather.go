package world

import (
	"maps"
	"math"
	"slices"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/verify/sim/chance"
	"northmere.example/rebound/internal/verify/sim/scenario"
	"northmere.example/rebound/protocol"
)

const (
	minutesPerDay = 24 * 60
	historyDays   = 7
	// The forecast reaches past the run's end as far as a plan made then could.
	forecastBeyond = protocol.Horizon + 6*60
	weatherStep    = 15
)

// calendar tabulates what depends on the local time, for each minute of the history and the run.
type calendar struct {
	first      protocol.Minute
	local      []int32 // wall-clock minutes since day 1 began
	baseShape  []float64
	sun        []float64 // kW a square metre
	unforecast []float64 // °C
}

func newCalendar(s *scenario.Scenario) calendar {
	const dullest, brightest = 0.2, 1.3 // days of the history
	skies := chance.New(s.Seed).Named("past sun")
	c := calendar{first: s.Start.Minute()/60*60 - historyDays*minutesPerDay}
	for m := c.first; m <= s.End.Minute(); m++ {
		local := s.Local(m.Start())
		c.local = append(c.local, int32(localMinute(local)))
		hour := float64(local.OfDay+protocol.OneMinute/2) / float64(protocol.Hour)
		c.baseShape = append(c.baseShape, s.HomeModel.BaseLoadByHour.At(hour))
		var sun, unforecast float64
		if table := s.Weather.SunByHour; table != nil {
			sun = table.At(hour)
		}
		if sky := skies.For(local.Day); local.Day < s.Run.Start.Day {
			sun *= dullest + (brightest-dullest)*sky.Float()
		}
		for _, spell := range s.Weather.Unforecast {
			if s.Instant(spell.From) <= m.Start() && m.Start() < s.Instant(spell.Until) {
				unforecast += spell.C
			}
		}
		c.sun, c.unforecast = append(c.sun, sun), append(c.unforecast, unforecast)
	}
	return c
}

func localMinute(t scenario.Time) int {
	return (t.Day-1)*minutesPerDay + int(t.OfDay/protocol.OneMinute)
}

// climate is one weather zone's true outdoor temperature, and what follows from it, for each minute of the calendar.
type climate struct{ outdoor, cop []float64 }

// conditions is what the homes of one zone have in common in one minute.
type conditions struct {
	minute         protocol.Minute
	index, local   int // in the calendar, and on the wall clock
	baseShape, sun float64
	// felt is the outdoor temperature by which houses lose heat.
	outdoor, felt, cop float64
}

func (w *World) conditions(zone *climate, m protocol.Minute) conditions {
	i := m - w.calendar.first
	return conditions{
		minute: m, index: int(i), local: int(w.calendar.local[i]), baseShape: w.calendar.baseShape[i], sun: w.calendar.sun[i],
		outdoor: zone.outdoor[i], felt: zone.outdoor[i] + w.calendar.unforecast[i], cop: zone.cop[i],
	}
}

func (w *World) newClimate(zone string) *climate {
	outdoor, c := w.outdoor(zone), &climate{}
	for i := range w.calendar.local {
		temperature := outdoor.At(float64(w.calendar.first) + float64(i) + 0.5)
		c.outdoor, c.cop = append(c.outdoor, temperature), append(c.cop, w.HomeModel.COP.At(temperature))
	}
	return c
}

// outdoor returns a zone's temperature by minute. Where the scenario says nothing of
// the week before, it makes up days that are mostly milder, as before a cold snap.
func (w *World) outdoor(zone string) scenario.Table {
	const (
		milderC, spreadC, dailySwingC = 4.0, 3.0, 3.0
		warmestHour                   = 15
		blendMinutes                  = 6 * 60
	)
	given := w.Weather.Zones[zone].Outdoor
	known := min(given[0].X, float64(w.Start.Minute()))
	root := w.chance.Named("past weather")
	var levels, past scenario.Table
	for day := range historyDays + 2 {
		stream := root.For(day)
		levels = append(levels, scenario.Point{X: float64(w.calendar.first) + float64(day*minutesPerDay), Y: milderC + spreadC*stream.Normal()})
	}
	for m := w.calendar.first; float64(m) < known-blendMinutes; m += 60 {
		hour := float64(w.calendar.local[m-w.calendar.first]) / 60
		swing := dailySwingC * math.Cos((hour-warmestHour)*2*math.Pi/24)
		past = append(past, scenario.Point{X: float64(m), Y: given.At(known) + levels.At(float64(m)) + swing})
	}
	return slices.Concat(past, scenario.Table{{X: known, Y: given.At(known)}}, given)
}

// Forecast returns what the utility knows of the weather: observations until the run starts, and its forecast from then on.
func (w *World) Forecast() []grid.Weather {
	var zones []grid.Weather
	for _, zone := range slices.Sorted(maps.Keys(w.Weather.Zones)) {
		outdoor, weather := w.outdoor(zone), grid.Weather{Zone: zone}
		for m := w.calendar.first; m <= w.End.Minute()+forecastBeyond; m += weatherStep {
			temperature := outdoor.At(float64(m))
			if m >= w.Start.Minute() {
				temperature += w.Weather.TooWarmC
			}
			weather.Points = append(weather.Points, grid.Temperature{At: m, Outdoor: centiC(temperature)})
		}
		zones = append(zones, weather)
	}
	return zones
}
