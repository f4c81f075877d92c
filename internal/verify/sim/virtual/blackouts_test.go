package virtual

import (
	"testing"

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
