package virtual

import "testing"

// Expected to fail: see journal/bugs/derating_leaves_event_short.md. A seed moves by five points from build to build, so the guard's 10% needs that much in hand.
func TestADeratingInTheCutStillLeavesItShort(t *testing.T) {
	t.Parallel()
	if pct := meanOverSeeds(t, scenarioText(t, "derated"), 1, "delivered", 9, 12); pct <= 5 {
		t.Error("it now passes: try twenty seeds, and close the bug if they do")
	} else if pct > 17 {
		t.Errorf("the cut is %.1f%% short, which is worse than is known", pct)
	}
}
