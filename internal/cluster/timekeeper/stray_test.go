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

func TestAFewClocksThatCannotBeRightStopNothing(t *testing.T) {
	for name, c := range map[string]struct {
		meters      bool
		outage, off time.Duration
	}{
		"slower than the meters": {true, time.Hour, -10 * time.Minute},
		"faster than the meters": {true, time.Hour, time.Hour},
		"earlier than the log":   {false, 3 * time.Minute, -10 * time.Minute},
	} {
		for _, clocks := range []uint32{1, 4} {
			t.Run(name, func(t *testing.T) {
				r := newRoom(t, 3, true)
				r.meters = c.meters
				afterAPowerCut(r, c.outage, clocks, c.off)
				r.expect(0, true)
			})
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
