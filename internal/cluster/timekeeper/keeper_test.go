package timekeeper_test

import (
	"cmp"
	"testing"
	"time"

	"northmere.example/rebound/internal/base/clock"
	"northmere.example/rebound/internal/cluster/timekeeper"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
)

const (
	day  = 24 * time.Hour
	year = 365 * day
)

var evening = time.Date(2027, time.January, 18, 18, 0, 0, 0, time.UTC)

// room is some servers and their devices, on a real cluster's time.
type room struct {
	*testing.T
	now   time.Time
	timer time.Duration
	ahead []time.Duration
	// synchronised is what each clock claims, and bound how far off it says that it may be.
	synchronised []bool
	bound        time.Duration
	// word is how far ahead an administrator has said that it is, while any server remembers when.
	word    *time.Duration
	keepers []*timekeeper.Keeper
	log     timekeeper.Log
	// devices is how far ahead the devices' clocks are, or nil if none speaks.
	devices *time.Duration
	// scatter is how much further off each device's clock is than the last, after a power cut.
	scatter time.Duration
	meters  bool
	// metersLate is how much later than usual their readings come.
	metersLate time.Duration
	// speaking is how many devices and meters speak, if not all.
	speaking int
}

// newRoom has a cluster that is running. If busy, plans are in force for the next eight hours.
func newRoom(t *testing.T, servers int, busy bool) *room {
	r := &room{T: t, now: evening, synchronised: make([]bool, servers), ahead: make([]time.Duration, servers), keepers: make([]*timekeeper.Keeper, servers)}
	r.log = timekeeper.Log{Devices: 20, Events: true, Busy: func(at protocol.Instant) bool {
		return busy && at.Time().Sub(evening).Abs() < 8*time.Hour
	}}
	if busy {
		r.log.BusyUntil = protocol.InstantOf(evening.Add(8 * time.Hour))
	}
	r.restart()
	r.run(time.Minute)
	r.record()
	return r
}

func (r *room) record() { r.log.At, r.log.Passed = r.keepers[0].Now(), r.keepers[0].Passed() }

func (r *room) start(i int) {
	r.keepers[i] = timekeeper.New(timekeeper.Machine{
		Wall: func() time.Time { return r.now.Add(r.ahead[i]) }, Timer: func() time.Duration { return r.timer }, Calendar: func() clock.Clock { return clock.Clock{} },
		Synchronised: func() (time.Duration, bool) { return r.bound, r.synchronised[i] },
	})
}

func (r *room) restart() {
	r.word = nil
	for i := range r.keepers {
		r.start(i)
	}
}

func (r *room) setAll(ahead time.Duration) {
	for i := range r.ahead {
		r.ahead[i] = ahead
	}
}

// outage stops all servers for a while. Devices with right clocks return a minute after them.
func (r *room) outage(d time.Duration) {
	r.now = r.now.Add(d)
	r.restart()
	r.run(time.Minute)
	r.devices = new(time.Duration)
	r.run(time.Minute)
}

// run takes a hundred checks.
func (r *room) run(d time.Duration) {
	for range 100 {
		r.now, r.timer = r.now.Add(d/100), r.timer+d/100
		for who := range uint32(cmp.Or(r.speaking, r.log.Devices)) {
			if r.devices != nil {
				r.keepers[0].HearDevice(who, protocol.InstantOf(r.now.Add(*r.devices)))
			}
			if r.meters {
				r.keepers[0].HearMeter(who, protocol.InstantOf(r.now.Add(-time.Minute-r.metersLate)))
			}
		}
		if r.log.ByWord = 0; r.word != nil {
			r.log.ByWord = protocol.InstantOf(r.now.Add(*r.word))
		}
		for _, k := range r.keepers {
			var peers []timekeeper.Peer
			for _, other := range r.keepers {
				if other != k {
					peers = append(peers, timekeeper.Peer{Reading: other.Reading(), Asked: r.timer, Answered: r.timer})
				}
			}
			k.Check(peers, len(r.keepers), r.log)
		}
	}
}

// expect checks how far ahead every server's time is, and that nothing is taken to have passed that has not.
func (r *room) expect(ahead time.Duration, trusted bool) {
	r.Helper()
	for i, k := range r.keepers {
		if got := k.Now().Time().Sub(r.now); (got-ahead).Abs() > 2*time.Second || k.Trusted() != trusted {
			r.Errorf("server %d is %v ahead and trusted is %v; want %v and %v", i, got, k.Trusted(), ahead, trusted)
		}
		if early := k.Passed().Time().Sub(r.now); early > 2*time.Second {
			r.Errorf("server %d takes %v to have passed that has not", i, early)
		}
	}
}

