package backend

import (
	"context"
	"errors"
	"slices"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/decide/settle"
	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// scaling is what an event's holdout does to its rows.
type scaling struct {
	// compares means that the event may have a holdout.
	compares bool
	// by makes the credits add up to the report, which is given unless by was stored.
	by     float64
	report *schema.Reduction
	// byStrata means that the homes which were left out are paid from strata. Before level 8 each shard gave them their means.
	byStrata bool
	strata   settle.Strata
	// apart has the rows that are held or were left out, as the shards have them.
	apart []settle.Row
	// provisional means that some section's figures may yet change, and with them every row.
	provisional bool
	// secret means that the homes which were left out may not be named yet.
	secret bool
}

// scalingOf stores an event's scaling as soon as that can change no more, and from then on gives what was stored.
func (b *Backend) scalingOf(ctx context.Context, id protocol.EventID, shards []grid.Shard) (scaling, error) {
	s := scaling{by: 1, secret: b.holdoutSecret(id)}
	if b.Host.PeekControl(func(c *control.State) { s.compares = c.MayHaveHoldout(id) }); !s.compares {
		return s, nil
	}
	if err := b.syncEvent(ctx, id, shards); err != nil {
		return s, err
	}
	s.provisional = !b.concluded(id, shards) // before the figures are read
	parts, err := b.settledParts(ctx, id, shards, 1)
	if err != nil {
		return s, err
	}
	credits := s.add(parts)
	if b.storedScale(id) == nil || s.provisional {
		if err := b.fit(ctx, id, &s, credits); err != nil || s.provisional {
			return s, err
		}
		if b.Host.Level().Has(wire.Format8) {
			if _, err := b.Host.Submit(ctx, control.Command{Change: s.toStore(id)}); err != nil && ctx.Err() != nil {
				return s, err
			}
		}
	}
	if stored := b.storedScale(id); stored != nil {
		s.take(stored)
	} else {
		s.provisional = s.byStrata // older rows were final without it
	}
	return s, nil
}

// add takes every shard's unscaled rows, and returns their credits.
func (s *scaling) add(parts []*owner.Settled) (credits settle.Credits) {
	var moved []settle.Part
	for _, part := range parts {
		credits.Gained, credits.Lost, moved = credits.Gained+part.Gained, credits.Lost+part.Lost, append(moved, part.Moved...)
		credits.HeldForFuel += part.HeldForFuel
		s.byStrata, s.apart = s.byStrata || part.Stored, append(s.apart, part.Held...)
		for _, sum := range part.Strata {
			s.strata.Add(sum)
		}
	}
	for _, row := range settle.JoinRows(moved) {
		credits.Add(&row.Settlement)
		if s.strata.AddRow(&row); row.Apart() {
			s.apart = append(s.apart, row)
		}
	}
	if s.byStrata {
		credits.Gained -= credits.HeldForFuel
	}
	return credits
}

// fit finds the factor. It goes by the report as it is before any ruling, since a ruling is paid on top.
func (b *Backend) fit(ctx context.Context, id protocol.EventID, s *scaling, credits settle.Credits) error {
	// Final rows from before level 8 have been scaled to the rulings so far, and Rule takes no more until that factor is stored.
	report, err := b.reduction(ctx, id, schema.ReductionQuery{}, !s.byStrata)
	if s.report, s.provisional = &report, s.provisional || report.MissingShards > 0; report.Holdout != nil {
		s.by = credits.ScaleTo(report.CutKWh)
	}
	return err
}

func (b *Backend) storedScale(id protocol.EventID) (stored *control.Scale) {
	b.Host.PeekControl(func(s *control.State) { stored = s.Scale(id) })
	return stored
}

func (s *scaling) toStore(id protocol.EventID) *control.Scale {
	stored := &control.Scale{Event: id, By: s.by}
	for _, sum := range s.strata {
		stored.Strata = append(stored.Strata, control.Stratum{Section: sum.Section, Equipment: sum.Equipment, Homes: sum.Homes, KWh: sum.KWh})
	}
	return stored
}

func (s *scaling) take(stored *control.Scale) {
	s.by, s.strata = stored.By, nil
	for _, sum := range stored.Strata {
		s.strata.Add(settle.StratumSum{Stratum: settle.Stratum{Section: sum.Section, Equipment: sum.Equipment}, Homes: sum.Homes, KWh: sum.KWh})
	}
}

// leftOut returns the rows of the homes that were left out, as some rulings leave them. It returns none unless they are paid from strata.
func (s *scaling) leftOut(rulings control.Rulings) map[string]schema.Settlement {
	if !s.byStrata {
		return nil
	}
	means, rows := s.strata.Means(s.by), map[string]schema.Settlement{}
	for _, held := range s.apart {
		ruled := held.Settlement
		release(&ruled, rulings)
		means.AddHeld(&held, &ruled)
	}
	for _, row := range s.apart {
		if row.RestsOn == schema.RestsOnStratumMean {
			rows[row.Home] = means.Pay(&row)
		}
	}
	return rows
}

// storeScales stores the scaling of each event that is ready for it, whether or not anyone reads its rows.
func (b *Backend) storeScales(ctx context.Context) (err error) {
	if !b.Host.Level().Has(wire.Format8) {
		return nil
	}
	now := b.Host.Clock.Now().Minute()
	ids, _ := peek(b, surely(func(s *control.State) []protocol.EventID { return s.Unscaled(now - commitment.Rebound) }))
	for _, id := range ids {
		if shards, gone := peek(b, func(s *control.State) ([]grid.Shard, error) { return s.EventShards(id) }); gone == nil && b.concluded(id, shards) {
			_, failure := b.scalingOf(ctx, id, shards)
			err = errors.Join(err, failure)
		}
	}
	return err
}

// concluded reports whether an event has final figures, and has no others.
func (b *Backend) concluded(id protocol.EventID, shards []grid.Shard) bool {
	return b.allSettled(id) && slices.ContainsFunc(shards, func(holder grid.Shard) bool { return b.archived(holder, id) })
}

// settledParts returns every shard's rows added up, each scaled by a factor.
func (b *Backend) settledParts(ctx context.Context, id protocol.EventID, shards []grid.Shard, by float64) (parts []*owner.Settled, _ error) {
	replies, missing, err := b.gatherFigures(ctx, id, shards, owner.Query{Settled: id, Scale: by})
	if err != nil {
		return nil, err
	}
	if missing > 0 {
		return nil, errMissing(missing)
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
