package backend

import (
	"cmp"
	"context"
	"slices"

	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/decide/planner"
	"northmere.example/rebound/internal/model/budget"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/model/protection"
	"northmere.example/rebound/internal/operate/callers"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/schema"
)

// Protect implements api.Protections. It answers once every shard has the order.
func (b *Backend) Protect(ctx context.Context, by string, order schema.Protect) (schema.Protection, error) {
	outcome, err := b.dispatch(ctx, *control.ProtectCommand(by, order))
	if err != nil {
		return schema.Protection{}, err
	}
	return read(ctx, b, func(s *control.State) (schema.Protection, error) { return s.ProtectionAsGiven(outcome.Protection) })
}

// EndProtection implements api.Protections.
func (b *Backend) EndProtection(ctx context.Context, by string, id int) (schema.Protection, error) {
	if err := b.order(ctx, by, "", &control.EndProtection{ID: protection.ID(id)}); err != nil {
		return schema.Protection{}, err
	}
	return b.Protection(ctx, id)
}

// Protection implements api.Protections.
func (b *Backend) Protection(ctx context.Context, id int) (schema.Protection, error) {
	return read(ctx, b, func(s *control.State) (schema.Protection, error) {
		return s.Protection(protection.ID(id), b.Host.Clock.Now())
	})
}

// Protections implements api.Protections.
func (b *Backend) Protections(ctx context.Context) ([]schema.Protection, error) {
	const stepBytes = 160 // its value, and its text in a buffer that doubles
	return read(ctx, b, func(s *control.State) ([]schema.Protection, error) {
		if err := callers.Reserve(ctx, stepBytes*callers.Bytes(s.ProtectionSteps())); err != nil {
			return nil, err
		}
		return s.Protections(b.Host.Clock.Now()), nil
	})
}

// Overloads implements api.Protections.
func (b *Backend) Overloads(ctx context.Context, request schema.OverloadRequest) (schema.Overloads, error) {
	const usualLimit = 100
	change := control.ProtectOf(schema.Protect{Scope: request.Scope, Start: request.Start, DurationMin: request.DurationMin, LimitKW: request.LimitKW, Replaces: request.Replaces})
	kept := request.AtOnce && change.Start == 0 && change.Minutes == 0 && change.Limit == 0
	return b.foresee(ctx, change, &owner.OverloadQuery{Limit: cmp.Or(request.Limit, usualLimit), Kept: kept})
}

// foresee previews an order. It fills in the rest of the query.
func (b *Backend) foresee(ctx context.Context, change *control.Protect, query *owner.OverloadQuery) (schema.Overloads, error) {
	now := b.Host.Clock.Now()
	var budgets []budget.Budget
	var proposed budget.Budget
	var stricter []schema.Protection
	var atStake []schema.CutAtStake
	reach, err := read(ctx, b, func(s *control.State) (reach control.Reach, err error) {
		if query.Order, reach, err = s.ProtectionFor(change, now); err == nil && change.Limit != 0 {
			proposed, stricter = s.BudgetOf(&query.Order), s.StricterThan(&query.Order, change.Replaces, now)
			atStake = s.AtStakeUnder(&query.Order, change.Replaces, now)
		}
		budgets = s.Budgets()
		return reach, err
	})
	if err != nil {
		return schema.Overloads{}, err
	}
	if query.Kept = query.Kept && len(query.Order.Scope.Transformers) == 0; !query.Kept {
		done, err := b.Host.AdmitPreview()
		if err != nil {
			return schema.Overloads{}, err
		}
		defer done()
	}
	if proposed, err = b.divided(ctx, proposed, &query.Order, reach.Shards, now.Minute()); err != nil {
		return schema.Overloads{}, err
	}
	replies, missing, err := b.gatherEach(ctx, reach.Shards, func(id grid.Shard) owner.Request {
		own := *query
		own.Budget = proposed.For(id)
		return owner.Request{Query: &owner.Query{Overloads: &own}}
	})
	if err != nil {
		return schema.Overloads{}, err
	}
	parts := make([]schema.Overloads, len(replies))
	for i := range replies {
		parts[i] = *replies[i].View.Overloads
	}
	sum := owner.SumOverloads(parts, query.Limit)
	sum.AsOf, sum.MissingShards, sum.Stricter, sum.AtStake = cmp.Or(sum.AsOf, now.Time()), missing, stricter, atStake
	sum.Until = (minuteOf(sum.AsOf) + planner.Foresight).Start().Time()
	addLimits(sum, append(slices.Clip(budgets), proposed), replies, now.Minute())
	return *sum, nil
}
