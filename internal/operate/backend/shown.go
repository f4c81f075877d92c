package backend

import (
	"context"
	"slices"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// What was confirmed on a figure gets that figure, or changes nothing. The decision of a call or an amendment sees to that.
// An extension is committed before it is planned, and a series is decided peak by peak, so those are tried first.

// check finds what only the shards can tell against a command, and adds to it what they have told.
func (b *Backend) check(ctx context.Context, command *control.Command) error {
	switch change := command.Change.(type) {
	case *control.Revise:
		if change.ByMin > 0 && command.Refusal == nil {
			return b.checkExtension(ctx, command, *change)
		}
	case *control.Retarget:
		if command.Refusal == nil {
			return b.checkTarget(ctx, command)
		}
	case *control.CallSeries:
		if slices.ContainsFunc(change.Calls, isBound) && command.Refusal == nil {
			return b.checkSeries(ctx, *command, change.Calls)
		}
	}
	return nil
}

// isBound reports whether a peak was confirmed on a figure. One that was shown as refused is not expected to be called.
func isBound(peak control.Call) bool { return peak.ShownKW != nil && *peak.ShownKW > 0 }

// checkExtension waits for an extension's turn, and has one that was confirmed on a figure carry what each section offers it now.
// It is then made only if no event has changed since.
func (b *Backend) checkExtension(ctx context.Context, command *control.Command, revise control.Revise) error {
	if _, answered, err := b.answered(ctx, *command); answered || err != nil {
		return err
	}
	_, shards, err := b.event(ctx, revise.Event)
	if err != nil {
		return err
	}
	if revise.ShownKW == nil {
		return b.awaitTurn(ctx, command, shards)
	}
	schedule, err := b.settledSchedule(ctx, revise.Event, shards)
	if err != nil {
		return err
	}
	trial, shown, err := b.consider(ctx, new(*command), false)
	if err != nil {
		return err
	}
	if kW := trial.BookedKW + trial.MovingKW; !schema.KeepsShown(revise.ShownKW, kW) {
		return schema.Errorf(schema.Conflict, "the extension would now give %.1f kW, and not the %.1f kW that was shown; nothing was changed, so look at it again", kW, *revise.ShownKW)
	}
	revise.Shown = shown
	command.Change, command.Checked = &revise, schedule.Mark
	return nil
}

// awaitTurn lets an extension go on, which will take what is left when it is planned, once that cannot be another's confirmed figure.
func (b *Backend) awaitTurn(ctx context.Context, command *control.Command, shards []grid.Shard) error {
	var mark uint64
	err := b.await(ctx, decisionPatience, func(s *control.State) bool {
		mark = s.Schedule().Mark
		return !s.Confirming(shards)
	})
	if err == nil {
		err = b.checkLimits(ctx, command)
	}
	command.Checked = mark
	return err
}

// checkSeries refuses a whole series if one of its peaks would not get its figure.
func (b *Backend) checkSeries(ctx context.Context, command control.Command, peaks []control.Call) error {
	if _, answered, err := b.answered(ctx, command); answered || err != nil {
		return err
	}
	previews, err := b.tryCalls(ctx, &command, func(s *control.State) ([]control.Trial, error) { return s.ConsiderSeries(&command) })
	for i := 0; err == nil && i < len(previews); i++ {
		if offer := previews[i].Offers[0]; isBound(peaks[i]) && offer.Decision == schema.Refused {
			return schema.Errorf(schema.Conflict, "no peak was called, since peak %d would be refused. %s", i+1, offer.Reason)
		}
	}
	return err
}

// settledSchedule returns the events' ends once no call is being decided, and some shards know of all. Such a call may be taking the
// same homes, and shards count it only once it is admitted. It also waits for the answers to one event's extensions, which a change to that builds on.
func (b *Backend) settledSchedule(ctx context.Context, id protocol.EventID, shards []grid.Shard) (schedule control.Schedule, err error) {
	var decided shard.Version
	err = b.await(ctx, decisionPatience, func(s *control.State) bool {
		if schedule.Mark == 0 && s.Pending() == nil && !s.Extending(id) {
			schedule, decided = s.Schedule(), s.Version()
		}
		return schedule.Mark != 0 && !slices.ContainsFunc(shards, func(to grid.Shard) bool { return !s.CaughtUp(to, decided) })
	})
	return schedule, err
}
