package backend

import (
	"context"

	"northmere.example/rebound/internal/decide/coordinator"
	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/operate/api"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// retarget moves the ask of a running cut, or says what that would give. A raise waits while the sections plan it.
func (b *Backend) retarget(ctx context.Context, by string, id protocol.EventID, change schema.ChangeRequest) (schema.ChangeResult, error) {
	command := control.RetargetCommand(by, id, change)
	if change.DryRun {
		if err := b.answerTarget(ctx, command); err != nil {
			return schema.ChangeResult{}, err
		}
		return peek(b, func(s *control.State) (schema.ChangeResult, error) { return s.TargetResult(command) })
	}
	outcome, err := b.dispatch(ctx, *command)
	if err != nil {
		return schema.ChangeResult{}, err
	}
	return read(ctx, b, func(s *control.State) (schema.ChangeResult, error) {
		return s.ChangeResult(outcome, b.Host.Clock.Now())
	})
}

// checkTarget has a Retarget carry its answer, unless it is a repeat. It is then made only if no event has changed since.
func (b *Backend) checkTarget(ctx context.Context, command *control.Command) error {
	if _, answered, err := b.answered(ctx, *command); answered || err != nil {
		return err
	}
	trial := *command
	if err := b.answerTarget(ctx, &trial); err != nil {
		return err
	}
	command.Change, command.Checked = trial.Change, trial.Checked
	if r := trial.Change.(*control.Retarget); r.OrFails && r.Answer.Decision == schema.Refused {
		return schema.Errorf(schema.Conflict, "the change was refused: %s", r.Answer.Reason)
	}
	return nil
}

// answerTarget asks the sections what they can give, and puts the answer into a copy of the command's Retarget.
func (b *Backend) answerTarget(ctx context.Context, command *control.Command) error {
	retarget := *command.Change.(*control.Retarget)
	var move control.Move
	consider := func(s *control.State) (_ []grid.Shard, err error) {
		command.At, command.Expected = b.Host.Clock.Now(), api.ArrivalOf(ctx).ExpectedVersion
		if move, err = s.ConsiderTarget(command); err != nil {
			return nil, err
		}
		return s.EventShards(retarget.Event)
	}
	shards, err := read(ctx, b, consider)
	if err != nil {
		return err
	}
	schedule, err := b.settledSchedule(ctx, retarget.Event, shards)
	if err == nil {
		_, err = peek(b, consider) // as it stands after that wait
	}
	if err != nil {
		return err
	}
	replies, err := b.gatherAll(ctx, shards, owner.Request{Query: coordinator.AskRests(&retarget, &move)})
	if err != nil {
		return err
	}
	var sections []owner.SectionRest
	for _, reply := range replies {
		sections = append(sections, reply.View.Rests...)
	}
	retarget.Answer, retarget.Parts = coordinator.Divide(&move, sections)
	retarget.Idle = retarget.Answer.Decision == schema.Refused
	command.Change, command.Checked = &retarget, schedule.Mark
	return nil
}
