package backend

import (
	"cmp"
	"context"

	"northmere.example/rebound/internal/operate/api"
	"northmere.example/rebound/internal/state/control"
)

// Receive implements api.Operations.
func (b *Backend) Receive(ctx context.Context) context.Context { return b.Host.Receive(ctx) }

// submit commits a command, with the id, the expected version and the authority of the request that it carries out.
func (b *Backend) submit(ctx context.Context, command control.Command) (control.Outcome, error) {
	switch command.Change.(type) {
	case *control.Stage, *control.Note, *control.InviteNode, *control.RevokeNode, *control.PutDocument:
		// These are steps, and one request may take several.
	default:
		arrival := api.ArrivalOf(ctx)
		command.RequestID, command.Expected = cmp.Or(command.RequestID, arrival.RequestID), arrival.ExpectedVersion
	}
	command.Authority = b.authority(ctx)
	return b.Host.Submit(ctx, command)
}
