package device

import "northmere.example/rebound/protocol"

const (
	// usualDriftPPM bounds the error of an ordinary crystal.
	usualDriftPPM = 125
	// A real-time clock that was last found further off than this is no better than none.
	uselessError = 30 * protocol.OneMinute
	// greatestStep is the furthest that one answer can move a confirmed clock. A real-time clock gives way up to uselessError.
	greatestStep = 2 * protocol.OneMinute
	// A device asks for the time in every report until it has an answer, then
	// often while its error is above goodError, and otherwise seldom.
	goodError = 3 * protocol.Second
	askOften  = protocol.OneMinute
	askSeldom = 30 * protocol.OneMinute
	// A question holds the boot count above the timer's 40 bits (34 years), so
	// that an answer needs no state to match, and one from before a reboot is ignored.
	timerBits = 40
)

// reading is an interval that held the time when the timer read at.
type reading struct {
	at               protocol.Millis
	earliest, latest protocol.Instant
}

// clock keeps the time as an interval that is sure to contain the dispatcher's.
type clock struct {
	reading
	known bool
	// confirmed is set by the first answer that is believed. A real-time clock can be
	// minutes off without knowing, so it is trusted to follow a plan but not to adopt one.
	confirmed bool
	hurried   bool
	booted    protocol.Millis
	nextAsk   protocol.Millis
	driftPPM  protocol.Millis
	// realTime is what the real-time clock read at boot, or zero, and claimedError how good it claimed to be.
	realTime     protocol.Instant
	claimedError protocol.Millis
	// disputed is an answer too far from the clock to be believed alone, or zero, and disputedEcho its question.
	disputed     reading
	disputedEcho uint64
	// pause is the time between questions. It grows while the answers bear each other out.
	pause protocol.Millis
}

func newClock(boot Boot) clock {
	doubt := boot.Memory.ClockDoubt
	c := clock{
		reading: reading{boot.Timer, boot.Clock.Add(-boot.ClockError - doubt), boot.Clock.Add(boot.ClockError + doubt)},
		booted:  boot.Timer, nextAsk: boot.Timer, pause: askSeldom,
		driftPPM: protocol.Millis(max(boot.DriftPPM, usualDriftPPM)), realTime: boot.Clock, claimedError: boot.ClockError,
	}
	c.known = boot.Clock != 0 && doubt <= uselessError && c.latest >= boot.Memory.Passed.Start()
	return c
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
	r := c.age(c.reading, timer)
	return r.earliest, r.latest
}

// age carries a reading forward on the timer.
func (c *clock) age(r reading, timer protocol.Millis) reading {
	elapsed := timer - r.at
	drift := c.drift(elapsed)
	return reading{timer, r.earliest.Add(elapsed - drift), r.latest.Add(elapsed + drift)}
}

// gap returns how far apart two readings of one moment are, or zero if they overlap.
func (r reading) gap(other reading) protocol.Millis {
	return max(0, r.earliest.Sub(other.latest), other.earliest.Sub(r.latest))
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

// answer takes the dispatcher's time, which was read between the question and now. It reports whether it believed that.
func (c *clock) answer(timer protocol.Millis, boots uint32, echo uint64, time protocol.Instant) bool {
	roundTrip := timer - c.booted - protocol.Millis(echo&(1<<timerBits-1))
	if !askedInBoot(echo, boots) || roundTrip < 0 {
		return false
	}
	told, old := reading{timer, time, time.Add(roundTrip + c.drift(roundTrip) + 1)}, c.age(c.reading, timer)
	switch gap := told.gap(old); {
	case c.confirmed && gap > greatestStep, c.known && gap > uselessError:
		// One server's wrong clock must move no turn, so a jump needs the answer to a second question.
		if c.disputed.earliest == 0 || echo == c.disputedEcho || told.gap(c.age(c.disputed, timer)) > protocol.ClockTolerance {
			c.disputed, c.disputedEcho, c.nextAsk = told, echo, timer
			return false
		}
		c.pause = askOften
	case !c.confirmed && c.known && gap > 0:
		c.pause = askOften
	case !c.confirmed:
	case gap == 0:
		told.earliest, told.latest, c.pause = max(told.earliest, old.earliest), min(told.latest, old.latest), min(2*c.pause, askSeldom)
	default:
		// Two answers disagree, so one server's clock was wrong. Cover both until a third settles it.
		told.earliest, told.latest = min(told.earliest, old.earliest), max(told.latest, old.latest)
	}
	c.reading, c.disputed, c.known, c.confirmed = told, reading{}, true, true
	c.nextAsk = timer + c.pause
	if told.latest.Sub(told.earliest) > 2*goodError {
		c.nextAsk = timer + askOften
	}
	return true
}

// settled reports whether the clock is good enough to adopt a plan by.
func (c *clock) settled() bool { return c.confirmed && c.disputed.earliest == 0 }
