package virtual

import (
	"fmt"
	"regexp"
	"testing"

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
			requireAsRecorded(t, parse(t, fmt.Sprintf(`
run: {start: %s, end: d1 18:20}
grid: {limit_x_nameplate: 1.3, feeders: [{name: oak, home_mix: typical, transformers: [{count: 50, kva: 50, homes_each: 20}]}]}
links: {report_interval_s: 30}
home_model: %s
timeline:
%s
- {at: d1 16:50, do: call_event, event: E1, scope: all, start: d1 17:00, duration_min: 70, ask_kw_per_home: 1.5}
`, c.start, c.house, c.before)), reportErrorKW)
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

// Expected to fail: see journal/bugs/small_events_miss_in_one_quarter_hour.md.
func TestTheReportOfAThinMorningIsStillOff(t *testing.T) {
	t.Parallel()
	requireMeansAsRecorded(t, firstSeeds(load(t, "thin-morning", scenario.Options{Until: "d2 09:40"}), 2), reportErrorKW.stillOver(0.04))
}

// Expected to fail: see journal/bugs/strips_report_is_slightly_high.md. For most seeds to be within 0.07, their mean must be well under it.
func TestTheReportOfStripsIsStillOff(t *testing.T) {
	t.Parallel()
	requireMeansAsRecorded(t, firstSeeds(load(t, "all-strips", scenario.Options{Until: "d1 20:12"}), 4), reportErrorKW.stillOver(0.04))
}
