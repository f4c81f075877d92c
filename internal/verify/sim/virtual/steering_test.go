package virtual

import (
	"strings"
	"testing"

	"northmere.example/rebound/internal/verify/judge"
	"northmere.example/rebound/internal/verify/knownbug"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/internal/verify/sim/nights"
	"northmere.example/rebound/internal/verify/sim/scenario"
)

func playOnce(t *testing.T, text string, scale float64) *judge.Result {
	short.Skip(t)
	t.Parallel()
	s := must[*scenario.Scenario](t)(scenario.Parse([]byte(text), scenarioFolder, scenario.Options{Scale: scale}))
	_, result := simulate(t, s, ledger)
	requirePromises(t, result)
	return result
}

// Unsteered, these homes give twice as much. Chance moves their quarter hours too far to judge those.
func TestALightAskIsNotOvershot(t *testing.T) {
	e := playOnce(t, `
extends: two-peaks.yaml
run: {start: d1 14:00, end: d1 17:31}
timeline: [{at: d1 15:10, do: call_event, event: E1, start: d1 16:00, duration_min: 90, ask_kw_per_home: 0.4}]
`, 1).Events[0]
	if t.Log(*e.Mean); *e.Mean < 0.4 || *e.Mean > 1.15*0.4+0.07 {
		t.Errorf("it gave %.3f kW a home", *e.Mean)
	}
}

// Left to cool, preheated rooms use no turn in the first quarter hour, and pass the bound by 0.3 kW a home.
func TestPreheatedRoomsKeepTheirHeatUntilItIsNeeded(t *testing.T) {
	e := playOnce(t, `
extends: two-peaks.yaml
run: {start: d1 12:30, end: d1 16:21}
timeline: [{at: d1 13:30, do: call_event, event: E1, start: d1 16:00, duration_min: 240, ask_kw_per_home: 1.3}]
`, 0.5).Events[0]
	if t.Log(*e.Overshoot, *e.DeliveredPct); *e.Overshoot > 0.07 || *e.DeliveredPct < 90 {
		t.Errorf("it overshot by %.3f kW a home, and gave %.0f%% of its promise", *e.Overshoot, *e.DeliveredPct)
	}
}

// Unsteered, these homes are reported to give twice the ask. So few have a wide band, and are steered to a third more than it.
func TestACutIsSteeredUnderProtection(t *testing.T) {
	e := playOnce(t, `
extends: two-peaks.yaml
run: {start: d1 14:00, end: d1 16:46}
timeline:
- {at: d1 14:30, do: protect, scope: all}
- {at: d1 15:10, do: call_event, event: E1, start: d1 16:00, duration_min: 45, ask_kw_per_home: 0.4}
`, 0.5).Events[0]
	if t.Log(*e.Reported, *e.DeliveredPct); *e.Reported > 0.62 || *e.DeliveredPct < 90 {
		t.Errorf("it was reported to give %.3f kW a home, and gave %.0f%% of its promise", *e.Reported, *e.DeliveredPct)
	}
}

// These minutes are trimmed before any report. Batteries that run out in them were once taken for a surplus, and the cut began at nothing.
func TestACutOfCoveredHomesBeginsAtItsPromise(t *testing.T) {
	e := playOnce(t, `
extends: real-homes.yaml
run: {start: d1 16:20, end: d1 18:04}
weather: {outdoor_c_by_zone: {default: [{at: d1 16:00, c: -20}]}}
grid: {feeders: [{name: elm, home_mix: covered, transformers: [{count: 30, kva: 75, homes_each: 14}]}]}
home_mixes_pct: {covered: {solar_evening: 70, inverter: 30}}
home_types: {solar_evening: {battery_start_pct: {uniform: [85, 95]}}}
timeline: [{at: d1 17:50, do: call_event, event: E1, start: d1 18:00, duration_min: 60, ask_kw_per_home: 0.5}]
`, 1).Events[0]
	if t.Log(*e.Mean); *e.Mean < 0.45 || *e.Mean > 0.7 {
		t.Errorf("its first minutes gave %.3f kW a home", *e.Mean)
	}
}

// Rooms that are about to call for heat get a cut's first turns. Taken to stay satisfied until then, they were reported to give 0.44.
func TestACutOfBaseboardsInLightAirBeginsAtItsPromise(t *testing.T) {
	night, _, _ := strings.Cut(nights.Recipe{Homes: 1300, Mood: nights.Calm}.Draw(22000).Scenario, "timeline:")
	e := playOnce(t, strings.Replace(night, "end: d2 04:10", "end: d1 18:04", 1)+`
timeline: [{at: d1 17:50, do: call_event, event: E1, start: d1 18:00, duration_min: 60, ask_kw_per_home: 0.5}]
`, 1).Events[0]
	if t.Log(*e.Reported); *e.Reported < 0.5 || *e.Reported > 0.7 {
		t.Errorf("its first minutes were reported to give %.3f kW a home", *e.Reported)
	}
}

func TestASteeredCutKeepsItsPromiseOnceLinksAreLost(t *testing.T) {
	e := playOnce(t, `
extends: all-electric.yaml
run: {start: d1 16:00, end: d1 18:31}
timeline:
- {at: d1 16:50, do: call_event, event: E1, start: d1 17:00, duration_min: 90, ask_kw_per_home: 0.6}
- {at: d1 17:15, do: retarget_event, event: E1, ask_kw_per_home: 1}
- {at: d1 17:35, do: cut_links, scope: all, pct_of_devices: 100, for_min: 120}
`, 0.003).Events[0]
	if t.Log(*e.DeliveredPct); *e.DeliveredPct < 90 || e.Steps[1].Admitted < 0.99 {
		t.Errorf("it gave %.0f%% of %+v", *e.DeliveredPct, e.Steps)
	}
}

// This is the first half of follow.yaml, with so few homes that chance alone misses about one period in ten.
func TestACutFollowsItsTarget(t *testing.T) {
	e := playOnce(t, "{extends: follow.yaml, run: {start: d1 16:00, end: d1 18:45}}", 0.005).Events[0]
	if t.Log(*e.TrackedPct); *e.TrackedPct < 75 || *e.Overshoot > 0.07 {
		t.Errorf("it tracked in %.0f%% of periods, and overshot by %.3f kW a home", *e.TrackedPct, *e.Overshoot)
	}
}

func TestSteeringGivesNothingBackOnAShedTransformer(t *testing.T) {
	events := playOnce(t, `
extends: all-electric.yaml
run: {start: d1 16:00, end: d1 18:01}
timeline:
- {at: d1 16:50, do: call_event, event: E1, start: d1 17:00, duration_min: 60, ask_kw_per_home: 0.3}
- {at: d1 17:10, do: shed_transformer, event: S1, scope: t3, duration_min: 40}
`, 0.001).Events
	if firm := *events[1].Firm; firm < 2.2 {
		t.Errorf("the shed gave %.2f kW a home: it has 2.7, and gives 1.6 if its plans are trimmed for the cut around it", firm)
	}
}

func TestALightAskOfBaseboardsStillStrays(t *testing.T) {
	result := playOnce(t, `
extends: cold-week.yaml
run: {start: d1 15:00, end: d1 19:01}
timeline: [{at: d1 15:10, do: call_event, event: E1, start: d1 16:00, duration_min: 180, ask_kw_per_home: 0.4}]
`, 1)
	e := result.Events[0]
	knownbug.Expect(t, "light_ask_of_baseboards_strays", *e.DeliveredPct < 90 || *e.Overshoot > 0.07,
		"it delivers %.0f%%. If it no longer strays, try five seeds at four times the size", *e.DeliveredPct)
}
