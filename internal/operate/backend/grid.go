package backend

import (
	"cmp"
	"context"
	"encoding/json"
	"slices"

	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/decide/views"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// Transformers implements api.Grid.
func (b *Backend) Transformers(ctx context.Context, query schema.TransformerQuery) ([]schema.Transformer, error) {
	var scope schema.Scope
	if query.Feeder != "" {
		scope = schema.Scope{query.Feeder}
	}
	reach, err := read(ctx, b, func(s *control.State) (control.Reach, error) {
		if err := s.Directory.CheckFeeder(query.Feeder); err != nil {
			return control.Reach{}, err
		}
		return s.Directory.Resolve(scope)
	})
	if err == nil && query.Event != 0 {
		_, _, err = b.event(ctx, query.Event)
	}
	if err != nil {
		return nil, err
	}
	replies, err := b.gatherAll(ctx, reach.Shards, owner.Request{Query: &owner.Query{Transformers: &query}})
	if err != nil {
		return nil, err
	}
	var worst []schema.Transformer
	for _, r := range replies {
		for _, t := range r.View.Transformers {
			t.Shard = int(r.shard)
			worst = append(worst, t)
		}
	}
	slices.SortStableFunc(worst, func(a, b schema.Transformer) int { return cmp.Compare(b.Stress(), a.Stress()) })
	worst = worst[:min(len(worst), cmp.Or(query.Limit, len(worst)))]
	b.Host.PeekControl(func(s *control.State) {
		for i := range worst {
			s.DescribeTransformer(&worst[i])
		}
	})
	return worst, nil
}

// Ledger implements api.Grid.
func (b *Backend) Ledger(ctx context.Context, transformer string, span schema.Span) (schema.Ledger, error) {
	id, err := shardOf(ctx, b, (*control.Directory).Transformer, transformer)
	if err != nil {
		return schema.Ledger{}, err
	}
	view, err := b.query(ctx, id, owner.Query{Ledger: &views.LedgerQuery{Transformer: transformer, Span: span}})
	if err != nil {
		return schema.Ledger{}, err
	}
	if err := b.syncShards(ctx, []grid.Shard{id}); err != nil {
		return schema.Ledger{}, err
	}
	ledger, err := view.Ledger.Join(b.Host.Record(id))
	ledger.Transformer.Shard = int(id)
	b.Host.PeekControl(func(s *control.State) {
		s.DescribeTransformer(&ledger.Transformer)
		for _, e := range s.ScopedEvents(b.Host.Clock.Now()) {
			ahead := e.Phase != schema.Ended && ledger.Until.After(ledger.AsOf)
			if e.Covers(transformer, ledger.Transformer.Feeder) && (ahead || len(e.Promises) > 0 && e.End.After(ledger.From) && e.Call.Start.Before(ledger.Until)) {
				ledger.Events = append(ledger.Events, e.Event)
			}
		}
	})
	return ledger, err
}

// Derate implements api.Grid.
func (b *Backend) Derate(ctx context.Context, by, transformer string, derate schema.Derate) error {
	change := &control.Derate{Transformer: transformer, Limit: protocol.WattsOf(derate.LimitKW), PctOfBefore: derate.PctOfBefore, Confirm: derate.Confirm}
	return b.order(ctx, by, derate.RequestID, change)
}

// Heating implements api.Grid.
func (b *Backend) Heating(ctx context.Context, transformer string, yield func(schema.Heating) error) error {
	reach, err := b.reach(ctx, nil)
	if err == nil && transformer != "" {
		reach.Shards = make([]grid.Shard, 1)
		reach.Shards[0], err = shardOf(ctx, b, (*control.Directory).Transformer, transformer)
	}
	if err != nil {
		return err
	}
	replies, err := b.gatherAll(ctx, reach.Shards, owner.Request{Query: &owner.Query{Heating: &transformer}})
	for i := 0; err == nil && i < len(replies); i++ {
		err = yieldAll(replies[i].View.Heating, yield)
	}
	return err
}

// Home implements api.Grid.
func (b *Backend) Home(ctx context.Context, home string) (found schema.Home, err error) {
	err = b.atHolder(ctx, home, func(holder grid.Shard) error {
		view, err := b.query(ctx, holder, owner.Query{Home: home})
		if err == nil {
			found = *view.Home
			found.Outstanding.Shards = len(b.behind([]grid.Shard{holder}))
			b.Host.PeekControl(func(s *control.State) { s.DescribeHome(&found, b.Host.Clock.Now()) })
			b.describeHoldouts(&found, holder)
			err = b.describeSeason(ctx, &found, holder)
		}
		return err
	})
	return found, err
}

// Release implements api.Grid.
func (b *Backend) Release(ctx context.Context, by, home string, release schema.Release) (result schema.ReleaseResult, err error) {
	if result.ProtectedBy, err = read(ctx, b, surely(func(s *control.State) []int { return s.ProtectedBy(home, b.Host.Clock.Now().Minute()) })); err != nil {
		return result, err
	}
	command := control.Command{By: by, RequestID: release.RequestID, Change: &control.FreeHome{Home: home, Reason: release.Reason, Force: release.Force}}
	first, _ := json.Marshal(result.ProtectedBy) // a repeat gets these, whatever has been ordered since
	command.Answer = string(first)
	outcome, err := b.dispatch(ctx, command)
	if result.Released = err == nil; err != nil && schema.CodeOf(err) != shard.NoPlan {
		return schema.ReleaseResult{}, err
	}
	if outcome.Answer == "" {
		return result, nil
	}
	err = json.Unmarshal([]byte(outcome.Answer), &result.ProtectedBy)
	return result, err
}

// MoveHome implements api.Grid.
func (b *Backend) MoveHome(ctx context.Context, by, home string, move schema.Move) error {
	return b.order(ctx, by, "", &control.MoveHome{Home: home, Transformer: move.Transformer})
}

// UnenrolHome implements api.Grid.
func (b *Backend) UnenrolHome(ctx context.Context, by, home string) error {
	return b.order(ctx, by, "", &control.Unenrol{Home: home})
}

// OptOut implements api.Grid. The span widens to whole minutes, and with no start it starts now.
func (b *Backend) OptOut(ctx context.Context, by, home string, optOut schema.OptOut) error {
	change := &control.OptOut{Home: home}
	if !optOut.From.IsZero() || !optOut.Until.IsZero() {
		from := cmp.Or(optOut.From, b.Now())
		if !optOut.Until.After(from) {
			return schema.Errorf(schema.Invalid, "an opt-out needs an end that is after its start")
		}
		change.From, change.Until = protocol.InstantOf(from).Minute(), protocol.InstantOf(optOut.Until).Add(protocol.OneMinute-1).Minute()
	}
	return b.order(ctx, by, "", change)
}

// CheckFeeder implements api.Grid.
func (b *Backend) CheckFeeder(name string) (err error) {
	b.Host.PeekControl(func(s *control.State) { err = s.Directory.CheckFeeder(name) })
	return err
}
