package virtual

import "testing"

// This is expected to fail: see journal/bugs/holdout_misreports_offline_reboots.md.
func TestAHoldoutStillOverstatesACutWhoseDevicesRebootOffline(t *testing.T) {
	t.Parallel()
	_, result := simulate(t, parse(t, `
run: {end: d1 21:30}
grid: {feeders: [{name: elm, home_mix: typical, transformers: [{count: 55, kva: 50, homes_each: 20}]}]}
timeline:
- {at: d1 16:50, do: call_event, event: E1, start: d1 17:00, duration_min: 120, ask_kw_per_home: 0.7}
- {at: d1 18:00, do: cut_links, pct_of_devices: 100, for_min: 180}
- {at: d1 18:10, do: reboot_devices, pct_of_devices: 100, down_s: 30}
`), ledger)
	requirePromises(t, result)
	e := result.Events[0]
	if over := *e.Reported - *e.Mean; over <= 0.15 {
		t.Error("it now passes: close the bug, and take it out of docs/known-issues.md")
	} else if over > 0.35 {
		t.Errorf("it is reported %.2f kW a home too high, which is worse than is known", over)
	}
}
