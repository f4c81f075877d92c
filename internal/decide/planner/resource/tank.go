package resource

import (
	"northmere.example/rebound/internal/decide/forecast"
	"northmere.example/rebound/internal/decide/planner/measure"
	"northmere.example/rebound/internal/model/grid"
)

const (
	// tankLevels is the number of levels from a full tank to its floor: about as many as a house has degrees.
	tankLevels = 2.5
	// tankMargin is the levels that plans keep off that floor. Hot water goes a shower at a time, and the forecast is only a mean.
	tankMargin = 0.9
	// tankGrace is the hours after a cut by which a tank should be full: after an evening, in time for the morning's showers.
	tankGrace = 8.5
)

// Tank describes a water heater, and adds what it draws with no event to baseline.
func Tank(nameplate *grid.Device, model *forecast.Appliance, reading Reading, times *Times, baseline []float32) Store {
	floor := max(nameplate.Reserve, model.Reserve)
	s := appliance(model, measure.KWh(max(nameplate.Capacity-floor, nameplate.Capacity/10))/tankLevels, reading, times, baseline)
	s.Floor, s.Grace, s.Reserve = max(0, s.Initial.Lack+measure.KWh(model.Stored-floor)/s.Mass), tankGrace, nameplate.Reserve
	s.Deepest, s.Boost = max(s.Floor-tankMargin, s.Floor/2), measure.KWh(model.Room)/s.Mass
	return s
}
