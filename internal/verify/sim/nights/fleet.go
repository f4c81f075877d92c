package nights

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
)

// fleet is a night's homes and grid.
type fleet struct {
	homes int
	// weights has each type of home in the mix.
	weights map[string]int
	// appliancesKW is roughly what tanks and cars add to a home's evening.
	appliancesKW float64
	feeders      []feeder
	unenrolled   int // on each transformer
	meters       []string
	hubs         bool
}

type feeder struct {
	name               string
	transformers, each int
	// loading is about the share of its nameplate that a transformer carries in deep cold.
	loading float64
}

// homeType is a kind of equipment.
type homeType struct {
	// heatKW is roughly what it draws at -20 °C. It sizes transformers and limits.
	heatKW float64
	// keys are empty for a type that the defaults have.
	keys string
}

const (
	compressor = "compressor_min_off_s: 300, compressor_min_on_s: 300, defrost: {below_c: 4.4, every_min: 56.5, for_min: 3.5},\n    "
	inverter   = compressor + `heat_pump_kw: 3.2, speeds: [
      {heat_kw: {-29: 1.2, -15: 1.9, -8: 2.3, 8: 2.8}, draw_kw: {-29: 0.75, -15: 0.84, -8: 0.82, 8: 0.58}},
      {heat_kw: {-29: 3.6, -15: 5.9, -8: 6.8, 8: 10.2}, draw_kw: {-29: 2.7, -15: 3.05, -8: 3.0, 8: 2.9}}]`
	battery = inverter + ",\n    battery_kwh: 12, battery_kw: 5, battery_reserve_pct: 25"
	// Outdoor sensors differ, so a fleet does not lock out in one minute.
	lockout = " lockout_below_c: {uniform: [-19.8, -15.8]},"

	// otherLoadKW is roughly what a home draws in the evening, apart from its heating, tank and car.
	otherLoadKW = 1.3
)

var homeTypes = map[string]homeType{
	"heat_pump":       {heatKW: 2.5},
	"gas_thermostat":  {heatKW: 0.3},
	"inverter":        {2.6, inverter},
	"inverter_strips": {2.8, inverter + ",\n    backup_strip_kw: {uniform: [5, 8]}"},
	"relay": {4, compressor + `heat_pump_kw: 3.0, backup_strip_kw: 7.5, reports_nameplate: true,` + lockout + `
    speeds: [{heat_kw: {-25: 3.3, -15: 4.7, -8: 5.9, 8: 10.4}, draw_kw: {-25: 2.0, -15: 2.3, -8: 2.4, 8: 3.0}}]`},
	"by_room":          {3.6, "resistance_heat_kw: {uniform: [8, 12]}, heat_loss_x: 0.75, rooms: 3"},
	"inverter_battery": {2.6, battery + ", battery_start_pct: {uniform: [50, 95]}"},
	"solar":            {2.6, battery + ", solar_kw: {uniform: [4, 10]}, battery_habit: evening"},
}

// Every fleet has one of the first two types, so that there is something to cut.
var equipment = []feature{
	withType("gas_thermostat"), withType("inverter_strips"), withType("relay"), withType("by_room"), withType("inverter_battery"), withType("solar"),
	{name: "both_pumps", pct: 15, add: func(d *draft, r dice) {
		for _, name := range []string{"heat_pump", "inverter"} {
			if d.weights[name] == 0 {
				d.weights[name] = r.whole("weight", 1, 10)
			}
		}
	}},
}

func withType(name string) feature {
	return feature{name: name, pct: 40, add: func(d *draft, r dice) { d.weights[name] = pick(r, "weight", 1, 2, 4, 8, 16) }}
}

var households = []feature{
	{name: "heavy_walls", pct: 70, add: func(d *draft, r dice) {
		d.set("home_model", "heat_capacity_kwh_per_c: {uniform: [0.9, %g]}", pick(r, "air", 1.2, 2.5))
		d.set("home_model", "mass: {kwh_per_c: {uniform: [3, %d]}, coupling_kw_per_c: {uniform: [1.4, 3.7]}}", pick(r, "walls", 7, 12))
	}},
	{name: "tanks", pct: 50, add: func(d *draft, r dice) {
		pct := r.whole("homes", 20, 70)
		d.appliancesKW += 0.6 * float64(pct) / 100
		d.set("home_model", `water_heater: {pct_of_homes: %d, kw: 4.5, store_kwh: {uniform: [9, 15]}, loss_kw: 0.07, calls_at_kwh_down: 0.8, floor_pct: 40,
    shower_kwh: 2.2, pct_in_showers: 65, draw_x: {lognormal_median: 0.92, sigma: 0.4},
    draw_kw_by_hour: {0: 0.09, 4: 0.15, 6: 0.6, 9: 0.6, 12: 0.4, 17: 0.55, 21: 0.62, 24: 0.09}}`, pct)
	}},
	{name: "cars", pct: 50, add: func(d *draft, r dice) {
		pct := r.whole("homes", 5, 25)
		d.appliancesKW += 1.5 * float64(pct) / 100
		d.set("home_model", `managed_ev: {pct_of_homes: %d, kw: {uniform: [7, 9.6]}, pct_of_nights: 70, kwh: {uniform: [6, 30]},
    plugs_in_between: [d1 17:00, d1 21:30], full_by: d2 06:45}`, pct)
	}},
	{name: "bursts", pct: 50, add: func(d *draft, r dice) {
		d.set("home_model", "appliance_bursts: {minutes: %d, sigma: 0.6}", pick(r, "minutes", 15, 30))
	}},
	{name: "windows", pct: 50, add: func(d *draft, _ dice) { d.set("home_model", "window_m2: {uniform: [2, 6]}") }},
	{name: "night_setback", pct: 12, add: func(d *draft, r dice) {
		d.set("home_model", "night_setback: {pct_of_homes: %d, c: {uniform: [1, 3]}, from: d1 22:30, until: d2 06:00}", r.whole("homes", 10, 40))
	}},
	{name: "empty_homes", pct: 10, add: func(d *draft, r dice) {
		d.set("home_model", "away: {pct_of_homes: %d, setpoint_c: {uniform: [13, 16]}}", r.whole("homes", 2, 10))
	}},
	{name: "neighbours", pct: 50, add: func(d *draft, r dice) { d.unenrolled = pick(r, "homes", 2, 4) }},
}

