package owner_test

import (
	"slices"
	"testing"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/internal/verify/knownbug"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
)

// These tests are about plans that come into a ledger with no booking: back after a restore, or with a home that moves.

// turnsAhead returns the most that some homes' plans allow at once, in the minutes that can still be changed.
func (r *rig) turnsAhead(homes []*home) (peak protocol.Watts) {
	for m := r.minute(shard.Notice + 1); m < r.minute(600); m++ {
		var sum protocol.Watts
		for _, h := range homes {
			if plan := h.heater.Plan(); plan != nil {
				sum += max(0, plan.Caps.At(m))
			}
		}
		peak = max(peak, sum)
	}
	return peak
}

// newRestoredStreet has twenty homes in a cut of an event that the backup lacks.
func newRestoredStreet(t *testing.T, limit protocol.Watts, plansComeBack bool) *rig {
	r := newRig(t, 1, 20)
	r.setLimit(limit)
	r.each(func(h *home) { h.keepsPlanToItself = !plansComeBack })
	r.run(120)
	backup := roundTrip(t, r.state)
	r.admit(1, 5, 120, 1500)
	r.run(45)
	r.restoreTo(backup)
	r.run(3)
	return r
}

func TestPlansThatComeBackAfterARestoreAreAtRiskOnlyIfTheyDoNotFit(t *testing.T) {
	t.Parallel()
	r := newRestoredStreet(t, 150_000, true)
	if r.alarmed("at_risk", "t0") {
		t.Error("the alarm is raised on a roomy transformer")
	}
	before := r.turnsAhead(r.homes)
	r.setLimit(66_000)
	if r.run(1); before <= roomForPumps || r.turnsAhead(r.homes) > roomForPumps {
		t.Errorf("turns peaked at %d W before the derating, and at %d W after it", before, r.turnsAhead(r.homes))
	}
}

func TestReleasesBesideLostPlansAreCheckedAgainstAForecast(t *testing.T) {
	t.Parallel()
	r := newRestoredStreet(t, 72_000, false)
	r.releaseAll()
	if released := len(r.homes) - r.armed(); released > 14 {
		t.Errorf("%d homes were released", released)
	}
}

func TestDeratingTakesBackTurnsThatCameWithMovedHomes(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 20)
	r.run(120)
	r.admit(1, 5, 120, 1500, onElm)
	r.run(10)
	row := grid.Transformer{ID: "new", Feeder: "ash", WeatherZone: "z", Nameplate: 49_000, Limit: 150_000}
	r.change(&shard.Enrol{Fleet: grid.Fleet{Transformers: []grid.Transformer{row}}})
	r.each(func(h *home) { r.edit(h, func(moved *grid.Home) { moved.Transformer = row.ID }) })
	r.run(2)
	before := r.turnsAhead(r.homes)
	row.Limit = 66_000
	r.change(&shard.Enrol{Fleet: grid.Fleet{Transformers: []grid.Transformer{row}}})
	if r.run(1); before <= roomForPumps || r.turnsAhead(r.homes) > roomForPumps {
		t.Errorf("turns peaked at %d W before the derating, and at %d W after it", before, r.turnsAhead(r.homes))
	}
}

// newSuspendedStreet is a tight street of twenty homes, five minutes after a restore has suspended their event. The first few are silent.
func newSuspendedStreet(t *testing.T, silent int, ahead protocol.Minute) (*rig, shard.Order) {
	r := newRig(t, 1, 20)
	r.setLimit(68_000)
	r.run(120)
	order := r.admit(1, ahead, 120, 1000)
	r.run(3)
	cutOff(r.homes[:silent], true)
	r.restoreAndSuspend(order)
	r.run(5)
	return r, order
}

func (r *rig) restoreAndSuspend(order shard.Order) {
	r.failOver()
	suspended := order
	suspended.End, suspended.Revision = order.Start, order.Revision+1
	r.change(&shard.Overrule{Generation: 1, Verdicts: []shard.Verdict{{Order: suspended, Stage: shard.Admitted}}})
}

func TestARestoreInPreheatingOverloadsNoTransformer(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	for limit := protocol.Watts(60_800); limit < 70_000; limit += 2000 {
		for _, before := range []int{15, 25, 35} {
			r := newRig(t, 1, 20)
			r.setLimit(limit)
			r.metered(8*60, usualOther)
			order := r.admit(1, 100, 180, 1500)
			r.metered(100-before, usualOther)
			if !slices.ContainsFunc(r.homes, func(h *home) bool { return h.heater.Plan() != nil && h.heater.Plan().Boost > 0 }) {
				t.Errorf("under %d W, no home is preheated", limit)
			}
			r.restoreAndSuspend(order)
			if n := r.metered(90, usualOther); n.peak > limit {
				t.Errorf("%d minutes before the cut, the load reached %d W on a limit of %d", before, n.peak, limit)
			}
		}
	}
}

