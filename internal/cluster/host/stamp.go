package host

import (
	"context"
	"time"

	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/schema"
)

// promptAnswer is shorter than any client waits before it gives up on a request and sends a later one.
const promptAnswer = 500 * time.Millisecond

// arrival is what this server knew as it read a request. models/pause.pml checks how it is used.
type arrival struct {
	at time.Duration // on the scheduler's timer
	// stamp is an index of the control group. If current, it covers every change confirmed before the request arrived.
	stamp   uint64
	current bool
}

type arrivalKey struct{}

// Receive marks ctx as that of a request which this server has just read. Call it before anything that may wait.
//
// This server's own index is a safe stamp, but if it lags, a request that honestly follows another would look late.
// So it asks the leader, and uses the answer if that comes too soon to include a change made after the client gave up.
func (h *Host) Receive(ctx context.Context) context.Context {
	if _, marked := ctx.Value(arrivalKey{}).(arrival); marked {
		return ctx
	}
	a := arrival{stamp: max(h.control.index.Load(), 1), at: h.Elapsed()}
	if before, stalled := h.pauses.indexBeforeStall(a.at); stalled {
		a.stamp = before
	} else if index, ok := h.leaderIndex(ctx); ok && h.Elapsed()-a.at <= promptAnswer {
		a.stamp, a.current = max(a.stamp, index), true
	}
	return context.WithValue(ctx, arrivalKey{}, a)
}

func (h *Host) leaderIndex(ctx context.Context) (uint64, bool) {
	if !h.Ready() {
		return 0, false
	}
	leader := h.Node.Leader(ControlGroup)
	if leader == 0 {
		return 0, false
	}
	ctx, cancel := h.WithTimeout(ctx, promptAnswer)
	defer cancel()
	a, err := h.call(ctx, leader, &call{Index: true})
	return a.Index, err == nil && a.Index != 0
}

// leadingIndex returns the control group's index if this server leads it, or else zero.
func (g *controlGroup) leadingIndex() uint64 {
	if g.term.Load() == 0 {
		return 0
	}
	return g.index.Load()
}

// explain words a refusal on account of the stamp. If that may have been old, the request may be in order, and only its sender knows.
func (a arrival) explain(err error) error {
	switch {
	case schema.CodeOf(err) != control.Overtaken:
		return err
	case a.current:
		return schema.Errorf(schema.Conflict, "%v", err)
	}
	return schema.Errorf(schema.Unavailable, "this server was behind when the request arrived, so it cannot tell which came first: %v; send it again if it is still wanted", err)
}
