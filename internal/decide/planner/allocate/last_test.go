package allocate

import (
	"testing"

	"northmere.example/rebound/internal/decide/planner/constraint"
	"northmere.example/rebound/protocol"
)

func TestRoomThatIsKeptForErrorsGoesOnlyToColdHomes(t *testing.T) {
	for claim, want := range map[float32]int{recovered / 2: 7, 2 * recovered: 10} {
		var a auction
		bids := make([]bid, 20)
		for i := range bids {
			bids[i] = bid{claim: claim, expected: 1}
		}
		a.enter(bids)
		a.reserve(3, recovered)
		a.clear(10, 2)
		won := 0
		for i := range bids {
			if a.wins(&bids[i]) {
				won++
			}
		}
		if won != want {
			t.Errorf("%d claims of %g win, want %d", won, claim, want)
		}
	}
}

func TestAHomeDoesNotLeaveForARunThatLastsIntoAFullPeak(t *testing.T) {
	x := Section{Guide: Guide{Homes: constraint.SmallFeeder}}
	cut := &constraint.Cut{Due: constraint.RecoveryTime}
	for k := range protocol.Minute(8) {
		x.Steps = append(x.Steps, constraint.Step{From: 600 + 30*k, Hours: 0.5, Elapsed: float32(k) / 2, Cut: cut})
		x.Recovery, x.Feeder.Baseline, x.echo = append(x.Recovery, 2000), append(x.Feeder.Baseline, 1700), append(x.echo, 100)
	}
	x.mode = Afresh
	own := rhythm{middle: 4.5, pace: 0.25, swell: 3} // it runs for the first hour and a half
	waits := func(starved bool, lack float32) bool {
		var s Site
		var u Unit
		s.starved, u.Felt, u.Lack = starved, true, lack
		return x.runsIntoOthers(&s, &u, own, 0, 0)
	}
	if waits(false, 0) {
		t.Error("it waits, with room for its whole run")
	}
	x.Feeder.Baseline[2] = 1950
	if !waits(false, 0) || !waits(true, recovered) {
		t.Error("it leaves, with no room an hour later")
	}
	if waits(true, veryCold) {
		t.Error("it waits, though it is cold and its transformer has no turns for it")
	}
}
