package backend

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"

	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/internal/state/record"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

const usualWearDays, mostWearDays = 180, 3660

// Wear implements api.Protections.
func (b *Backend) Wear(ctx context.Context, query schema.WearQuery) (schema.WearReport, error) {
	span, err := b.wearSpan(query)
	if err != nil {
		return schema.WearReport{}, err
	}
	// It is widened to the periods in which wear is filed.
	span.From, span.Until = span.From/record.WearPeriod*record.WearPeriod, (span.Until+record.WearPeriod-1)/record.WearPeriod*record.WearPeriod
	reach, err := read(ctx, b, func(s *control.State) (control.Reach, error) {
		if err := s.Directory.CheckFeeder(query.Feeder); err != nil || query.Feeder == "" {
			reach, _ := s.Directory.Resolve(nil) // no name, so none is unknown
			return reach, err
		}
		return s.Directory.Resolve(schema.Scope{query.Feeder})
	})
	if err != nil {
		return schema.WearReport{}, err
	}
	worn, err := b.wearIn(ctx, span, reach.Shards, func(t *grid.Transformer) bool { return reach.Covers(t.Feeder) })
	if err != nil {
		return schema.WearReport{}, err
	}
	list := make([]schema.Wear, len(worn))
	for i, w := range worn {
		list[i] = schema.Wear{
			Transformer: w.of.ID, Feeder: w.of.Feeder, NameplateKW: w.of.Nameplate.KW(), LimitKW: w.of.Limit.KW(),
			ReadHours: float64(w.Read) / 60, OverHours: float64(w.Over) / 60, LossOfLifeHours: math.Round(float64(w.LifeSeconds)/36) / 100,
			PeakKW: w.Peak.KW(), PeakAt: w.PeakAt.Start().Time(), NeededKW: w.neededKW(),
		}
	}
	report := schema.WearReport{
		From: span.From.Start().Time(), Until: min(span.Until.Start(), b.Host.Clock.Now()).Time(), Transformers: reach.Transformers, Unread: max(0, reach.Transformers-len(list)),
	}
	for i := range list {
		if list[i].OverHours > 0 {
			report.Over++
		}
	}
	slices.SortFunc(list, func(x, y schema.Wear) int {
		return cmp.Or(cmp.Compare(y.LossOfLifeHours, x.LossOfLifeHours), cmp.Compare(y.OverHours, x.OverHours), cmp.Compare(x.Transformer, y.Transformer))
	})
	report.List = list[:min(len(list), cmp.Or(query.Limit, len(list)))]
	return report, nil
}

// wearSpan returns the minutes that a query asks about.
func (b *Backend) wearSpan(query schema.WearQuery) (span commitment.Span, err error) {
	now := b.Now()
	until := cmp.Or(query.Until, now)
	if until.After(now) {
		until = now
	}
	switch from := cmp.Or(query.From, until.AddDate(0, 0, -usualWearDays)); {
	case !from.Before(until):
		err = schema.Errorf(schema.Invalid, "the period must begin before it ends, and before now")
	case from.Before(now.AddDate(0, 0, -mostWearDays)):
		err = schema.Errorf(schema.Invalid, "the period begins over ten years ago; give a later start")
	default:
		span.From, span.Until = protocol.InstantOf(from).Minute(), protocol.InstantOf(until).Minute()
	}
	return span, err
}

// worn is a transformer's wear in a period.
type worn struct {
	record.Wear
	of grid.Transformer
}

func (w *worn) neededKW() float64 { return math.Ceil(10*w.Needed.KW()) / 10 }

// wearIn returns that of the wanted transformers whose meters were read.
func (b *Backend) wearIn(ctx context.Context, span commitment.Span, shards []grid.Shard, wanted func(*grid.Transformer) bool) ([]worn, error) {
	parts := make([][]worn, len(shards))
	err := errors.Join(b.each(shards, func(i int, id grid.Shard) (err error) {
		parts[i], err = b.wearOf(ctx, id, span, wanted)
		return err
	})...)
	return slices.Concat(parts...), err
}

// wearOf joins what a shard's owner has yet to file with this server's copy of its record. A quarter-hour counts if it begins in the span.
func (b *Backend) wearOf(ctx context.Context, id grid.Shard, span commitment.Span, wanted func(*grid.Transformer) bool) (list []worn, err error) {
	view, err := b.query(ctx, id, owner.Query{Wear: &span})
	if err == nil {
		err = b.syncShards(ctx, []grid.Shard{id})
	}
	if err != nil {
		return nil, err
	}
	var sums []record.Wear // by transformer
	add := func(w record.Wear) {
		sums = append(sums, make([]record.Wear, max(0, int(w.Transformer)+1-len(sums)))...)
		sums[w.Transformer].Add(w)
	}
	for _, w := range view.Wear.Wear {
		add(w)
	}
	within := func(w record.Wear) { add(w.Within(span.From, span.Until)) }
	if err := record.ReadWear(b.Host.Record(id), span.From, min(span.Until+record.WearPeriod-1, view.Wear.From), within); err != nil {
		return nil, err
	}
	b.Host.PeekShard(id, func(s *shard.State) {
		for i, w := range sums[:min(len(sums), len(s.Transformers))] {
			if t := &s.Transformers[i].Transformer; w.Read > 0 && wanted(t) {
				list = append(list, worn{w, *t})
			}
		}
	})
	return list, nil
}
