package backend

import (
	"context"
	"errors"
	"slices"
	"time"

	"northmere.example/rebound/internal/decide/owner"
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

// checkNoSecret names the last cut that keeps an event's holdout secret, if any does.
func (b *Backend) checkNoSecret(id protocol.EventID) error {
	now := b.Host.Clock.Now()
	last, _ := peek(b, surely(func(s *control.State) schema.Event { return s.KeepsSecret(id, now) }))
	if last.ID == 0 {
		return nil
	}
	return b.inLocalTime(schema.Errorf(schema.Conflict, "event %d may leave out the same homes as event %d, so they stay secret until its cut ends at %s", last.ID, id, last.End.Format(time.RFC3339)))
}

// GiveBackHoldouts lets events use the homes of a holdout that has turned out too small to measure by. Each partition draws by its own room,
// so only the sum can show that. They would otherwise be paid, and prove nothing.
func (b *Backend) GiveBackHoldouts(ctx context.Context) (err error) {
	now := b.Host.Clock.Now()
	ids, _ := peek(b, surely(func(s *control.State) []protocol.EventID { return s.HoldingOut(now) }))
	for _, id := range ids {
		if len(b.uselessDraws(id, ids)) == 0 {
			continue
		}
		event, shards, failure := b.event(ctx, id)
		if failure == nil {
			failure = b.syncEvent(ctx, id, shards)
		}
		if err = errors.Join(err, failure); failure != nil || event.Decision == schema.Pending {
			continue
		}
		for _, draw := range b.uselessDraws(id, ids) {
			_, failure := b.Host.Ask(ctx, draw.holder, owner.Request{Change: &shard.Narrow{Event: id, Section: draw.Section}})
			err = errors.Join(err, failure)
		}
	}
	return err
}

type placedDraw struct {
	holder grid.Shard
	shard.Draw
}

// drawsOf returns an event's draws, and whether its cut has yet to begin.
func (b *Backend) drawsOf(id protocol.EventID) (draws []placedDraw, ahead bool) {
	shards, _ := peek(b, func(s *control.State) ([]grid.Shard, error) { return s.EventShards(id) })
	for _, holder := range shards {
		b.Host.PeekShard(holder, func(s *shard.State) {
			for i, e := 0, s.Event(id); e != nil && e.Stage != shard.Refused && i < len(e.Draws); i++ {
				draws, ahead = append(draws, placedDraw{holder, e.Draws[i]}), b.Host.Clock.Now().Minute() < e.Start
			}
		})
	}
	return draws, ahead
}

// uselessDraws returns the draws that a coming event can give back, if they are too few for it and for the others that share them.
func (b *Backend) uselessDraws(id protocol.EventID, others []protocol.EventID) []placedDraw {
	suffice := func(draws []placedDraw) bool {
		var homes int
		for _, d := range draws {
			homes += len(d.Homes)
		}
		return homes >= schema.FewestLeftOut
	}
	own, ahead := b.drawsOf(id)
	if !ahead || suffice(own) {
		return nil
	}
	return slices.DeleteFunc(own, func(d placedDraw) bool {
		return d.Core == nil || slices.ContainsFunc(others, func(other protocol.EventID) bool {
			theirs, _ := b.drawsOf(other)
			return suffice(theirs) && slices.ContainsFunc(theirs, func(t placedDraw) bool { return t.Seed == d.Seed })
		})
	})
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
