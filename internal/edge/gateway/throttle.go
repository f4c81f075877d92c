package gateway

import (
	"time"

	"golang.org/x/time/rate"
)

const (
	// Plans are judged in rounds, each when its last has had time to be acknowledged. That allows
	// for a sleeping radio and a delayed acknowledgement, and ends before TCP repairs a loss.
	roundTime = 40 * time.Millisecond
	overdue   = 200 * time.Millisecond
	// Only some plans are followed, since that takes two system calls.
	probeEvery   = 4
	fewestProbes = 6
	// Some links are always dead or slow, whatever the rate.
	healthyShare = 0.7
	growth       = 1.25

	// The network carries a packet to every device once in a report interval anyway.
	slowestSweep = 10 * time.Second
	slowestRate  = 100
	// Where plans have once been lost, each burst starts at this pace, since a fast one is over before its losses show.
	pause      = time.Second
	freshSweep = 2 * time.Second
	// Plans leave in bunches of this long at the limit.
	bunchTime = 10 * time.Millisecond
)

// path is a connection as the throttle sees it.
type path interface {
	Flight() (unacknowledged bool, roundTrip time.Duration)
}

// throttle is congestion control for all of a gateway's connections together. TCP has none to offer
// when each sends one packet: a call overruns the narrowest shared link, and what was lost comes back
// in ever rarer waves. There is no limit until plans are lost, and then it follows what gets through.
// It goes by TCP's acknowledgements, because devices may take minutes over their own.
type throttle struct {
	connections func() int

	limiter *rate.Limiter
	rounds  []round // not yet judged, oldest first
	asked   time.Time
}

type round struct {
	began  time.Time
	sent   int
	probes []path
}

func newThrottle(connections func() int) throttle {
	return throttle{connections: connections, limiter: rate.NewLimiter(rate.Inf, 0)}
}

// admit reports whether a plan may be sent on p now. If so, the caller must send it.
func (t *throttle) admit(now time.Time, p path) bool {
	if now.Sub(t.asked) > pause {
		t.rounds = nil
		t.adjust(now, t.sweep(freshSweep))
	}
	t.asked = now
	for len(t.rounds) > 0 && now.Sub(t.rounds[0].began) >= roundTime+overdue {
		t.judge(now, t.rounds[0])
		t.rounds = t.rounds[1:]
	}
	if !t.limiter.AllowN(now, 1) {
		return false
	}
	t.follow(now, p)
	return true
}

func (t *throttle) follow(now time.Time, p path) {
	if len(t.rounds) == 0 || now.Sub(t.rounds[len(t.rounds)-1].began) >= roundTime {
		t.rounds = append(t.rounds, round{began: now})
	}
	r := &t.rounds[len(t.rounds)-1]
	if r.sent++; r.sent%probeEvery != 0 {
		return
	}
	// A link that is already silent, or is always slow, would say nothing about the rate.
	if silent, roundTrip := p.Flight(); !silent && roundTrip < overdue/2 {
		r.probes = append(r.probes, p)
	}
}

func (t *throttle) judge(now time.Time, r round) {
	share := r.arrivedShare()
	carried := rate.Limit(share * float64(r.sent) / roundTime.Seconds())
	if share < healthyShare {
		t.set(now, carried)
	} else {
		t.adjust(now, max(carried*growth, min(t.limiter.Limit(), t.sweep(freshSweep))))
	}
}

// arrivedShare takes all to have arrived unless there is evidence.
func (r round) arrivedShare() float64 {
	if len(r.probes) < fewestProbes {
		return 1
	}
	arrived := 0
	for _, p := range r.probes {
		if missing, _ := p.Flight(); !missing {
			arrived++
		}
	}
	return float64(arrived) / float64(len(r.probes))
}

// sweep returns the rate that reaches every connection in the given time.
func (t *throttle) sweep(d time.Duration) rate.Limit {
	return rate.Limit(float64(t.connections()) / d.Seconds())
}

// adjust changes the limit, if there is one.
func (t *throttle) adjust(now time.Time, limit rate.Limit) {
	if t.limiter.Limit() != rate.Inf {
		t.set(now, limit)
	}
}

func (t *throttle) set(now time.Time, limit rate.Limit) {
	limit = max(limit, t.sweep(slowestSweep), slowestRate)
	t.limiter.SetLimitAt(now, limit)
	t.limiter.SetBurstAt(now, 1+int(float64(limit)*bunchTime.Seconds()))
}
