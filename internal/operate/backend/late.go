package backend

import (
	"cmp"
	"context"
	"errors"
	"time"

	"northmere.example/rebound/internal/base/localtime"
	"northmere.example/rebound/internal/operate/api"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/schema"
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
	outcome, err := b.Host.Submit(ctx, command)
	if refusal, ok := errors.AsType[*schema.Error](err); ok {
		reworded := *refusal
		if reworded.Message = localtime.Reword(refusal.Message, b.zone()); reworded.Message != refusal.Message {
			err = &reworded
		}
	}
	return outcome, err
}

// zone returns the cluster's, or UTC if none has been set.
func (b *Backend) zone() *time.Location {
	var name string
	b.Host.PeekControl(func(s *control.State) { name = s.Settings().TimeZone })
	if zone, err := localtime.Zone(name); err == nil {
		return zone
	}
	return time.UTC
}
