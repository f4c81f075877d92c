package api

import (
	"cmp"
	"context"
	"time"

	"northmere.example/rebound/schema"
)

// maxLedgerSpan bounds the minutes in one answer.
const maxLedgerSpan = 72 * time.Hour

// TransformerPath names a transformer.
type TransformerPath struct {
	Transformer string `path:"transformer"`
}

type transformerInput[T any] struct {
	TransformerPath
	Body T
}

type derateInput struct {
	TransformerPath
	Confirm bool `query:"confirm" doc:"Set a limit that is over twice the nameplate, or under a twentieth of it."`
	Body    schema.Derate
}

type ledgerInput struct {
	TransformerPath
	schema.Span
}

type heatingInput struct {
	Transformer string `query:"transformer" doc:"Absent means all."`
	Export
}

func (s *service) routeTransformers() {
	list(s, operation("GET /v1/transformers", schema.RoleViewer, "transformers", "List transformers, worst first"),
		func(ctx context.Context, in *schema.TransformerQuery) ([]schema.Transformer, error) {
			return s.backend.Transformers(ctx, *in)
		})
	answer(s, operation("GET /v1/transformers/{transformer}/ledger", schema.RoleViewer, "ledger", "Read a transformer's bookings by minute"), s.ledger)
	restrict(s, operation("POST /v1/transformers/{transformer}/derate", schema.RoleOperator, "derate", "Set a transformer's limit"), s.derate)
	answer(s, operation("POST /v1/transformers/{transformer}/shed", schema.RoleOperator, "shed", "Call an emergency cut: all that can be cut on a transformer, now"),
		func(ctx context.Context, in *transformerInput[schema.Shed]) (schema.Event, error) {
			return s.backend.Shed(ctx, caller(ctx), in.Transformer, in.Body)
		})
	export(s, operation("GET /v1/heating", schema.RoleViewer, "heating", "Export hot spots, loss of life and proposed winter ratings"), heatingSheet,
		func(ctx context.Context, in *heatingInput, yield func(schema.Heating) error) error {
			return s.backend.Heating(ctx, in.Transformer, yield)
		})
}

// ledger shows a day if it is given only one end, and that is long ago.
func (s *service) ledger(ctx context.Context, in *ledgerInput) (schema.Ledger, error) {
	const day = 24 * time.Hour
	span, now := in.Span, s.backend.Now()
	switch {
	case span.Until.IsZero() && !span.From.IsZero() && span.From.Before(now.Add(-day)):
		span.Until = span.From.Add(day)
	case span.From.IsZero() && !span.Until.IsZero() && span.Until.Before(now):
		span.From = span.Until.Add(-day)
	}
	from, until := cmp.Or(span.From, now), cmp.Or(span.Until, now)
	backwards := !span.From.IsZero() && !span.Until.IsZero() && !until.After(from)
	if backwards || until.Sub(from) > maxLedgerSpan {
		return schema.Ledger{}, schema.Errorf(schema.Invalid, "until must be after from, by at most %.0f hours", maxLedgerSpan.Hours())
	}
	if err := checkYear("from", from); err != nil {
		return schema.Ledger{}, err
	}
	ledger, err := s.backend.Ledger(ctx, in.Transformer, span)
	if err != nil {
		return ledger, err
	}
	withheld, err := s.withheldAt(ctx, in.Transformer, ledger.Transformer.Feeder)
	if len(withheld) > 0 {
		conceal(ledger.Devices)
	}
	return ledger, err
}

func (s *service) derate(ctx context.Context, in *derateInput) error {
	if (in.Body.LimitKW > 0) == (in.Body.PctOfBefore > 0) {
		return schema.Errorf(schema.Invalid, "give either limit_kw or pct_of_before, above 0")
	}
	in.Body.Confirm = in.Confirm
	return s.backend.Derate(ctx, caller(ctx), in.Transformer, in.Body)
}
