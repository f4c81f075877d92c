package constraint

import (
	"testing"

	"northmere.example/rebound/internal/decide/planner/risk"
)

func TestRoomThatIsWithheldIsNoReasonToLetHomesGo(t *testing.T) {
	for withheld, relieved := range map[float32]bool{0: true, 20: false} {
		tr := Transformer{Baseline: []float32{30}, Other: []float32{5}, Spare: []float32{-3}, Harmless: []float32{0}, Relief: []float32{0}}
		tr.setRelief(&Step{From: 70, Cut: &Cut{End: 60, Due: 400}}, 0, risk.Load{Limit: 49, Withheld: withheld})
		if tr.Relief[0] > 0 != relieved {
			t.Errorf("with %g kW withheld, homes may be let go up to %g kW", withheld, tr.Relief[0])
		}
	}
}