func (r *room) expectProven(want bool) {
	r.Helper()
	if got := r.keepers[0].Unproven(); (got == 0) != want {
		r.Errorf("%v is unproven", got.Duration())
	}
}

func TestClocksThatJumpInAnEventMoveNothing(t *testing.T) {
	for wrong := 1; wrong <= 3; wrong++ {
		for _, by := range []time.Duration{30 * time.Second, -30 * time.Second, year, -50 * year} {
			r := newRoom(t, 3, true)
			r.devices = new(time.Duration)
			for i := range wrong {
				r.ahead[i] = by
			}
			r.run(time.Hour)
			r.expect(0, true)
			if got := r.keepers[0].WallError().Duration(); got != by {
				t.Errorf("a clock that is %v ahead is said to be %v ahead", by, got)
			}
		}
	}
}

func TestAServerThatStartsWrongTakesTheTimeFromThoseRunning(t *testing.T) {
	r := newRoom(t, 3, true)
	r.ahead[0], r.ahead[1] = year, year
	r.start(0)
	r.start(1)
	r.run(time.Second)
	r.expect(0, true)
}

func TestATimeThatCameOverASlowLinkMovesNoOtherServers(t *testing.T) {
	r := newRoom(t, 3, true)
	r.ahead[0], r.ahead[1], r.ahead[2] = day, -day, year
	r.start(1)
	check := func(k, from int, delay time.Duration) {
		peer := timekeeper.Peer{Reading: r.keepers[from].Reading(), Asked: r.timer}
		r.now, r.timer = r.now.Add(delay), r.timer+delay
		peer.Answered = r.timer
		r.keepers[k].Check([]timekeeper.Peer{peer}, 3, r.log)
	}
	check(1, 0, 10*time.Second)
	check(0, 1, 0)
	if off := r.keepers[0].Now().Time().Sub(r.now); off != 0 {
		t.Errorf("the server that had the time is now %v off", off)
	}
}

func TestDevicesVetoAWrongMajorityAndPickNoOtherClock(t *testing.T) {
	for _, by := range []time.Duration{4 * time.Minute, -2 * time.Minute, year, -year} {
		r := newRoom(t, 3, true)
		r.ahead[0], r.ahead[1], r.devices = by, by, new(time.Duration)
		r.restart()
		if r.run(time.Hour); r.keepers[0].Trusted() || r.keepers[2].Trusted() {
			t.Errorf("clocks %v ahead give a time", by)
		}
		r.ahead[1] = 0
		r.run(time.Second)
		r.expect(0, true)
		r.expectProven(true)
	}
}

func TestServersThatAllStartWrongInAnEventWaitForACorrection(t *testing.T) {
	r := newRoom(t, 3, true)
	r.setAll(year)
	r.devices = new(time.Duration)
	r.restart()
	r.run(time.Hour)
	r.expect(year, false)
	r.devices = nil
	r.run(5 * time.Minute)
	r.expect(year, false)
	r.devices = new(time.Duration)
	r.setAll(0)
	r.run(time.Second)
	r.expect(0, true)
}

func TestADeviceWithNoClockIsNotToldAnUnprovenTimeBeforeOthersCanSpeak(t *testing.T) {
	for _, c := range []struct{ busy, othersSpeak, told bool }{{false, false, true}, {false, true, false}, {true, false, false}, {true, true, false}} {
		r := newTrustedRoom(t, 1, c.busy)
		r.setAll(year)
		r.restart()
		r.run(time.Minute)
		r.keepers[0].HearDevice(1, 0)
		if r.run(20 * time.Second); !r.keepers[0].Withholds(0) {
			t.Errorf("%+v: it is told at once", c)
		}
		if c.othersSpeak {
			r.devices = new(time.Duration)
		}
		if r.run(15 * time.Second); r.keepers[0].Withholds(0) == c.told {
			t.Errorf("%+v: it is told: %v", c, !c.told)
		}
		r.expect(year, !c.othersSpeak)
	}
}

func TestAWeekOffWorksAtOnceAndIsProvenLater(t *testing.T) {
	for name, prove := range map[string]func(*room){
		"by a word": func(r *room) { r.giveWord(0) },
		"by devices": func(r *room) {
			r.devices = new(time.Duration)
			r.run(time.Minute)
		},
		"by standing": func(r *room) { r.run(8 * day) },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRoom(t, 1, true)
			r.now = r.now.Add(7 * day)
			r.restart()
			r.run(31 * time.Second)
			r.expect(0, true)
			r.expectProven(false)
			prove(r)
			r.expectProven(true)
		})
	}
}

