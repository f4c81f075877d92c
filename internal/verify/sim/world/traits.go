package world

import (
	"iter"
	"math"
	"slices"

	"northmere.example/rebound/device"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/verify/sim/chance"
	"northmere.example/rebound/internal/verify/sim/scenario"
	"northmere.example/rebound/protocol"
)

// usualStripsBelowC serves a home type that does not say when its strips join in.
const usualStripsBelowC = 1.6

// traits are one home's true parameters. The dispatcher sees only the nameplates among them.
type traits struct {
	chance chance.Stream // the root of everything else that is drawn for the home

	heating    grid.Kind // zero if the home has no electric or controlled heating
	rooms      int
	heater     device.HeaterSpec // of each room
	heatPump   *heatPumpTraits   // nil if the heater draws its nameplate
	furnaceKW  float64
	setpoint   protocol.CentiC
	floorBelow protocol.CentiC

	lossKWPerC, kWhPerC         float64
	massKWhPerC, couplingKWPerC float64

	baseKW, noise, heatsHome float64
	profile                  []float32
	carKW, carKWh            float64

	windowM2, solarKW float64
	routine

	battery batteryTraits
	tank    *tankTraits // nil if it has none
	car     *carTraits  // likewise
}

// homeType is a scenario's, with its heat pump's speeds worked out for one climate.
type homeType struct {
	scenario.HomeType
	curves [][]speed
}

// mix draws home types.
type mix struct {
	types []homeType
	upTo  []float64 // the running total of their shares, to 1
}

func (w *World) newMix(name string, zone *climate) mix {
	var m mix
	var total float64
	shares := w.HomeMixes[name]
	for _, typeName := range shares.Types() {
		total += shares[typeName]
		kind := w.HomeTypes[typeName]
		m.types, m.upTo = append(m.types, homeType{kind, tabulate(kind.Speeds, zone)}), append(m.upTo, total/shares.Total())
	}
	return m
}

func (m mix) draw(root chance.Stream) *homeType {
	u, i := root.Float(), 0
	for i < len(m.types)-1 && u > m.upTo[i] {
		i++
	}
	return &m.types[i]
}

// homesOn yields the number and traits of each enrolled home that a transformer truly serves.
func (w *World) homesOn(t int) iter.Seq2[int, *traits] {
	return func(yield func(int, *traits) bool) {
		transformer := &w.Transformers[t]
		for home := transformer.FirstHome; home < transformer.FirstHome+transformer.Homes; home++ {
			if !yield(home, w.traitsOf(home, t)) {
				return
			}
		}
	}
}

func (w *World) traitsOf(home, transformer int) *traits {
	if w.given != nil {
		return w.given[transformer].enrolled[home-w.Transformers[transformer].FirstHome]
	}
	return w.drawFrom(w.homeChance(home), w.feederOf(transformer).mix, home)
}

func (w *World) homeChance(home int) chance.Stream { return w.chance.Named("home").For(home) }

// neighborsOn returns the traits of the homes on a transformer that are not enrolled.
func (w *World) neighborsOn(t int) []*traits {
	if w.given != nil {
		return slices.Clone(w.given[t].others)
	}
	feeder, transformer := w.feederOf(t), &w.Transformers[t]
	neighbors := make([]*traits, feeder.Spec.Unenrolled)
	for i := range neighbors {
		neighbors[i] = w.drawFrom(w.chance.Named("neighbor").For(t).For(i), feeder.neighborMix, transformer.FirstHome+transformer.Homes+i)
	}
	return neighbors
}

func (w *World) drawFrom(root chance.Stream, mix mix, position int) *traits {
	return drawTraits(root, &w.HomeModel, mix.draw(root), position)
}

