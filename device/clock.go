package device

import "northmere.example/rebound/protocol"

const (
	// usualDriftPPM bounds the error of an ordinary crystal.
	usualDriftPPM = 125
	// A real-time clock that was last found further off than this is no better than none.
	uselessError = 30 * protocol.OneMinute
	// A device asks for the time in every report until it has an answer, then
	// often while its error is above goodError, and otherwise seldom.
	goodError = 3 * protocol.Second
	askOften  = protocol.OneMinute
	askSeldom = 30 * protocol.OneMinute
	// A question holds the boot count above the timer's 40 bits (34 years), so
	// that an answer needs no state to match, and one from before a reboot is ignored.
	timerBits = 40
)

// clock keeps the time as an interval that is sure to contain the dispatcher's.
type clock struct {
	// When the timer read at, the time was between earliest and latest.
	at               protocol.Millis
	earliest, latest protocol.Instant
	known            bool
	// confirmed is set by the first answer. A real-time clock can be minutes
	// off without knowing, so it is trusted to follow a plan but not to adopt one.
	confirmed bool
	hurried   bool
	booted    protocol.Millis
	nextAsk   protocol.Millis
	driftPPM  protocol.Millis
	// realTime is what the real-time clock read at boot, or zero, and claimedError how good it claimed to be.
	realTime     protocol.Instant
	claimedError protocol.Millis
}

func newClock(boot Boot) clock {
	doubt := boot.Memory.ClockDoubt
	return clock{
		at: boot.Timer, booted: boot.Timer, nextAsk: boot.Timer, known: boot.Clock != 0 && doubt <= uselessError,
		earliest: boot.Clock.Add(-boot.ClockError - doubt), latest: boot.Clock.Add(boot.ClockError + doubt),
		driftPPM: protocol.Millis(max(boot.DriftPPM, usualDriftPPM)), realTime: boot.Clock, claimedError: boot.ClockError,
	}
}

// drift returns the most that the timer can gain or lose in d.
func (c *clock) drift(d protocol.Millis) protocol.Millis { return d * c.driftPPM / 1_000_000 }

// doubt returns how far off the real-time clock may be, by the confirmed time, if that is more than it claims.
func (c *clock) doubt(timer protocol.Millis) protocol.Millis {
	earliest, latest := c.bounds(timer)
	reading := c.realTime.Add(timer - c.booted)
	if off := max(reading.Sub(earliest), latest.Sub(reading)); off > c.claimedError {
		return off
	}
	return 0
}

func (c *clock) bounds(timer protocol.Millis) (earliest, latest protocol.Instant) {
	elapsed := timer - c.at
	drift := c.drift(elapsed)
	return c.earliest.Add(elapsed - drift), c.latest.Add(elapsed + drift)
}

// now returns the best guess, or zero.
func (c *clock) now(timer protocol.Millis) protocol.Instant {
	if !c.known {
		return 0
	}
	return ((c.earliest + c.latest) / 2).Add(timer - c.at)
}

// ask returns the question to put in a report, or zero.
func (c *clock) ask(timer protocol.Millis, boots uint32) uint64 {
	if timer < c.nextAsk {
		return 0
	}
	return uint64(boots)<<timerBits | uint64(timer-c.booted)
}

func askedInBoot(echo uint64, boots uint32) bool {
	return echo>>timerBits == uint64(boots)<<timerBits>>timerBits
}

// hurry reports, once in a boot, that a plan is waiting for the time.
func (c *clock) hurry() bool {
	first := !c.confirmed && !c.hurried
	c.hurried = true
	return first
}

// answer takes the dispatcher's time, which was read between the question and now.
func (c *clock) answer(timer protocol.Millis, boots uint32, echo uint64, time protocol.Instant) bool {
	roundTrip := timer - c.booted - protocol.Millis(echo&(1<<timerBits-1))
	if !askedInBoot(echo, boots) || roundTrip < 0 {
		return false
	}
	earliest, latest := time, time.Add(roundTrip+c.drift(roundTrip)+1)
	if c.confirmed {
		oldEarliest, oldLatest := c.bounds(timer)
		if earliest <= oldLatest && oldEarliest <= latest {
			earliest, latest = max(earliest, oldEarliest), min(latest, oldLatest)
		} else {
			// Two answers disagree, so one server's clock was wrong. Cover both until a third settles it.
			earliest, latest = min(earliest, oldEarliest), max(latest, oldLatest)
		}
	}
	c.at, c.earliest, c.latest, c.known, c.confirmed = timer, earliest, latest, true, true
	c.nextAsk = timer + askSeldom
	if latest.Sub(earliest) > 2*goodError {
		c.nextAsk = timer + askOften
	}
	return true
}
