package owner_test

import (
	"testing"

	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
)

// These tests are expected to fail: each shows a fault that is still open. Once one is mended, assert the opposite.

const mended = "so the fault is mended: take it out of docs/known-issues.md"

func TestCancelInPreheatingStillHoldsHomesOnRoomyTransformers(t *testing.T) {
	short.Skip(t)
	r := newRoomyFeeder(t, false)
	order := r.cancelInPreheating()
	r.run(int(order.Start + 30 - r.minute(0)))
	held := r.heldHomes(r.minute(0), r.minute(1))
	if t.Logf("%d homes are held halfway through the cancelled cut", held); held == 0 {
		t.Error("no home is held,", mended)
	}
}

func TestHomesStillRunInStepHoursAfterACancelInPreheating(t *testing.T) {
	short.Skip(t)
	usual, r := noEventPeak(t), newRoomyFeeder(t, false)
	r.cancelInPreheating()
	r.run(120)
	peak := r.peakQuarterHour(195)
	if t.Logf("the homes drew %d W, and at most %d W with no event", peak, usual); peak <= usual*103/100 {
		t.Error("that is no new peak,", mended)
	}
}

func TestTwelveOverridesInAFreezeStillOverloadATightStreet(t *testing.T) {
	short.Skip(t)
	var worst protocol.Watts
	for _, limit := range []protocol.Watts{60_000, 62_000} {
		worst = max(worst, afterOverridesInAFreeze(t, limit, 140, 12).peak-limit)
	}
	if worst == 0 {
		t.Error("no limit is passed,", mended)
	} else if worst > 9100 {
		t.Errorf("a limit is passed by %d W, which is more than is known", worst)
	}
}

// See journal/bugs/inverters_stay_cool_and_held.md.
func TestInvertersOnALevelLoadAreStillCoolAndHeldNineHoursAfterACut(t *testing.T) {
	short.Skip(t)
	r := newSilentRig(t, 1, 20)
	r.each(func(h *home) { h.modulates, h.indoor = true, 21 })
	r.setLimit(73_500)
	r.run(100)
	order := r.admit(1, 20, 120, 1000, func(order *shard.Order) { order.CeilingPct = 0 })
	r.run(int(order.End + 9*60 - r.minute(0)))
	var cool float64
	r.each(func(h *home) { cool += (21 - h.indoor) / float64(len(r.homes)) })
	held := r.heldHomes(r.minute(0), r.minute(60))
	if t.Logf("they are %.2f °C short, and %d are held", cool, held); held == 0 && cool < 0.1 {
		t.Error("they are warm and free,", mended)
	} else if cool > 0.5 {
		t.Error("that is colder than is known")
	}
}
