package virtual

import (
	"fmt"
	"math"
	"testing"
)

const levelStreet = `
weather: {outdoor_c_by_zone: {default: [{at: d1 00:00, c: -8}]}}
grid: {limit_x_nameplate: 1.3, feeders: [{name: elm, home_mix: street, transformers: [{count: 15, kva: 50, homes_each: 20}]}]}`

func TestARestartLeavesACutAndItsReportAsTheyWere(t *testing.T) {
	const morning = levelStreet + `
run: {start: d1 04:00, end: d1 09:20, servers: 1}
home_mixes_pct: {street: {heat_pump_strips: 100}}
home_model: {night_setback: {pct_of_homes: 50, c: 3, from: d1 22:00, until: d2 06:30}}
timeline:
- {at: d1 06:50, do: call_event, event: E1, start: d1 07:00, duration_min: 120, ask_kw_per_home: 1.5}
`
	const evening = levelStreet + `
run: {start: d1 14:00, end: d1 19:20, servers: 1}
home_mixes_pct: {street: {heat_pump: 100}}
timeline:
- {at: d1 16:15, do: change_setpoints, pct_of_homes: 40, by_c: 2, for_min: 900}
- {at: d1 16:50, do: call_event, event: E1, start: d1 17:00, duration_min: 120, ask_kw_per_home: 1.5}
`
	for name, c := range map[string]struct {
		scenario, at string
		seconds      int
	}{
		"after a setback has ended":      {morning, "06:55", 60},
		"while a setback ends":           {morning, "06:10", 35 * 60},
		"after a raise, and then a call": {evening, "16:55", 60},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			// One run of so few homes strays by half of what is allowed, so these are means.
			means := func(text string) (given, reported float64) {
				runs := firstSeeds(parse(t, text), 3)
				for _, s := range runs {
					_, result := simulate(t, s, ledger)
					given, reported = given+*result.Events[0].Mean/float64(len(runs)), reported+*result.Events[0].Reported/float64(len(runs))
				}
				return given, reported
			}
			given, reported := means(c.scenario)
			givenAfter, reportedAfter := means(c.scenario + fmt.Sprintf("- {at: d1 %s, do: kill_servers, which: all, restart_after_s: %d}\n", c.at, c.seconds))
			if t.Log(givenAfter-given, reportedAfter-reported); math.Abs(givenAfter-given) > 0.07 || math.Abs(reportedAfter-reported) > 0.07 {
				t.Errorf("%.2f kW a home is reported for %.2f, and with no restart %.2f for %.2f", reportedAfter, givenAfter, reported, given)
			}
		})
	}
}

func TestOwnersThatLastOnlyMinutesStillLearn(t *testing.T) {
	for name, homes := range map[string]string{
		"coarse sensors": "devices: {temperature_step_c: 0.5}",
		"walls":          "home_model: {heat_capacity_kwh_per_c: 1.5, mass: {kwh_per_c: 8, coupling_kw_per_c: 2}}",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			scenario := homes + levelStreet + "\nrun: {start: d1 14:00, end: d1 19:20, servers: 1}\nhome_mixes_pct: {street: {heat_pump: 100}}\ntimeline:\n"
			for m := 14*60 + 5; m < 19*60; m += 10 {
				if scenario += fmt.Sprintf("- {at: d1 %d:%02d, do: kill_servers, which: all, restart_after_s: 10}\n", m/60, m%60); m == 16*60+45 {
					scenario += "- {at: d1 16:50, do: call_event, event: E1, start: d1 17:00, duration_min: 120, ask_kw_per_home: 1.5}\n"
				}
			}
			_, result := simulate(t, parse(t, scenario), ledger)
			if e := result.Events[0]; *e.Mean < 0.95 || math.Abs(*e.Reported-*e.Mean) > 0.07 {
				t.Errorf("%.2f kW a home is reported for %.2f", *e.Reported, *e.Mean)
			}
		})
	}
}
