package owner_test

import "testing"

// These tests are expected to fail: each shows a fault that is still open. Once one is mended, assert the opposite.

const mended = "so the fault is mended: take it out of the README's known issues"

func TestHomesStillOverloadLateAfterOverridesInAFreeze(t *testing.T) {
	const limit = 62_000
	r := newMeteredStreet(t, limit, 120)
	r.metered(140, usualOther)
	r.freeze()
	for _, h := range r.homes[:8] {
		h.heater.Override(r.timer(), 0)
	}
	n := r.metered(14*60, usualOther)
	if t.Logf("the load reached %d W", n.peak); n.peak <= limit {
		t.Error("that is within the limit,", mended)
	}
}

func TestHomesStillReachTheirFloorsWithOneTurnToSpareInAFreeze(t *testing.T) {
	if floorsAfterDerating(t, 50_000, 10)+floorsAfterDerating(t, 50_000, 70)+floorsAfterDerating(t, 50_000, 140) == 0 {
		t.Error("no home ran at its floor,", mended)
	}
}
