package world

import (
	"math"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

const (
	historyHours = historyDays * 24
	historyPhase = -1
)

// History returns the week before the run, by the hour, as the utility knows it: what the
// transformer's meter read, and what the devices that its map puts there reported.
func (w *World) History(t int) grid.History {
	history := grid.History{Transformer: TransformerID(t), Start: w.calendar.first, Interval: 60}
	climate := w.feederOf(t).climate
	var load [historyHours]float64
	for home, traits := range w.homesOn(t) {
		past := w.livePast(traits, climate, &load)
		if _, wrong := w.misplaced[home]; !wrong {
			history.Devices = appendPast(history.Devices, traits.devices(home), past)
		}
	}
	for _, traits := range w.neighborsOn(t) {
		w.livePast(traits, climate, &load)
	}
	for _, home := range w.strays[t] {
		traits := w.traitsOf(home, w.TransformerOf(home))
		history.Devices = appendPast(history.Devices, traits.devices(home), w.livePast(traits, climate, new([historyHours]float64)))
	}
	if meter := w.newMeter(t); meter != nil {
		noise := meter.noise / math.Sqrt(max(float64(protocol.Hour)/float64(meter.interval), 1))
		stream := meter.chance.Named("past")
		for _, mean := range load {
			history.Load = append(history.Load, protocol.Watts(mean*(1+noise*stream.Normal())))
		}
	}
	return history
}

// livePast runs a home through the week, adds its hourly mean watts to load, and returns what its heating reported.
func (w *World) livePast(t *traits, climate *climate, load *[historyHours]float64) grid.DeviceHistory {
	past := grid.DeviceHistory{Power: make([]protocol.Watts, historyHours), Indoor: make([]protocol.CentiC, historyHours)}
	minute := w.calendar.first
	c := w.conditions(climate, minute)
	habits, physics, house := w.newHabits(t), t.newPhysics(protocol.OneMinute), t.startHouse(historyPhase, &c)
	for hour := range load {
		var heating, other, air float64
		for range 60 {
			c = w.conditions(climate, minute)
			habits.beginMinute(&physics, &c)
			before := house.air
			heating += float64(house.step(&physics, protocol.Millis(minute-w.calendar.first)*protocol.OneMinute))
			other += float64(physics.other)
			air += (before + house.air) / 2
			minute++
		}
		past.Power[hour], past.Indoor[hour] = protocol.Watts(math.Round(heating/60)), centiC(air/60)
		load[hour] += (heating + other) / 60
	}
	return past
}

func appendPast(histories []grid.DeviceHistory, devices []Device, heating grid.DeviceHistory) []grid.DeviceHistory {
	for _, d := range devices {
		past := heating
		if d.IsBattery() {
			past = grid.DeviceHistory{Power: make([]protocol.Watts, historyHours)} // it rested
		}
		past.Device = d.ID()
		histories = append(histories, past)
	}
	return histories
}
