package backend

import (
	"context"
	"fmt"
	"slices"

	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// Outstanding implements api.Grid.
func (b *Backend) Outstanding(ctx context.Context, query schema.OutstandingQuery) (sum schema.Outstanding, err error) {
	var moving bool
	var lastMove shard.Version
	shards, err := read(ctx, b, func(s *control.State) ([]grid.Shard, error) {
		switch moving, lastMove = s.Moves(query.Home); {
		case query.Event != 0:
			return s.EventShards(query.Event)
		case query.Home != "":
			_, _, err := s.Directory.Home(query.Home)
			return []grid.Shard{s.Holder(query.Home)}, err
		case query.Transformer != "":
			_, id, err := s.Directory.Transformer(query.Transformer)
			return []grid.Shard{id}, err
		}
		return s.Directory.Shards(), nil
	})
	if err != nil {
		return sum, err
	}
	b.glanceAtOrders(ctx, anyEvent, shards...)
	// A shard that takes a change after this is counted twice, and never missed.
	behind := b.behind(shards)
	ctx, cancel := b.Host.WithTimeout(ctx, glancePatience)
	defer cancel()
	replies, _, _ := b.gather(ctx, shards, owner.Request{Query: &owner.Query{Outstanding: &query}})
	sum.Shards = len(shards)
	for _, r := range replies {
		if sum.Add(*r.View.Outstanding); !slices.Contains(behind, r.shard) {
			sum.Shards--
		}
	}
	if !sum.InForce() {
		return sum, nil
	}
	// Neither shard counts a home that is between them, or that has gone from the later to answer to the earlier.
	unknown, err := read(ctx, b, func(s *control.State) (bool, error) {
		_, last := s.Moves(query.Home)
		return last != lastMove || query.Home == "" && query.Transformer == "" && b.mayBeMisdated(s, query.Event), nil
	})
	if moving || unknown || err != nil {
		sum.Shards = 1
	}
	return sum, nil
}

// mayBeMisdated reports whether a change to an event, or to any if id is zero, may yet be dated earlier. No shard knows what it then rules out.
func (b *Backend) mayBeMisdated(s *control.State, id protocol.EventID) bool {
	earliest := b.Host.Clock.Now().Add(-b.Host.Unwitnessed())
	return slices.ContainsFunc(s.Misdated(earliest), func(found protocol.EventID) bool { return id == 0 || id == found })
}

// behind returns those of some shards that have yet to take an order or a restriction.
func (b *Backend) behind(shards []grid.Shard) (behind []grid.Shard) {
	b.Host.PeekControl(func(s *control.State) {
		behind = slices.DeleteFunc(s.Behind(), func(id grid.Shard) bool { return !slices.Contains(shards, id) })
	})
	return behind
}

// deliveryAlarms raises one if some shard lacks an order or a restriction, and still does after DeliveryGrace.
func (b *Backend) deliveryAlarms(ctx context.Context, shards []grid.Shard) []schema.Alarm {
	behind := b.behind(shards)
	version, _ := peek(b, surely((*control.State).Version))
	_ = b.await(ctx, DeliveryGrace, func(s *control.State) bool {
		still := s.Behind()
		behind = slices.DeleteFunc(behind, func(id grid.Shard) bool { return !slices.Contains(still, id) || s.CaughtUp(id, version) })
		return len(behind) == 0
	})
	if len(behind) == 0 {
		return nil
	}
	return []schema.Alarm{{ID: "shards_behind", Code: "shards_behind", Severity: schema.Critical,
		Message: fmt.Sprintf("Operators' changes have yet to reach %s, whose homes follow the plans that they hold.", schema.Count(len(behind), "shard"))}}
}
