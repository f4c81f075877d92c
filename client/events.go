package client

import (
	"context"
	"io"

	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// Format is the form of an export.
type Format string

// The formats.
const (
	CSV       Format = "csv"
	JSONLines Format = "jsonl"
)

// Preview asks how much an event could give, and reserves nothing.
func (c *Client) Preview(ctx context.Context, preview schema.PreviewRequest) (schema.Preview, error) {
	return fetch[schema.Preview](ctx, c, post(pathOf("previews"), preview).within(planningAttempt))
}

// Call calls an event and returns its decision. A refusal is a decision, not an error.
// The plans may have yet to be sent, but any later read of the event shows them.
func (c *Client) Call(ctx context.Context, call schema.Call) (schema.Event, error) {
	call.RequestID = c.requestID(call.RequestID)
	return fetch[schema.Event](ctx, c, post(pathOf("events"), call).within(planningAttempt))
}

// CallSeries calls several peaks, which share what there is, and returns the decision of each. With DryRun it only previews them.
func (c *Client) CallSeries(ctx context.Context, series schema.Series) (schema.SeriesResult, error) {
	series.RequestID = c.requestID(series.RequestID)
	return fetch[schema.SeriesResult](ctx, c, post(pathOf("series"), series).within(slowAttempt))
}

// Change extends, shortens, amends, retargets or cancels an event, or with DryRun says what that would do.
func (c *Client) Change(ctx context.Context, id protocol.EventID, change schema.ChangeRequest) (schema.ChangeResult, error) {
	change.RequestID = c.requestID(change.RequestID)
	request := post(pathOf("events", id, "changes"), change)
	if change.Amend != nil || change.Retarget != nil {
		request = request.within(planningAttempt)
	}
	return fetch[schema.ChangeResult](ctx, c, request)
}

// Events lists all events, newest first.
func (c *Client) Events(ctx context.Context) ([]schema.Event, error) {
	return fetch[[]schema.Event](ctx, c, get(pathOf("events"), nil))
}

// EventStatus returns an event as it runs.
func (c *Client) EventStatus(ctx context.Context, id protocol.EventID) (schema.EventStatus, error) {
	return fetch[schema.EventStatus](ctx, c, get(pathOf("events", id), nil))
}

// EventLimits says why each transformer that was scaled down or refused was.
func (c *Client) EventLimits(ctx context.Context, id protocol.EventID) ([]schema.Limit, error) {
	return fetch[[]schema.Limit](ctx, c, get(pathOf("events", id, "limits"), nil))
}

// Reduction reports what an event has delivered.
func (c *Client) Reduction(ctx context.Context, id protocol.EventID, query schema.ReductionQuery) (schema.Reduction, error) {
	narrow := parameters("feeder", query.Feeder, "transformer", query.Transformer)
	return fetch[schema.Reduction](ctx, c, get(pathOf("events", id, "reduction"), narrow))
}

// Settlement yields what each home gave in an event.
func (c *Client) Settlement(ctx context.Context, id protocol.EventID, yield func(schema.Settlement) error) error {
	return each(ctx, c, settlementRequest(id, JSONLines), yield)
}

// ExportSettlement writes an event's settlement to w.
func (c *Client) ExportSettlement(ctx context.Context, id protocol.EventID, format Format, w io.Writer) error {
	return c.copyTo(ctx, settlementRequest(id, format), w)
}

// ExportEvidence writes to w the intervals of each home in an event's scope.
func (c *Client) ExportEvidence(ctx context.Context, id protocol.EventID, format Format, w io.Writer) error {
	return c.copyTo(ctx, get(pathOf("events", id, "evidence"), parameters("format", format)), w)
}

// SettlementTotal adds up an event's settlement, by feeder.
func (c *Client) SettlementTotal(ctx context.Context, id protocol.EventID) (schema.SettlementTotal, error) {
	return fetch[schema.SettlementTotal](ctx, c, get(pathOf("events", id, "settlement", "total"), nil))
}

// Rule answers the doubt for which some of an event's rows are held. A dry run says what that would pay.
func (c *Client) Rule(ctx context.Context, id protocol.EventID, ruling schema.RulingRequest, dryRun bool) (schema.Ruling, error) {
	r := post(pathOf("events", id, "rulings"), ruling).within(slowAttempt)
	r.query = parameters("dry_run", dryRun)
	return fetch[schema.Ruling](ctx, c, r)
}

func settlementRequest(id protocol.EventID, format Format) request {
	return get(pathOf("events", id, "settlement"), parameters("format", format))
}

// Record yields entries of the record.
func (c *Client) Record(ctx context.Context, query schema.RecordQuery, yield func(schema.Entry) error) error {
	return each(ctx, c, recordRequest(query, JSONLines), yield)
}

// RecordPage returns entries in the order in which things happened. after is the Next of the page before, or empty.
func (c *Client) RecordPage(ctx context.Context, query schema.RecordQuery, after string) (schema.RecordPage, error) {
	narrow := parameters("event", query.Event, "home", query.Home, "transformer", query.Transformer, "kind", query.Kind,
		"from", query.From, "until", query.Until, "operator", query.Operator, "after", after)
	return fetch[schema.RecordPage](ctx, c, get(pathOf("record", "page"), narrow).within(slowAttempt))
}

// ExportRecord writes entries of the record to w.
func (c *Client) ExportRecord(ctx context.Context, query schema.RecordQuery, format Format, w io.Writer) error {
	return c.copyTo(ctx, recordRequest(query, format), w)
}

func recordRequest(query schema.RecordQuery, format Format) request {
	r := get(pathOf("record"), parameters(
		"event", query.Event, "home", query.Home, "transformer", query.Transformer, "kind", query.Kind,
		"from", query.From, "until", query.Until, "operator", query.Operator, "format", format))
	if query.Kind != "" {
		return r.within(slowAttempt) // the server may read far before it has anything to send
	}
	return r
}
