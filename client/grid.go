package client

import (
	"context"
	"io"

	"northmere.example/rebound/schema"
)

// Transformers lists transformers, worst first.
func (c *Client) Transformers(ctx context.Context, query schema.TransformerQuery) ([]schema.Transformer, error) {
	narrow := parameters("feeder", query.Feeder, "event", query.Event, "limit", query.Limit)
	return fetch[[]schema.Transformer](ctx, c, get(pathOf("transformers"), narrow))
}

// Ledger returns a transformer's bookings, minute by minute.
func (c *Client) Ledger(ctx context.Context, transformer string, span schema.Span) (schema.Ledger, error) {
	return fetch[schema.Ledger](ctx, c, get(pathOf("transformers", transformer, "ledger"), parameters("from", span.From, "until", span.Until)))
}

// Derate sets a transformer's limit. One far from its nameplate fails with schema.Unconfirmed, unless derate confirms it.
func (c *Client) Derate(ctx context.Context, transformer string, derate schema.Derate) error {
	derate.RequestID = c.requestID(derate.RequestID)
	request := post(pathOf("transformers", transformer, "derate"), derate)
	request.query = parameters("confirm", derate.Confirm)
	return c.do(ctx, request)
}

// Shed cuts all that can be cut on one transformer, starting now.
func (c *Client) Shed(ctx context.Context, transformer string, shed schema.Shed) (schema.Event, error) {
	shed.RequestID = c.requestID(shed.RequestID)
	return fetch[schema.Event](ctx, c, post(pathOf("transformers", transformer, "shed"), shed))
}

// Heating yields the thermal state of one transformer, or of all if transformer is empty.
func (c *Client) Heating(ctx context.Context, transformer string, yield func(schema.Heating) error) error {
	return each(ctx, c, heatingRequest(transformer, JSONLines), yield)
}

// ExportHeating writes what Heating would yield to w.
func (c *Client) ExportHeating(ctx context.Context, transformer string, format Format, w io.Writer) error {
	return c.copyTo(ctx, heatingRequest(transformer, format), w)
}

func heatingRequest(transformer string, format Format) request {
	return get(pathOf("heating"), parameters("transformer", transformer, "format", format)).within(slowAttempt)
}

// Home returns a home's enrolment and present state.
func (c *Client) Home(ctx context.Context, home string) (schema.Home, error) {
	return fetch[schema.Home](ctx, c, get(pathOf("homes", home), nil))
}

// Story tells a home's record in plain words, for one event or for all.
func (c *Client) Story(ctx context.Context, query schema.RecordQuery) (schema.Story, error) {
	return fetch[schema.Story](ctx, c, get(pathOf("homes", query.Home, "story"), parameters("event", query.Event)))
}

// ReleaseHome is Release for a caller that needs only the error.
func (c *Client) ReleaseHome(ctx context.Context, home string, release schema.Release) error {
	_, err := c.Release(ctx, home, release)
	return err
}

// MoveHome corrects the transformer that a home is behind.
func (c *Client) MoveHome(ctx context.Context, home string, move schema.Move) error {
	return c.do(ctx, put(pathOf("homes", home, "transformer"), move))
}

// UnenrolHome takes a home out of the programme. Its record stays.
func (c *Client) UnenrolHome(ctx context.Context, home string) error {
	return c.do(ctx, remove(pathOf("homes", home)))
}

// OptOut keeps a home out of events that overlap a span, besides any others. An empty span ends them all.
func (c *Client) OptOut(ctx context.Context, home string, optOut schema.OptOut) error {
	return c.do(ctx, put(pathOf("homes", home, "opt-out"), optOut))
}
