package peer

import (
	"math/bits"
	"time"
)

const (
	// queueDelay is how much longer than the link's best a probe must take to count as slow.
	queueDelay = 100 * time.Millisecond
	// slowProbes in a row take three seconds or more, which outlasts the burst of a call.
	slowProbes = 6
	// Lost packets make single probes slow. lossySpells of slowness among the last 64 are more than calls explain.
	lossySpells = 4
	// wakings is about how often a probe's goroutines wait for a processor.
	wakings = 4
	// A queue drains for a moment whenever its streams break, so it is remembered for this many probes.
	rememberedProbes = 20
	// The best time creeps up by this much a probe, so that a longer route becomes normal within minutes.
	bestCreep = 100 * time.Microsecond
)

// congestion tells a standing queue or lost packets from a long route, a passing burst or a busy processor, by the times of probes.
type congestion struct {
	best time.Duration // zero before the first probe
	slow int           // in a row
	// prompt means that the last probe was. spells has a bit for each recent one, set if it was the first to be slow.
	prompt bool
	spells uint64
	left   int // probes until it is forgotten
}

// observe takes one probe's time, and the longest that either end has lately waited for a processor.
// It reports whether the probe shows that a standing queue has drained.
func (c *congestion) observe(trip, waited time.Duration) (drained bool) {
	if c.best += bestCreep; c.best == bestCreep || trip < c.best {
		c.best = trip
	}
	excess := trip - c.best - queueDelay
	c.spells, c.left = c.spells<<1, max(c.left-1, 0)
	switch {
	case excess < 0:
		drained, c.slow = c.slow >= slowProbes, 0
	case excess < wakings*waited: // it says nothing of the link
		c.slow = 0
	default:
		if c.slow++; c.prompt {
			c.spells |= 1
		}
		if c.slow >= slowProbes || bits.OnesCount64(c.spells) >= lossySpells {
			c.left = rememberedProbes
		}
	}
	c.prompt = excess < 0
	return drained
}

// miss comes before observe, for a probe that got no answer. TCP makes up for lost packets,
// so that is an outage and no spell: a few short partitions must not make a sound link seem lossy.
func (c *congestion) miss() { c.prompt = false }

func (c *congestion) standing() bool { return c.left > 0 }

// Congested reports whether round trips to a peer have been far slower than usual, for some seconds or again and again.
func (t *Transport) Congested(address string) bool {
	l := t.link(address)
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.congestion.standing()
}

func (l *link) missProbe() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.congestion.miss()
}

// timeProbe starts the streams afresh after congestion. TCP can go on pacing
// the old ones at the congested rate for half a minute, with stale messages ahead of new.
func (l *link) timeProbe(trip, waited time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.congestion.observe(trip, waited) {
		l.endStreams()
		l.beginStreams()
	}
}
