package backend

import (
	"context"
	"slices"
	"sync"
	"time"

	"northmere.example/rebound/internal/cluster/host"
	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// A call is answered once its decision is durable, which is before its shards have it. So whoever then reads a shard
// waits for that shard, and sees the event. A later change cannot overtake it either: see control.State.Update.

const (
	// orderGlance is how long orders are waited for by a reader that can do without them.
	orderGlance = time.Second
	// arrivalPatience is how long a call may take to reach its shards, from when a reader first finds one without it.
	// The preview of a call waits that long in any case, since it would offer too little.
	arrivalPatience = 30 * time.Second
	// callPatience is how long other readers wait after that. It is as long as an owner is waited for,
	// so that a client, which waits 10 s, still hears what the other shards have.
	callPatience = host.Patience
	// anyEvent is what a read is about if every call may bear on it, and noEvent if none can.
	anyEvent, noEvent = protocol.EventID(0), ^protocol.EventID(0)
)

// arrival times the newest call that a reader has found some shard to lack.
type arrival struct {
	mu    sync.Mutex
	event protocol.EventID
	since time.Duration
}

func (a *arrival) overdue(event protocol.EventID, now time.Duration) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	if event > a.event {
		a.event, a.since = event, now
	}
	return now-a.since >= arrivalPatience
}

// glanceAtOrders gives some shards a moment to take the orders of admitted events that they are owed now. It returns those events, unless they have.
func (b *Backend) glanceAtOrders(ctx context.Context, about protocol.EventID, shards ...grid.Shard) (owed []protocol.EventID) {
	var version shard.Version
	taken := func(s *control.State) bool {
		owed = nil
		for _, id := range shards {
			owed = append(owed, s.AdmissionsOwed(id, version)...)
		}
		owed = slices.DeleteFunc(owed, func(id protocol.EventID) bool { return about != anyEvent && id != about })
		return len(owed) == 0
	}
	b.Host.PeekControl(func(s *control.State) { version = s.Version(); taken(s) })
	if len(owed) > 0 {
		_ = b.await(ctx, orderGlance, taken)
	}
	return owed
}

// awaitCalls waits until a shard has committed the admission of an event, or of any, that this server knows to be admitted there.
// The control group hears of that one commit later, and cannot tell it from a later order, so this server's replica is asked too.
func (b *Backend) awaitCalls(ctx context.Context, id grid.Shard, about protocol.EventID, patience time.Duration) error {
	for began := b.Host.Elapsed(); ; {
		lacked := b.glanceAtOrders(ctx, about, id)
		if len(lacked) > 0 {
			b.Host.PeekShard(id, func(s *shard.State) {
				lacked = slices.DeleteFunc(lacked, func(id protocol.EventID) bool {
					e := s.Event(id)
					return id < s.FirstEvent || e != nil && e.Stage != shard.Reserving
				})
			})
		}
		switch now := b.Host.Elapsed(); {
		case len(lacked) == 0:
			return nil
		case ctx.Err() != nil || b.arrival.overdue(slices.Max(lacked), now) && now-began >= patience || !b.Host.HasMajority() && b.Host.Sync(ctx, host.ControlGroup) != nil:
			return schema.Errorf(schema.Unavailable, "event %d is admitted, but has yet to reach shard %d; try again shortly", lacked[0], id)
		}
	}
}

// ask has a shard's owner answer, once it has every call that has been answered.
func (b *Backend) ask(ctx context.Context, id grid.Shard, request owner.Request) (*owner.Reply, error) {
	return b.askOfEvent(ctx, id, anyEvent, request)
}

func (b *Backend) askOfEvent(ctx context.Context, id grid.Shard, event protocol.EventID, request owner.Request) (*owner.Reply, error) {
	patience := callPatience
	if request.Preview != nil && request.Preview.Event == 0 {
		patience = arrivalPatience
	}
	if !watchesDelivery(request.Query) {
		if err := b.awaitCalls(ctx, id, event, patience); err != nil {
			return nil, err
		}
	}
	return b.Host.Ask(ctx, id, request)
}

// watchesDelivery reports whether a query is one by which operators would learn that a shard is behind. Those must be answered while it is.
func watchesDelivery(q *owner.Query) bool {
	return q != nil && (q.Status || q.Alarms || q.Lasting != nil || q.Outstanding != nil || q.Live != 0)
}
