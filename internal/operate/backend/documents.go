package backend

import (
	"context"

	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// Shelf implements openadr.Store.
func (b *Backend) Shelf(ctx context.Context) (control.Shelf, error) {
	return read(ctx, b, surely(func(s *control.State) control.Shelf { return s.Shelf(b.Host.Clock.Now()) }))
}

// Commit implements openadr.Store.
func (b *Backend) Commit(ctx context.Context, command *control.Command) (schema.Event, error) {
	switch command.Change.(type) {
	case *control.Call, *control.Amend:
		return b.admit(ctx, command)
	}
	outcome, err := b.submit(ctx, *command)
	if err != nil || outcome.Event == 0 {
		return schema.Event{}, err
	}
	if err := b.confirm(ctx, outcome.Version, DeliveryGrace); err != nil {
		return schema.Event{}, err
	}
	if _, retargets := command.Change.(*control.Retarget); !retargets { // whose answer waits for no plans
		b.awaitOrder(ctx, outcome.Event)
	}
	event, _, err := b.event(ctx, outcome.Event)
	return event, err
}

// AwaitEvent implements openadr.Store.
func (b *Backend) AwaitEvent(ctx context.Context, id protocol.EventID) (schema.Event, error) {
	return b.awaitDecision(ctx, control.Outcome{Event: id}, false)
}

// AwaitOrders implements openadr.Store.
func (b *Backend) AwaitOrders(ctx context.Context) error {
	if b.await(ctx, DeliveryGrace, func(s *control.State) bool { return len(s.Behind()) == 0 }) != nil {
		return schema.Errorf(schema.Unavailable, "it is recorded, but has yet to reach every shard; send it again to learn when it has")
	}
	return nil
}
