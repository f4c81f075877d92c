package backend

import (
	"context"
	"fmt"

	"northmere.example/rebound/internal/decide/coordinator"
	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/operate/api"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// retarget moves the ask of a running cut, or says what that would give. A raise waits while the sections plan it.
func (b *Backend) retarget(ctx context.Context, by string, id protocol.EventID, change schema.ChangeRequest) (schema.ChangeResult, error) {
	command := control.RetargetCommand(by, id, change)
	if change.DryRun {
		narrowing, err := b.answerTarget(ctx, command)
		if err != nil {
			return schema.ChangeResult{}, err
		}
		result, err := peek(b, func(s *control.State) (schema.ChangeResult, error) { return s.TargetResult(command) })
		result.Narrowing = narrowing
		return result, err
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
	if _, err := b.answerTarget(ctx, &trial); err != nil {
		return err
	}
	command.Change, command.Checked = trial.Change, trial.Checked
	if r := trial.Change.(*control.Retarget); r.OrFails && r.Answer.Decision == schema.Refused {
		return schema.Errorf(schema.Conflict, "the change was refused: %s", r.Answer.Reason)
	}
	return nil
}

// answerTarget asks the sections what they can give, and puts the answer into a copy of the command's Retarget. It returns what that would do to the holdout.
func (b *Backend) answerTarget(ctx context.Context, command *control.Command) (*schema.Narrowing, error) {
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
		return nil, err
	}
	schedule, err := b.settledSchedule(ctx, retarget.Event, shards)
	if err == nil {
		_, err = peek(b, consider) // as it stands after that wait
	}
	if err != nil {
		return nil, err
	}
	replies, err := b.gatherAll(ctx, shards, owner.Request{Query: coordinator.AskRests(&retarget, &move)})
	if err != nil {
		return nil, err
	}
	var sections []owner.SectionRest
	for _, reply := range replies {
		sections = append(sections, reply.View.Rests...)
	}
	retarget.Answer, retarget.Parts = coordinator.Divide(&move, sections)
	retarget.Idle = retarget.Answer.Decision == schema.Refused
	command.Change, command.Checked = &retarget, schedule.Mark
	return narrowingOf(retarget.Parts, move.Rest, sections), nil
}

// narrowingOf returns nil unless some section's new part needs homes of the holdout.
func narrowingOf(parts []shard.TargetPart, rest commitment.Span, sections []owner.SectionRest) *schema.Narrowing {
	wanted := map[string]commitment.Watts{}
	for i := range parts {
		wanted[parts[i].Transformer], _ = parts[i].Over(rest).Peak()
	}
	var n schema.Narrowing
	for _, s := range sections {
		n.Homes, n.Kept = n.Homes+s.LeftOut.Drawn, n.Kept+s.LeftOut.Drawn
		if had, _ := s.Within(rest).Peak(); wanted[s.Transformer] > had && s.LeftOut.NeedsSpares(protocol.Watts(wanted[s.Transformer]), protocol.Watts(s.Most)) {
			n.Kept -= s.LeftOut.Spare
		}
	}
	switch {
	case n.Kept == n.Homes || n.Homes < schema.FewestLeftOut:
		return nil
	case n.Kept < schema.FewestLeftOut:
		n.Note = fmt.Sprintf("It needs the homes that were left out, so the holdout of %d will be lost, and the report will be only modelled.", n.Homes)
	default:
		n.Note = fmt.Sprintf("It needs some homes that were left out, so the holdout will shrink from %d to %d, and the report's band will widen.", n.Homes, n.Kept)
	}
	return &n
}
