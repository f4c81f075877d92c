package virtual

import (
	"fmt"
	"regexp"
	"slices"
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
			_, result := simulate(t, parse(t, fmt.Sprintf(`
run: {start: %s, end: d1 18:20}
grid: {limit_x_nameplate: 1.3, feeders: [{name: oak, home_mix: typical, transformers: [{count: 50, kva: 50, homes_each: 20}]}]}
links: {report_interval_s: 30}
home_model: %s
timeline:
%s
- {at: d1 16:50, do: call_event, event: E1, scope: all, start: d1 17:00, duration_min: 70, ask_kw_per_home: 1.5}
`, c.start, c.house, c.before)), ledger)
			if got := *result.Events[0].ReportError; got > 0.07 {
				t.Errorf("the report was off by %.3f kW a home, want at most 0.07", got)
			}
		})
	}
}

// The planner gives a cut's first turns to the heaters that it expects to be on, so their mean draw will not do.
func TestTheReportOfASecondCutThatNoServerSawIsTrue(t *testing.T) {
	t.Parallel()
	_, result := simulate(t, load(t, "two-events", scenario.Options{Seed: new(int64(11)), Until: "d2 04:00"}), ledger)
	if got := badness("reported", result); got > 0.07 {
		t.Errorf("the report was off by %.3f kW a home, want at most 0.07", got)
	}
}

func TestTheReportIsTrueOfStrips(t *testing.T) {
	t.Parallel()
	_, result := simulate(t, load(t, "all-strips", scenario.Options{Seed: new(int64(11)), Until: "d1 20:12"}), ledger)
	if got := badness("reported", result); got > 0.07 {
		t.Errorf("the report was off by %.3f kW a home, want at most 0.07", got)
	}
}

func requireTrueReport(t *testing.T, text string, options scenario.Options) {
	t.Helper()
	_, result := simulate(t, must[*scenario.Scenario](t)(scenario.Parse([]byte(text), "", options)), ledger)
	requirePromises(t, result)
	if t.Logf("the report was off by %.3f kW a home", badness("reported", result)); slices.Contains(result.GuardsFailed, "reported") {
		t.Error("that fails its guard")
	}
}

func TestTheReportOfARoughNightWithTanksAndCarsIsTrue(t *testing.T) {
	t.Parallel()
	// The moves would take a third of the test's time.
	text := regexp.MustCompile(`.*move_shards.*\n`).ReplaceAllString(scenarioText(t, "rough-night"), "")
	text += regexp.MustCompile(`home_model:\n( .*\n)+`).FindString(scenarioText(t, "all-electric"))
	requireTrueReport(t, text, scenario.Options{Scale: 0.35, Until: "d1 20:10", Seed: new(int64(1))})
}

// See journal/bugs/small_events_miss_in_one_quarter_hour.md.
func TestTheReportOfAThinMorningIsKnownToBeOffOnMostSeeds(t *testing.T) {
	t.Parallel()
	for seed := int64(604); seed < 608; seed++ {
		_, result := simulate(t, load(t, "thin-morning", scenario.Options{Seed: &seed, Until: "d2 09:40"}), ledger)
		switch got := badness("reported", result); {
		case got > 0.13:
			t.Fatalf("the report was off by %.3f kW a home, which is worse than is known", got)
		case got > 0.07:
			return
		}
	}
	t.Error("the report is true on four seeds. If it is mended, require that here")
}

// Expected to fail: see journal/bugs/strips_report_is_slightly_high.md.
func TestTheReportOfStripsIsStillOffOnOneSeed(t *testing.T) {
	t.Parallel()
	_, result := simulate(t, load(t, "all-strips", scenario.Options{Seed: new(int64(81004)), Until: "d1 20:12"}), ledger)
	if got := badness("reported", result); got <= 0.07 || got > 0.12 {
		t.Errorf("the report was off by %.3f kW a home, and about 0.1 is known. If it is within 0.07, close the bug", got)
	}
}
