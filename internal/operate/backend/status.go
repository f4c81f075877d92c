package backend

import (
	"context"

	"northmere.example/rebound/internal/decide/owner"
)

// freshPatience is how long shards have to survey their transformers afresh for a status.
const freshPatience = glancePatience / 2

// statuses settles for the owners' last surveys, if other views keep any from making one in time. The figures give their age.
func (b *Backend) statuses(ctx context.Context, gather func(context.Context, owner.Query) ([]shardReply, error)) ([]shardReply, error) {
	soon, cancel := b.Host.WithTimeout(ctx, freshPatience)
	defer cancel()
	replies, err := gather(soon, owner.Query{Status: true})
	if err != nil && ctx.Err() == nil {
		replies, err = gather(ctx, owner.Query{Status: true, AsSurveyed: true})
	}
	if err != nil && ctx.Err() == nil { // some owner has yet to make one
		replies, err = gather(ctx, owner.Query{Status: true})
	}
	return replies, err
}
