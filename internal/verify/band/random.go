package main

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
)

// equipment is what the drawn scenarios add to the default types of home.
const equipment = `home_types:
  inverter:
    heat_pump_kw: 3.8
    compressor_min_off_s: 240
    compressor_min_on_s: 300
    speeds:
    - {heat_kw: {-15: 2.1, 8: 3.0}, draw_kw: {-15: 0.9, 8: 0.7}}
    - {heat_kw: {-15: 7.2, 8: 11.5}, draw_kw: {-15: 3.5, 8: 3.3}}
  frosting:
    heat_pump_kw: 3.2
    compressor_min_off_s: 300
    compressor_min_on_s: 300
    speeds:
    - {heat_kw: {-29: 1.2, -15: 1.9, -8: 2.3, 8: 2.8}, draw_kw: {-29: 0.75, -15: 0.84, -8: 0.82, 8: 0.58}}
    - {heat_kw: {-29: 3.6, -15: 5.9, -8: 6.8, 8: 10.2}, draw_kw: {-29: 2.7, -15: 3.05, -8: 3.0, 8: 2.9}}
    defrost: {below_c: 4.4, every_min: 56.5, for_min: 3.5}
`

const tanks = `  water_heater:
    pct_of_homes: 40
    kw: 4.5
    store_kwh: 9.9
    loss_kw: 0.07
    calls_at_kwh_down: 0.8
    floor_pct: 40
    draw_x: {lognormal_median: 0.92, sigma: 0.4}
    draw_kw_by_hour: {0: 0.09, 3: 0.08, 4: 0.17, 5: 0.45, 6: 0.58, 9: 0.6, 12: 0.41, 15: 0.39, 17: 0.55, 19: 0.61, 21: 0.62, 22: 0.39, 24: 0.09}
    shower_kwh: 2.2
    pct_in_showers: 65
`

var (
	mixes = [][2]string{
		{"pumps", "heat_pump: 100"},
		{"baseboards", "baseboard: 100"},
		{"inverters", "inverter: 100"},
		{"frosting", "frosting: 85, gas_thermostat: 15"},
		{"strips", "heat_pump: 40, heat_pump_strips: 40, baseboard: 20"},
		{"mixed", "heat_pump: 25, heat_pump_strips: 8, inverter: 15, frosting: 20, baseboard: 5, gas_thermostat: 15, heat_pump_battery: 12"},
	}
	builds = [][2]string{
		{"plain", "  heat_capacity_kwh_per_c: {uniform: [%.2[1]f, %.2[2]f]}\n"},
		{"walls", "  heat_capacity_kwh_per_c: {uniform: [1.4, 2.6]}\n  mass: {kwh_per_c: {uniform: [%.2f, %.2f]}, coupling_kw_per_c: {uniform: [1, 3]}}\n"},
		{"lightair", "  heat_capacity_kwh_per_c: {uniform: [0.7, 1.1]}\n  mass: {kwh_per_c: {uniform: [%.2f, %.2f]}, coupling_kw_per_c: {uniform: [1.4, 3.7]}}\n"},
	}
	steps = []float64{0, 0, 0.1, 0.28, 0.5, 0.556}
)

// draw writes the scenario of a seed into a folder, and returns its path. Its name lists its traits, between underscores.
func draw(folder string, seed int64) (string, error) {
	r := rand.New(rand.NewPCG(uint64(seed), 0))
	between := func(least, most float64) float64 { return least + (most-least)*r.Float64() }
	at := func(minute int) string { return fmt.Sprintf("d%d %02d:%02d", 1+minute/1440, minute/60%24, minute%60) }
	mix, build, step := mixes[r.IntN(len(mixes))], builds[r.IntN(len(builds))], steps[r.IntN(len(steps))]
	start, length, outdoor := 15*(24+r.IntN(57)), 30*(2+r.IntN(5)), between(-16, -2)
	from := start - 60*(2+r.IntN(4))
	traits := []string{fmt.Sprint(seed), mix[0], build[0], fmt.Sprint("step", step)}

	var text strings.Builder
	say := func(format string, values ...any) { fmt.Fprintf(&text, format, values...) }
	maybe := func(trait string, chance float64, format string, values ...any) {
		if r.Float64() < chance {
			say(format, values...)
			traits = append(traits, trait)
		}
	}
	say("run: {start: %s, end: %s, servers: 1}\n", at(from), at(start+length+15))
	say("weather:\n  forecast_too_warm_by_c: %.1f\n  outdoor_c_by_zone:\n", between(-2, 2))
	say("    default: [{at: %s, c: %.1f}, {at: %s, c: %.1f}]\n", at(from), outdoor+between(-4, 4), at(start+length), outdoor)
	maybe("sun", 0.5, "  sun_by_hour: {0: 0, 7.5: 0, 9.5: 0.2, 12: 0.41, 14.5: 0.3, 17: 0, 24: 0}\n")
	change := start - 60 + r.IntN(length+30)
	spell := [][2]int{{change, start + 600}, {from + 15, change}}[r.IntN(2)]
	maybe("wind", 0.5, "  unforecast: [{from: %s, until: %s, c: %.1f}]\n", at(spell[0]), at(spell[1]), between(-7, -2))
	say("grid:\n  limit_x_nameplate: 1.5\n  feeders:\n  - {name: elm, home_mix: drawn, split_into_feeders: %d, transformers: [{count: 100, kva: 50, homes_each: 10}]}\n", 1+r.IntN(2))
	say("home_mixes_pct:\n  drawn: {%s}\n%sdevices: {temperature_step_c: %v}\n", mix[1], equipment, step)
	say("home_model:\n  window_m2: {uniform: [2, 6]}\n  heat_loss_kw_per_c: {lognormal_median: %.3f, sigma: 0.2}\n", between(0.11, 0.16))
	mass := between(5, 10)
	say(build[1], 0.6*mass, 1.4*mass)
	maybe("bursts", 0.3, "  appliance_bursts: {minutes: 25, sigma: 0.9}\n")
	maybe("tanks", 0.25, tanks)
	maybe("cars", 0.25, "  managed_ev: {pct_of_homes: 15, kw: 7.2, plugs_in_between: [d1 16:00, d1 20:00], kwh: {uniform: [6, 20]}, full_by: d2 07:00}\n")
	say("timeline:\n- {at: %s, do: call_event, event: E1, start: %s, duration_min: %d, ask_kw_per_home: %.1f}\n", at(start-10), at(start), length, between(0.6, 1.5))
	path := filepath.Join(folder, strings.Join(traits, "_")+".yaml")
	return path, os.WriteFile(path, []byte(text.String()), 0o600)
}
