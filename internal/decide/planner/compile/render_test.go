package compile

import (
	"testing"

	"northmere.example/rebound/internal/decide/forecast"
	"northmere.example/rebound/internal/decide/planner/allocate"
	"northmere.example/rebound/internal/decide/planner/constraint"
	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/protocol"
)

func TestLateRestartsOfLightRoomsAreNotPutOff(t *testing.T) {
	const start, end protocol.Minute = 6000, 6060
	var f constraint.Frame
	f.Open(start-10, constraint.PlanLength, []constraint.Ask{{Span: commitment.Span{From: start, Until: end}}}, &forecast.Outlook{})
	for stepsAfter, want := range map[int]protocol.Minute{0: end + 7, 2: end + 30} {
		u := allocate.Unit{Home: 7, Ideal: allocate.Schedule{Caps: f.Series()}}
		u.LightAir = true
		u.Ideal.Caps[f.Cuts[0].Last+1+stepsAfter] = 3
		plan := protocol.Plan{Caps: renderCaps(end, false, &f.Timeline, 0, &u)}
		if got := ledger.FirstTurn(&plan, end); got != want {
			t.Errorf("a first turn %d steps after the cut begins %d minutes after it, want %d", stepsAfter, got-end, want-end)
		}
	}
}
