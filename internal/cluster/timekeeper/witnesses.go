package timekeeper

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"northmere.example/rebound/internal/base/clock"
	"northmere.example/rebound/protocol"
)

const (
	// seats is how many devices, and how many meters, a server remembers. Each has one seat, however often it speaks.
	seats = 32
	// fewestWitnesses must speak, in a fleet that has so many.
	fewestWitnesses = 3

	// A word counts for so long, and on a sped-up clock for shortestMemory at least.
	deviceMemory   = protocol.OneMinute
	meterMemory    = 20 * protocol.OneMinute
	shortestMemory = 3 * time.Second

	// A witness bears out a time that is from earlyBy before its own, to the usual delay after.
	earlyBy     = protocol.OneMinute
	deviceDelay = 3 * protocol.OneMinute
	meterDelay  = 20 * protocol.OneMinute

	// farFuture keeps garbage from overflowing a duration. It is in the year 2191.
	farFuture protocol.Instant = 7e12
)

// word is what a witness said the time was, or zero, when the timer read heard.
type word struct {
	who   uint32
	at    protocol.Instant
	heard time.Duration
	given bool
}

type witnesses struct {
	mu              sync.Mutex
	devices, meters [seats]word
	// spoke means that a device has spoken since the last vote, which was wary.
	spoke atomic.Bool
}

// HearDevice takes the time in a report, which is zero if the device has no clock. who is a number that is the device's alone, on every server.
// It reports whether that has ended the trust until the next vote.
func (k *Keeper) HearDevice(who uint32, at protocol.Instant) (doubt bool) {
	k.witnesses.hear(&k.witnesses.devices, who, at, k.machine.Timer())
	v := k.verdict.Load()
	if doubt = v.wary && (!v.waited || at != 0 && !bornOut(k.Now().Sub(at))); doubt {
		k.witnesses.spoke.Store(true)
	}
	return doubt
}

// bornOut reports whether a device agrees with a clock that is so far ahead of its report.
func bornOut(ahead protocol.Millis) bool { return -earlyBy <= ahead && ahead <= deviceDelay }

// HearMeter takes the time at which a meter's reading ended.
func (k *Keeper) HearMeter(who uint32, at protocol.Instant) {
	k.witnesses.hear(&k.witnesses.meters, who, at, k.machine.Timer())
}

func (w *witnesses) hear(words *[seats]word, who uint32, at protocol.Instant, timer time.Duration) {
	if at < 0 || at > farFuture {
		at = 0
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	words[who%seats] = word{who, at, timer, true}
}

func (w *witnesses) forget() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.devices, w.meters = [seats]word{}, [seats]word{}
}

func (w *witnesses) testify(r *Reading, timer time.Duration, calendar clock.Clock) {
	w.mu.Lock()
	defer w.mu.Unlock()
	recent := func(words []word, memory protocol.Millis) (statements []Statement) {
		for _, said := range words {
			age := timer - said.heard
			if !said.given || age > max(calendar.Real(memory), shortestMemory) {
				continue
			}
			statement := Statement{Who: said.who, Age: int64(age)}
			if when, dated := calendar.When(said.at); dated {
				statement.At = when.Add(age).UnixNano()
			}
			statements = append(statements, statement)
		}
		return statements
	}
	r.Devices, r.Meters = recent(w.devices[:], deviceMemory), recent(w.meters[:], meterMemory)
}

// Statement is what a witness has lately said.
type Statement struct {
	Who uint32 `wire:"1"`
	// At is its time, carried forward, or zero if it has no clock. Age is how long ago it spoke.
	At  int64 `wire:"2"`
	Age int64 `wire:"3"`
}

// hearings has the last word of each witness, which two servers remember when its shard has moved.
type hearings map[uint32]Statement

// add takes statements that were carried forward to a reading of the timer.
func (h hearings) add(statements []Statement, read time.Duration) {
	for _, said := range statements {
		if earlier, heard := h[said.Who]; !heard || said.Age < earlier.Age {
			if said.At != 0 {
				said.At -= int64(read)
			}
			h[said.Who] = said
		}
	}
}

func (h hearings) times() (times []epoch, clockless int) {
	for _, said := range h {
		if said.At == 0 {
			clockless++
		} else {
			times = append(times, epoch(said.At))
		}
	}
	return times, clockless
}

// testimony is what one kind of witness says, through all the servers.
type testimony struct {
	times []epoch
	// A time is borne out from early before a witness's, until late after it.
	early, late time.Duration
	fewest      int
}

// bearsOut reports whether most of the witnesses agree with a clock.
func (t testimony) bearsOut(e epoch) bool {
	agree := t.agreeing(e)
	return agree >= t.fewest && 2*agree > len(t.times)
}

// allows reports whether no witness speaks, or most of those that do agree with a clock, however few they are.
func (t testimony) allows(e epoch) bool { return len(t.times) == 0 || 2*t.agreeing(e) > len(t.times) }

func (t testimony) agreeing(e epoch) (agree int) {
	for _, said := range t.times {
		if -t.early <= e-said && e-said <= t.late {
			agree++
		}
	}
	return agree
}

// prefers reports whether the witnesses bear out one clock and not another.
func (t testimony) prefers(e, other epoch) bool { return t.bearsOut(e) && !t.bearsOut(other) }

// consensus returns the witnesses' own time, if most agree on one. Delays only make it early.
func (t testimony) consensus() (epoch, bool) {
	if len(t.times) == 0 {
		return 0, false
	}
	median := slices.Sorted(slices.Values(t.times))[len(t.times)/2]
	return median, t.bearsOut(median)
}

// promptest returns the time of the witnesses that were least delayed, leaving out a few whose clocks may be ahead. There must be some.
func (t testimony) promptest() epoch { return slices.Sorted(slices.Values(t.times))[len(t.times)*3/4] }
