package estimate

import (
	"cmp"
	_ "embed"
	"math"
	"slices"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/verify/sim/scenario"
)

//go:embed model.yaml
var modelText []byte

func parseModel() *scenario.Scenario {
	s, err := scenario.Parse(modelText, "", scenario.Options{})
	if err != nil {
		panic("estimate: model.yaml: " + err.Error())
	}
	return s
}

// Cooling says how soon a room grows cold with its heating off.
type Cooling string

// A house that cools Slowly is one lump of heat. In one that cools Quickly, the air drops ahead of the walls.
const (
	Slowly  Cooling = "slow"
	Quickly Cooling = "quick"
)

// HeatPumps says how heat pumps follow the need for heat.
type HeatPumps string

// The kinds of heat pump.
const (
	SingleSpeed   HeatPumps = "single-speed"
	VariableSpeed HeatPumps = "variable-speed"
)

// build is what no import file says of a home, and what matters most to its cut.
type build struct {
	cooling   Cooling
	heatPumps HeatPumps
}

var allBuilds = []build{{Slowly, SingleSpeed}, {Slowly, VariableSpeed}, {Quickly, SingleSpeed}, {Quickly, VariableSpeed}}

// builds returns those that the terms leave possible.
func (f *fleet) builds() []build {
	return slices.DeleteFunc(slices.Clone(allBuilds), func(b build) bool {
		return b != build{cmp.Or(f.Cooling, b.cooling), cmp.Or(f.HeatPumps, b.heatPumps)}
	})
}

func (b build) String() string {
	return "Rooms that cool " + map[Cooling]string{Slowly: "slowly", Quickly: "quickly"}[b.cooling] + ", with " + string(b.heatPumps) + " heat pumps"
}

// house is a home's building and habits.
type house struct {
	build
	// size is against a usual house, and heaterX against its equipment's nameplate.
	size, heaterX      float64
	lossKWPerC, baseKW float64
	// airKWhPerC is the heat that its air holds if it cools quickly, before its size.
	airKWhPerC float64
	// measured says that its heating was fitted to its own history.
	measured bool
	routine
	// daily is nil unless its battery supplies it every day.
	daily *batteryUse
}

// routine is how a home's thermostat is set. A setpoint of zero is not known.
type routine struct{ setpointC, nightSetbackC float64 }

// batteryUse is the day of a battery that supplies its home with or without an event.
type batteryUse struct {
	// sparePct is its charge above its reserve as each hour of the day begins, against its capacity.
	sparePct [24]float64
	solarKW  float64
}

const (
	// A house with resistance heat is smaller or better insulated than most, as in the default scenario.
	resistanceLossX = 0.7
	furnaceHeatKW   = 18
)

// airs are the kWh a degree that the air may hold in a house that cools quickly. Each is airStepX times the last.
var airs = [...]float64{0.85, 1.15, 1.55, 2.1}

const airStepX = 1.35

// guessHouse sizes a house by the square root of its heater, since installers match the two only roughly.
func guessHouse(h *home, model *scenario.HomeModel, builds []build) house {
	s := h.chance.Named("house")
	guess := house{size: 1, heaterX: 1, lossKWPerC: model.HeatLossKWPerC.Draw(&s), baseKW: model.BaseLoadKW.Draw(&s), build: builds[s.Below(len(builds))]}
	guess.airKWhPerC = airs[s.Below(len(airs))]
	switch h.heater.Kind {
	case grid.HeatPump:
		guess.size = math.Sqrt(h.heater.Rated.KW() / usualHeatPump.Rated.KW())
	case grid.Resistance:
		guess.size = math.Sqrt(h.heater.Rated.KW() / (2 * usualHeatPump.Rated.KW()))
		guess.lossKWPerC *= resistanceLossX
	}
	guess.lossKWPerC *= guess.size
	return guess
}

// scaleHeating makes a home draw about so many times as much for heat. A heater that the files give keeps its nameplate.
func (h *home) scaleHeating(by float64) {
	h.lossKWPerC *= by
	if len(h.devices) == 0 {
		h.size, h.heaterX = h.size*by, h.heaterX*by
	}
}
