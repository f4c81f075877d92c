package api

import (
	"context"

	"northmere.example/rebound/internal/operate/fleetcsv"
	"northmere.example/rebound/schema"
)

type ratingsInput struct {
	DryRun  bool `query:"dry_run" doc:"Check and compare, and change nothing."`
	Confirm bool `query:"confirm" doc:"Go ahead with a change that looks like a mistake."`
	Body    schema.Ratings
}

func (s *service) routeRatings() {
	answer(s, operation("GET /v1/ratings", schema.RoleViewer, "ratings", "List feeders and substations, with their ratings"), plain(s.backend.Ratings))
	answer(s, operation("POST /v1/ratings", schema.RoleOperator, "rate", "Change the ratings of feeders and substations"),
		func(ctx context.Context, in *ratingsInput) (schema.RatingsResult, error) {
			return s.backend.Rate(ctx, caller(ctx), in.Body, schema.ImportOptions{DryRun: in.DryRun, Confirm: in.Confirm})
		})
	importing(s, operation("POST /v1/imports/ratings", schema.RoleOperator, "import-ratings", "Import the ratings of feeders and substations"), fleetcsv.RatingTables,
		func(ctx context.Context, files *fleetcsv.Reader, options schema.ImportOptions) (schema.RatingsResult, error) {
			ratings, err := files.Ratings()
			if err != nil {
				return schema.RatingsResult{}, err
			}
			result, err := s.backend.Rate(ctx, caller(ctx), ratings, options)
			result.IgnoredColumns, result.Notes = files.IgnoredColumns(), files.Notes()
			files.Locate(result.NeedsConfirming)
			return result, err
		})
}
