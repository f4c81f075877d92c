package virtual

import (
	"fmt"
	"testing"

	"northmere.example/rebound/internal/verify/judge"
	"northmere.example/rebound/internal/verify/knownbug"
)

// withNotice runs 300 homes whose evening cut is called in the morning. Extra is more of the scenario, and may add steps.
func withNotice(t *testing.T, extra string) *judge.Result {
	_, result := simulate(t, parse(t, fmt.Sprintf(`
name: notice
run: {start: d1 07:30, end: d1 20:10}
weather: {outdoor_c_by_zone: {default: [{at: d1 12:00, c: -21}]}}
grid:
  limit_x_nameplate: 1.5
  feeders: [{name: oak, home_mix: typical, transformers: [{count: 15, kva: 50, homes_each: 20}]}]
timeline:
- {at: d1 08:00, do: call_event, event: E1, start: d1 17:00, duration_min: 180, ask_kw_per_home: 2}
%s`, extra)), ledger)
	requirePromises(t, result)
	return result
}

// Version 1 thermostats are warmed for two hours at most, so they show what the other six are worth.
func TestLongPreheatingRaisesWhatIsPromisedAndGivenInDeepCold(t *testing.T) {
	t.Parallel()
	long, short := withNotice(t, "").Events[0], withNotice(t, "devices: {pct_on_version_1: 100}").Events[0]
	if long.Admitted < short.Admitted+0.1 || *long.Mean < *short.Mean+0.1 {
		t.Errorf("eight hours admit %.2f kW a home and give %.2f, and two hours %.2f and %.2f", long.Admitted, *long.Mean, short.Admitted, *short.Mean)
	}
}

func TestACancelInLongPreheatingFreesHomesForTheRestOfTheDay(t *testing.T) {
	t.Parallel()
	cancelled := func(at string) float64 {
		return withNotice(t, "- {at: d1 "+at+", do: cancel_event, event: E1}").PlanHours
	}
	// The second keeps its homes an hour longer, and neither may keep them until two hours before the cut.
	early, late := cancelled("12:00"), cancelled("13:00")
	knownbug.Expect(t, "cancel_before_start_holds_homes_longer", early > 3.3, "a cancel at noon leaves homes under a plan for %.1f hours", early)
	if late < early+0.3 || late > early+1.2 || early > 3.6 {
		t.Errorf("homes are under a plan for %.1f hours if it is cancelled at noon, and for %.1f an hour later", early, late)
	}
}

func TestBatteriesAreFullAsACutWithNoticeBegins(t *testing.T) {
	t.Parallel()
	lacking := func(end string) float64 {
		_, result := simulate(t, parse(t, `
run: {start: d1 12:30, end: `+end+`}
grid:
  limit_x_nameplate: 1.5
  feeders: [{name: oak, home_mix: new_build, transformers: [{count: 4, kva: 50, homes_each: 20}]}]
timeline:
- {at: d1 13:00, do: call_event, event: E1, start: d1 17:00, duration_min: 180, ask_kw_per_home: 3}
`), ledger)
		requirePromises(t, result)
		if result.PlanHours > 16 {
			t.Errorf("homes are under a plan for %.1f hours", result.PlanHours)
		}
		return *result.EndBatteryDebtPct
	}
	// They rest at 77% on average, and go back to that.
	if before, after := lacking("d1 17:01"), lacking("d2 15:00"); before > -15 || after < -2 || after > 2 {
		t.Errorf("batteries lack %.1f%% of their capacity as the cut begins, and %.1f%% the next day", before, after)
	}
}

func TestANewOwnerPromisesAsMuchBeforeItHasHeardFromItsDevices(t *testing.T) {
	t.Parallel()
	old, next := withNotice(t, "").Events[0], withNotice(t, "- {at: d1 08:00:00.001, do: kill_servers, which: {pick: busiest}, restart_after_s: 600}").Events[0]
	if next.Admitted < old.Admitted-0.07 {
		t.Errorf("%.2f kW a home are admitted, and %.2f if no server fails", next.Admitted, old.Admitted)
	}
}
