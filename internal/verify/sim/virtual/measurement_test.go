package virtual

import (
	"fmt"
	"math"
	"regexp"
	"testing"

	"northmere.example/rebound/internal/verify/knownbug"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/internal/verify/sim/scenario"
)

func TestTheReportIsTrueOfHouses(t *testing.T) {
	const (
		heavyWalls = "{heat_capacity_kwh_per_c: {uniform: [1, 2.5]}, mass: {kwh_per_c: {uniform: [5, 12]}, coupling_kw_per_c: {uniform: [0.6, 1.5]}}}"
		lightAir   = "{heat_capacity_kwh_per_c: {uniform: [1.5, 2.5]}, mass: {kwh_per_c: 3, coupling_kw_per_c: 3}}"
		powerCut   = "- {at: d1 16:20, do: grid_outage, scope: all, for_min: 25, links_return_after_s: 120}"
	)
	for _, c := range []struct{ name, start, house, before string }{
		{"with heavy walls, after a power cut", "d1 14:30", heavyWalls, powerCut},
		{"with light air", "d1 16:00", lightAir, ""},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			errorKW := reportErrorKW
			if c.house == heavyWalls {
				errorKW = errorKW.stillOver("three_reports_are_further_out", 0.06)
			}
			requireAsRecorded(t, parse(t, fmt.Sprintf(`
run: {start: %s, end: d1 18:20}
grid: {limit_x_nameplate: 1.3, feeders: [{name: oak, home_mix: typical, transformers: [{count: 50, kva: 50, homes_each: 20}]}]}
links: {report_interval_s: 30}
home_model: %s
timeline:
%s
- {at: d1 16:50, do: call_event, event: E1, scope: all, start: d1 17:00, duration_min: 70, ask_kw_per_home: 1.5}
`, c.start, c.house, c.before)), errorKW)
		})
	}
}

// The planner gives a cut's first turns to the heaters that it expects to be on, so their mean draw will not do.
func TestTheReportOfASecondCutThatNoServerSawIsTrue(t *testing.T) {
	t.Parallel()
	requireAsRecorded(t, load(t, "two-events", scenario.Options{Seed: new(int64(11)), Until: "d2 04:00"}), reportErrorKW)
}

func TestTheReportOfARoughNightWithTanksAndCarsIsTrue(t *testing.T) {
	t.Parallel()
	// The moves would take a third of the test's time.
	text := regexp.MustCompile(`.*move_shards.*\n`).ReplaceAllString(scenarioText(t, "rough-night"), "")
	text += regexp.MustCompile(`home_model:\n( .*\n)+`).FindString(scenarioText(t, "all-electric"))
	options := scenario.Options{Scale: 0.35, Until: "d1 20:10", Seed: new(int64(1))}
	requireAsRecorded(t, must[*scenario.Scenario](t)(scenario.Parse([]byte(text), "", options)), guard("reported"))
}

func TestTheReportOfAThinMorningIsStillOff(t *testing.T) {
	t.Parallel()
	requireMeansAsRecorded(t, firstSeeds(load(t, "thin-morning", scenario.Options{Until: "d2 09:40"}), 2), reportErrorKW.stillOver("small_events_miss_in_one_quarter_hour", 0.04))
}

// For most seeds to be within 0.07, their mean must be well under it.
func TestTheReportOfStripsIsStillOff(t *testing.T) {
	t.Parallel()
	requireMeansAsRecorded(t, firstSeeds(load(t, "all-strips", scenario.Options{Until: "d1 20:12"}), 4), reportErrorKW.stillOver("strips_report_is_slightly_high", 0.04))
}

// inverterStreet is a feeder of heat pumps that modulate. It takes what is added to their type, and then the rest of the night.
const inverterStreet = `
home_mixes_pct: {street: {inverter: 100}}
home_types:
  inverter:
    heat_pump_kw: 3.2
    compressor_min_off_s: 300
    compressor_min_on_s: 300
    defrost: {below_c: 4.4, every_min: 56.5, for_min: 3.5}
    speeds:
    - {heat_kw: {-29: 1.2, -15: 1.9, -8: 2.3, 8: 2.8}, draw_kw: {-29: 0.75, -15: 0.84, -8: 0.82, 8: 0.58}}
    - {heat_kw: {-29: 3.6, -15: 5.9, -8: 6.8, 8: 10.2}, draw_kw: {-29: 2.7, -15: 3.05, -8: 3.0, 8: 2.9}}
    %s
grid: {limit_x_nameplate: 1.5, feeders: [{name: oak, home_mix: street, transformers: [{count: 20, kva: 100, homes_each: 20}]}]}
%s`