// heldBesideSilent returns the notices, of seven, with which some home in touch is still to be held off once its event is suspended.
func heldBesideSilent(t *testing.T, silent int) (notices []protocol.Minute) {
	for ahead := protocol.Minute(12); ahead <= 18; ahead++ {
		r, _ := newSuspendedStreet(t, silent, ahead)
		if slices.ContainsFunc(r.homes[silent:], func(h *home) bool { return h.heldOff(r.minute(0), r.minute(protocol.Horizon)) > 0 }) {
			notices = append(notices, ahead)
		}
	}
	return notices
}

func TestSuspendedEventCutsNoHomeInTouchBesideSilentOnes(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	for silent := 3; silent <= 6; silent++ {
		if notices := heldBesideSilent(t, silent); len(notices) > 0 {
			t.Errorf("beside %d silent homes, some are held off after %v minutes' notice", silent, notices)
		}
	}
}

func TestSuspendedEventStillCutsHomesBesideManySilentOnes(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	r, order := newSuspendedStreet(t, 10, 200)
	r.run(int(order.Start - r.minute(0)))
	held := slices.ContainsFunc(r.homes[10:], func(h *home) bool { return h.heldOff(order.Start, order.End) > 60 })
	knownbug.Expect(t, "suspended_event_cuts_beside_many_silent", held, "a home in touch is held for an hour: %t", held)
	if held && !r.alarmed("not_in_force", "t0") {
		t.Error("homes are held, and no alarm says so")
	}
}

func TestBesideManySilentHomesASuspendedEventStillHoldsSomeThatHaveRoom(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	const silent, normal, known = 10, 1360, 3
	r, order := newSuspendedStreet(t, silent, 200)
	r.run(int(order.Start - r.minute(0)))
	other, _, _ := r.state.Transformers[0].Ledger.Headroom.Parts(order.Start)
	fit := int((r.state.Transformers[0].Limit - other - silent*pump) / normal)
	spared := len(slices.DeleteFunc(slices.Clone(r.homes[silent:]), func(h *home) bool { return h.heldOff(order.Start, order.End) > 0 }))
	knownbug.Expect(t, "suspended_event_cuts_beside_many_silent", spared < fit, "%d homes in touch are spared the cut, and there is room for %d", spared, fit)
	if spared < known {
		t.Errorf("%d are known to be spared", known)
	}
}

// Lost plans could give every silent home a turn at once, so only what that leaves can be given back.
func TestASuspendedCutThatCannotGoRaisesAnAlarmInTimeAndChillsNobody(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	const silent = 10
	r, order := newSuspendedStreet(t, silent, 200)
	if r.run(2); !r.alarmed("not_in_force", "t0") {
		t.Error("three hours before the cut, no alarm says that homes will be held")
	}
	for range 14 * 60 {
		if r.run(1); slices.ContainsFunc(r.homes[silent:], func(h *home) bool { return h.heater.Mode() == protocol.ModeFloor }) {
			t.Fatalf("%d minutes after the cut, a home in touch runs at its floor", r.minute(0)-order.End)
		}
	}
}

// Released homes come back together four or five hours later, when the turns of lost plans are at their height.
func TestReleasesLeaveRoomForTheLaterTurnsOfLostPlans(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	for _, limit := range []protocol.Watts{62_000, 66_000, 70_000, 78_000, 86_000, 96_000} {
		for _, wait := range []int{0, 25, 60} {
			peak := func(release bool) (peak protocol.Watts, released int) {
				r := newRestoredStreet(t, limit, false)
				if r.run(wait); release {
					r.releaseAll()
				} else {
					r.run(int(shard.Notice) + 1)
				}
				released = len(r.homes) - r.armed()
				return r.peakQuarterHour(390), released
			}
			anyway, _ := peak(false)
			after, released := peak(true)
			if room := limit - 66_000 + roomForPumps; after > max(room, anyway) || released == 0 && room >= 20*pump {
				t.Errorf("%d releases on a limit of %d W had the homes draw %d W, with room for %d W", released, limit, after, room)
			}
		}
	}
}
