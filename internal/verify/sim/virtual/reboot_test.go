package virtual

import (
	"math"
	"testing"
)

// Only the device can say when it rebooted. Taken for a power cut as long as its silence, the reboot would erase the baseline.
func TestARebootWhileOfflineIsNotTakenForAPowerCut(t *testing.T) {
	_, result := simulate(t, parse(t, `
run: {end: d1 22:00}
grid: {feeders: [{name: elm, home_mix: typical, transformers: [{count: 20, kva: 50, homes_each: 20}]}]}
timeline:
- {at: d1 16:50, do: call_event, event: E1, start: d1 17:00, duration_min: 120, ask_kw_per_home: 0.7}
- {at: d1 17:40, do: cut_links, pct_of_devices: 100, for_min: 200}
- {at: d1 18:05, do: reboot_devices, pct_of_devices: 100, down_s: 20}
`), ledger)
	requirePromises(t, result)
	if e := result.Events[0]; math.Abs(*e.Reported-*e.Mean) > 0.1 {
		t.Errorf("reported %.3f kW a home, and the truth is %.3f", *e.Reported, *e.Mean)
	}
}

// A holdout's draw in a silence is one total, which is spread as its baseline is. That must still have the reboot's echo.
func TestAHoldoutReportsACutWhoseDevicesRebootOffline(t *testing.T) {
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
	if e := result.Events[0]; math.Abs(*e.Reported-*e.Mean) > 0.1 || *e.ReportError > 0.2 {
		t.Errorf("reported %.3f kW a home for a true %.3f, and a quarter hour is out by %.3f", *e.Reported, *e.Mean, *e.ReportError)
	}
}
