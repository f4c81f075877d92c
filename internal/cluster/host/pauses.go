package host

import (
	"context"
	"sync/atomic"
	"time"

	"northmere.example/rebound/schema"
)

const (
	pauseCheck = 500 * time.Millisecond
	// longPause is a standstill after which a client may have given up on this server, and gone on through another.
	longPause = 2 * time.Second
	// wakingTime is how long it takes to read what had been waiting in the sockets.
	wakingTime = time.Second / 2
)

var errPaused = schema.Errorf(schema.Unavailable, "this server stood still while the request may have been waiting, so it dropped it; try again")

// pauses notices when the process has stood still. Both fields are readings of the scheduler's timer.
type pauses struct {
	// checked is zero if nothing watches, and trustFrom the first moment at which a request cannot have waited through one.
	checked, trustFrom atomic.Int64
}

func (h *Host) watchPauses(ctx context.Context) {
	for h.pause(ctx, h.UntilBeat(pauseCheck), nil) {
		now := h.Elapsed()
		if h.pauses.overdue(now) {
			h.log.Warn("this server stood still, and drops the requests that waited", "for", now-time.Duration(h.pauses.checked.Load()))
			h.pauses.trustFrom.Store(int64(now + wakingTime))
		}
		h.pauses.checked.Store(int64(now))
	}
}

// overdue is true from the moment of waking, even if a request runs before the watcher does.
func (p *pauses) overdue(now time.Duration) bool {
	checked := time.Duration(p.checked.Load())
	return checked != 0 && now-checked > longPause
}

type arrivalKey struct{}

// Receive marks ctx as that of a request which this server has just read. Call it before anything that may wait.
func (h *Host) Receive(ctx context.Context) context.Context {
	if _, marked := ctx.Value(arrivalKey{}).(time.Duration); marked {
		return ctx
	}
	return context.WithValue(ctx, arrivalKey{}, h.Elapsed())
}

// Awake fails if a request that is read now may have waited through a pause of this server.
func (h *Host) Awake() error { return h.checkFresh(h.Receive(context.Background())) }

// checkFresh fails if the request of ctx, which Receive has marked, may have waited through a pause of this server.
func (h *Host) checkFresh(ctx context.Context) error {
	if h.pauses.overdue(h.Elapsed()) || ctx.Value(arrivalKey{}).(time.Duration) < time.Duration(h.pauses.trustFrom.Load()) {
		return errPaused
	}
	return nil
}