// lastCutOfInverters returns the kW a home by which the report of a night's last cut is too high.
func lastCutOfInverters(t *testing.T, more, night string) float64 {
	short.Skip(t)
	t.Parallel()
	_, result := simulate(t, parse(t, fmt.Sprintf(inverterStreet, more, night)), ledger)
	e := result.Events[len(result.Events)-1]
	t.Logf("%.3f kW a home are reported, for a true %.3f", *e.Reported, *e.Mean)
	return *e.Reported - *e.Mean
}

func TestCompressorsThatRunFlatOutAreNotMeasuredAgainstStripsThatTheyHaveYetToNeed(t *testing.T) {
	if over := lastCutOfInverters(t, "backup_strip_kw: 7", `
run: {start: d1 15:00, end: d1 18:10}
weather: {outdoor_c_by_zone: {default: [{at: d1 15:00, c: -20}, {at: d1 19:00, c: -23}]}, forecast_too_warm_by_c: 2}
home_model: {heat_loss_kw_per_c: {lognormal_median: 0.14, sigma: 0.2}}
timeline:
- {at: d1 16:50, do: call_event, event: E1, start: d1 17:00, duration_min: 60, ask_kw_per_home: 2.5}`); math.Abs(over) > 0.07 {
		t.Error("that is over 0.07 out")
	}
}

func TestTheBaselineBehindCoarseSensorsHasTheStripsOfDefrosts(t *testing.T) {
	if over := lastCutOfInverters(t, "backup_strip_kw: 7", `
run: {start: d1 14:30, end: d1 19:10}
weather: {outdoor_c_by_zone: {default: [{at: d1 15:00, c: -16}, {at: d1 19:00, c: -19}]}}
devices: {temperature_step_c: 0.1}
home_model: {heat_capacity_kwh_per_c: {uniform: [0.9, 2.5]}, mass: {kwh_per_c: {uniform: [3, 12]}, coupling_kw_per_c: {uniform: [1.4, 3.7]}}}
timeline:
- {at: d1 16:50, do: call_event, event: E1, start: d1 17:00, duration_min: 120, ask_kw_per_home: 1}`); math.Abs(over) > 0.07 {
		t.Error("that is over 0.07 out")
	}
}

func TestACutAfterElevenHoursUnderPlansIsStillReportedLow(t *testing.T) {
	over := lastCutOfInverters(t, "", `
run: {start: d1 15:20, end: d2 05:10}
weather: {outdoor_c_by_zone: {default: [{at: d1 15:00, c: -6}, {at: d2 07:00, c: -12}]}}
devices: {temperature_step_c: 0.1}
home_model: {heat_capacity_kwh_per_c: {uniform: [0.9, 2.5]}, mass: {kwh_per_c: {uniform: [3, 12]}, coupling_kw_per_c: {uniform: [1.4, 3.7]}}}
timeline:
- {at: d1 16:50, do: call_event, event: E1, start: d1 17:00, duration_min: 180, ask_kw_per_home: 1.5}
- {at: d1 16:52, do: call_event, event: E2, start: d2 04:00, duration_min: 60, ask_kw_per_home: 0.8}`)
	knownbug.Expect(t, "baseline_sinks_late_in_recovery", over <= -0.04, "the report is %+.3f out", over)
	if over < -0.18 {
		t.Error("it is known to be about 0.1 low")
	}
}

func TestBatteriesThatChargeFromTheSunAreStillUnderreportedAfterADullWeek(t *testing.T) {
	t.Parallel()
	_, result := simulate(t, parse(t, `
seed: 10
run: {start: d2 05:00, end: d2 10:10}
home_mixes_pct: {street: {solar: 100}}
home_types:
  solar: {heat_pump_kw: 3.2, battery_kwh: 12, battery_kw: 5, battery_reserve_pct: 25, solar_kw: {uniform: [4, 10]}, battery_habit: evening, battery_start_pct: 50}
weather: {sun_by_hour: {0: 0, 7.5: 0, 9.5: 0.2, 12: 0.4, 14.5: 0.3, 17: 0, 24: 0}}
grid: {limit_x_nameplate: 1.5, feeders: [{name: oak, home_mix: street, transformers: [{count: 10, kva: 100, homes_each: 20}]}]}
timeline:
- {at: d2 07:50, do: call_event, event: E1, start: d2 08:00, duration_min: 120, ask_kw_per_home: 1}`), ledger)
	e := result.Events[0]
	knownbug.Expect(t, "batteries_in_sunshine_misreported", *e.Mean-*e.Reported >= 0.2, "%.2f kW a home are reported for a true %.2f", *e.Reported, *e.Mean)
	if *e.Mean-*e.Reported > 0.8 {
		t.Error("it is known to be about 0.5 low")
	}
}
