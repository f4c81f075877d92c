package timekeeper_test

import (
	"testing"
	"time"

	"northmere.example/rebound/internal/cluster/timekeeper"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
)

// newSynchronisedRoom has three hosts with a time service, and plans in force.
func newSynchronisedRoom(t *testing.T) *room {
	r := newRoom(t, 3, true)
	r.synchronise(true, true, true)
	r.run(time.Second)
	r.log.SynchronisedOnly = r.keepers[0].Synchronised()
	return r
}

func (r *room) synchronise(claims ...bool) { copy(r.synchronised, claims) }

func (r *room) expectDoubt(want timekeeper.Doubt) {
	r.Helper()
	for i, k := range r.keepers {
		if got := k.Doubt(); got != want {
			r.Errorf("server %d has doubt %d, and should have %d", i, got, want)
		}
	}
}

// powerCut has servers and devices come back together. Only the first few devices have clocks, which are off by some time.
func (r *room) powerCut(outage time.Duration, clocks uint32, off time.Duration) {
	r.now = r.now.Add(outage)
	r.restart()
	r.report(clocks, off)
}

// report has all devices speak for a minute, of which so many have clocks.
func (r *room) report(clocks uint32, off time.Duration) {
	for range 6 {
		for who := range uint32(r.log.Devices) {
			var at protocol.Instant
			if who < clocks {
				at = protocol.InstantOf(r.now.Add(off + time.Duration(who)*r.scatter))
			}
			r.keepers[0].HearDevice(who, at)
		}
		r.run(10 * time.Second)
	}
}

// giveWord says that the time is so far ahead of the truth.
func (r *room) giveWord(ahead time.Duration) {
	r.log.Word++
	r.word = &ahead
	r.run(time.Second)
}

func TestAFewWrongDeviceClocksStopNothingAfterAPowerCut(t *testing.T) {
	for _, clocks := range []uint32{1, 4, 10} {
		for _, off := range []time.Duration{time.Hour, -10 * time.Minute} {
			// Beside plans, unsynchronised hosts yield to devices that agree with each other: see trusted_test.go.
			scattered := newTrustedRoom(t, 3, true)
			scattered.scatter = off / 2
			for _, r := range []*room{scattered, newTrustedRoom(t, 3, false), newSynchronisedRoom(t)} {
				r.powerCut(30*time.Minute, clocks, off)
				if r.expect(0, true); r.keepers[0].Wary() || r.keepers[0].Withholds(0) {
					t.Errorf("%d clocks that are %v off hold the others up", clocks, off)
				}
			}
		}
	}
}

func TestDeviceClocksThatWereAllResetStopNothing(t *testing.T) {
	r := newSynchronisedRoom(t)
	r.powerCut(30*time.Minute, 20, -27*year)
	if r.expect(0, true); r.keepers[0].Wary() {
		t.Error("it is wary")
	}
}

func TestUnsynchronisedClocksGiveNoTimeWhateverDevicesAndMetersSay(t *testing.T) {
	short.Skip(t)
	const outage = 30 * time.Minute
	for _, ahead := range []time.Duration{-outage, -10 * time.Minute, 0, 10 * time.Minute, time.Hour} {
		for _, clocks := range []uint32{0, 1, 2, 8, 20} {
			for _, metersLate := range []time.Duration{0, -ahead} {
				r := newSynchronisedRoom(t)
				r.setAll(ahead)
				r.synchronise(false, false, false)
				r.meters, r.metersLate = true, metersLate
				r.powerCut(outage, clocks, 0)
				r.expectDoubt(timekeeper.Unsynchronised)

				r.ahead[0], r.ahead[1] = 0, 0
				r.synchronise(true, false, false)
				if r.run(time.Second); clocks == 20 {
					r.devices = new(time.Duration)
					r.run(time.Second)
					r.expect(0, true)
				} else {
					r.expectDoubt(timekeeper.Unsynchronised)
				}
				r.synchronise(true, true, false)
				r.run(time.Second)
				r.expect(0, true)
			}
		}
	}
}

func TestClocksAgreeWhereTheirBoundsOverlap(t *testing.T) {
	for bound, want := range map[time.Duration]timekeeper.Doubt{0: timekeeper.Split, 1600 * time.Millisecond: timekeeper.NoDoubt, 16 * time.Second: timekeeper.Unsynchronised} {
		r := newSynchronisedRoom(t)
		r.ahead[1], r.ahead[2], r.bound = 3*time.Second, time.Hour, bound
		r.restart()
		r.run(time.Second)
		r.expectDoubt(want)
	}
}

func TestTrustedHostsDoNotOutvoteASynchronisedClock(t *testing.T) {
	r := newRoom(t, 3, true)
	r.ahead[0], r.ahead[1] = time.Hour, time.Hour
	r.synchronise(false, false, true)
	r.powerCut(time.Minute, 0, 0)
	r.expectDoubt(timekeeper.Unsynchronised)
}

