package timekeeper_test

import (
	"testing"
	"time"

	"northmere.example/rebound/internal/cluster/timekeeper"
)

func TestDevicesBearOutOneSynchronisedClockAfterABlackOut(t *testing.T) {
	for _, by := range []time.Duration{30 * time.Second, year, -year} {
		for _, r := range []*room{newRoom(t, 3, true), newSynchronisedRoom(t)} {
			r.ahead[0], r.ahead[1], r.devices = by, by, new(time.Duration)
			r.synchronise(false, false, true)
			r.restart()
			r.run(time.Second)
			r.expect(0, true)
			r.expectProven(true)
		}
	}
}

func TestAClockThatStoodStillWithTheDevicesGivesNoTime(t *testing.T) {
	const outage = 30 * time.Minute
	for _, r := range []*room{newRoom(t, 3, true), newSynchronisedRoom(t)} {
		r.ahead[2] = -outage
		r.powerCut(outage, 20, -outage)
		r.expect(0, false)
	}
}

// Expected to fail: see journal/bugs/trusted_hosts_outvote_right_devices.md. Reports that take 30 s look the same.
func TestTrustedHostsThatRestartHalfAMinuteFastAreStillBelieved(t *testing.T) {
	r := newRoom(t, 3, true)
	r.ahead[0], r.ahead[1], r.devices = 30*time.Second, 30*time.Second, new(time.Duration)
	r.restart()
	if r.run(time.Minute); !r.keepers[0].Trusted() || r.keepers[0].Now().Time().Sub(r.now) != 30*time.Second {
		t.Error("they are not, so the fault is mended: take it out of the README's known issues")
	}
}

func TestAWrongTimeFromTrustedHostsYieldsToATimeServiceOncePlansHaveEnded(t *testing.T) {
	for _, ahead := range []time.Duration{time.Hour, -20 * time.Minute} {
		for _, synchronised := range []bool{false, true} {
			r := newRoom(t, 3, true)
			r.setAll(ahead)
			r.powerCut(30*time.Minute, 1, 0)
			r.devices = &ahead
			r.setAll(0)
			r.synchronise(synchronised, synchronised, false)
			r.run(6 * time.Hour)
			r.expect(ahead, true)
			r.record()
			if r.run(3 * time.Hour); !synchronised {
				r.expect(ahead, true)
			} else if r.expect(0, true); r.keepers[0].Withholds(1) {
				t.Error("devices are not told the right time")
			}
			r.expectProven(false)
		}
	}
}

func TestOneRightClockAndTheMetersDenyWrongHosts(t *testing.T) {
	for _, meters := range []bool{false, true} {
		for _, ahead := range []time.Duration{10 * time.Minute, time.Hour, -10 * time.Minute} {
			for _, delay := range []time.Duration{0, 2 * time.Minute} {
				r := newRoom(t, 3, true)
				r.meters = meters
				r.setAll(ahead)
				// Expected to fail where the device is the only witness. Readings that are ten minutes late are usual.
				alone := !meters || ahead == 10*time.Minute
				if r.powerCut(30*time.Minute, 1, -delay); r.keepers[0].Trusted() != alone {
					t.Errorf("clocks %v ahead are trusted: %v, with meters %v and a delay of %v", ahead, !alone, meters, delay)
				}
			}
		}
	}
}

func TestALateMeterSilencesNoRightClock(t *testing.T) {
	const outage = 30 * time.Minute
	for _, clocks := range []uint32{1, 2, 8} {
		for _, stopped := range []int{1, 3} {
			r := newRoom(t, 3, true)
			for i := range stopped {
				r.ahead[i] = -outage
			}
			r.meters, r.metersLate = true, outage
			r.powerCut(outage, clocks, 0)
			alone := clocks == 1 && stopped == 3 // expected to fail
			for i, k := range r.keepers {
				if off := k.Now().Time().Sub(r.now); (k.Trusted() && off.Abs() > 2*time.Second) != alone {
					t.Errorf("with %d stopped clocks and %d right devices, server %d is %v off, and trusted is %v", stopped, clocks, i, off, k.Trusted())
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
		r.powerCut(30*time.Minute, 2, 0)
		r.record()
		if r.powerCut(time.Minute, 2, 0); r.keepers[0].Trusted() {
			t.Errorf("a time that is %v ahead is trusted", ahead)
		}
	}
}

// Expected to fail, as an open bug: see journal/bugs/restarted_server_keeps_clock_past_tolerance.md.
func TestAServerThatStartsOverASlowLinkStillKeepsAClockPastTheTolerance(t *testing.T) {
	r := newRoom(t, 3, true)
	r.ahead[0] = 3 * time.Second
	r.start(0)
	for range 20 {
		asked := r.timer
		r.now, r.timer = r.now.Add(1500*time.Millisecond), r.timer+1500*time.Millisecond
		one, two := r.keepers[1].Reading(), r.keepers[2].Reading()
		r.now, r.timer = r.now.Add(1500*time.Millisecond), r.timer+1500*time.Millisecond
		r.keepers[0].Check([]timekeeper.Peer{{Reading: one, Asked: asked, Answered: r.timer}, {Reading: two, Asked: asked, Answered: r.timer}}, 3, r.log)
	}
	if k := r.keepers[0]; !k.Trusted() || k.Now().Time().Sub(r.now) <= 2*time.Second {
		t.Error("the fault is mended: take it out of the README's known issues")
	}
}
