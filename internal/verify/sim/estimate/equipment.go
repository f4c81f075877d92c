package estimate

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/verify/sim/chance"
	"northmere.example/rebound/protocol"
)

// equipment is what one home has. A device that it lacks has no rating.
type equipment struct {
	// heater is the sum of the home's heaters, which have a thermostat in each of so many rooms.
	heater grid.Device
	rooms  int

	battery, tank, charger grid.Device
}

// mostRooms is as many thermostats as the simulator gives a home.
const mostRooms = 32

// equipmentOf adds up a home's devices. A house has one kind of heating in the simulator, so
// resistance heat beside a heat pump becomes its strips, and a furnace beside either is left out.
func equipmentOf(devices []grid.Device) (e *equipment, mixed bool) {
	var byKind [grid.Kinds]grid.Device
	var counts [grid.Kinds]int
	for _, d := range devices {
		sum := byKind[d.Kind]
		d.Rated, d.Strips, d.Capacity, d.Reserve = d.Rated+sum.Rated, d.Strips+sum.Strips, d.Capacity+sum.Capacity, d.Reserve+sum.Reserve
		byKind[d.Kind] = d
		counts[d.Kind]++
	}
	e = &equipment{battery: byKind[grid.Battery], tank: byKind[grid.WaterHeater], charger: byKind[grid.CarCharger]}
	for _, kind := range []grid.Kind{grid.HeatPump, grid.Resistance, grid.Furnace} {
		switch {
		case counts[kind] == 0:
		case e.rooms == 0:
			e.heater, e.rooms = byKind[kind], min(counts[kind], mostRooms)
		case kind == grid.Resistance:
			e.heater.Strips += byKind[kind].Rated
			mixed = true
		default:
			mixed = true
		}
	}
	return e, mixed
}

// Mix gives the percentage of homes that have each sort of equipment. Those with none of the electric heaters have a furnace.
type Mix map[string]float64

// mixEntry is something that a mix may name.
type mixEntry struct {
	name, words string
	device      grid.Device
}

var (
	usualHeatPump = grid.Device{Kind: grid.HeatPump, Rated: 3000, MinRun: grid.DefaultCompressor, MinRest: grid.DefaultCompressor}
	usualFurnace  = grid.Device{Kind: grid.Furnace, Rated: 500}

	heaterEntries = []mixEntry{
		{"heat_pump", "a 3 kW heat pump", usualHeatPump},
		{"heat_pump_strips", "a 3 kW heat pump with 7.5 kW of strips", withStrips(usualHeatPump, 7500)},
		{"baseboard", "6 kW of baseboard heat", grid.Device{Kind: grid.Resistance, Rated: 6000}},
		{"furnace", "a fuel furnace", usualFurnace},
	}
	applianceEntries = []mixEntry{
		{"water_heater", "a 4.5 kW water heater", grid.Device{Kind: grid.WaterHeater, Rated: 4500, Capacity: 12_000, Reserve: 4800}},
		{"battery", "a 10 kWh battery", grid.Device{Kind: grid.Battery, Rated: 5000, Capacity: 10_000, Reserve: 2000, RoundTripPct: grid.DefaultRoundTripPct}},
		{"car_charger", "a 7.2 kW car charger", grid.Device{Kind: grid.CarCharger, Rated: 7200}},
	}

	defaultMix = Mix{"heat_pump": 60, "heat_pump_strips": 10, "baseboard": 10, "water_heater": 30, "battery": 5, "car_charger": 5}
)

func withStrips(heater grid.Device, strips protocol.Watts) grid.Device {
	heater.Strips = strips
	return heater
}

// MixNames lists what a mix may name.
func MixNames() (names []string) {
	for _, s := range slices.Concat(heaterEntries, applianceEntries) {
		names = append(names, s.name)
	}
	return names
}

// ParseMix reads entries such as heat_pump=60. It returns nil if there are none.
func ParseMix(entries []string) (Mix, error) {
	if len(entries) == 0 {
		return nil, nil
	}
	mix := Mix{}
	for _, entry := range entries {
		name, text, _ := strings.Cut(entry, "=")
		name = strings.NewReplacer("-", "_", " ", "_").Replace(strings.ToLower(strings.TrimSpace(name)))
		pct, err := strconv.ParseFloat(strings.TrimSuffix(strings.TrimSpace(text), "%"), 64)
		_, twice := mix[name]
		switch {
		case !slices.Contains(MixNames(), name):
			return nil, fmt.Errorf("%q is not one of %s", name, strings.Join(MixNames(), ", "))
		case err != nil || !(pct >= 0 && pct <= 100):
			return nil, fmt.Errorf("%q needs a percentage from 0 to 100, as in %s=30", entry, name)
		case twice:
			return nil, fmt.Errorf("%s is given twice", name)
		}
		mix[name] = pct
	}
	// Three shares of 33.3 are meant as the whole.
	furnace, given := mix["furnace"]
	if total := mix.electricPct() + furnace; total > 101 || given && total < 99 {
		return nil, fmt.Errorf("the kinds of heating add up to %g%%; make that 100, or leave out furnace, which takes the rest", total)
	}
	return mix, nil
}

func (m Mix) electricPct() (total float64) {
	for _, s := range heaterEntries {
		if s.device != usualFurnace {
			total += m[s.name]
		}
	}
	return total
}

func (m Mix) pctOf(s mixEntry) float64 {
	if s.device == usualFurnace {
		return math.Max(100-m.electricPct(), 0)
	}
	return m[s.name]
}

// words describes the mix for a reader.
func (m Mix) words() string {
	var parts []string
	for _, s := range slices.Concat(heaterEntries, applianceEntries) {
		if pct := m.pctOf(s); pct > 0 {
			parts = append(parts, fmt.Sprintf("%.3g%% have %s", pct, s.words))
		}
	}
	return strings.Join(parts, "; ")
}

// dealer returns a way to draw homes' equipment. Homes that draw alike share it.
func (m Mix) dealer() func(chance.Stream) *equipment {
	dealt := map[int]*equipment{}
	return func(s chance.Stream) *equipment {
		heater := 0
		for left := 100 * s.Float(); heater < len(heaterEntries)-1 && left >= m.pctOf(heaterEntries[heater]); heater++ {
			left -= m.pctOf(heaterEntries[heater])
		}
		key, devices := heater, append(make([]grid.Device, 0, 4), heaterEntries[heater].device)
		for _, appliance := range applianceEntries {
			if key *= 2; s.Percent(m.pctOf(appliance)) {
				key, devices = key+1, append(devices, appliance.device)
			}
		}
		if dealt[key] == nil {
			dealt[key], _ = equipmentOf(devices)
		}
		return dealt[key]
	}
}