func TestDevicesThatWereToldAWrongTimeProveNothing(t *testing.T) {
	for _, restarted := range []bool{false, true} {
		r := newRoom(t, 3, false)
		r.setAll(year)
		r.restart()
		r.run(time.Minute)
		r.record()
		r.devices = new(year)
		r.restart()
		r.run(time.Hour)
		r.expect(year, true)
		if r.setAll(0); restarted {
			r.restart()
		}
		r.run(10 * time.Second)
		r.giveWord(0)
		r.expect(0, true)
	}
}

func TestTimersThatStoodStillAreCaughtUp(t *testing.T) {
	r := newRoom(t, 3, true)
	r.devices = new(time.Duration)
	r.now = r.now.Add(time.Hour)
	if r.keepers[0].Trusted() {
		t.Error("it is trusted straight after a suspension")
	}
	r.run(10 * time.Second)
	r.expect(0, true)
	r.expectProven(true)
}

func TestAClusterFoundedOnAWrongClockNeedsAWordOnceDevicesHaveItsTime(t *testing.T) {
	for _, by := range []time.Duration{year, -57 * year} {
		for _, devices := range []int{0, 20} {
			r := newRoom(t, 3, false)
			r.setAll(by)
			r.log.At, r.log.Passed, r.log.Events, r.log.Devices, r.devices = 0, 0, false, devices, &by
			r.restart()
			r.run(time.Minute)
			r.record()
			r.setAll(0)
			if r.run(time.Minute); devices > 0 {
				if off := r.keepers[0].WallError().Duration(); off != -by {
					t.Errorf("it has left its devices' time by %v", off+by)
				}
				r.giveWord(0)
			}
			r.expect(0, true)
		}
	}
}

func TestDevicesWithBadClocksCannotStopAProvenTime(t *testing.T) {
	r := newRoom(t, 3, true)
	r.devices = new(-time.Hour)
	r.run(time.Hour)
	r.expect(0, true)
}

func TestAFewDevicesWithTheRightTimeStopNothing(t *testing.T) {
	for speaking := 1; speaking <= 2; speaking++ {
		for _, ahead := range []time.Duration{0, day} {
			r := newRoom(t, 3, true)
			r.now = r.now.Add(10 * time.Minute)
			r.setAll(ahead)
			r.devices, r.speaking = new(time.Duration), speaking
			r.restart()
			r.run(65 * time.Second)
			r.keepers[0].HearDevice(0, protocol.InstantOf(r.now))
			if k := r.keepers[0]; k.Wary() != (ahead != 0) || k.Withholds(protocol.InstantOf(r.now)) != (ahead != 0) {
				t.Errorf("%v ahead, beside %d right devices, it is wary: %v", ahead, speaking, k.Wary())
			}
		}
	}
}

func TestADeviceThatTwoServersHeardIsOneWitness(t *testing.T) {
	r := newRoom(t, 3, true)
	r.now = r.now.Add(10 * time.Minute)
	r.restart()
	r.run(time.Minute)
	r.devices, r.speaking = new(day), 2
	r.run(time.Second)
	r.keepers[1].HearDevice(0, protocol.InstantOf(r.now.Add(day)))
	r.keepers[1].HearDevice(1, protocol.InstantOf(r.now.Add(day)))
	r.run(10 * time.Second)
	for i, k := range r.keepers {
		if off := k.Now().Time().Sub(r.now); off.Abs() > time.Second {
			t.Errorf("two devices have put server %d %v ahead", i, off)
		}
	}
}

func TestClocksThatCreepMoveNoTime(t *testing.T) {
	for _, step := range []time.Duration{1500 * time.Millisecond, -1500 * time.Millisecond, 100 * time.Millisecond} {
		for servers := 2; servers <= 3; servers++ {
			r := newRoom(t, servers, true)
			for range 100 {
				for i := range servers - 1 {
					r.ahead[i] += step
				}
				r.run(2 * time.Second)
			}
			r.expect(0, true)
		}
	}
}

func TestTheTimeFollowsATimersDrift(t *testing.T) {
	short.Skip(t)
	r := newRoom(t, 3, true)
	for range 1000 {
		r.now = r.now.Add(20 * time.Millisecond)
		r.run(time.Minute)
	}
	r.expect(0, true)
}

func TestAnOldOutageDoesNotSilenceDevices(t *testing.T) {
	for wrong := 2; wrong <= 3; wrong++ {
		r := newRoom(t, 3, true)
		r.outage(3 * time.Hour)
		r.record()
		r.log.Passed = protocol.InstantOf(evening)
		for i := range wrong {
			r.ahead[i] = time.Hour
		}
		r.restart()
		r.run(time.Minute)
		r.expect(time.Hour, false)
	}
}

