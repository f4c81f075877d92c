package constraint

import (
	"testing"

	"northmere.example/rebound/internal/decide/forecast"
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

func TestABurstOfOtherLoadDoesNotRaiseAPeakThatHasPassed(t *testing.T) {
	var other forecast.Blocks
	for i := range other {
		other[i] = 10_000
	}
	f := Frame{Outlook: &forecast.Outlook{Start: 600}, Rise: 1.3}
	f.Steps, f.Cuts = []Step{{From: 600, Until: 603}}, []Cut{{Start: 200, End: 380, Due: 710}}
	peak := func(burst float32) float32 {
		tr := Transformer{Baseline: []float32{50 + burst}, Other: []float32{10 + burst}}
		return tr.usualPeaks(&f, &other, 50)[0]
	}
	if calm, bursting := peak(0), peak(8); bursting != calm {
		t.Errorf("the peak is taken as %g kW in a burst, and as %g otherwise", bursting, calm)
	}
}
