package virtual

import (
	"testing"

	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/internal/verify/sim/scenario"
	"northmere.example/rebound/internal/verify/sim/world"
)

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
