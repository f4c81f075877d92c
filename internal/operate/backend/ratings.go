package backend

import (
	"context"
	"encoding/json"
	"errors"

	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/schema"
)

// Ratings implements api.Protections.
func (b *Backend) Ratings(ctx context.Context) (schema.Ratings, error) {
	return read(ctx, b, surely(func(s *control.State) schema.Ratings { return s.Directory.Ratings() }))
}

// Rate implements api.Protections.
func (b *Backend) Rate(ctx context.Context, by string, ratings schema.Ratings, options schema.ImportOptions) (schema.RatingsResult, error) {
	change := control.RateOf(ratings)
	result, err := read(ctx, b, func(s *control.State) (schema.RatingsResult, error) {
		result, err := s.CheckRate(change)
		result.AtStake = s.AtStake(change, b.Host.Clock.Now())
		if options.DryRun {
			result.DryRun, result.Version = true, s.RateVersion(change)
		}
		return result, err
	})
	result.Changed, result.Changes = len(result.Changes), result.Changes[:min(len(result.Changes), schema.MaxRowErrors)]
	if options.DryRun || err != nil && !control.Lasting(err) {
		return result, err
	}
	// Even a refusal goes through the log, where a repeat finds its first answer.
	command := control.Command{By: by, Change: change}
	if command.Refusal, _ = errors.AsType[*schema.Error](err); err == nil && len(result.NeedsConfirming) > 0 && !options.Confirm {
		command.Refusal = schema.Errorf(schema.Unconfirmed, "this looks like a mistake, so no rating was changed; if it is meant, confirm it")
		command.Refusal.Rows = result.NeedsConfirming
	}
	result.NeedsConfirming = nil
	first, _ := json.Marshal(result) // it is plain data
	command.Answer = string(first)
	outcome, err := b.dispatch(ctx, command)
	if err == nil && outcome.Answer != "" {
		result = schema.RatingsResult{}
		err = json.Unmarshal([]byte(outcome.Answer), &result)
	}
	return result, err
}
