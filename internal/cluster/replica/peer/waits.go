package peer

import (
	"net/http"
	"sync"
	"time"
)

const (
	// waitedHeader, on the answer to a probe, has the longest that its sender has lately waited for a processor.
	waitedHeader = "Rebound-Waited"
	// A wait is remembered for between one and two waitSpans.
	waitSpan = 2 * time.Second
)

// waits remembers the longest wait for a processor in the present span of time, and in the one before.
type waits struct {
	mu              sync.Mutex
	began           time.Time
	present, before time.Duration
}

func (w *waits) note(d time.Duration, now time.Time) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if now.Sub(w.began) >= waitSpan {
		w.began, w.present, w.before = now, 0, w.present
	}
	w.present = max(w.present, d)
}

func (w *waits) longest() time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	return max(w.present, w.before)
}

// Starved reports how late a timer was. It must be called several times a second.
func (t *Transport) Starved(d time.Duration) { t.waits.note(d, time.Now()) }

func (t *Transport) serveProbe(w http.ResponseWriter, r *http.Request) {
	w.Header().Set(waitedHeader, t.waits.longest().String())
	t.serveCall(t.arrivals.answerProbe)(w, r)
}

// waitedAtEitherEnd takes the header of a probe's answer.
func (t *Transport) waitedAtEitherEnd(answer http.Header) time.Duration {
	theirs, _ := time.ParseDuration(answer.Get(waitedHeader)) // zero if there was no answer, or it has no such header
	return max(theirs, t.waits.longest())
}
