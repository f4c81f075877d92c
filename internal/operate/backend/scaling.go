package backend

import (
	"context"

	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/decide/settle"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// scaling is what an event's holdout does to its rows.
type scaling struct {
	// by makes the credits add up to the report, whose total is given if the event may have a holdout.
	by     float64
	report *schema.Reduction
	// provisional means that some section's figures may yet change, and with them every row.
	provisional bool
	// secret means that the homes which were left out may not be named yet.
	secret bool
}

// scalingOf goes by the rows as they are before any ruling, so that none changes a row that it does not cover.
func (b *Backend) scalingOf(ctx context.Context, id protocol.EventID, shards []grid.Shard) (scaling, error) {
	s, may := scaling{by: 1, secret: b.holdoutSecret(id)}, false
	if b.Host.PeekControl(func(s *control.State) { may = s.MayHaveHoldout(id) }); !may {
		return s, nil
	}
	if err := b.syncShards(ctx, shards); err != nil {
		return s, err
	}
	s.provisional = !b.allSettled(id) // before the figures are read
	report, err := b.Reduction(ctx, id, schema.ReductionQuery{})
	if err != nil {
		return s, err
	}
	if s.report, s.provisional = &report, s.provisional || report.MissingShards > 0; report.Holdout == nil {
		return s, nil
	}
	parts, err := b.settledParts(ctx, id, shards, 1)
	var credits settle.Credits
	var moved []settle.Part
	for _, part := range parts {
		credits.Gained, credits.Lost, moved = credits.Gained+part.Gained, credits.Lost+part.Lost, append(moved, part.Moved...)
	}
	for _, row := range settle.Join(moved) {
		credits.Add(&row)
	}
	s.by = credits.ScaleTo(report.CutKWh)
	return s, err
}

// settledParts returns every shard's rows added up, each scaled by a factor.
func (b *Backend) settledParts(ctx context.Context, id protocol.EventID, shards []grid.Shard, by float64) (parts []*owner.Settled, _ error) {
	replies, err := b.gatherAll(ctx, shards, owner.Request{Query: &owner.Query{Settled: id, Scale: by}})
	if err != nil {
		return nil, err
	}
	err = b.eachArchived(replies, func(r shardReply) (err error) {
		r.View.Settled, err = b.finalTotals.of(ctx, b, finalKey{shard: r.shard, event: id, scale: by}, func(book *settle.Book) *owner.Settled { return owner.SumSettlement(book, id, nil, by) })
		return err
	})
	if err != nil {
		return nil, err
	}
	for _, r := range replies {
		parts = append(parts, r.View.Settled)
	}
	return parts, nil
}
