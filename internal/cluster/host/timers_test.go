package host

import (
	"log/slog"
	"testing"
	"time"

	"northmere.example/rebound/internal/base/sched"
	"northmere.example/rebound/internal/cluster/replica"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/protocol"
)

func TestAFormerLeadersCommandsArePlacedByItsTimer(t *testing.T) {
	const ms, now = time.Millisecond, 20 * time.Second
	timers := peerTimers{run: 1}
	// Run 2 is an hour ahead, to within 5 ms. The later comparison was slow, and run 3 was never heard.
	timers.compare(control.Timer{Run: 2, Elapsed: time.Hour + 9005*ms}, 9000*ms, 9010*ms)
	timers.compare(control.Timer{Run: 2, Elapsed: time.Hour + 11000*ms}, 10500*ms, 11900*ms)
	for i, proposed := range []control.Timer{{Run: 3}, {Run: 2, Elapsed: time.Hour + 10000*ms}, {Run: 2, Elapsed: time.Hour + 10100*ms}, {Run: 1, Elapsed: 12000 * ms}} {
		timers.note(uint64(10*(i+1)), &control.Command{Proposed: proposed})
	}
	for sent, want := range map[time.Duration][3]uint64{
		9990 * ms:  {0, 19, 19},
		10003 * ms: {0, 29, 19},
		10010 * ms: {20, 29, 0},
		10097 * ms: {20, 39, 0},
		11999 * ms: {30, 39, 0},
		12000 * ms: {40, 45, 0},
	} {
		before, latest, undated := timers.around(now, now-sent, 45)
		if got := [3]uint64{indexAsOf(before, now-sent), latest, undated}; got != want {
			t.Errorf("a request of %v has the stamp, latest and undated %v, want %v", sent, got, want)
		}
	}
	timers.compare(control.Timer{Run: 2, Elapsed: time.Hour + 12000*ms}, 15000*ms, 15001*ms)
	if _, _, undated := timers.around(now, now-11*time.Second, 45); undated != 39 {
		t.Errorf("a timer that stood still has dated the commands after %d", undated)
	}
}

// After all have restarted, a former leader's dates are all that is left, and its clock may be behind this one's or ahead.
func TestDatesAreReadWithAllowanceForTheOtherClocks(t *testing.T) {
	for name, c := range map[string]struct {
		behind, ahead time.Duration
		stamp, latest uint64
	}{
		"clocks agree":  {stamp: 2, latest: 2},
		"one is behind": {behind: 1500 * time.Millisecond, latest: 2},
		"one is ahead":  {ahead: 1500 * time.Millisecond, stamp: 2, latest: 3},
	} {
		now := protocol.InstantOf(time.Now())
		h := New(Surroundings{Shards: 1, Scheduler: sched.Machine{}, Clock: stoppedClock(now), Log: slog.New(slog.DiscardHandler)})
		for _, ago := range []protocol.Millis{10_200, 9000} {
			if _, err := h.control.state.Apply(&control.Command{At: now.Add(-ago), TrustedAt: true, Change: new(control.SetFreeze)}); err != nil {
				t.Fatal(err)
			}
		}
		h.control.changed(nil)
		h.control.Lead(1)
		h.control.timers.noteSpread(c.behind, c.ahead)
		if indexes, latest := h.control.placeOf(10 * time.Second); indexAsOf(indexes, 10*time.Second) != c.stamp || latest != c.latest {
			t.Errorf("%s: the indexes are %v, and the latest %d", name, indexes, latest)
		}
	}
}

type stoppedClock protocol.Instant

func (c stoppedClock) Now() protocol.Instant { return protocol.Instant(c) }
func (stoppedClock) Trusted() bool           { return true }

func TestTimersAreComparedAsSoonAsAPeerComesWithinReach(t *testing.T) {
	members, compared := make([]replica.MemberStatus, 3), []replica.ServerID{2, 3}
	for i := range members {
		members[i].ID, members[i].Reachable = replica.ServerID(i+1), true
	}
	for i, reachable := range []bool{true, false, true} {
		if members[2].Reachable = reachable; anyUncompared(&compared, members, 1) != (i == 2) {
			t.Errorf("look %d is wrong", i)
		}
	}
}