var flaws = []feature{
	{name: "coarse_sensors", pct: 60, add: func(d *draft, r dice) {
		d.set("devices", "temperature_step_c: %g", pick(r, "step", 0.1, 0.5, 0.56))
	}},
	{name: "wrong_watts", pct: 40, add: func(d *draft, _ dice) { d.set("devices", "power_error_pct: {uniform: [-8, 15]}") }},
	{name: "ignored_plans", pct: 40, add: func(d *draft, _ dice) { d.set("devices", "pct_that_ignore_plans: 1") }},
	{name: "version_1", pct: 25, add: func(d *draft, r dice) { d.set("devices", "pct_on_version_1: %d", pick(r, "devices", 20, 50)) }},
	// A hub cannot see a resident choose the very setpoint that it gave: journal/bugs/hub_misses_its_own_setpoint.md.
	{name: "hubs", pct: 20, unless: "night_setback", add: func(d *draft, r dice) {
		d.hubs = true
		d.set("devices", "pct_behind_hubs: %d", pick(r, "homes", 10, 30, 100))
	}},
	{name: "timed_holds", pct: 15, add: func(d *draft, r dice) {
		d.set("devices", "pct_on_timed_holds: %d", pick(r, "homes", 10, 30, 100))
	}},
	{name: "missing_meters", pct: 33, add: func(d *draft, _ dice) { d.meters = append(d.meters, "pct_of_transformers_without_meter: 30") }},
	{name: "house_meters", pct: 30, add: func(d *draft, r dice) {
		d.meters = append(d.meters, fmt.Sprintf("house_meters: {interval_s: 900, lag_s: %d}", pick(r, "lag", 3600, 21600)))
	}},
	{name: "wrong_map", pct: 33, add: func(d *draft, _ dice) { d.set("grid", "pct_of_homes_on_wrong_transformer: 2") }},
}

// drawFleet puts four homes in five on the first feeder, so that its rebound is judged.
func (d *draft) drawFleet(r dice, homes int) {
	d.weights = map[string]int{pick(r, "type", "heat_pump", "inverter"): r.whole("weight", 1, 10)}
	d.set("home_model", "heat_loss_kw_per_c: {lognormal_median: %g, sigma: 0.2}", r.between("heat loss", 0.1, 0.135))
	for i, name := range []string{"ash", "elm"} {
		each, share := pick(r.of(name), "homes", 5, 9, 14, 20), []int{homes * 4 / 5, homes / 5}[i]
		f := feeder{name: name, transformers: (share + each - 1) / each, each: each, loading: r.of(name).between("loading", 0.95, 1.25)}
		d.feeders, d.homes = append(d.feeders, f), d.homes+f.transformers*each
	}
}

// eveningKW is roughly what a home draws at its peak, at some outdoor temperature. Heat pumps lose efficiency as the need for heat grows.
func (f *fleet) eveningKW(outdoorC float64) float64 {
	var heatKW, total float64
	for _, name := range slices.Sorted(maps.Keys(f.weights)) {
		heatKW, total = heatKW+homeTypes[name].heatKW*float64(f.weights[name]), total+float64(f.weights[name])
	}
	return otherLoadKW + f.appliancesKW + heatKW/total*math.Pow((15-outdoorC)/35, 1.3)
}

func (d *draft) writeFleet() {
	total := 0
	for _, weight := range d.weights {
		total += weight
	}
	var shares []string
	sum := 0
	for _, name := range slices.Sorted(maps.Keys(d.weights)) {
		before := 100 * sum / total
		sum += d.weights[name]
		shares = append(shares, fmt.Sprintf("%s: %d", name, 100*sum/total-before))
		keys := homeTypes[name].keys
		if name == "solar" {
			keys += fmt.Sprintf(", battery_start_pct: {uniform: [%d, %d]}", d.eveningCharge(d.runStart(), 4), d.eveningCharge(d.runStart(), 10))
		}
		if d.hubs { // a hub cannot foresee a lockout: journal/bugs/lockout_behind_hub_passes_its_turn.md
			keys = strings.Replace(keys, lockout, "", 1)
		}
		if keys != "" {
			d.set("home_types", "%s: {%s}", name, keys)
		}
	}
	d.set("home_mixes_pct", "drawn: {%s}", strings.Join(shares, ", "))
	d.set("grid", "limit_x_nameplate: 1.5")
	d.set("grid", "meters: {%s}", strings.Join(d.meters, ", "))
	d.set("grid", "feeders:")
	for _, f := range d.feeders {
		kva := max(15, math.Round(float64(f.each+d.unenrolled)*d.eveningKW(-20)/f.loading))
		d.set("grid", "- {name: %s, home_mix: drawn, transformers: [{count: %d, kva: %g, homes_each: %d}], unenrolled_homes_per_transformer: %d, unenrolled_home_mix: drawn}",
			f.name, f.transformers, kva, f.each, d.unenrolled)
	}
}
