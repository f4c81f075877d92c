package api

import (
	"context"
	"time"

	"northmere.example/rebound/schema"
)

// Corrections makes and drops what operators lay over imported rows. Grid derates, moves, opts out and unenrols.
type Corrections interface {
	// EndOptOut ends the opt-out that includes a moment, or all if at is zero.
	EndOptOut(ctx context.Context, by, home string, at time.Time) error
	SetMedical(ctx context.Context, by, home string, medical bool) error
	EnrolHome(ctx context.Context, by, home string) error
	UseImportedTransformer(ctx context.Context, by, home string) error
	UseImportedLimit(ctx context.Context, by, transformer string) error
}

type endOptOutInput struct {
	HomePath
	At time.Time `query:"at" doc:"A moment within the opt-out to end. Absent means all of them."`
}

func (s *service) routeCorrections() {
	onHome := func(route, id, summary string, handle func(ctx context.Context, by, home string) error) {
		restrict(s, operation(route, schema.RoleOperator, id, summary),
			func(ctx context.Context, in *HomePath) error { return handle(ctx, caller(ctx), in.Home) })
	}
	onHome("PUT /v1/homes/{home}/medical", "exclude-home", "Exclude a home on medical grounds",
		func(ctx context.Context, by, home string) error { return s.backend.SetMedical(ctx, by, home, true) })
	onHome("DELETE /v1/homes/{home}/medical", "end-exclusion", "End an operator's medical exclusion",
		func(ctx context.Context, by, home string) error { return s.backend.SetMedical(ctx, by, home, false) })
	onHome("POST /v1/homes/{home}/enrol", "enrol-home", "Bring an unenrolled home back", s.backend.EnrolHome)
	onHome("DELETE /v1/homes/{home}/transformer", "use-imported-transformer", "Drop the correction of a home's transformer", s.backend.UseImportedTransformer)
	act(s, operation("DELETE /v1/homes/{home}/opt-out", schema.RoleOperator, "end-opt-out", "End one of a home's opt-outs, or all"),
		func(ctx context.Context, in *endOptOutInput) error {
			// The zero time, if it is spelt out, must not end them all.
			if err := checkYear("at", in.At); err != nil && inHandOf(ctx).request.URL.Query().Has("at") {
				return err
			}
			return s.backend.EndOptOut(ctx, caller(ctx), in.Home, in.At)
		})
	restrict(s, operation("DELETE /v1/transformers/{transformer}/derate", schema.RoleOperator, "use-imported-limit", "Go back to a transformer's imported limit"),
		func(ctx context.Context, in *TransformerPath) error {
			return s.backend.UseImportedLimit(ctx, caller(ctx), in.Transformer)
		})
}
