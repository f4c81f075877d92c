package virtual

import (
	"strings"
	"testing"

	"northmere.example/rebound/internal/verify/sim/scenario"
)

func TestAnAmendedEventDeliversEachStepThoughHomesHoldTheOldPlans(t *testing.T) {
	t.Parallel()
	result := requireAsRecorded(t, parse(t, `
run: {start: d1 15:30, end: d1 19:30}
grid:
  limit_x_nameplate: 1.3
  feeders: [{name: elm, home_mix: typical, transformers: [{count: 50, kva: 50, homes_each: 20}]}]
timeline:
- {at: d1 15:40, do: call_event, event: E1, start: d1 17:00, duration_min: 120, ask_kw_per_home: 1.5}
- {at: d1 16:00, do: call_event, event: E2, replaces: E1, start: d1 18:00, duration_min: 120, ask_kw_per_home: 1.5}
- {at: d1 17:00, do: call_event, event: E3, replaces: E2, start: d1 17:10, shape: [{for_min: 60, ask_kw_per_home: 0.5}, {for_min: 60, ask_kw_per_home: 0.8}]}
`), everyGuard...)
	if e := result.Events; e[1].Admitted < 0.9*e[0].Admitted || e[2].Status != "admitted" || *e[2].Firm < 0.9*e[2].Admitted {
		t.Errorf("%s\n%s", asJSON(result), strings.Join(result.Findings, "\n"))
	}
}

func TestADayOfPeaksOutlivesItsServersAndItsMorningsOverrides(t *testing.T) {
	t.Parallel()
	_, result := simulate(t, parse(t, `
run: {start: d1 04:00, end: d1 19:00}
grid:
  limit_x_nameplate: 1.5
  feeders: [{name: elm, home_mix: typical, transformers: [{count: 20, kva: 50, homes_each: 20}]}]
timeline:
- {at: d1 04:10, do: call_event, event: E1, start: d1 07:00, duration_min: 120, ask_kw_per_home: 0.6}
- {at: d1 04:10, do: call_event, event: E2, with: E1, start: d1 16:00, duration_min: 120, ask_kw_per_home: 0.6}
- {at: d1 08:30, do: kill_servers, which: all, restart_after_s: 36000}
- {at: d1 08:50, do: override_wave, pct_of_homes: 100}
`), ledger)
	requirePromises(t, result)
	if e := result.Events[1]; e.Status != "admitted" || *e.Firm < 0.7*e.Admitted {
		t.Errorf("with every home overriding in the morning, the evening is %s and gives %.2f of %.2f kW a home", e.Status, *e.Firm, e.Admitted)
	}
}

func TestTomorrowMorningIsPromisedThoughItsAfternoonIsSimulatedOverTheCeiling(t *testing.T) {
	t.Parallel()
	_, result := simulate(t, parse(t, `
run: {start: d1 16:45, end: d1 16:55}
grid:
  limit_x_nameplate: 1.3
  feeders: [{name: elm, home_mix: typical, transformers: [{count: 50, kva: 50, homes_each: 20}]}]
timeline:
- {at: d1 16:50, do: call_event, event: E1, start: d2 06:09, duration_min: 90, ask_kw_per_home: 1}
`), ledger)
	if e := result.Events[0]; e.Status != "admitted" {
		t.Errorf("it is %s, at %.2f kW a home", e.Status, e.Admitted)
	}
}

func TestTheEveningOfADayAskedForAllIsDelivered(t *testing.T) {
	t.Parallel()
	text := `
extends: two-peaks.yaml
run: {start: d1 15:00, end: d2 20:10}
timeline:
- {at: d1 15:10, do: call_event, event: E1, start: d2 06:00, duration_min: 240, ask_kw_per_home: 4}
- {at: d1 15:10, do: call_event, event: E2, with: E1, start: d2 16:00, duration_min: 240, ask_kw_per_home: 4}
`
	s, err := scenario.Parse([]byte(text), scenarioFolder, scenario.Options{Seed: new(int64(8102)), Scale: 0.3})
	if err != nil {
		t.Fatal(err)
	}
	_, result := simulate(t, s, ledger)
	if e := result.Events[1]; e.Admitted < 1 || *e.Firm < 0.9*e.Admitted {
		t.Errorf("it gives %.2f of %.2f kW a home", *e.Firm, e.Admitted)
	}
}
