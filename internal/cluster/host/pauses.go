package host

import (
	"context"
	"sync/atomic"
	"time"

	"northmere.example/rebound/schema"
)

const (
	pauseCheck = 100 * time.Millisecond
	// longPause is a standstill after which a client may have given up on this server, and gone on through another.
	longPause = 2 * time.Second
	// shortPause is one too short to drop requests for. They get the stamp that they would have had before it.
	shortPause = 3 * pauseCheck
	// wakingTime is how long it takes to read what had been waiting in the sockets.
	wakingTime = time.Second / 2
)

var errPaused = schema.Errorf(schema.Unavailable, "this server stood still while the request may have been waiting, so it dropped it; try again")

// pauses notices when the process has stood still. Times are readings of the scheduler's timer.
type pauses struct {
	// checked is zero if nothing watches, and trustFrom the first moment at which a request cannot have waited through one.
	checked, trustFrom atomic.Int64
	// doubtUntil is trustFrom for short pauses, and index the control group's at the last check that was in no doubt.
	doubtUntil atomic.Int64
	index      atomic.Uint64
}

func (h *Host) watchPauses(ctx context.Context) {
	for h.pause(ctx, h.UntilBeat(pauseCheck), nil) {
		index, now := h.control.index.Load(), h.Elapsed()
		if h.pauses.late(now, shortPause) {
			h.pauses.doubtUntil.Store(int64(now + wakingTime))
		} else if now >= time.Duration(h.pauses.doubtUntil.Load()) {
			h.pauses.index.Store(index)
		}
		if h.pauses.late(now, longPause) {
			h.log.Warn("this server stood still, and drops the requests that waited", "for", now-time.Duration(h.pauses.checked.Load()))
			h.pauses.trustFrom.Store(int64(now + wakingTime))
		}
		h.pauses.checked.Store(int64(now))
	}
}

// late reports a standstill of over a limit. It is true from the moment of waking, even if a request runs before the watcher does.
func (p *pauses) late(now, limit time.Duration) bool {
	checked := time.Duration(p.checked.Load())
	return checked != 0 && now-checked > limit
}

// indexBeforeStall returns the control group's index before a standstill, if a request that is read now may have waited through one.
// What this server has learnt since may be later than the request.
func (p *pauses) indexBeforeStall(now time.Duration) (index uint64, stalled bool) {
	return max(p.index.Load(), 1), p.late(now, shortPause) || now < time.Duration(p.doubtUntil.Load())
}

// Awake fails if a request that is read now may have waited through a pause of this server.
func (h *Host) Awake() error { return h.checkFresh(h.Elapsed()) }

// checkFresh fails if a request that was read at a time may have waited through a pause of this server.
func (h *Host) checkFresh(read time.Duration) error {
	if h.pauses.late(h.Elapsed(), longPause) || read < time.Duration(h.pauses.trustFrom.Load()) {
		return errPaused
	}
	return nil
}
