package api

import (
	"context"
	"strconv"

	"northmere.example/rebound/internal/operate/fleetcsv"
	"northmere.example/rebound/schema"
)

// Protections keeps transformers under their limits, with no event.
type Protections interface {
	// Protect returns once every shard has the order. A request id reused for a different one is a Conflict.
	Protect(ctx context.Context, by string, order schema.Protect) (schema.Protection, error)
	EndProtection(ctx context.Context, by string, id int) (schema.Protection, error)
	Protection(ctx context.Context, id int) (schema.Protection, error)
	// Protections lists the orders, newest first.
	Protections(ctx context.Context) ([]schema.Protection, error)
	ProtectionResult(ctx context.Context, id int, query schema.ProtectionResultQuery) (schema.ProtectionResult, error)
	Overloads(ctx context.Context, request schema.OverloadRequest) (schema.Overloads, error)
	Pickup(ctx context.Context, request schema.PickupRequest) (schema.PickupForecast, error)
	Ratings(ctx context.Context) (schema.Ratings, error)
	// Rate heeds the options DryRun and Confirm.
	Rate(ctx context.Context, by string, ratings schema.Ratings, options schema.ImportOptions) (schema.RatingsResult, error)
	Wear(ctx context.Context, query schema.WearQuery) (schema.WearReport, error)
}

type protectionPath struct {
	Order int `path:"order" minimum:"1" maximum:"2147483647"`
}

type protectionResultInput struct {
	Order int `path:"order" minimum:"1" maximum:"2147483647"`
	schema.ProtectionResultQuery
}

type protectionExportInput struct {
	Order int `path:"order" minimum:"1" maximum:"2147483647"`
	schema.ProtectionResultQuery
	Export
}

var protectedSheet = sheet[schema.ProtectedTransformer]{
	header: []string{"transformer_id", "feeder", "outcome", "nameplate_kw", "limit_kw", "protected_hours", "over_min", "free_over_min", "peak_kw", "needed_kw"},
	cells: func(t schema.ProtectedTransformer) []string {
		return []string{
			fleetcsv.Text(t.Transformer), fleetcsv.Text(t.Feeder), string(t.Outcome), number(t.NameplateKW), number(t.LimitKW), number(t.ProtectedHours),
			strconv.Itoa(t.OverMin), strconv.Itoa(t.FreeOverMin), number(t.PeakKW), number(t.NeededKW),
		}
	},
}

type wearInput struct {
	schema.WearQuery
	Export
}

var wearSheet = sheet[schema.WearRow]{
	header: []string{"transformer_id", "feeder", "nameplate_kw", "limit_kw", "read_hours", "over_hours", "loss_of_life_hours", "peak_kw", "peak_at", "needed_kw", "from", "until"},
	cells: func(w schema.WearRow) []string {
		return []string{
			fleetcsv.Text(w.Transformer), fleetcsv.Text(w.Feeder), number(w.NameplateKW), number(w.LimitKW),
			number(w.ReadHours), number(w.OverHours), number(w.LossOfLifeHours), number(w.PeakKW), stamp(w.PeakAt), number(w.NeededKW), stamp(w.From), stamp(w.Until),
		}
	},
}

func (s *service) routeProtections() {
	s.routeRatings()
	answer(s, operation("POST /v1/overloads", schema.RoleViewer, "overloads", "List the transformers that will pass their limits, and what protection would do"),
		func(ctx context.Context, in *body[schema.OverloadRequest]) (schema.Overloads, error) {
			return s.backend.Overloads(ctx, in.Body)
		})
	answer(s, operation("POST /v1/pickups", schema.RoleViewer, "pickup", "Forecast what feeders will draw when their power returns"),
		func(ctx context.Context, in *body[schema.PickupRequest]) (schema.PickupForecast, error) {
			return s.backend.Pickup(ctx, in.Body)
		})
	answer(s, classed(scan, operation("GET /v1/wear", schema.RoleViewer, "wear", "Rank transformers by loss of life and time over the limit")),
		func(ctx context.Context, in *schema.WearQuery) (schema.WearReport, error) {
			return s.backend.Wear(ctx, *in)
		})
	export(s, operation("GET /v1/wear/export", schema.RoleViewer, "export-wear", "Export that ranking"), wearSheet,
		func(ctx context.Context, in *wearInput, yield func(schema.WearRow) error) error {
			report, err := s.backend.Wear(ctx, in.WearQuery)
			for i := 0; err == nil && i < len(report.List); i++ {
				err = yield(schema.WearRow{Wear: report.List[i], From: report.From, Until: report.Until})
			}
			return err
		})
	answer(s, operation("POST /v1/protections", schema.RoleOperator, "protect", "Keep transformers under their limits, with no event"),
		func(ctx context.Context, in *body[schema.Protect]) (schema.Protection, error) {
			return s.backend.Protect(ctx, caller(ctx), in.Body)
		})
	list(s, operation("GET /v1/protections", schema.RoleViewer, "protections", "List protection orders, newest first"), plain(s.backend.Protections))
	answer(s, operation("GET /v1/protections/{order}", schema.RoleViewer, "protection", "Read a protection order"),
		func(ctx context.Context, in *protectionPath) (schema.Protection, error) {
			return s.backend.Protection(ctx, in.Order)
		})
	answer(s, classed(scan, operation("GET /v1/protections/{order}/result", schema.RoleViewer, "protection-result", "Read what an order saved, and which transformers still passed their limits")),
		func(ctx context.Context, in *protectionResultInput) (schema.ProtectionResult, error) {
			return s.backend.ProtectionResult(ctx, in.Order, in.ProtectionResultQuery)
		})
	export(s, operation("GET /v1/protections/{order}/result/export", schema.RoleViewer, "export-protection-result", "Export those transformers"), protectedSheet,
		func(ctx context.Context, in *protectionExportInput, yield func(schema.ProtectedTransformer) error) error {
			result, err := s.backend.ProtectionResult(ctx, in.Order, in.ProtectionResultQuery)
			for i := 0; err == nil && i < len(result.List); i++ {
				err = yield(result.List[i])
			}
			return err
		})
	answer(s, operation("POST /v1/protections/{order}/end", schema.RoleOperator, "end-protection", "End a protection order"),
		func(ctx context.Context, in *protectionPath) (schema.Protection, error) {
			return s.backend.EndProtection(ctx, caller(ctx), in.Order)
		})
}
