package timekeeper_test

import (
	"fmt"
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

func TestAWrongTimeFromTrustedHostsYieldsToATimeServiceOncePlansHaveEnded(t *testing.T) {
	for _, ahead := range []time.Duration{time.Hour, -20 * time.Minute} {
		for _, synchronised := range []bool{false, true} {
			r := newTrustedRoom(t, 3, true)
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
				r := newTrustedRoom(t, 3, true)
				r.meters = meters
				r.setAll(ahead)
				// The administrator's word for the hosts outweighs one witness. Readings that are ten minutes late are usual.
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
			r := newTrustedRoom(t, 3, true)
			for i := range stopped {
				r.ahead[i] = -outage
			}
			r.meters, r.metersLate = true, outage
			r.powerCut(outage, clocks, 0)
			alone := clocks == 1 && stopped == 3 // which the administrator's word for the hosts outweighs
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

// checkSlowly has one server ask the others, over a link that takes so long each way.
func (r *room) checkSlowly(i int, out, back time.Duration) {
	asked := r.timer
	r.now, r.timer = r.now.Add(out), r.timer+out
	var peers []timekeeper.Peer
	for j, other := range r.keepers {
		if j != i {
			peers = append(peers, timekeeper.Peer{Reading: other.Reading(), Asked: asked, Answered: r.timer + back})
		}
	}
	r.now, r.timer = r.now.Add(back), r.timer+back
	r.keepers[i].Check(peers, len(r.keepers), r.log)
}

func TestAServerThatStartsOverASlowLinkTakesNoClockPastTheTolerance(t *testing.T) {
	const ms = time.Millisecond
	for _, ahead := range []time.Duration{0, 2100 * ms, -2100 * ms, 3000 * ms, -3000 * ms} {
		for _, link := range [][2]time.Duration{{1500 * ms, 1500 * ms}, {400 * ms, 400 * ms}, {900 * ms, 0}, {0, 900 * ms}, {3000 * ms, 0}} {
			for _, others := range []time.Duration{0, ahead} {
				t.Run(fmt.Sprint(ahead, link, others), func(t *testing.T) {
					r := newRoom(t, 3, true)
					r.setAll(others)
					r.ahead[0] = ahead
					r.start(0)
					for range 20 {
						for i := range r.keepers {
							r.checkSlowly(i, link[0], link[1])
						}
						r.expect(0, true)
					}
				})
			}
		}
	}
}

func TestServersDoNotLeadEachOtherPastTheTolerance(t *testing.T) {
	for _, step := range []time.Duration{1900 * time.Millisecond, -1900 * time.Millisecond} {
		r := newRoom(t, 3, true)
		r.ahead[0], r.ahead[1], r.ahead[2] = step, 2*step, 3*step
		r.run(time.Minute)
		r.expect(0, true)
	}
}

func TestAWordOfDoubtfulAgeIsMadeExactByClocksThatAgreeWithIt(t *testing.T) {
	r := newRoom(t, 3, true)
	r.log.WordMargin = 5 * time.Second
	r.giveWord(3 * time.Second)
	r.expect(0, true)
}
