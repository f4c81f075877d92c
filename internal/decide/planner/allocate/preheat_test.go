package allocate

import "testing"

func TestAHomeBehindAHubIsNotHeldForPreheating(t *testing.T) {
	x, s := twoHomes()
	x.Guide.preheat, x.Cuts[0].Start, x.Cuts[0].Warming, x.Cuts[0].First = true, 630, 1, 2
	x.Steps[1].Cut = &x.Cuts[0]
	u := &s.Units[0]
	if u.enlisted = true; !x.warms(s, u, 1) {
		t.Fatal("a thermostat that takes caps is not warmed")
	}
	if u.BySetpoint = true; x.warms(s, u, 1) {
		t.Error("one that a hub can only turn down is held, and would begin the cut cold")
	}
}
