package virtual

import (
	"os"
	"path/filepath"
	"testing"

	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/internal/verify/sim/scenario"
)

func TestHomesThatFirstPlansLeaveOutJoinOnceTheirNeighboursAnswer(t *testing.T) {
	t.Parallel()
	with := filepath.Join(t.TempDir(), "with.yaml")
	if err := os.WriteFile(with, []byte(`
links: {unreachable_pct_at_any_time: 0}
run: {end: d1 16:51}
timeline:
- {at: 'd1 16:47:05', do: call_event, event: E1, scope: all, start: d1 17:02, duration_min: 200, ask_kw_per_home: 1.5}
`), 0o600); err != nil {
		t.Fatal(err)
	}
	_, result := simulate(t, load(t, "speed-cold", scenario.Options{Scale: 0.003, With: with}), ledger)
	if late := *result.Events[0].JoinedLaterPct; late > 1 {
		t.Errorf("%.1f%% of the devices had their first plan only in a later round", late)
	}
}

func TestProtectedHomesJoinAsSoon(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	file := load(t, "six-million", scenario.Options{Scale: 0.0004, Until: "d1 16:46"})
	file.Timeline = file.Timeline[:2] // protection, and the call
	_, result := simulate(t, file, ledger)
	if late := *result.Events[0].JoinedLaterPct; late > 1 {
		t.Errorf("%.1f%% of the devices had their first plan only in a later round", late)
	}
}
