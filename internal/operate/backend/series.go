package backend

import (
	"cmp"
	"context"
	"slices"
	"time"

	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/operate/api"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// CallSeries implements api.Events.
func (b *Backend) CallSeries(ctx context.Context, by string, series schema.Series) (result schema.SeriesResult, err error) {
	command := control.SeriesCommand(by, series)
	if series.DryRun {
		result.Previews, err = b.previewTrials(ctx, command, func(s *control.State) ([]control.Trial, error) { return s.ConsiderSeries(command) })
		return result, err
	}
	outcome, err := b.submit(ctx, *command)
	if err != nil {
		return result, err
	}
	var ids []protocol.EventID
	err = b.await(ctx, decisionPatience*time.Duration(len(series.Peaks)), func(s *control.State) (decided bool) {
		ids, decided = s.SeriesEvents(outcome.Event)
		return decided
	})
	for i := 0; i < len(ids) && err == nil; i++ {
		var event schema.Event
		outcome.Event = ids[i]
		event, err = b.awaitDecision(ctx, outcome, b.answersAtDecision(command))
		event.Limits = nil
		result.Events = append(result.Events, event)
	}
	return result, err
}

// amend calls an event's replacement, or previews it.
func (b *Backend) amend(ctx context.Context, by string, id protocol.EventID, change schema.ChangeRequest) (result schema.ChangeResult, err error) {
	command := control.AmendCommand(by, id, change)
	if to := *change.Amend; to.AskKW == 0 && to.AskKWPerHome == 0 && len(to.Shape) == 0 { // it keeps the ask, which a target may just have moved
		if to.AskKW, err = read(ctx, b, surely(func(s *control.State) float64 { return s.TargetAsk(id).KW() })); err != nil {
			return result, err
		}
		change.Amend = &to
		command = command.FilledIn(control.AmendCommand(by, id, change).Change)
	}
	if !change.DryRun {
		result.Event, err = b.admit(ctx, command)
		return result, err
	}
	previews, err := b.previewTrials(ctx, command, func(s *control.State) ([]control.Trial, error) {
		result.Event, _ = s.Event(id, command.At) // the trial says if there is none
		trial, err := s.ConsiderAmendment(command)
		return []control.Trial{trial}, err
	})
	if err != nil {
		return schema.ChangeResult{}, err
	}
	result.DryRun, result.Preview, result.FormerEnd, result.FormerRevision = true, &previews[0], result.Event.End, result.Event.Revision
	return result, nil
}

// previewTrials previews each call that a command would make.
func (b *Backend) previewTrials(ctx context.Context, command *control.Command, consider func(*control.State) ([]control.Trial, error)) ([]schema.Preview, error) {
	done, err := b.Host.AdmitPreview()
	if err != nil {
		return nil, err
	}
	defer done()
	return b.tryCalls(ctx, command, consider)
}

// tryCalls is previewTrials, however many previews are under way.
func (b *Backend) tryCalls(ctx context.Context, command *control.Command, consider func(*control.State) ([]control.Trial, error)) ([]schema.Preview, error) {
	command.At, command.Expected = b.Host.Clock.Now(), api.ArrivalOf(ctx).ExpectedVersion
	trials, err := read(ctx, b, consider)
	previews, byStart := make([]schema.Preview, len(trials)), make([]int, len(trials))
	for i := range byStart {
		byStart[i] = i
	}
	slices.SortStableFunc(byStart, func(i, j int) int { return cmp.Compare(trials[i].Order.Start, trials[j].Order.Start) })
	before := make([]owner.Supposed, len(trials))
	for n := 0; n < len(trials) && err == nil; n++ {
		i := byStart[n]
		previews[i] = schema.Preview{AsOf: command.At.Time(), Start: trials[i].Order.Start.Start().Time()}
		before[n], err = b.addOffer(ctx, &previews[i], trials[i], before[:n])
	}
	return previews, err
}