// drawTraits deals load profiles out by position, so that homes on one transformer share one only if they must.
func drawTraits(root chance.Stream, model *scenario.HomeModel, kind *homeType, position int) *traits {
	s := root.Named("traits")
	t := &traits{
		chance:     root,
		rooms:      max(kind.Rooms, 1),
		setpoint:   centiC(model.SetpointC.Draw(&s)),
		floorBelow: centiC(model.FloorBelowC.Draw(&s)),
		lossKWPerC: model.HeatLossKWPerC.Draw(&s) * kind.HeatLossX.Or(1).Draw(&s),
		kWhPerC:    model.CapacityKWhPerC.Draw(&s),
		baseKW:     model.BaseLoadKW.Draw(&s),
		noise:      model.NoisePct.Draw(&s) / 100,
		heatsHome:  model.HeatsHomePct.Draw(&s) / 100,
	}
	t.drawHeating(&kind.HomeType, model, &s)
	t.battery = drawBattery(&kind.HomeType, &s)
	t.windowM2, t.solarKW = model.WindowM2.Draw(&s), kind.SolarKW.Draw(&s)
	t.heatPump = drawHeatPump(kind, s)
	t.drawRoutine(model)
	if len(model.Profiles) > 0 {
		t.profile = model.Profiles[position%len(model.Profiles)]
	}
	if mass, s := model.Mass, root.Named("mass"); mass != nil {
		t.massKWhPerC, t.couplingKWPerC = mass.KWhPerC.Draw(&s), mass.CouplingKWPerC.Draw(&s)
	}
	switch cars, s := model.Cars, root.Named("car"); {
	case cars == nil:
		t.car = drawCar(model.ManagedCars, 0, root.Named("charger"))
	case s.Percent(cars.HomesPct):
		t.carKW, t.carKWh = cars.KW.Draw(&s), cars.KWh.Draw(&s)
	default:
		t.car = drawCar(model.ManagedCars, cars.HomesPct, root.Named("charger"))
	}
	t.tank = drawTank(model.WaterHeater, root.Named("tank"))
	return t
}

func (t *traits) drawHeating(kind *scenario.HomeType, model *scenario.HomeModel, s *chance.Stream) {
	var rated scenario.Number
	switch {
	case kind.HeatPumpKW.Mean() > 0:
		t.heating, rated = grid.HeatPump, kind.HeatPumpKW
	case kind.ResistanceKW.Mean() > 0:
		t.heating, rated = grid.Resistance, kind.ResistanceKW
	case kind.FurnaceKW.Mean() > 0:
		t.heating, rated = grid.Furnace, kind.BlowerKW
	default:
		return
	}
	t.furnaceKW = kind.FurnaceKW.Draw(s)
	t.heater = device.HeaterSpec{
		Rated:       max(watts(rated.Draw(s)/float64(t.rooms)), 1),
		Strips:      watts(kind.StripKW.Draw(s) / float64(t.rooms)),
		Deadband:    centiC(model.DeadbandC.Draw(s)),
		StripsBelow: centiC(kind.StripsBelowC.Or(usualStripsBelowC).Draw(s)),
		MinRun:      scenario.Seconds(math.Round(kind.MinOnS.Draw(s))),
		MinRest:     scenario.Seconds(math.Round(kind.MinOffS.Draw(s))),
	}
}

// devices returns the devices of the home with these traits.
func (t *traits) devices(home int) []Device {
	var devices []Device
	for room := 0; room < t.rooms && t.heating != 0; room++ {
		devices = append(devices, heaterOf(home, room))
	}
	if t.tank != nil {
		devices = append(devices, tankOf(home))
	}
	if t.car != nil {
		devices = append(devices, chargerOf(home))
	}
	if t.battery.capacity > 0 {
		devices = append(devices, batteryOf(home))
	}
	return devices
}

func (t *traits) appendNameplates(rows []grid.Device, home int) []grid.Device {
	for _, d := range t.devices(home) {
		row := grid.Device{ID: d.ID(), Home: HomeID(home)}
		switch b := &t.battery; d {
		case tankOf(home):
			row.Kind, row.Rated, row.Capacity, row.Reserve = grid.WaterHeater, t.tank.spec.Rated, t.tank.spec.Capacity, t.tank.floor
		case chargerOf(home):
			row.Kind, row.Rated = grid.CarCharger, t.car.spec.Rated
		case batteryOf(home):
			row.Kind, row.Rated, row.MayExport = grid.Battery, b.spec.Rated, b.spec.MayExport
			row.Capacity = b.capacity
			row.Reserve = b.reserve
			row.RoundTripPct = uint8(math.Round(b.roundTrip * 100))
		default:
			row.Kind, row.Rated, row.Strips = t.heating, t.heater.Rated, t.heater.Strips
			row.MinRun, row.MinRest = t.heater.MinRun, t.heater.MinRest
		}
		rows = append(rows, row)
	}
	return rows
}

func watts(kw float64) protocol.Watts { return protocol.Watts(math.Floor(kw*1000 + 0.5)) }

func centiC(c float64) protocol.CentiC { return protocol.CentiC(math.Floor(c*100 + 0.5)) }
