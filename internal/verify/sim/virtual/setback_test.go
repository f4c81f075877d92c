package virtual

import (
	"testing"

	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/internal/verify/sim/scenario"
	"northmere.example/rebound/internal/verify/sim/world"
)

func TestTheRivalCallsSpareBatteriesFirstAndLeavesDailyOnesAlone(t *testing.T) {
	firm := func(homeType string, share float64) float64 {
		s, err := scenario.Parse([]byte(`
run: {start: d1 16:40, end: d1 18:01}
links: {report_interval_s: 120}
grid: {feeders: [{name: elm, home_mix: some, transformers: [{count: 5, kva: 50, homes_each: 20}]}]}
home_mixes_pct: {some: {gas_thermostat: 70, battery: 30}}
home_types: {battery: {blower_kw: 0.5, furnace_heat_kw: 18, battery_kwh: 10, battery_kw: 5, `+homeType+`}}
timeline: [{at: d1 16:45, do: call_event, event: E1, start: d1 17:00, duration_min: 60, ask_kw_per_home: 1.5}]`), "", scenario.Options{})
		if err != nil {
			t.Fatal(err)
		}
		_, result, err := Run(t.Context(), world.New(s), Options{Strategy: ShapedSetback, Setback: &Setback{Share: share, Growth: 1, Ramp: 300}})
		if err != nil {
			t.Fatal(err)
		}
		return *result.Events[0].Firm
	}
	if kw := firm("battery_start_pct: 80, battery_habit: evening", 1); kw != 0 {
		t.Errorf("batteries that cover their homes anyway gave %v kW a home", kw)
	}
	if few, all := firm("battery_start_pct: 80", 0.4), firm("battery_start_pct: 80", 1); few < 0.95*all || all < 0.2 {
		t.Errorf("idle batteries gave %v kW a home with two homes in five called, and %v with all", few, all)
	}
}

func TestTheRivalFindsSettingsThatPassTheGuards(t *testing.T) {
	s, err := scenario.Parse([]byte(`
run: {start: d1 16:00, end: d2 12:00}
links: {report_interval_s: 120}
grid: {feeders: [{name: elm, home_mix: typical, transformers: [{count: 10, kva: 50, homes_each: 20}]}]}
timeline:
- {at: d1 16:40, do: call_event, event: E1, start: d1 17:00, duration_min: 120, ask_kw_per_home: 1.5}
- {at: d1 16:45, do: call_event, event: E2, start: d2 07:00, duration_min: 120, ask_kw_per_home: 1.5}`), "", scenario.Options{})
	if err != nil {
		t.Fatal(err)
	}
	short.Skip(t)
	_, result, err := Run(t.Context(), world.New(s), Options{Strategy: ShapedSetback})
	if err != nil {
		t.Fatal(err)
	}
	if firm, _ := worstFirm(result); firm < 0.15 || len(result.Findings) > 0 || result.ChillDegreeHours <= 0 {
		t.Errorf("%s gave %v kW a home and %v degree-hours: %v", result.Settings, firm, result.ChillDegreeHours, result.Findings)
	}
}
