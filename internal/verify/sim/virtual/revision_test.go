package virtual

import (
	"fmt"
	"testing"
	"time"

	"northmere.example/rebound/internal/verify/knownbug"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/internal/verify/sim/world"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// lastPlanSlip previews a shortening in a freeze, so many minutes into a run, and makes it a minute later.
// It returns how far from the previewed time the last plan ends.
func lastPlanSlip(t *testing.T, seed int, previewAt protocol.Minute) time.Duration {
	t.Helper()
	return lastPlanLateness(t, seed, previewAt, 1, allReachable).Abs()
}

const allReachable = "links: {unreachable_pct_at_any_time: 0}"

// lastPlanLateness makes the shortening some minutes after its preview, in a scenario with another line.
func lastPlanLateness(t *testing.T, seed int, previewAt, after protocol.Minute, line string) time.Duration {
	t.Helper()
	s := newSimulation(world.New(parse(t, fmt.Sprint("seed: ", seed, `
run: {start: d1 16:40, end: d1 17:00}
`+line+`
grid:
  limit_x_nameplate: 1.4
  feeders:
  - {name: oak, region: west, home_mix: typical, transformers: [{count: 3, kva: 50, homes_each: 15}]}
  - {name: quarry, region: east, home_mix: typical, transformers: [{count: 3, kva: 50, homes_each: 15}]}
timeline:
- {at: d1 16:40:30, do: call_event, event: E1, scope: west, start: d1 16:44, duration_min: 120, ask_kw_per_home: 0.6}
- {at: d1 16:45, do: override_wave, scope: west, pct_of_homes: 40, within_min: 1}
`))), ledger)
	var shown schema.ChangeResult
	var got schema.EventStatus
	var last protocol.Minute
	s.options.Progress = func(now protocol.Instant) {
		minute := now.Minute() - s.world.Start.Minute()
		if minute == last {
			return
		}
		last = minute
		s.tasks.Go(func() {
			var err error
			b := s.strategy.(*product).backend
			switch minute {
			case 8:
				err = b.SetFreeze(t.Context(), "ana", schema.Freeze{Frozen: true})
			case previewAt:
				shown, err = b.Change(t.Context(), "ana", 1, schema.ChangeRequest{RequestID: "shorten", ByMin: -60, DryRun: true})
			case previewAt + 5:
				got, err = b.EventStatus(t.Context(), 1)
			}
			if err == nil && minute == previewAt+after {
				_, err = b.Change(t.Context(), "ana", 1, schema.ChangeRequest{RequestID: "shorten", ByMin: -60})
			}
			if err != nil {
				t.Error(err)
			}
		})
	}
	if _, _, err := s.run(t.Context()); err != nil || shown.RecoveredBy.IsZero() || got.RecoveredBy.IsZero() {
		t.Fatalf("it was to end at %v, and ends at %v: %v", shown.RecoveredBy, got.RecoveredBy, err)
	}
	return got.RecoveredBy.Sub(shown.RecoveredBy)
}

func TestAShorteningEndsPlansWhenItsPreviewSays(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	for at := protocol.Minute(9); at <= 14; at++ {
		if late := lastPlanLateness(t, 1, at, 0, allReachable); late.Abs() > 15*time.Minute {
			t.Errorf("minute %d: the last plan ends %v after the time shown", at, late)
		}
		// A silent device that returns is planned afresh, so plans may end sooner than was shown.
		if late := lastPlanLateness(t, 1, at, 0, ""); late > 15*time.Minute {
			t.Errorf("minute %d, beside silent devices: the last plan ends %v after the time shown", at, late)
		}
	}
}

// In most of these, one of the two rounds leaves a battery with too little in doubt for another turn. To hold it would move the end by nine hours.
func TestNoFullBatteryPutsOffTheEndOfAShortenedEvent(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	for seed, previewAt := range map[int]protocol.Minute{105: 9, 108: 9, 122: 9, 133: 12} {
		if slip := lastPlanSlip(t, seed, previewAt); slip > 15*time.Minute {
			t.Errorf("seed %d: the last plan ends %v from the time shown", seed, slip)
		}
	}
}

func TestTheLastThermostatIsKnownToLeaveACycleFromTheTimeShown(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	var worst time.Duration
	for seed := 101; seed <= 110; seed++ {
		worst = max(worst, lastPlanSlip(t, seed, 9))
	}
	knownbug.Expect(t, "last_plan_end_wanders", worst > 15*time.Minute, "the last plan ends %v from the time shown", worst)
	if worst > 2*time.Hour {
		t.Error("that is worse than is known")
	}
}

// cancelBesideLostLinks extends, shortens and at 17:20 cancels an event, some of whose links are cut for a while.
// It returns the cancel's dry run, and when the last plan is said to end five minutes later.
func cancelBesideLostLinks(t *testing.T, seed int, cutAt string, forMin int) (shown schema.ChangeResult, ends time.Time) {
	t.Helper()
	s := newSimulation(world.New(parse(t, fmt.Sprintf(`seed: %d
run: {start: d1 16:40, end: d1 17:27}
%s
grid:
  limit_x_nameplate: 1.4
  feeders:
  - {name: oak, region: west, home_mix: typical, transformers: [{count: 3, kva: 50, homes_each: 15}]}
timeline:
- {at: d1 16:40:30, do: call_event, event: E1, scope: west, start: d1 16:50, duration_min: 120, ask_kw_per_home: 0.6}
- {at: d1 16:55, do: extend_event, event: E1, by_min: 120}
- {at: d1 %s, do: cut_links, scope: west, pct_of_devices: 10, for_min: %d}
`, seed, allReachable, cutAt, forMin))), ledger)
	var got schema.EventStatus
	var last protocol.Minute
	s.options.Progress = func(now protocol.Instant) {
		minute := now.Minute() - s.world.Start.Minute()
		if minute == last {
			return
		}
		last = minute
		s.tasks.Go(func() {
			var err error
			switch b := s.strategy.(*product).backend; minute {
			case 25:
				_, err = b.Change(t.Context(), "ana", 1, schema.ChangeRequest{RequestID: "shorten", ByMin: -30})
			case 40:
				if shown, err = b.Change(t.Context(), "ana", 1, schema.ChangeRequest{RequestID: "cancel", Cancel: true, DryRun: true}); err == nil {
					_, err = b.Change(t.Context(), "ana", 1, schema.ChangeRequest{RequestID: "cancel", Cancel: true})
				}
			case 45:
				got, err = b.EventStatus(t.Context(), 1)
			}
			if err != nil {
				t.Error(err)
			}
		})
	}
	if _, _, err := s.run(t.Context()); err != nil || shown.RecoveredBy.IsZero() || got.RecoveredBy.IsZero() {
		t.Fatalf("it was to end at %v, and ends at %v: %v", shown.RecoveredBy, got.RecoveredBy, err)
	}
	return shown, got.RecoveredBy
}

// A link that failed seconds ago looks sound, so no one time can be right: see journal/bugs/last_plan_end_wanders.md.
func TestACancelsDryRunAllowsForHomesThatMissIt(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	for seed := 1; seed <= 3; seed++ {
		if shown, ends := cancelBesideLostLinks(t, seed, "17:15", 600); !ends.Equal(shown.RecoveredBy) {
			t.Errorf("seed %d: beside silent homes it was to end at %v, and ends at %v", seed, shown.RecoveredBy, ends)
		}
		if shown, ends := cancelBesideLostLinks(t, seed, "17:19:45", 600); !ends.After(shown.RecoveredBy) || ends.After(shown.IfMissedBy) {
			t.Errorf("seed %d: it was to end at %v, or if missed by %v, and ends at %v", seed, shown.RecoveredBy, shown.IfMissedBy, ends)
		}
	}
}
