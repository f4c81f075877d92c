package backend

import (
	"cmp"
	"context"
	"crypto/sha256"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/decide/planner"
	"northmere.example/rebound/internal/model/protection"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/schema"
)

// Protect implements api.Protections. It answers once every shard has the order.
func (b *Backend) Protect(ctx context.Context, by string, order schema.Protect) (schema.Protection, error) {
	command := control.ProtectCommand(by, order)
	if order.LimitKW != 0 {
		// A repeat may be divided differently, and is still the same request.
		asked := sha256.Sum256(wire.Append(nil, control.ProtectOf(order)))
		shared, err := b.shareLimit(ctx, order)
		if err != nil {
			return schema.Protection{}, err
		}
		command.Change, command.Digest = shared, asked[:]
	}
	outcome, err := b.dispatch(ctx, *command)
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
	return read(ctx, b, surely(func(s *control.State) []schema.Protection { return s.Protections(b.Host.Clock.Now()) }))
}

// Overloads implements api.Protections.
func (b *Backend) Overloads(ctx context.Context, request schema.OverloadRequest) (schema.Overloads, error) {
	const usualLimit = 100
	change, err := b.shareLimit(ctx, schema.Protect{Scope: request.Scope, Start: request.Start, DurationMin: request.DurationMin, LimitKW: request.LimitKW})
	if err != nil {
		return schema.Overloads{}, err
	}
	return b.foresee(ctx, change, cmp.Or(request.Limit, usualLimit))
}

// foresee previews an order, and lists so many transformers.
func (b *Backend) foresee(ctx context.Context, change *control.Protect, listed int) (schema.Overloads, error) {
	done, err := b.Host.AdmitPreview()
	if err != nil {
		return schema.Overloads{}, err
	}
	defer done()
	now, query := b.Host.Clock.Now(), &owner.OverloadQuery{Limit: listed}
	reach, err := read(ctx, b, func(s *control.State) (reach control.Reach, err error) {
		query.Order, reach, err = s.ProtectionFor(change, now)
		return reach, err
	})
	if err != nil {
		return schema.Overloads{}, err
	}
	replies, missing, err := b.gather(ctx, reach.Shards, owner.Request{Query: &owner.Query{Overloads: query}})
	if err != nil {
		return schema.Overloads{}, err
	}
	parts := make([]schema.Overloads, len(replies))
	for i := range replies {
		parts[i] = *replies[i].View.Overloads
	}
	sum := owner.SumOverloads(parts, query.Limit)
	sum.AsOf, sum.Until, sum.MissingShards = now.Time(), (now.Minute() + planner.Foresight).Start().Time(), missing
	return *sum, nil
}
