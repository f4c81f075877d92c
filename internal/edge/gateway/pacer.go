package gateway

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// Telemetry waits for this many of the loop's usual rests, so that a write to a server carries a hundred reports.
	telemetryRests = 10
	// Off alert, the loop takes this many of its usual rests in one.
	calmRests = 20
	// So many plans or logins in one turn are a call or a surge, and put the gateway on alert.
	burstSize = 32
	alertFor  = 15 * time.Second
	// A single plan may be an exclusion or an emergency cut, whose answer an operator waits for. It does so for listenFor.
	listenFor = 2 * time.Second
)

// pacer decides how often a gateway wakes, which costs more than what it then reads. Between
// bursts nobody is waiting for most of that, so it reads seldom.
type pacer struct {
	expected atomic.Int64 // answers, since the last turn
	planned  atomic.Bool  // since the last turn

	mu                  sync.Mutex
	alertUntil, flushed time.Time
}

// expect notes that a device is about to answer, and reports whether that makes a burst.
func (p *pacer) expect() bool { return p.expected.Add(1) == burstSize }

// notePlan notes that a plan has been sent, and reports whether that must end a long rest.
func (p *pacer) notePlan(now time.Time) bool {
	if p.planned.Swap(true) {
		return false
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	return !now.Before(p.alertUntil)
}

// next says whether to pass telemetry on now, and how long to rest. A hurried gateway is always on alert.
func (p *pacer) next(now time.Time, usual time.Duration, hurried bool) (telemetry bool, rest time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.expected.Swap(0) >= burstSize {
		p.alertUntil = now.Add(alertFor)
	}
	if until := now.Add(listenFor); p.planned.Swap(false) && until.After(p.alertUntil) {
		p.alertUntil = until
	}
	if now.Sub(p.flushed) >= telemetryRests*usual {
		telemetry, p.flushed = true, now
	}
	if hurried || now.Before(p.alertUntil) {
		return telemetry, usual
	}
	return telemetry, calmRests * usual
}

func (g *Gateway) expectAnswer() {
	if g.pacer.expect() {
		g.poller.Wake()
	}
}

func (g *Gateway) expectAnswerToPlan() {
	if g.expectAnswer(); g.pacer.notePlan(time.Now()) {
		g.poller.Wake()
	}
}

// afterTurn sends what a turn of the loop has gathered.
func (g *Gateway) afterTurn(usual time.Duration) time.Duration {
	// On a sped-up clock a long rest would be many seconds of the cluster's time.
	telemetry, rest := g.pacer.next(time.Now(), usual, g.relay.Speed() > 1)
	g.relay.Flush(telemetry)
	return rest
}
