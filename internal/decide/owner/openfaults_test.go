package owner_test

import (
	"testing"

	"northmere.example/rebound/device"
	"northmere.example/rebound/protocol"
)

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

func TestColdHomesStillWaitBehindWarmOnesAfterACancelInAFreeze(t *testing.T) {
	const calling, patience = 20.5, 30
	r := newRig(t, 1, 20)
	r.setLimit(90_000)
	r.run(120)
	order := r.admit(1, 10, 180, 1500)
	r.run(39)
	away, others := r.homes[:3], r.homes[3:]
	for _, h := range away {
		h.deaf, h.mute = true, true
	}
	r.run(1)
	r.freeze()
	r.endCut(order)
	r.run(1)
	for _, h := range others {
		h.indoor = 21.6 // they have been given long turns, and then the sun warms them
	}
	r.run(19)
	r.each(func(h *home) { h.deaf, h.mute = false, false })
	waited, longest := map[*home]int{}, 0
	for range 4 * 60 {
		r.run(1)
		now, spare := r.minute(0), false
		for _, h := range others {
			spare = spare || h.indoor > calling && h.heater.Mode() == protocol.ModePlan && h.heldOff(now, now+1) == 0
		}
		for _, h := range away {
			if waited[h]++; !spare || h.indoor >= calling || h.heldOff(now, now+1) == 0 {
				waited[h] = 0
			}
			longest = max(longest, waited[h])
		}
	}
	if t.Logf("a cold home waited %d minutes while a warm one had a turn", longest); longest <= patience {
		t.Error("that is no more than half an hour,", mended)
	}
}

func TestBatteriesStillRefillPastALimitDeratedInAFreeze(t *testing.T) {
	const limit = 64_000
	peaks := map[string]protocol.Watts{}
	for _, name := range []string{"healthy", "frozen"} {
		r := newRig(t, 1, 20)
		r.addBatteriesOf(r.homes, device.BatterySpec{Rated: 5000, MayExport: true})
		r.setLimit(150_000)
		r.metered(8*60, usualOther)
		r.admit(1, 10, 60, 8000)
		r.metered(30, usualOther)
		obstacles[name](r)
		r.setLimit(limit)
		peaks[name] = r.metered(6*60, usualOther).peak
	}
	if t.Logf("the load reached %v W", peaks); peaks["frozen"] <= limit {
		t.Error("that is within the limit,", mended)
	}
	if peaks["healthy"] > limit {
		t.Error("it passes the limit with no freeze too")
	}
}
