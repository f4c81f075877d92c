package virtual

import (
	"slices"
	"testing"
)

// Homes that were warmed for the cut rest together, and then all call.
func TestACancelUnderProtectionKeepsTheFeedersPeak(t *testing.T) {
	t.Parallel()
	requireAsRecorded(t, parse(t, `
run: {start: d1 13:00, end: d2 02:00}
grid:
  limit_x_nameplate: 1.3
  feeders:
  - {name: elm, home_mix: heat_pumps, transformers: [{count: 50, kva: 50, homes_each: 20}]}
timeline:
- {at: d1 13:01, do: protect}
- {at: d1 13:20, do: call_event, event: E1, start: d1 18:00, duration_min: 180, ask_kw_per_home: 2.5}
- {at: d1 17:30, do: cancel_event, event: E1}
`), append(guardsBut("booked_peak"), bookedPeakStill)...)
}

// A home that cannot hear a cancel keeps the cut that it holds. Its neighbours must not pay for that, and it must be warmed once it is back.
func TestACancelWithLinksCutLeavesNobodyColdOnceTheCutWouldHaveBeenRepaid(t *testing.T) {
	t.Parallel()
	coldPct := func(cutFor string) []float64 {
		_, result := simulate(t, parse(t, `
run: {start: d1 13:00, end: d2 01:00}
grid: {limit_x_nameplate: 1.3, feeders: [{name: elm, home_mix: new_build, transformers: [{count: 12, kva: 50, homes_each: 20}]}]}
timeline:
- {at: d1 13:01, do: protect}
- {at: d1 13:20, do: call_event, event: E1, start: d1 18:00, duration_min: 180, ask_kw_per_home: 2.5}
- {at: d1 17:20, do: cut_links, scope: all, pct_of_devices: 30, for_min: `+cutFor+`}
- {at: d1 17:30, do: cancel_event, event: E1}
`), ledger)
		requirePromises(t, result)
		return result.Charts.ColdPct
	}
	if worst := slices.Max(coldPct("90")); worst > 5 {
		t.Errorf("with links back within the cut's first hour, %.1f%% of homes were cold", worst)
	}
	const back = 8*60 + 20
	if worst := slices.Max(coldPct("240")[back+120:]); worst > 5 {
		t.Errorf("two hours after links returned, %.1f%% of homes were cold", worst)
	}
}
