package resource

import (
	"northmere.example/rebound/internal/decide/forecast"
	"northmere.example/rebound/internal/decide/planner/measure"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

const (
	// carMargin is the levels by which plans have a car full sooner than its charger would insist. A level is an hour's charging.
	carMargin = 0.5
	// carGrace is the hours after a cut by which a car should be full, however late its deadline.
	carGrace = 12
)

// Car describes a charger, and the car that is at it or may come, and adds what it draws with no event to baseline.
// Its floor is its deadline: it may lack only what it can still take by then, beside what it has yet to want.
// Under protection its plans carry a reserve, for which its charger keeps an hour in hand. No cut may then count on that hour.
// Protection's own turns aim sooner still.
func Car(nameplate *grid.Device, model *forecast.Appliance, reading Reading, times *Times, baseline []float32) Store {
	s := appliance(model, measure.KW(model.Most), reading, times, baseline)
	s.Grace, s.Floors = carGrace, times.Series()
	spare := protocol.TimeToCharge(0, model.Most)
	perLevel := float32(protocol.TimeToCharge(protocol.WattHours(model.Most), model.Most) - spare)
	if reading.Protected {
		if s.Reserve = protocol.WattHours(nameplate.Rated); reading.ForCut {
			spare += protocol.Hour
		}
	}
	var toCome float32 // levels, from the end of a step until the car is next due
	var due protocol.Minute
	for k := len(s.Floors) - 1; k >= 0; k-- {
		end, next := times.Middles[k]+protocol.Minute(times.Hours[k]*30), model.Due
		for next <= times.Middles[k] {
			next += protocol.Horizon
		}
		if next != due {
			due, toCome = next, 0
		}
		s.Floors[k] = max(0, float32(due.Start().Sub(end.Start())-spare)/perLevel-toCome)
		toCome += s.Drain[k] * times.Hours[k] / s.Mass
	}
	s.Deepest = max(0, s.Bound(max(times.After-1, 0)))
	return s
}
