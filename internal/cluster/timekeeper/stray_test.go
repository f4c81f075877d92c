package timekeeper_test

import (
	"testing"
	"time"

	"northmere.example/rebound/protocol"
)

// afterAPowerCut has servers and devices come back together. Only the first few devices have clocks, which are off by some time.
func afterAPowerCut(r *room, outage time.Duration, clocks uint32, off time.Duration) {
	r.now = r.now.Add(outage)
	r.restart()
	for range 6 {
		for who := range uint32(r.log.Devices) {
			var at protocol.Instant
			if who < clocks {
				at = protocol.InstantOf(r.now.Add(off))
			}
			r.keepers[0].HearDevice(who, at)
		}
		r.run(10 * time.Second)
	}
}

// This one is expected to fail: it shows a fault that is still open.
func TestAFewWrongClocksStillKeepTheClusterUnsure(t *testing.T) {
	for _, clocks := range []uint32{1, 4} {
		for _, off := range []time.Duration{time.Hour, -10 * time.Minute} {
			r := newRoom(t, 3, true)
			r.meters = true
			if afterAPowerCut(r, 3*time.Minute, clocks, off); r.keepers[0].Trusted() {
				t.Errorf("it is sure of the time beside %d clocks that are %v off, so the fault is mended: take it out of the README's known issues", clocks, off)
			}
		}
	}
}

func TestOneRightClockAmongDevicesWithNoneStillDeniesWrongServers(t *testing.T) {
	for _, meters := range []bool{false, true} {
		for _, ahead := range []time.Duration{10 * time.Minute, time.Hour, -10 * time.Minute} {
			for _, delay := range []time.Duration{0, 2 * time.Minute} {
				r := newRoom(t, 3, true)
				r.meters = meters
				r.setAll(ahead)
				if afterAPowerCut(r, 30*time.Minute, 1, -delay); r.keepers[0].Trusted() {
					t.Errorf("clocks %v ahead are trusted, with meters %v and a delay of %v", ahead, meters, delay)
				}
			}
		}
	}
}

func TestALateMeterSilencesNoRightClock(t *testing.T) {
	const outage = 30 * time.Minute
	for _, clocks := range []uint32{1, 8} {
		for _, stopped := range []int{1, 3} {
			r := newRoom(t, 3, true)
			for i := range stopped {
				r.ahead[i] = -outage
			}
			r.meters, r.metersLate = true, outage
			afterAPowerCut(r, outage, clocks, 0)
			for i, k := range r.keepers {
				if off := k.Now().Time().Sub(r.now); k.Trusted() && off.Abs() > 2*time.Second {
					t.Errorf("with %d stopped clocks and %d right devices, server %d trusts a time that is %v off", stopped, clocks, i, off)
				}
			}
		}
	}
}

func TestAFastMeterSilencesNoRightClock(t *testing.T) {
	for _, ahead := range []time.Duration{10 * time.Minute, time.Hour} {
		r := newRoom(t, 3, true)
		r.setAll(ahead)
		r.meters, r.metersLate = true, -ahead
		afterAPowerCut(r, 30*time.Minute, 2, 0)
		r.record()
		if afterAPowerCut(r, time.Minute, 2, 0); r.keepers[0].Trusted() {
			t.Errorf("a time that is %v ahead is trusted", ahead)
		}
	}
}

// This one is expected to fail too.
func TestRightMetersStillDoNotDenySlowServersWhereNoDeviceHasAClock(t *testing.T) {
	const outage = 30 * time.Minute
	r := newRoom(t, 3, true)
	r.setAll(-outage)
	r.meters = true
	if afterAPowerCut(r, outage, 0, 0); !r.keepers[0].Trusted() || r.now.Sub(r.keepers[0].Now().Time()) < time.Minute {
		t.Error("the slow time is not trusted, so the fault is mended: take it out of the README's known issues")
	}
}