func TestWarinessEndsOnceTheDevicesThatThereAreAllowTheTime(t *testing.T) {
	expectWary := func(r *room, want bool, when string) {
		t.Helper()
		for i, k := range r.keepers {
			if k.Wary() != want {
				t.Errorf("%s, server %d is wary: %v", when, i, !want)
			}
		}
	}
	for _, denies := range []bool{false, true} {
		r := newTrustedRoom(t, 3, true)
		r.setAll(time.Hour)
		r.restart()
		r.run(10 * time.Minute)
		expectWary(r, true, "before any device speaks")
		var at protocol.Instant
		if denies {
			at = protocol.InstantOf(r.now)
		}
		r.keepers[0].HearDevice(1, at)
		r.keepers[0].HearDevice(2, at)
		r.keepers[0].HearDevice(3, 0)
		r.run(20 * time.Second)
		expectWary(r, true, "while others may speak")
		r.run(20 * time.Second)
		expectWary(r, denies, "once they have had their chance")
		r.run(10 * time.Minute)
		expectWary(r, denies, "when it has fallen silent")
	}
}

func TestATimeThatDevicesHaveBorneOutStaysSoWhenTheyFallSilent(t *testing.T) {
	r := newRoom(t, 3, true)
	r.outage(10 * time.Minute)
	r.devices = nil
	if r.run(10 * time.Minute); r.keepers[0].Wary() {
		t.Error("it is wary again")
	}
}

func TestDevicesThatReturnAfterADenialGetAHearingOfTheirOwn(t *testing.T) {
	r := newRoom(t, 1, true)
	r.setAll(time.Hour)
	r.restart()
	r.run(time.Minute)
	r.devices, r.speaking = new(time.Duration), 1
	r.run(5 * time.Minute)
	r.devices = nil
	r.run(5 * time.Minute)
	r.keepers[0].HearDevice(1, 0)
	if r.run(10 * time.Second); !r.keepers[0].Wary() || !r.keepers[0].Withholds(0) {
		t.Error("it goes on")
	}
}

func TestAnOldUnprovenGapHidesNoEventFromARestart(t *testing.T) {
	r := newRoom(t, 3, true)
	r.log.Passed = r.log.Passed.Add(-24 * protocol.Hour)
	r.setAll(time.Hour)
	r.restart()
	if r.run(time.Minute); !r.keepers[0].Wary() {
		t.Error("it is not wary")
	}
}

func TestALoneDeviceEndsWarinessOnlyIfItHasAClockOfItsOwn(t *testing.T) {
	for _, hasClock := range []bool{false, true} {
		r := newTrustedRoom(t, 1, true)
		r.restart()
		r.run(time.Minute)
		r.keepers[0].HearDevice(0, 0)
		if r.run(40 * time.Second); hasClock || !r.keepers[0].Withholds(0) {
			r.devices, r.speaking = new(time.Duration), 1
		}
		r.run(5 * time.Minute)
		if r.expect(0, true); r.keepers[0].Wary() == hasClock {
			t.Errorf("it had a clock: %v; the server is wary: %[1]v", hasClock)
		}
	}
}

// A fleet with no clocks must go on. Plans keep the unproven minutes, so those must stay unproven.
func TestDevicesWithNoClockProveNoTimeThoughTheyRepeatIt(t *testing.T) {
	r := newTrustedRoom(t, 1, true)
	r.setAll(time.Hour)
	r.restart()
	r.run(time.Minute)
	for who := range uint32(3) {
		r.keepers[0].HearDevice(who, 0)
	}
	r.run(40 * time.Second)
	r.devices = new(time.Hour)
	if r.run(10 * time.Minute); r.keepers[0].Wary() || r.keepers[0].Unproven() < protocol.Hour {
		t.Errorf("%v is unproven; the server is wary: %v", r.keepers[0].Unproven().Duration(), r.keepers[0].Wary())
	}
}

func TestASimulationsRestartIsUnprovenFromWhenItsClockRuns(t *testing.T) {
	for origin, want := range map[time.Time]protocol.Millis{evening.Add(-time.Minute): protocol.Hour, evening.Add(time.Minute): 0, {}: 0} {
		calendar := clock.Clock{Origin: origin, Start: protocol.InstantOf(evening), Speed: 60}
		k := timekeeper.New(timekeeper.Machine{
			Wall: func() time.Time { return evening }, Timer: func() time.Duration { return 0 }, Calendar: func() clock.Clock { return calendar },
			Synchronised: func() (time.Duration, bool) { return 0, false },
		})
		k.Check(nil, 1, timekeeper.Log{At: calendar.Start, Passed: calendar.Start, Events: true, Busy: func(protocol.Instant) bool { return false }})
		if got := k.Unproven(); got != want || !k.Trusted() {
			t.Errorf("with its origin at %v, %v is unproven, and trusted is %v", origin, got.Duration(), k.Trusted())
		}
	}
}
