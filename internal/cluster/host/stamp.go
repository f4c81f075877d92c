package host

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/schema"
)

const (
	// stampTimeout and stampTries bound the asking for the leader's index.
	stampTimeout = 500 * time.Millisecond
	stampTries   = 8
	// keptIndexes is how many of its latest indexes a server can date.
	keptIndexes = 32
)

// arrival is what this server knew as it read a request. models/pause.pml checks how it is used.
type arrival struct {
	at time.Duration // on the scheduler's timer
	// stamp is an index that the control group had reached by then. If current, it covers every change confirmed before.
	stamp   uint64
	current bool
}

type arrivalKey struct{}

// Receive marks ctx as that of a request which this server has just read. Call it before anything that may wait.
//
// This server's own index is a safe stamp, but if it lags, a request that honestly follows another would look late.
// So it asks the leader which index that had when the request arrived.
func (h *Host) Receive(ctx context.Context) context.Context {
	if _, marked := ctx.Value(arrivalKey{}).(arrival); marked {
		return ctx
	}
	a := arrival{stamp: max(h.control.index.Load(), 1), at: h.Elapsed()}
	if before, stalled := h.pauses.indexBeforeStall(a.at); stalled {
		a.stamp = before
	} else {
		a = h.raiseStamp(ctx, a)
	}
	return context.WithValue(ctx, arrivalKey{}, a)
}

// raiseStamp takes the latest index that the leader is sure to have had at the arrival. The answer's own time on the
// way is in doubt, and it may be quicker at another try.
func (h *Host) raiseStamp(ctx context.Context, a arrival) arrival {
	if !h.Ready() {
		return a
	}
	ctx, cancel := h.WithTimeout(ctx, stampTimeout)
	defer cancel()
	enough := uint64(math.MaxUint64)
	for try := 0; try < stampTries && !a.current; try++ {
		leader := h.Node.Leader(ControlGroup)
		if leader == 0 {
			break
		}
		told, err := h.call(ctx, leader, &call{Index: true})
		if err != nil || len(told.Indexes) == 0 {
			break
		}
		enough = min(enough, told.Indexes[0].Index)
		a.stamp = max(a.stamp, indexAsOf(told.Indexes, h.Elapsed()-a.at))
		a.current = a.stamp >= enough
	}
	return a
}

// agedIndex is an index, and how long its server has had it. Ages need no agreement between clocks.
type agedIndex struct {
	Index uint64        `wire:"1"`
	Age   time.Duration `wire:"2"`
}

// indexAsOf returns the first of some indexes, newest first, that is at least so old, or zero.
func indexAsOf(indexes []agedIndex, ago time.Duration) uint64 {
	for _, known := range indexes {
		if known.Age >= ago {
			return known.Index
		}
	}
	return 0
}

// indexTimes dates the control group's latest indexes. It has its own lock, since an apply can take long.
type indexTimes struct {
	mu      sync.Mutex
	reached []datedIndex
}

type datedIndex struct {
	index uint64
	at    time.Duration
}

func (t *indexTimes) note(index uint64, at time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.reached = append(t.reached[max(0, len(t.reached)+1-keptIndexes):], datedIndex{index, at})
}

// leadingIndexes returns the control group's latest indexes, newest first, if this server leads it.
func (g *controlGroup) leadingIndexes() (indexes []agedIndex) {
	if g.term.Load() == 0 {
		return nil
	}
	g.times.mu.Lock()
	defer g.times.mu.Unlock()
	now := g.host.Elapsed()
	for _, known := range slices.Backward(g.times.reached) {
		indexes = append(indexes, agedIndex{known.index, now - known.at})
	}
	return indexes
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
