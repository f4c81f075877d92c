package virtual

import (
	"cmp"
	"math"
	"slices"
	"testing"

	"northmere.example/rebound/internal/operate/backend"
	"northmere.example/rebound/internal/verify/judge"
	"northmere.example/rebound/protocol"
)

const eveningCall = `
timeline:
- {at: d1 16:50, do: call_event, event: E1, start: d1 17:00, duration_min: 180, ask_kw_per_home: 1.5}
`

func TestAnEventWarnsOfALateRecoveryHoursAhead(t *testing.T) {
	const feeder = `
grid:
  limit_x_nameplate: 1.3
  feeders: [{name: oak, home_mix: heat_pumps, transformers: [{count: 10, kva: 50, homes_each: 20}]}]
`
	const cutEnds = 240 // minutes into the run
	for name, weather := range map[string]string{"calm": "", "gale": "weather: {unforecast: [{from: d1 18:00, until: d2 06:00, c: -10}]}"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var warned []protocol.Minute
			result := watch(t, feeder+weather+eveningCall, func(minutes protocol.Minute, b *backend.Backend) {
				if status, err := b.EventStatus(t.Context(), 1); err == nil && status.LateRecovery != "" {
					warned = append(warned, minutes)
				}
			})
			late := slices.Contains(result.GuardsFailed, "recovery")
			if t.Log(warned); late != (weather != "") || late != (len(warned) > 0) || late && warned[0] > cutEnds+120 {
				t.Errorf("it warned in the minutes %v: %q", warned, result.Findings)
			}
		})
	}
}

func TestHeatPumpsThatFallShortOfTheirNameplatesRecoverInTime(t *testing.T) {
	t.Parallel()
	weak := parse(t, `
grid:
  limit_x_nameplate: 1.3
  feeders: [{name: yew, home_mix: weak, transformers: [{count: 15, kva: 50, homes_each: 20}]}]
home_mixes_pct: {weak: {frosting: 100}}
home_types:
  frosting:
    heat_pump_kw: 3.0
    speeds: [{heat_kw: {-25: 3.3, -15: 4.7, -8: 5.9, 8: 10.4}, draw_kw: {-25: 2.0, -15: 2.3, -8: 2.4, 8: 3.0}}]
    defrost: {below_c: 4.4, every_min: 56.5, for_min: 3.5}
`+eveningCall)
	eachSeed(t, 3, func(t *testing.T, seed int64) {
		_, result := simulate(t, onSeeds(weak, seed)[0], ledger)
		requirePromises(t, result)
		if e := result.Events[0]; e.Admitted < 0.4 || *e.Firm < 0.9*e.Admitted || slices.Contains(result.GuardsFailed, "recovery") {
			t.Errorf("admitted %.3f kW a home, and gave %.3f: %q", e.Admitted, *e.Firm, result.Findings)
		}
	})
}

// Furnaces were kept on turns until the second cut, and inverters stayed cold while their neighbours were warmed for it.
func TestHomesRecoverBetweenTwoCuts(t *testing.T) {
	t.Parallel()
	minutes := func(r *judge.Result) float64 { return *cmp.Or(r.Events[0].RecoveryMinutes, new(math.Inf(1))) }
	if _, most := overSeeds(t, "two-cuts", 2, minutes); most > 360 {
		t.Errorf("homes were cold for %.0f minutes after the first cut", most)
	}
}

func TestBatteriesThatChargeFromTheSunAreFullAgainByEvening(t *testing.T) {
	t.Parallel()
	if _, most := overSeeds(t, "morning-sun", 2, func(r *judge.Result) float64 { return *r.EndBatteryDebtPct }); most > 5 {
		t.Errorf("batteries ended %.0f%% below their twins", most)
	}
}
