package backend

import (
	"context"
	"time"

	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/protocol"
)

// EndOptOut implements api.Corrections.
func (b *Backend) EndOptOut(ctx context.Context, by, home string, at time.Time) error {
	change := &control.OptOut{Home: home}
	if !at.IsZero() {
		change.EndAt = protocol.InstantOf(at).Minute()
	}
	return b.order(ctx, by, "", change)
}

// SetMedical implements api.Corrections.
func (b *Backend) SetMedical(ctx context.Context, by, home string, medical bool) error {
	return b.order(ctx, by, "", &control.SetMedical{Home: home, Medical: medical})
}

// EnrolHome implements api.Corrections.
func (b *Backend) EnrolHome(ctx context.Context, by, home string) error {
	return b.order(ctx, by, "", &control.Reenrol{Home: home})
}

// UseImportedTransformer implements api.Corrections.
func (b *Backend) UseImportedTransformer(ctx context.Context, by, home string) error {
	return b.order(ctx, by, "", &control.MoveHome{Home: home})
}

// UseImportedLimit implements api.Corrections.
func (b *Backend) UseImportedLimit(ctx context.Context, by, transformer string) error {
	return b.order(ctx, by, "", &control.Derate{Transformer: transformer, Imported: true})
}
