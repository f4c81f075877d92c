package backend

import "context"

// Receive implements api.Operations.
func (b *Backend) Receive(ctx context.Context) context.Context { return ctx }
