package peer

import "time"

const (
	// queueDelay is how much longer than the link's best a probe must take to count as slow.
	queueDelay = 100 * time.Millisecond
	// slowProbes in a row take three seconds or more, which outlasts the burst of a call.
	slowProbes = 6
	// A queue drains for a moment whenever its streams break, so it is remembered for this many probes.
	rememberedProbes = 20
	// The best time creeps up by this much a probe, so that a longer route becomes normal within minutes.
	bestCreep = 100 * time.Microsecond
)

// congestion tells a standing queue from a long route or a passing burst, by the times of probes.
type congestion struct {
	best time.Duration // zero before the first probe
	slow int           // in a row
	left int           // probes until it is forgotten
}

// observe takes one probe's time, and reports whether it shows that a standing queue has drained.
func (c *congestion) observe(trip time.Duration) (drained bool) {
	if c.best += bestCreep; c.best == bestCreep || trip < c.best {
		c.best = trip
	}
	if trip < c.best+queueDelay {
		drained, c.slow = c.slow >= slowProbes, 0
	} else {
		c.slow++
	}
	if c.left = max(c.left-1, 0); c.slow >= slowProbes {
		c.left = rememberedProbes
	}
	return drained
}

func (c *congestion) standing() bool { return c.left > 0 }

// Congested reports whether round trips to a peer have been far slower than usual for some seconds.
func (t *Transport) Congested(address string) bool {
	l := t.link(address)
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.congestion.standing()
}

// timeProbe starts the streams afresh after congestion. TCP can go on pacing
// the old ones at the congested rate for half a minute, with stale messages ahead of new.
func (l *link) timeProbe(trip time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.congestion.observe(trip) {
		l.endStreams()
		l.beginStreams()
	}
}
