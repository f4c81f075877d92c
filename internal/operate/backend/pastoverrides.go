package backend

import (
	"context"

	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/schema"
)

// PastOverrides implements api.Fleet.
func (b *Backend) PastOverrides(ctx context.Context) (schema.PastOverrides, error) {
	return read(ctx, b, surely((*control.State).PastOverrides))
}

// SetPastOverrides implements api.Fleet.
func (b *Backend) SetPastOverrides(ctx context.Context, by string, past schema.PastOverrides) error {
	return b.order(ctx, by, "", &control.SetPastOverrides{PastOverrides: shard.PastOverrides{Count: past.Overrides, HomeHours: past.HomeHours}})
}
