package virtual

import (
	"fmt"
	"testing"

	"northmere.example/rebound/internal/verify/knownbug"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/internal/verify/sim/scenario"
)

// On this seed the ledger once booked more than fitted, and two cars left before they were full.
func TestTwoMorningOutagesBreakNoPromise(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	_, result := simulate(t, load(t, "blackouts", scenario.Options{Seed: new(int64(6))}), ledger)
	requirePromises(t, result)
}

// The outage is far longer than the hour that a charger keeps in hand by itself.
func TestProtectedCarsAreFullHoursBeforeTheyAreDue(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	_, result := simulate(t, parse(t, `
seed: 1
run: {start: d1 18:00, end: d2 07:40}
weather: {outdoor_c_by_zone: {default: [{at: d1 18:00, c: -20}, {at: d2 07:00, c: -24}]}}
grid: {limit_x_nameplate: 1.3, feeders: [{name: ash, home_mix: typical, transformers: [{count: 30, kva: 25, homes_each: 6}]}]}
home_model:
  managed_ev: {pct_of_homes: 35, kw: 7.2, plugs_in_between: [d1 18:15, d1 22:00], kwh: {uniform: [6, 30]}, full_by: d2 07:30}
timeline:
- {at: d1 18:05, do: protect}
- {at: d2 04:30, do: grid_outage, scope: all, for_min: 175}
`), ledger)
	requirePromises(t, result)
}

func TestAShortOutageInATightRecoveryStillPutsItOff(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	const seeds, outage, known = 3, 10, 40
	recovery := func(seed int, later string) float64 {
		_, result := simulate(t, parse(t, fmt.Sprintf(`
seed: %d
run: {start: d1 15:00, end: d2 06:00}
grid: {limit_x_nameplate: 1.3, feeders: [{name: oak, home_mix: electric, transformers: [{count: 30, kva: 50, homes_each: 20}]}]}
timeline:
- {at: d1 16:50, do: call_event, event: E1, start: d1 17:00, duration_min: 180, ask_kw_per_home: 2.5}
`, seed)+later), ledger)
		if requirePromises(t, result); result.Events[0].RecoveryMinutes == nil {
			t.Fatalf("on seed %d homes never recover", seed)
		}
		return *result.Events[0].RecoveryMinutes
	}
	var delay float64
	for seed := 1; seed <= seeds; seed++ {
		delay += (recovery(seed, fmt.Sprintf("- {at: d1 20:10, do: grid_outage, scope: all, for_min: %d, links_return_after_s: 60}", outage)) - recovery(seed, "")) / seeds
	}
	knownbug.Expect(t, "outage_in_recovery_keeps_homes_cold", delay > outage, "an outage of %d minutes puts it off by %.0f", outage, delay)
	if delay > 2*known {
		t.Errorf("that is far more than the %d that are known", known)
	}
}

func TestProtectedCarsKeepTheirHourThroughACutWithLinksLost(t *testing.T) {
	t.Parallel()
	_, result := simulate(t, must[*scenario.Scenario](t)(scenario.Load("testdata/cars-in-a-morning-cut.yaml", scenario.Options{})), ledger)
	if requirePromises(t, result); result.Events[0].Admitted == 0 {
		t.Error("the cut was refused, so no car had an event's plan")
	}
}