func TestMetersOnlyRaiseAnAlarm(t *testing.T) {
	for ahead, want := range map[time.Duration]time.Duration{0: 0, -30 * time.Minute: 29 * time.Minute, time.Hour: -61 * time.Minute} {
		r := newSynchronisedRoom(t)
		r.setAll(ahead)
		r.meters = true
		r.powerCut(30*time.Minute, 0, 0)
		if r.expect(ahead, true); r.keepers[1].MetersAhead().Duration() != want {
			t.Errorf("on clocks %v ahead, meters are said to be %v ahead", ahead, r.keepers[1].MetersAhead().Duration())
		}
		r.expectProven(false)
	}
}

func TestClocksThatAreBeforeTheLogGiveNoTime(t *testing.T) {
	r := newSynchronisedRoom(t)
	r.setAll(-year)
	r.restart()
	r.run(time.Second)
	r.run(2 * day)
	r.expectDoubt(timekeeper.BeforeLog)
	if r.expect(0, false); r.keepers[0].Jumps() != 1 {
		t.Errorf("its guess has leapt %d times", r.keepers[0].Jumps())
	}
}

func TestAWordGivesTheTimeUntilTheClocksAgreeWithIt(t *testing.T) {
	for _, ahead := range []time.Duration{-year, -time.Minute, year} {
		r := newRoom(t, 3, false)
		r.setAll(ahead)
		r.restart()
		r.run(time.Minute)
		r.giveWord(0)
		r.start(1)
		r.run(day)
		r.expect(0, true)
		r.setAll(0)
		if r.run(time.Second); r.keepers[0].Given() {
			t.Error("the time still rests on the word")
		}
		r.expect(0, true)
	}
}

func TestAWordOverrulesDevicesAndProvesOnlyWhatTheClocksShowToo(t *testing.T) {
	for _, slip := range []time.Duration{0, year} {
		r := newSynchronisedRoom(t)
		r.devices = new(time.Hour)
		r.restart()
		r.run(time.Minute)
		r.expectDoubt(timekeeper.Vetoed)
		r.giveWord(slip)
		r.run(time.Hour)
		r.expect(slip, true)
		r.expectProven(slip == 0)
		r.giveWord(0)
		r.expect(0, true)
	}
}

func TestAWordDoesNotOutlastEveryServer(t *testing.T) {
	r := newSynchronisedRoom(t)
	r.synchronise(false, false, false)
	r.giveWord(0)
	r.powerCut(time.Hour, 20, 0)
	r.expectDoubt(timekeeper.Unsynchronised)
}

func TestTheFirstDeviceToDisagreeIsNotToldBeforeOthersCanVeto(t *testing.T) {
	for _, othersReturn := range []bool{false, true} {
		r := newSynchronisedRoom(t)
		r.setAll(time.Hour)
		r.restart()
		for who := range uint32(8) {
			r.keepers[0].HearDevice(20+who, 0)
		}
		r.run(time.Second)
		withheld := func() bool { return r.keepers[0].Withholds(protocol.InstantOf(r.now)) }
		if r.keepers[0].Withholds(0) || !withheld() {
			t.Error("only devices with no clock should be told at once")
		}
		if r.devices = new(time.Duration); !othersReturn {
			r.speaking = 1
		}
		r.run(31 * time.Second)
		if r.expect(time.Hour, !othersReturn); withheld() != othersReturn {
			t.Errorf("others return: %v; it is told: %[1]v", othersReturn)
		}
	}
}

func TestDelaysDoNotAddUpAsServersPassTheTimeOn(t *testing.T) {
	r := newRoom(t, 2, true)
	r.setAll(-day)
	for i := range 6 {
		to, from := i%2, 1-i%2
		r.start(to)
		peer := timekeeper.Peer{Asked: r.timer}
		r.now, r.timer = r.now.Add(time.Second), r.timer+time.Second
		peer.Reading = r.keepers[from].Reading()
		r.now, r.timer = r.now.Add(time.Second), r.timer+time.Second
		peer.Answered = r.timer
		r.keepers[to].Check([]timekeeper.Peer{peer}, 2, r.log)
	}
	r.expect(0, true)
}

func TestDevicesProveAllOfAGapThatNoneWasTold(t *testing.T) {
	r := newRoom(t, 3, true)
	r.setAll(year)
	r.powerCut(time.Hour, 0, 0)
	r.record()
	r.setAll(0)
	r.powerCut(time.Minute, 20, 0)
	r.expect(0, true)
	r.expectProven(true)
}

func TestATimeThatTheClocksTakeBackBeforeTheHearingIsNotTold(t *testing.T) {
	r := newRoom(t, 1, true)
	r.setAll(time.Hour)
	r.restart()
	r.run(time.Minute)
	r.setAll(0)
	r.run(time.Second)
	for who, at := range []protocol.Instant{0, 0, protocol.InstantOf(r.now)} {
		r.keepers[0].HearDevice(uint32(who), at)
	}
	r.run(time.Minute)
	r.expect(0, true)
}
