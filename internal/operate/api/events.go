package api

import (
	"cmp"
	"context"
	"reflect"
	"slices"
	"strings"
	"time"

	"northmere.example/rebound/internal/operate/story"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// EventPath names an event. Like the other shared parameters, it is exported so that huma can fill it.
type EventPath struct {
	Event protocol.EventID `path:"event" minimum:"1"`
}

type changeInput struct {
	EventPath
	Body schema.ChangeRequest
}

type reductionInput struct {
	EventPath
	schema.ReductionQuery
}

type settlementInput struct {
	EventPath
	Export
}

type rulingInput struct {
	EventPath
	DryRun bool `query:"dry_run" doc:"Say what it would pay, or give the refusal, and rule nothing."`
	Body   schema.RulingRequest
}

type recordInput struct {
	schema.RecordQuery
	Export
}

func (s *service) routeEvents() {
	answer(s, operation("POST /v1/previews", schema.RoleViewer, "preview", "Ask how much an event could give"),
		func(ctx context.Context, in *body[schema.PreviewRequest]) (schema.Preview, error) {
			preview, err := s.backend.Preview(ctx, in.Body)
			explainOffers(preview.Offers)
			return preview, err
		})
	answer(s, operation("POST /v1/events", schema.RoleOperator, "call", "Call an event"),
		func(ctx context.Context, in *body[schema.Call]) (schema.Event, error) {
			event, err := s.backend.Call(ctx, caller(ctx), in.Body)
			event.Limits = explained(event.Limits)
			return event, err
		})
	answer(s, operation("POST /v1/series", schema.RoleOperator, "call-series", "Call several peaks, which share what there is"),
		func(ctx context.Context, in *body[schema.Series]) (schema.SeriesResult, error) {
			result, err := s.backend.CallSeries(ctx, caller(ctx), in.Body)
			for _, preview := range result.Previews {
				explainOffers(preview.Offers)
			}
			return result, err
		})
	answer(s, operation("POST /v1/events/{event}/changes", schema.RoleOperator, "change", "Extend, shorten, amend, cancel or confirm an event"), s.change)
	list(s, classed(glance, operation("GET /v1/events", schema.RoleViewer, "events", "List events, newest first")), plain(s.backend.Events))
	answer(s, operation("GET /v1/events/{event}", schema.RoleViewer, "event-status", "Read an event as it runs"),
		func(ctx context.Context, in *EventPath) (schema.EventStatus, error) {
			return s.backend.EventStatus(ctx, in.Event)
		})
	list(s, operation("GET /v1/events/{event}/limits", schema.RoleViewer, "event-limits", "List the transformers that gave less than asked"),
		func(ctx context.Context, in *EventPath) ([]schema.Limit, error) {
			limits, err := s.backend.EventLimits(ctx, in.Event)
			return explained(limits), err
		})
	answer(s, operation("GET /v1/events/{event}/reduction", schema.RoleViewer, "reduction", "Report what an event has delivered"),
		func(ctx context.Context, in *reductionInput) (schema.Reduction, error) {
			if err := atMostOne("feeder and transformer", in.Feeder != "", in.Transformer != ""); err != nil {
				return schema.Reduction{}, err
			}
			return s.backend.Reduction(ctx, in.Event, in.ReductionQuery)
		})
	export(s, operation("GET /v1/events/{event}/settlement", schema.RoleViewer, "settlement", "Export what each home gave"), settlementSheet, s.settlement)
	export(s, operation("GET /v1/events/{event}/evidence", schema.RoleViewer, "evidence", "Export each home's intervals, for an evaluator"), evidenceSheet,
		func(ctx context.Context, in *settlementInput, yield func(schema.Evidence) error) error {
			return s.backend.Evidence(ctx, in.Event, yield)
		})
	answer(s, classed(scan, operation("GET /v1/events/{event}/settlement/total", schema.RoleViewer, "settlement-total", "Add up the settlement, by feeder")),
		func(ctx context.Context, in *EventPath) (schema.SettlementTotal, error) {
			return s.backend.SettlementTotal(ctx, in.Event)
		})
	answer(s, classed(scan, operation("POST /v1/events/{event}/rulings", schema.RoleAdmin, "rule", "Answer the doubt for which settlement rows are held")),
		func(ctx context.Context, in *rulingInput) (schema.Ruling, error) {
			return s.backend.Rule(ctx, caller(ctx), in.Event, in.Body, in.DryRun)
		})
	answer(s, classed(scan, operation("GET /v1/record/page", schema.RoleViewer, "record-page", "Read the record in the order in which things happened")), s.recordPage)
	export(s, operation("GET /v1/record", schema.RoleViewer, "record", "Export the record of an event, a home, a transformer or operators' actions"), recordSheet,
		func(ctx context.Context, in *recordInput, yield func(schema.Entry) error) error {
			return s.readRecord(ctx, s.backend.RecordInOrder, in.RecordQuery, yield)
		})
}

// explained adds the words for each reason. They are not worth storing with every transformer.
func explained(limits []schema.Limit) []schema.Limit {
	limits = slices.Clone(limits) // the backend may share them
	for i, limit := range limits {
		limits[i].Detail = cmp.Or(limit.Detail, schema.ExplainReason(limit.Reason))
	}
	return limits
}

func explainOffers(offers []schema.Offer) {
	for i, offer := range offers {
		offers[i].Limits, offers[i].LimitedBecause = explained(offer.Limits), map[string]string{}
		for reason := range offer.Limited {
			offers[i].LimitedBecause[reason] = schema.ExplainReason(reason)
		}
	}
}

func (s *service) amend(ctx context.Context, in *changeInput) (schema.ChangeResult, error) {
	if in.Body.Cancel || in.Body.Confirm || in.Body.ByMin != 0 {
		return schema.ChangeResult{}, schema.Errorf(schema.Invalid, "give amend without by_min, cancel or confirm")
	}
	if reflect.ValueOf(*in.Body.Amend).IsZero() {
		return schema.ChangeResult{}, schema.Errorf(schema.Invalid, "give the amendment a start, a duration, an ask or a shape")
	}
	result, err := s.backend.Change(ctx, caller(ctx), in.Event, in.Body)
	if result.Event.Limits = explained(result.Event.Limits); result.Preview != nil {
		explainOffers(result.Preview.Offers)
	}
	return result, err
}

// recordReader is one of the backend's ways to read the record.
type recordReader func(context.Context, schema.RecordQuery, func(schema.Entry) error) error

// selectRecord counts a home's override once, however many devices it freed. The whole record keeps the others' notes, marked as echoes.
func selectRecord(ctx context.Context, read recordReader, in schema.RecordQuery, yield func(schema.Entry) error) error {
	if in.Transformer != "" && in.Home != "" {
		return schema.Errorf(schema.Invalid, "give transformer or home, and not both")
	}
	if !in.Until.IsZero() && !in.From.Before(in.Until) {
		return schema.Errorf(schema.Invalid, "the period must begin before it ends")
	}
	from, until, operator := in.From, in.Until, in.Operator
	in.From, in.Until, in.Operator = time.Time{}, time.Time{}, ""
	wanted := func(entry *schema.Entry) bool {
		at := entry.HappenedAt()
		return !at.Before(from) && (until.IsZero() || at.Before(until)) && (operator == "" || entry.Action != nil && strings.EqualFold(entry.Action.Operator, operator))
	}
	seen, whole := overrides{}, in.Kind == "" || in.Kind == schema.AllKinds
	return read(ctx, in, func(entry schema.Entry) error {
		kind := story.KindOf(entry)
		if !whole && in.Kind != string(entry.Kind) && in.Kind != kind {
			return ctx.Err()
		}
		if entry.Echo = kind == "override" && seen.echoes(&entry); entry.Echo && (!whole || entry.Note == nil) {
			return ctx.Err()
		}
		if !wanted(&entry) {
			return ctx.Err()
		}
		return cmp.Or(ctx.Err(), yield(entry))
	})
}

func (s *service) change(ctx context.Context, in *changeInput) (schema.ChangeResult, error) {
	if in.Body.Retarget != nil {
		if in.Body.Amend != nil || in.Body.Cancel || in.Body.Confirm || in.Body.ByMin != 0 {
			return schema.ChangeResult{}, schema.Errorf(schema.Invalid, "give retarget without by_min, cancel, confirm or amend")
		}
		return s.backend.Change(ctx, caller(ctx), in.Event, in.Body)
	}
	if in.Body.Amend != nil {
		return s.amend(ctx, in)
	}
	if in.Body.ShownKW != nil && in.Body.ByMin <= 0 {
		return schema.ChangeResult{}, schema.Errorf(schema.Invalid, "shown_kw goes only with an extension")
	}
	if in.Body.Confirm {
		if in.Body.Cancel || in.Body.ByMin != 0 || in.Body.DryRun {
			return schema.ChangeResult{}, schema.Errorf(schema.Invalid, "give confirm by itself; a preview says what the event could give")
		}
	} else if in.Body.Cancel == (in.Body.ByMin != 0) {
		return schema.ChangeResult{}, schema.Errorf(schema.Invalid, "give either cancel or a by_min other than 0")
	}
	if in.Body.DryRun || in.Body.ShownKW != nil { // apart from previews, so that viewers cannot hold up the question before a cancel
		turn, err := s.turns[trial].Take(ctx, caller(ctx))
		if err != nil {
			return schema.ChangeResult{}, err
		}
		defer turn.Leave()
	}
	return s.backend.Change(ctx, caller(ctx), in.Event, in.Body)
}
