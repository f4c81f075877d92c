package backend

import (
	"cmp"
	"context"
	"errors"
	"time"

	"northmere.example/rebound/internal/base/localtime"
	"northmere.example/rebound/internal/cluster/host"
	"northmere.example/rebound/internal/operate/api"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/schema"
)

// Receive implements api.Operations.
func (b *Backend) Receive(ctx context.Context) context.Context {
	return b.Host.Receive(ctx, api.ArrivalOf(ctx).Age)
}

// ofRequest returns a command with the id, the expected version and the authority of the request that it carries out.
func (b *Backend) ofRequest(ctx context.Context, command control.Command) control.Command {
	arrival := api.ArrivalOf(ctx)
	command.Authority = b.authority(ctx)
	switch command.Change.(type) {
	case *control.Stage, *control.HurryImport, *control.InviteNode, *control.RetireNode, *control.RevokeNode, *control.KeepPassword:
		return command // these are steps, and one request may take several
	case *control.Note:
		if arrival.Step == "" {
			return command
		}
	}
	command.RequestID, command.Expected = cmp.Or(command.RequestID, arrival.RequestID), arrival.ExpectedVersion
	if command.Chosen = arrival.OwnIDs && command.By != "" && command.RequestID != ""; command.Chosen {
		if command.Step = arrival.Step; arrival.Digest != nil {
			command.Digest = arrival.Digest
		}
	}
	return command
}

// answered is control.State.Answered, with every acknowledged request known.
func (b *Backend) answered(ctx context.Context, command control.Command) (outcome control.Outcome, answered bool, err error) {
	command = b.ofRequest(ctx, command)
	if err = b.Host.Sync(ctx, host.ControlGroup); err == nil {
		b.Host.PeekControl(func(s *control.State) { outcome, answered, err = s.Answered(&command) })
	}
	return outcome, answered, b.inLocalTime(err)
}

// refuse has a refusal that this server has worked out remembered, so that a copy of the request cannot pass later.
// If a copy has passed already, it returns nil.
func (b *Backend) refuse(ctx context.Context, command control.Command, why error) error {
	if !control.Lasting(why) || !b.ofRequest(ctx, command).Chosen {
		return why
	}
	command.Refusal, _ = errors.AsType[*schema.Error](why)
	_, err := b.submit(ctx, command)
	return err
}

// noteAct records an admin's request before it is carried out, and refuses it if it is late for any of its subjects.
// It returns false for a repeat of which a subject has been changed since, and which must do nothing more.
func (b *Backend) noteAct(ctx context.Context, by, detail string, subjects []string) (stands bool, err error) {
	if len(subjects) > 0 {
		ctx = api.AsStep(ctx, detail, nil)
	}
	outcome, err := b.submit(ctx, control.Command{By: by, Change: &control.Note{Detail: detail, Subjects: subjects}})
	if err != nil || outcome.Index == 0 {
		return err == nil, err
	}
	return read(ctx, b, surely(func(s *control.State) bool { return !s.Superseded(outcome.Index, subjects...) }))
}

// submit commits a command on behalf of the request that it carries out.
func (b *Backend) submit(ctx context.Context, command control.Command) (control.Outcome, error) {
	command = b.ofRequest(ctx, command)
	for {
		attempt := command
		if err := b.check(ctx, &attempt); control.Lasting(err) {
			attempt.Refusal, _ = errors.AsType[*schema.Error](err) // a repeat still gets its first answer
		} else if err != nil {
			return control.Outcome{}, err
		}
		outcome, err := b.Host.Submit(ctx, attempt)
		if refusal, ok := errors.AsType[*schema.Error](err); !ok || refusal.Message != control.CheckAgain {
			return outcome, b.inLocalTime(err)
		}
	}
}

// inLocalTime words the times in a refusal in the cluster's zone.
func (b *Backend) inLocalTime(err error) error {
	if refusal, ok := errors.AsType[*schema.Error](err); ok {
		reworded := *refusal
		if reworded.Message = localtime.Reword(refusal.Message, b.zone()); reworded.Message != refusal.Message {
			return &reworded
		}
	}
	return err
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
