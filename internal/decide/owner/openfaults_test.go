package owner_test

import (
	"testing"

	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/internal/verify/knownbug"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
)

// These tests are expected to fail: each shows a fault that is still open. Once one is mended, assert the opposite.

func TestCancelInPreheatingStillHoldsHomesOnRoomyTransformers(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	r := newRoomyFeeder(t, false)
	order := r.cancelInPreheating()
	r.run(int(order.Start + 30 - r.minute(0)))
	held := r.heldHomes(r.minute(0), r.minute(1))
	knownbug.Expect(t, "early_cancel_holds_homes_on_roomy_transformers", held != 0, "%d homes are held halfway through the cancelled cut", held)
}

func TestHomesStillRunInStepHoursAfterACancelInPreheating(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	usual, r := noEventPeak(t), newRoomyFeeder(t, false)
	r.cancelInPreheating()
	r.run(120)
	peak := r.peakQuarterHour(195)
	knownbug.Expect(t, "homes_in_step_after_cancel_in_preheating", peak > usual*103/100, "the homes drew %d W, and at most %d W with no event", peak, usual)
}

func TestTwelveOverridesInAFreezeStillOverloadATightStreet(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	var worst protocol.Watts
	for _, limit := range []protocol.Watts{60_000, 62_000} {
		worst = max(worst, afterOverridesInAFreeze(t, limit, 140, 12).peak-limit)
	}
	knownbug.Expect(t, "late_overload_after_overrides_in_a_freeze", worst > 0, "a limit is passed by %d W", worst)
	if worst > 9100 {
		t.Error("that is more than is known")
	}
}

func TestInvertersOnALevelLoadAreStillCoolAndHeldNineHoursAfterACut(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	r := newSilentRig(t, 1, 20)
	r.each(func(h *home) { h.modulates, h.indoor = true, 21 })
	r.setLimit(73_500)
	r.run(100)
	order := r.admit(1, 20, 120, 1000, func(order *shard.Order) { order.CeilingPct = 0 })
	r.run(int(order.End + 9*60 - r.minute(0)))
	var cool float64
	r.each(func(h *home) { cool += (21 - h.indoor) / float64(len(r.homes)) })
	held := r.heldHomes(r.minute(0), r.minute(60))
	knownbug.Expect(t, "inverters_stay_cool_and_held", held != 0 || cool >= 0.1, "they are %.2f °C short, and %d are held", cool, held)
	if cool > 0.5 {
		t.Error("that is colder than is known")
	}
}
