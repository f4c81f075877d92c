package backend

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/decide/settle"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// Settlement implements api.Events. It holds one shard's homes in memory at a time, and those that have moved until the end.
func (b *Backend) Settlement(ctx context.Context, id protocol.EventID, yield func(schema.Settlement) error) error {
	return b.settlement(ctx, id, false, yield)
}

// settlement leaves out the holdout's rows while those are secret, unless it is to have all.
func (b *Backend) settlement(ctx context.Context, id protocol.EventID, all bool, yield func(schema.Settlement) error) error {
	_, shards, err := b.event(ctx, id)
	if err != nil {
		return err
	}
	scaling, err := b.scalingOf(ctx, id, shards)
	if err != nil {
		return err
	}
	scaling.secret = scaling.secret && !all
	var moved []settle.Part
	complete := b.completer(b.rulings(id), &scaling)
	for _, holder := range shards {
		view, book, err := b.figures(ctx, holder, id, owner.Query{Settlement: id})
		if err != nil {
			return err
		}
		if book != nil {
			view.Settlement, view.Moved = book.Settlements(id, nil)
		}
		if err := yieldAll(complete(view.Settlement), yield); err != nil {
			return err
		}
		moved = append(moved, view.Moved...)
	}
	return yieldAll(complete(settle.Join(moved)), yield)
}

// completer returns what gives rows all that only the control group knows: their present feeders, operators' rulings, and the holdout's scaling.
func (b *Backend) completer(rulings control.Rulings, s *scaling) func([]schema.Settlement) []schema.Settlement {
	leftOut := s.leftOut(rulings)
	return func(rows []schema.Settlement) []schema.Settlement {
		rows = slices.DeleteFunc(rows, func(row schema.Settlement) bool { return s.secret && row.RestsOn == schema.RestsOnStratumMean })
		for i := range rows {
			if paid, found := leftOut[rows[i].Home]; found && rows[i].RestsOn == schema.RestsOnStratumMean {
				rows[i] = paid
			} else {
				settle.Scale(&rows[i], s.by)
				release(&rows[i], rulings)
			}
			rows[i].Final = rows[i].Final && !s.provisional
		}
		b.Host.PeekControl(func(s *control.State) {
			for i := range rows {
				rows[i].Feeder = cmp.Or(rows[i].Feeder, feederOf(s, rows[i].Transformer))
			}
		})
		return rows
	}
}

func feederOf(s *control.State, transformer string) string {
	t, _, _ := s.Directory.Transformer(transformer) // one that is unknown has no feeder
	return t.Feeder
}

// SettlementTotal implements api.Events. A total that left a shard out would be taken for the whole, so all must answer.
func (b *Backend) SettlementTotal(ctx context.Context, id protocol.EventID) (schema.SettlementTotal, error) {
	total := schema.SettlementTotal{Event: id, AsOf: b.Now(), Feeders: []schema.FeederSettlement{}}
	_, shards, err := b.event(ctx, id)
	if err != nil {
		return total, err
	}
	scaling, err := b.scalingOf(ctx, id, shards)
	if err != nil {
		return total, err
	}
	parts, err := b.settledParts(ctx, id, shards, scaling.by)
	if err != nil {
		return total, err
	}
	feeders := map[string]schema.SettledSum{}
	var moved []settle.Part
	var single []schema.Settlement
	rulings := b.rulings(id)
	for _, part := range parts {
		if moved, single = append(moved, part.Moved...), append(single, settle.Settlements(part.Held)...); part.Reduction != nil {
			total.CutKWh += ruled(*part.Reduction, rulings).CutKWh
		}
		for feeder, sum := range part.Feeders {
			feeders[feeder] = feeders[feeder].Plus(sum)
		}
		b.Host.PeekControl(func(s *control.State) {
			for _, transformer := range slices.Sorted(maps.Keys(part.Transformers)) {
				feeder := feederOf(s, transformer)
				feeders[feeder] = feeders[feeder].Plus(part.Transformers[transformer])
			}
		})
	}
	for _, row := range b.completer(rulings, &scaling)(append(single, settle.Join(moved)...)) {
		if row.RestsOn == schema.RestsOnStratumMean {
			total.Holdouts, total.HoldoutKWh = total.Holdouts+1, total.HoldoutKWh+row.Sum().SettledKWh
		}
		feeders[row.Feeder] = feeders[row.Feeder].Plus(row.Sum())
		(*heldRows)(&total.Held).add(&row)
	}
	for i := range rulings {
		total.Rulings = append(total.Rulings, rulings[i].Describe())
	}
	for _, name := range slices.Sorted(maps.Keys(feeders)) {
		sum := feeders[name]
		if scaling.provisional {
			sum.Provisional = sum.Homes
		}
		total.Feeders = append(total.Feeders, schema.FeederSettlement{Feeder: name, SettledSum: sum})
		total.SettledSum = total.Plus(sum)
	}
	if report := scaling.report; scaling.compares {
		if report == nil || len(rulings) > 0 {
			ruled, err := b.Reduction(ctx, id, schema.ReductionQuery{})
			if report = &ruled; err != nil {
				return total, err
			}
		}
		if report.Holdout != nil {
			total.CutKWh, total.ScaledBy = report.CutKWh, scaling.by
		}
	}
	total.UnsettledKWh = total.CutKWh - (total.SettledKWh - total.HoldoutKWh)
	return total, nil
}
