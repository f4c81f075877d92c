package backend

import (
	"context"
	"errors"
	"slices"

	"northmere.example/rebound/internal/cluster/host"
	"northmere.example/rebound/internal/decide/holdout"
	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/decide/settle"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/internal/state/record"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// Reduction implements api.Events. Its totals are of every shard, or it fails.
func (b *Backend) Reduction(ctx context.Context, id protocol.EventID, query schema.ReductionQuery) (schema.Reduction, error) {
	return b.reduction(ctx, id, query, true)
}

// reduction leaves what is held out of a report, unless it is to go by rulings.
func (b *Backend) reduction(ctx context.Context, id protocol.EventID, query schema.ReductionQuery, byRulings bool) (schema.Reduction, error) {
	report, sums, err := b.modelled(ctx, id, query)
	whole := report
	if compares, _ := peek(b, func(s *control.State) (bool, error) { return s.MayHaveHoldout(id), nil }); err == nil && compares && query != (schema.ReductionQuery{}) {
		whole, sums, err = b.modelled(ctx, id, schema.ReductionQuery{})
	}
	if err != nil {
		return schema.Reduction{}, err
	}
	if rulings := b.rulings(id); byRulings {
		report, whole = ruled(report, rulings), ruled(whole, rulings)
	}
	report = settle.Correct(report, &whole, sums.Estimate())
	// The first and last minutes are in few windows of 15, so the worst of those can be above the mean.
	report.FirmKW, report.LatestKW = min(report.FirmKW, report.MeanKW), latest(&report)
	return report, nil
}

// modelled returns a report as the model alone has it. One of a whole event comes with the sums that correct it, which may be nil.
func (b *Backend) modelled(ctx context.Context, id protocol.EventID, query schema.ReductionQuery) (_ schema.Reduction, sums *holdout.Sums, _ error) {
	event, shards, err := b.event(ctx, id)
	// Final figures keep the name that their feeder had then, so one that is not known now may yet be in the report.
	unknown := b.CheckFeeder(query.Feeder)
	if err == nil && unknown == nil {
		shards, err = peek(b, func(s *control.State) ([]grid.Shard, error) {
			return narrow(s, shards, query, b.Now().After(event.End))
		})
	}
	if err != nil {
		return schema.Reduction{}, nil, err
	}
	ask := &owner.ReductionQuery{Event: id, ReductionQuery: query}
	replies, missing, err := b.gatherFigures(ctx, id, shards, owner.Query{Reduction: ask})
	if err != nil {
		return schema.Reduction{}, nil, err
	}
	err = b.eachArchived(replies, func(r shardReply) (err error) {
		r.View.Report, err = b.finalReports.of(ctx, b, finalKey{shard: r.shard, event: id, query: query}, func(book *settle.Book) owner.Report { return owner.ReportOf(book, ask, nil) })
		return err
	})
	if err != nil {
		return schema.Reduction{}, nil, err
	}
	parts, sums, whole := b.lastParts.complete(event, query, shards, replies, b.Now())
	if !whole {
		return schema.Reduction{}, nil, errMissing(missing)
	}
	reduction := settle.Merge(parts...)
	if reduction.Event == 0 && unknown != nil {
		return schema.Reduction{}, nil, unknown
	}
	if reduction.Event == 0 {
		reduction = schema.Reduction{Event: id, AsOf: b.Now(), Start: event.Call.Start, End: event.End, Points: []schema.ReductionPoint{}}
	}
	reduction.MissingShards = missing
	return reduction, sums, nil
}

// latest returns the mean reduction in the last few minutes of the cut so far. One minute alone jumps with the thermostats.
func latest(r *schema.Reduction) float64 {
	const window = 5
	var sum, minutes float64
	for _, p := range slices.Backward(r.Points) {
		if p.At.Before(r.End) && minutes < window {
			sum, minutes = sum+p.ReductionKW*float64(p.Minutes), minutes+float64(p.Minutes)
		}
	}
	return sum / max(minutes, 1)
}

// narrow leaves those of an event's shards that hold what a query names.
// Once its cut is over, a feeder's figures may be final, and so in the shards of transformers that it has since lost.
func narrow(s *control.State, shards []grid.Shard, query schema.ReductionQuery, over bool) ([]grid.Shard, error) {
	var holding control.Reach
	var err error
	switch {
	case query.Transformer != "":
		holding.Shards = make([]grid.Shard, 1)
		_, holding.Shards[0], err = s.Directory.Transformer(query.Transformer)
	case query.Feeder != "" && !over:
		holding, err = s.Directory.Resolve(schema.Scope{query.Feeder})
	default:
		return shards, nil
	}
	return slices.DeleteFunc(holding.Shards, func(id grid.Shard) bool { return !slices.Contains(shards, id) }), err
}

// archive reads an event's final figures from this server's copy of a shard's record.
func (b *Backend) archive(ctx context.Context, id grid.Shard, event protocol.EventID) (*settle.Book, error) {
	if err := b.syncEvent(ctx, event, []grid.Shard{id}); err != nil {
		return nil, err
	}
	return owner.OpenArchive(b.selection(id, schema.RecordQuery{Event: event}), b.Host.Record(id))
}

func (b *Backend) selection(id grid.Shard, query schema.RecordQuery) (selection record.Selection) {
	b.Host.PeekShard(id, func(s *shard.State) {
		if selection = s.Select(query.Event, query.Home, query.Transformer); query.Kind == "override" || query.Kind == string(schema.EntryAction) {
			selection.OverridesFrom = s.OverridesApart // a shard's only actions are releases, which are overrides
		}
	})
	if !query.NeededFrom.IsZero() {
		selection.First = max(selection.First, record.DayOf(protocol.InstantOf(query.NeededFrom)))
	}
	return selection
}

// Record implements api.Events. It reads this server's replicas.
func (b *Backend) Record(ctx context.Context, query schema.RecordQuery, yield func(schema.Entry) error) error {
	shards, err := read(ctx, b, func(s *control.State) ([]grid.Shard, error) { return recordHolders(s, query) })
	if err == nil && query.Home != "" {
		shards, err = b.everHolding(ctx, shards, query.Home)
	}
	if err == nil {
		err = b.syncEvent(ctx, query.Event, shards)
	}
	if err != nil {
		return err
	}
	if query.Home != "" {
		return b.homeRecord(ctx, shards, query, yield)
	}
	if err := yieldAll(b.actions(query, nil), yield); err != nil {
		return err
	}
	if err := b.imported(shards, query, yield); err != nil {
		return err
	}
	return b.shardRecords(shards, query, yield)
}

// RecordInOrder implements api.Events.
func (b *Backend) RecordInOrder(ctx context.Context, query schema.RecordQuery, yield func(schema.Entry) error) error {
	if query.Home != "" {
		return b.Record(ctx, query, yield)
	}
	shards, err := read(ctx, b, func(s *control.State) ([]grid.Shard, error) { return recordHolders(s, query) })
	if err == nil {
		err = b.syncEvent(ctx, query.Event, shards)
	}
	if err != nil {
		return err
	}
	others, takeImport := b.actions(query, nil), yield
	if query.Transformer != "" { // a whole fleet's would not fit in memory
		takeImport = func(entry schema.Entry) error {
			others = append(others, entry)
			return nil
		}
	}
	if err := b.imported(shards, query, takeImport); err != nil {
		return err
	}
	sources := make([]record.Source, len(shards))
	for i, id := range shards {
		sources[i] = record.Source{Selection: b.selection(id, query), Scan: b.Host.Record(id)}
	}
	return record.Merge(others, sources, yield)
}

// imported yields what imports have changed, if a query is for a transformer or for the whole record.
func (b *Backend) imported(shards []grid.Shard, query schema.RecordQuery, yield func(schema.Entry) error) error {
	var homes []string
	switch {
	case query.Transformer != "" && query.Event == 0:
		b.Host.PeekShard(shards[0], func(s *shard.State) {
			t, known := s.FindTransformer(query.Transformer)
			for i := range s.Homes {
				if known && slices.Contains(s.Homes[i].Transformers, t) {
					homes = append(homes, s.Homes[i].ID)
				}
			}
		})
	case query != schema.RecordQuery{Kind: schema.AllKinds}:
		return nil
	}
	var read func(record.Scanner, func(schema.Entry) error) error
	b.Host.PeekControl(func(s *control.State) { read = s.Imported(query.Transformer, homes) })
	return read(b.Host.Record(grid.Shard(host.ControlGroup)), yield)
}

// recordHolders returns the shards that may have entries for a query. A home that moves leaves entries behind, and takes its events along.
func recordHolders(s *control.State, query schema.RecordQuery) ([]grid.Shard, error) {
	if query.Transformer != "" {
		_, id, err := s.Directory.Transformer(query.Transformer)
		return []grid.Shard{id}, err
	}
	var err error
	if query.Event != 0 {
		_, err = s.EventShards(query.Event)
	}
	if query.Home != "" && err == nil {
		_, _, err = s.Directory.Home(query.Home)
	}
	if control.OnlyActions(query) {
		return nil, nil
	}
	return s.Directory.Shards(), err
}

// everHolding leaves those of some shards that a home has been in. Just after a call, catching up in all would take a second.
func (b *Backend) everHolding(ctx context.Context, shards []grid.Shard, home string) ([]grid.Shard, error) {
	err := errors.Join(b.each(shards, func(_ int, id grid.Shard) error { return b.Host.SyncEnrolment(ctx, id) })...)
	return slices.DeleteFunc(shards, func(id grid.Shard) (unknown bool) {
		b.Host.PeekShard(id, func(s *shard.State) { unknown = s.FindHome(home) == nil })
		return unknown
	}), err
}

func (b *Backend) shardRecords(shards []grid.Shard, query schema.RecordQuery, yield func(schema.Entry) error) error {
	for _, id := range shards {
		selection := b.selection(id, query)
		if err := selection.Read(b.Host.Record(id), yield); err != nil {
			return err
		}
	}
	return nil
}

// homeRecord merges a home's entries with what operators did to it and to its events, in order of time.
func (b *Backend) homeRecord(ctx context.Context, shards []grid.Shard, query schema.RecordQuery, yield func(schema.Entry) error) error {
	var entries []schema.Entry
	var served []protocol.EventID
	err := b.shardRecords(shards, query, func(entry schema.Entry) error {
		entries, served = append(entries, entry), append(served, entry.Events...)
		return nil
	})
	if err == nil {
		err = b.Host.Sync(ctx, host.ControlGroup) // the shards may have been ahead of it
	}
	if err != nil {
		return err
	}
	var changes []schema.Entry
	if changes, err = b.Host.HomeChanges(query.Home); err != nil {
		return err
	}
	entries = slices.Concat(b.actions(query, slices.Compact(served)), changes, entries)
	slices.SortStableFunc(entries, func(a, b schema.Entry) int { return a.At.Compare(b.At) })
	return yieldAll(entries, yield)
}
