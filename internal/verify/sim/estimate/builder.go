package estimate

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/verify/sim/scenario"
	"northmere.example/rebound/internal/verify/sim/world"
	"northmere.example/rebound/protocol"
)

// Outdoor sensors differ by up to so much, so a fleet does not lock out in one minute.
const lockoutSpreadC = 2

// builder describes homes to the simulator.
type builder struct {
	*fleet
	// model is the run's own, in place of the fleet's.
	model *scenario.Scenario
	// unknown, if not nil, replaces the build of each enrolled home that was not measured.
	unknown *build
	// only, if not nil, picks the homes. They are then all enrolled, which keeps their order.
	only   func(*home) bool
	luck   int
	speeds map[int][]scenario.Speed // by step of rating
}

// lay gives a scenario a feeder for each part.
func (b *builder) lay(f *fleet, parts []part) *world.World {
	s := b.model
	b.fleet, b.speeds = f, map[int][]scenario.Speed{}
	streets, unmetered := make([][]world.Street, len(parts)), false
	for i, p := range parts {
		weather := p.transformers[0].feeder.weather
		spec := f.model.Grid.Feeders[0]
		spec.Name, spec.WeatherZone = fmt.Sprint("part-", i), weather.Zone
		s.Grid.Feeders, s.Weather.Zones[weather.Zone] = append(s.Grid.Feeders, spec), zoneOf(weather, s)
		for _, t := range p.transformers {
			streets[i], unmetered = append(streets[i], b.street(t)), unmetered || !t.metered
		}
	}
	if !unmetered && len(f.files.Houses) == 0 || !f.hasHouseMeters() {
		s.Grid.Meters.Houses = nil
	}
	return world.Lay(s, streets)
}

func (b *builder) street(t *transformer) world.Street {
	street := world.Street{Nameplate: t.Nameplate, Limit: t.Limit, Metered: t.metered}
	for _, h := range t.homes {
		switch {
		case b.only != nil && !b.only(h):
		case h.enrolled || b.only != nil:
			street.Enrolled = append(street.Enrolled, b.household(h))
		default:
			street.Others = append(street.Others, b.household(h))
		}
	}
	return street
}

func (b *builder) household(h *home) *world.Household {
	constant, s, built := scenario.Constant, h.chance.Named("capacity"), h.build
	if b.unknown != nil && h.enrolled && !h.measured {
		built = *b.unknown
	}
	model := b.model.HomeModel
	model.HeatLossKWPerC, model.BaseLoadKW, model.FloorBelowC = constant(h.lossKWPerC), constant(h.baseKW), constant(h.floorBelow.C())
	model.SetpointC, model.WindowM2 = constant(cmp.Or(h.setpointC, model.SetpointC.Draw(&s))), constant(h.size*b.windowM2)
	if night := *model.Setback; h.nightSetbackC > 0 {
		night.C = constant(h.nightSetbackC)
		model.Setback = &night
	} else {
		model.Setback = nil
	}
	if built.cooling == Slowly {
		model.CapacityKWhPerC, model.Mass = constant(h.size*model.CapacityKWhPerC.Draw(&s)), nil
	} else {
		model.CapacityKWhPerC = constant(h.size * h.airKWhPerC * math.Pow(airStepX, s.Float()-0.5))
		model.Mass = &scenario.Mass{KWhPerC: constant(h.size * model.Mass.KWhPerC.Draw(&s)), CouplingKWPerC: constant(h.size * model.Mass.CouplingKWPerC.Draw(&s))}
	}
	tank, car := *model.WaterHeater, *model.ManagedCars
	model.WaterHeater, model.ManagedCars = nil, nil
	if d := h.tank; d.Rated > 0 {
		tank.KW, tank.StoreKWh, tank.FloorPct = constant(d.Rated.KW()), constant(float64(d.Capacity)/1000), constant(reservePct(d))
		model.WaterHeater = &tank
	}
	if d := h.charger; d.Rated > 0 {
		car.KW, model.ManagedCars = constant(d.Rated.KW()), &car
	}
	kind := b.heating(h, built)
	if d := h.battery; d.Rated > 0 {
		kind.BatteryKW, kind.BatteryKWh, kind.BatteryReservePct = constant(d.Rated.KW()), constant(float64(d.Capacity)/1000), constant(reservePct(d))
		kind.BatteryRoundTripPct, kind.BatteryMayExport = constant(float64(d.RoundTripPct)), d.MayExport
		startPct := b.model.HomeTypes["heat_pump_battery"].BatteryStartPct.Draw(&s)
		if use := h.daily; use != nil {
			kind.BatteryHabit, kind.SolarKW = scenario.Evening, constant(use.solarKW)
			startPct = min(reservePct(d)+use.sparePct[b.model.Run.Start.OfDay/protocol.Hour], 100)
		}
		kind.BatteryStartPct = constant(max(startPct, reservePct(d)))
	}
	return &world.Household{Chance: h.chance.For(b.luck), Type: kind, Model: model}
}

func reservePct(d grid.Device) float64 { return 100 * float64(d.Reserve) / float64(max(d.Capacity, 1)) }

func (b *builder) heating(h *home, built build) scenario.HomeType {
	constant, kw := scenario.Constant, h.heater.Rated.KW()*h.heaterX
	kind := scenario.HomeType{Rooms: h.rooms, MinOnS: constant(h.heater.MinRun.Seconds()), MinOffS: constant(h.heater.MinRest.Seconds())}
	switch h.heater.Kind {
	case grid.HeatPump:
		kind.HeatPumpKW, kind.StripKW = constant(kw), constant(h.heater.Strips.KW()*h.heaterX)
		if built.heatPumps == VariableSpeed {
			kind.Speeds, kind.Defrost = b.speedsOf(kw), b.model.HomeTypes["variable_speed"].Defrost
		} else if s := h.chance.Named("lockout"); b.LockoutC != nil && h.heater.Strips > 0 {
			kind.LockoutBelowC = constant(*b.LockoutC + lockoutSpreadC*(2*s.Float()-1))
		}
	case grid.Resistance:
		kind.ResistanceKW = constant(kw)
	case grid.Furnace:
		kind.BlowerKW, kind.FurnaceKW = constant(kw), constant(furnaceHeatKW*h.heaterX)
	}
	return kind
}

// speedsOf returns a variable-speed unit's for a rating. Ratings go by steps, since the simulator tabulates each for every minute.
func (b *builder) speedsOf(kw float64) []scenario.Speed {
	const stepX = 1.04
	usual := b.model.HomeTypes["variable_speed"]
	step := int(math.Round(math.Log(kw/usual.HeatPumpKW.Mean()) / math.Log(stepX)))
	if b.speeds[step] == nil {
		by := math.Pow(stepX, float64(step))
		for _, speed := range usual.Speeds {
			b.speeds[step] = append(b.speeds[step], scenario.Speed{HeatKW: scaled(speed.HeatKW, by), DrawKW: scaled(speed.DrawKW, by)})
		}
	}
	return b.speeds[step]
}

func scaled(table scenario.Table, by float64) scenario.Table {
	table = slices.Clone(table)
	for i := range table {
		table[i].Y *= by
	}
	return table
}
