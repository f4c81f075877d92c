package virtual

import (
	"os"
	"testing"

	"northmere.example/rebound/internal/verify/knownbug"
)

// Furnaces give next to nothing, so this cut is the batteries'. With no event they are spent before it begins.
func TestABatteryKeepsItsChargeForACutThatItWouldNotLastUntil(t *testing.T) {
	t.Parallel()
	_, result := simulate(t, parse(t, `
run: {start: d1 14:00, end: d1 20:05}
grid: {limit_x_nameplate: 1.5, feeders: [{name: oak, home_mix: own, transformers: [{count: 10, kva: 50, homes_each: 20}]}]}
home_mixes_pct: {own: {gas_thermostat: 100}}
home_types: {gas_thermostat: {battery_kwh: 6, battery_kw: 5, battery_start_pct: 50, battery_reserve_pct: 25, battery_habit: evening}}
timeline:
- {at: d1 15:30, do: call_event, event: E1, scope: all, start: d1 18:00, duration_min: 120, ask_kw_per_home: 3}
`), ledger)
	requirePromises(t, result)
	e := result.Events[0]
	if t.Logf("%.2f kW a home were promised, %.2f given and %.2f reported", e.Admitted, *e.Firm, *e.Reported); e.Admitted < 0.5 || *e.Firm < 0.85*e.Admitted || *e.Reported > *e.Mean+0.1 {
		t.Fail()
	}
}

// Nobody has seen how much heat these houses store. But they would last an hour on far less.
func TestAShortCutKeepsNoMarginForHeatThatItWillNotNeed(t *testing.T) {
	t.Parallel()
	_, result := simulate(t, parse(t, `
run: {start: d1 14:00, end: d1 18:05}
grid: {limit_x_nameplate: 1.5, feeders: [{name: oak, home_mix: own, transformers: [{count: 10, kva: 100, homes_each: 20}]}]}
home_mixes_pct: {own: {inverter: 100}}
home_types:
  inverter:
    heat_pump_kw: 3.2
    speeds: [{heat_kw: {-29: 1.2, 8: 2.8}, draw_kw: {-29: 0.75, 8: 0.58}}, {heat_kw: {-29: 3.6, -15: 5.9, 8: 10.2}, draw_kw: {-29: 2.7, 8: 2.9}}]
timeline:
- {at: d1 16:50, do: call_event, event: E1, scope: all, start: d1 17:00, duration_min: 60, ask_kw_per_home: 3}
`), ledger)
	e := result.Events[0]
	if t.Logf("%.2f kW a home were promised, and %.2f given", e.Admitted, *e.Firm); e.Admitted < 0.88**e.Firm || *e.Firm < 0.95*e.Admitted {
		t.Fail()
	}
}

// This feeder's load hardly falls after the cut. Homes that are held at all keep a debt near its bound, however little they gave.
func TestACutIsNotMadeShallowForADebtThatThisWouldNotLower(t *testing.T) {
	t.Parallel()
	_, result := simulate(t, parse(t, string(must[[]byte](t)(os.ReadFile("testdata/debt-at-any-depth.yaml")))), ledger)
	if admitted := result.Events[0].Admitted; admitted < 0.75 {
		t.Errorf("%.2f kW a home were promised, where homes can give 0.95", admitted)
	}
}

func TestRelaysThatOverstateByATenthStillGiveLessThanIsReported(t *testing.T) {
	t.Parallel()
	_, result := simulate(t, parse(t, `
run: {start: d1 15:20, end: d1 18:05}
grid: {limit_x_nameplate: 1.5, feeders: [{name: oak, home_mix: own, transformers: [{count: 20, kva: 100, homes_each: 20}]}]}
home_mixes_pct: {own: {relay: 100}}
home_types:
  relay:
    heat_pump_kw: 3.0
    backup_strip_kw: 7.5
    reports_nameplate: true
    defrost: {below_c: 4.4, every_min: 56.5, for_min: 3.5}
    speeds: [{heat_kw: {-25: 3.3, -15: 4.7, -8: 5.9, 8: 10.4}, draw_kw: {-25: 2.0, -15: 2.3, -8: 2.4, 8: 3.0}}]
weather: {outdoor_c_by_zone: {default: [{at: d1 15:00, c: -14}]}}
devices: {power_error_pct: {uniform: [-8, 15]}}
timeline:
- {at: d1 16:50, do: call_event, event: E1, scope: all, start: d1 17:00, duration_min: 60, ask_kw_per_home: 1}
`), ledger)
	e := result.Events[0]
	knownbug.Expect(t, "new_relays_overstate_their_cut", *e.Reported >= 1.05**e.Mean, "%.2f kW a home were given and %.2f reported", *e.Mean, *e.Reported)
	if *e.Reported > 1.12**e.Mean {
		t.Error("that is worse than is known")
	}
}

// These batteries are idle only because they hold all that their programme wants. They will make up a cut that morning.
func TestABatteryThatRestsAtItsUsualChargeCanBeCut(t *testing.T) {
	t.Parallel()
	_, result := simulate(t, parse(t, `
run: {start: d2 04:20, end: d2 05:52}
grid: {limit_x_nameplate: 1.5, feeders: [{name: oak, home_mix: own, transformers: [{count: 10, kva: 100, homes_each: 20}]}]}
home_mixes_pct: {own: {heat_pump_battery: 100}}
home_types: {heat_pump_battery: {battery_start_pct: 50, battery_habit: evening}}
timeline:
- {at: d2 05:50, do: call_event, event: E1, scope: all, start: d2 06:00, duration_min: 60, ask_kw_per_home: 3}
`), ledger)
	if admitted := result.Events[0].Admitted; admitted < 1.2 {
		t.Errorf("%.2f kW a home were promised, where the heat pumps alone can give more", admitted)
	}
}
