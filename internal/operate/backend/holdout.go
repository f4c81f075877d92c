package backend

import (
	"context"
	"slices"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// HoldingOut implements api.Events.
func (b *Backend) HoldingOut(ctx context.Context) ([]protocol.EventID, error) {
	return read(ctx, b, surely(func(s *control.State) []protocol.EventID { return s.HoldingOut(b.Host.Clock.Now()) }))
}

func (b *Backend) holdoutSecret(id protocol.EventID) (secret bool) {
	b.Host.PeekControl(func(s *control.State) { secret = s.HoldoutSecret(id, b.Host.Clock.Now()) })
	return secret
}

// describeHoldouts says which holdouts a home was in, of those that are secret no longer.
func (b *Backend) describeHoldouts(view *schema.Home, holder grid.Shard) {
	b.Host.PeekShard(holder, func(s *shard.State) {
		for _, e := range s.Events {
			if e.LeavesOut(view.ID) && e.Stage == shard.Admitted && !e.Cut().Empty() {
				view.InHoldoutOf = append(view.InHoldoutOf, e.Event)
			}
		}
	})
	// A server that has yet to hear of an event cannot tell that it is over.
	view.InHoldoutOf = slices.DeleteFunc(view.InHoldoutOf, func(id protocol.EventID) (secret bool) {
		b.Host.PeekControl(func(s *control.State) { secret = !s.MayHaveHoldout(id) || s.HoldoutSecret(id, b.Host.Clock.Now()) })
		return secret
	})
}
