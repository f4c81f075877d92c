package backend

import (
	"context"
	"encoding/json"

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
	result, err := read(ctx, b, func(s *control.State) (schema.RatingsResult, error) { return s.CheckRate(change) })
	result.Changed, result.Changes = len(result.Changes), result.Changes[:min(len(result.Changes), schema.MaxRowErrors)]
	if result.DryRun = options.DryRun; err != nil || options.DryRun {
		return result, err
	}
	if len(result.NeedsConfirming) > 0 && !options.Confirm {
		refusal := schema.Errorf(schema.Unconfirmed, "this looks like a mistake, so no rating was changed; if it is meant, confirm it")
		refusal.Rows = result.NeedsConfirming
		return result, refusal
	}
	result.NeedsConfirming = nil
	// A repeat would find nothing left to change, and must be given the first answer.
	first, _ := json.Marshal(result) // it is plain data
	outcome, err := b.dispatch(ctx, control.Command{By: by, Change: change, Answer: string(first)})
	if err == nil && outcome.Answer != "" {
		result = schema.RatingsResult{}
		err = json.Unmarshal([]byte(outcome.Answer), &result)
	}
	return result, err
}
