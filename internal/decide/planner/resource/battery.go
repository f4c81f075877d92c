package resource

import (
	"math"

	"northmere.example/rebound/internal/decide/forecast"
	"northmere.example/rebound/internal/decide/planner/measure"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

const (
	// batteryLevel is the share of its capacity in one of a battery's levels.
	batteryLevel = 0.05
	// refillHours sets a battery's highest charging cap, which is given in parts: small turns fit the gaps that heaters leave.
	refillHours = 4
	// batteryGrace is the hours after a cut by which a battery should be full.
	batteryGrace = 8.5
	// homeLoadError is the share by which one home's load may differ from its forecast for the length of a cut.
	homeLoadError = 0.3
	// guessError is the like for a load that has never been read: homes differ that much from each other.
	guessError = 0.7
)

// Battery describes a home battery, and adds what it draws with no event to baseline.
func Battery(nameplate *grid.Device, model *forecast.Battery, reading Reading, times *Times, baseline []float32) Store {
	rated, capacity := measure.KW(nameplate.Rated), measure.KWh(nameplate.Capacity)
	turn := min(rated, capacity/refillHours)
	supply := &Supply{
		Most: rated, covers: model.Covers, Exports: nameplate.MayExport, efficiency: max(0.5, float32(nameplate.RoundTripPct)/100),
		HomeLoad: times.Series(), own: times.Series(),
	}
	if model.SupplyLimit > 0 {
		supply.Most = min(rated, measure.KW(model.SupplyLimit))
	}
	s := Store{
		Turn: turn, Full: turn, Unbounded: rated, Least: turn / Parts, Grain: turn / Parts,
		Mass: max(batteryLevel*capacity, 0.01), Floor: math.MaxInt16, Grace: batteryGrace, Reserve: nameplate.Reserve,
		Lottery: 0.5, // nobody feels a battery, so it is asked first
		Drain:   times.Series(), Supply: supply, Error: homeLoadError,
	}
	if s.air = s.Mass; model.Guessed && !supply.Exports {
		s.Error = guessError
	}
	for k, m := range times.Middles {
		supply.HomeLoad[k], supply.own[k] = max(0, measure.KW(model.HomeLoad(m))), measure.KW(model.Supply(m))
		baseline[k] -= supply.own[k]
	}
	if !model.Rests() {
		supply.nightly, supply.usual, supply.sunny = times.Series(), times.Series(), times.Series()
		for k, m := range times.Middles {
			usual, midday := model.Charge(m)
			supply.nightly[k], supply.usual[k] = measure.KW(model.NightCharge(m)), measure.KW(usual)
			if midday {
				supply.sunny[k] = supply.usual[k]
			}
		}
	}

	if _, known := model.Accepts(times.Middles[0]); known {
		supply.accepts = times.Series()
		for k, m := range times.Middles {
			most, _ := model.Accepts(m)
			supply.accepts[k] = measure.KW(most)
		}
		if reading.Fresh && !reading.Held && model.Stored < model.Resting {
			supply.showsItsPace(measure.KW(reading.Power))
		}
	}

	stored, resting := measure.KWh(model.Stored), measure.KWh(model.Resting)
	switch {
	case reading.Fresh:
		stored = measure.KWh(reading.Stored)
	case model.Heard == 0:
		stored, resting = measure.KWh(nameplate.Reserve), measure.KWh(nameplate.Reserve) // it has never said that it holds more
	}
	reserve := measure.KWh(min(nameplate.Capacity, max(nameplate.Reserve, model.Reserve, reading.Reserve)))
	levels := func(kWh float32) float32 { return max(0, kWh) / supply.efficiency / s.Mass }
	// A battery whose reserve has been raised for a storm may fill to it, and would have with no event too.
	// The forecast has that once it is seen. One that is held cannot show it, so room is kept in case.
	if storm := levels(reserve - max(resting, stored)); storm > 0 && reserve > measure.KWh(nameplate.Reserve) && reading.Held && !model.Filling {
		s.Excused, resting = times.Series(), reserve
		for k := range s.Excused {
			s.Excused[k] = storm
		}
	}
	if model.Disobeys {
		s.Unfit = Doubted
	}
	s.Deepest, supply.OwnStock = levels(resting-reserve), max(0, resting-reserve)
	s.Initial = State{Lack: levels(resting - stored), Stock: stored - reserve, On: reading.InTurn}
	s.Initial.Unsure = unsureShare * s.Initial.Lack * s.Mass
	// One with a programme of its own keeps its room for that.
	if reading.Abilities.Has(protocol.Fills) && model.Rests() && model.Heard != 0 {
		s.Boost = levels(capacity - resting)
	}
	if s.Boost > 0 || !model.Rests() {
		s.Initial.Lack -= levels(stored - resting)
	}
	return s
}
