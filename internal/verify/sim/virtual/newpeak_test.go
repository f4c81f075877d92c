package virtual

import (
	"os"
	"slices"
	"strings"
	"testing"

	"northmere.example/rebound/internal/operate/backend"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/internal/verify/sim/scenario"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// Homes that are released late in a cut all catch up at once, and no plan can stop them.
func TestTheAlarmOfANewPeakIsRaisedBeforeItAndEndsAfterIt(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	const release, end = 140, 360
	var raised []protocol.Minute
	var first schema.Alarm
	result := watch(t, `
run: {start: d1 16:00, end: d1 22:00}
grid: {limit_x_nameplate: 2, feeders: [{name: elm, home_mix: heat_pumps, transformers: [{count: 16, kva: 75, homes_each: 20}]}]}
timeline:
- {at: d1 16:20, do: call_event, event: E1, start: d1 16:30, duration_min: 120, ask_kw_per_home: 2}
- {at: d1 18:20, do: release_homes, homes: 280}
`, func(minutes protocol.Minute, b *backend.Backend) {
		alarms := must[[]schema.Alarm](t)(b.Alarms(t.Context()))
		if i := slices.IndexFunc(alarms, func(a schema.Alarm) bool { return a.ID == "new_peak:elm" }); i >= 0 {
			if raised = append(raised, minutes); len(raised) == 1 {
				first = alarms[i]
			}
		}
	})
	if len(raised) == 0 || raised[0] != release+5 || raised[len(raised)-1] > end-60 {
		t.Fatalf("homes were released after %d minutes, and it was raised after %v", release, raised)
	}
	if first.Severity != schema.Warning || first.KW < 100 || *result.WorstFeederReboundPct < 115 {
		t.Errorf("the feeder reached %.0f%% of its no-event peak, and the alarm was %+v", *result.WorstFeederReboundPct, first)
	}
	// The plans that free them are bookings like any other, so the judge hears how far they go.
	if used := result.AllowanceUsed["booked_peak"]; used < 4 || !slices.Contains(result.GuardsFailed, "booked_peak") {
		t.Errorf("booked_peak used %g of its allowance: %q", used, result.Findings)
	}
}

func TestPlansThatEndADayAheadBookNoPeak(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"plans-end-owing", "two-cuts-with-tanks", "extended-before-a-second-cut"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			requireAsRecorded(t, must[*scenario.Scenario](t)(scenario.Load("testdata/"+name+".yaml", scenario.Options{})), guard("booked_peak"))
		})
	}
}

// Tanks that still owed when these plans had to end once took the feeder to 109%.
func TestPlansMadeInPreheatingEndInNoPeakIfTheyAreTheLast(t *testing.T) {
	t.Parallel()
	text := strings.NewReplacer("end: d1 15:50", "end: d2 14:00",
		"timeline: [", "timeline: [{at: d1 15:25, do: cut_links, scope: all, pct_of_devices: 100, for_min: 1400}, ",
	).Replace(string(must[[]byte](t)(os.ReadFile("testdata/plans-end-owing.yaml"))))
	requireAsRecorded(t, parse(t, text), peakPct)
}
