package client

import (
	"context"
	"io"

	"northmere.example/rebound/schema"
)

// Programmes lists them in order of their seasons.
func (c *Client) Programmes(ctx context.Context) ([]schema.Programme, error) {
	return fetch[[]schema.Programme](ctx, c, get(pathOf("programmes"), nil))
}

// SetProgramme adds a programme, or replaces the terms of the one that has its name.
func (c *Client) SetProgramme(ctx context.Context, programme schema.Programme) error {
	return c.do(ctx, put(pathOf("programmes", programme.Name), programme))
}

// RemoveProgramme removes one for which no statement has been issued.
func (c *Client) RemoveProgramme(ctx context.Context, name string) error {
	return c.do(ctx, remove(pathOf("programmes", name)))
}

func inPeriod(programme, what string, period schema.Period, format Format) request {
	return get(pathOf("programmes", programme, what), parameters("from", period.From, "until", period.Until, "format", format)).within(slowAttempt)
}

// SeasonReport sets what a programme's events promised beside what they delivered and earned.
func (c *Client) SeasonReport(ctx context.Context, programme string, period schema.Period) (schema.SeasonReport, error) {
	return fetch[schema.SeasonReport](ctx, c, inPeriod(programme, "report", period, ""))
}

// ExportSeasonReport writes the events of a SeasonReport to w.
func (c *Client) ExportSeasonReport(ctx context.Context, programme string, period schema.Period, format Format, w io.Writer) error {
	return c.copyTo(ctx, inPeriod(programme, "events", period, format), w)
}

// SeasonUse sets homes' events and hours against a programme's limits, and lists those that have most.
func (c *Client) SeasonUse(ctx context.Context, programme string) (schema.SeasonUse, error) {
	return fetch[schema.SeasonUse](ctx, c, get(pathOf("programmes", programme, "use"), nil).within(slowAttempt))
}

// ExportSeasonUse writes every home's events and hours to w.
func (c *Client) ExportSeasonUse(ctx context.Context, programme string, format Format, w io.Writer) error {
	return c.copyTo(ctx, get(pathOf("programmes", programme, "homes"), parameters("format", format)).within(slowAttempt), w)
}

// DraftStatement yields what each account has earned in the final events of any period, as things stand.
func (c *Client) DraftStatement(ctx context.Context, programme string, period schema.Period, yield func(schema.StatementLine) error) error {
	return each(ctx, c, inPeriod(programme, "accounts", period, ""), yield)
}

// ExportDraftStatement writes DraftStatement to w.
func (c *Client) ExportDraftStatement(ctx context.Context, programme string, period schema.Period, format Format, w io.Writer) error {
	return c.copyTo(ctx, inPeriod(programme, "accounts", period, format), w)
}

// IssueStatement fixes a period's statement for good. A dry run gives its totals, and issues nothing.
func (c *Client) IssueStatement(ctx context.Context, issue schema.Issue, dryRun bool) (schema.Statement, error) {
	r := post(pathOf("statements"), issue).within(slowAttempt)
	r.query = parameters("dry_run", dryRun)
	return fetch[schema.Statement](ctx, c, r)
}

// Statements lists those that have been issued, oldest first.
func (c *Client) Statements(ctx context.Context) ([]schema.Statement, error) {
	return fetch[[]schema.Statement](ctx, c, get(pathOf("statements"), nil))
}

// StatementLines yields the lines of an issued statement.
func (c *Client) StatementLines(ctx context.Context, id string, yield func(schema.StatementLine) error) error {
	return each(ctx, c, get(pathOf("statements", id, "accounts"), nil), yield)
}

// ExportStatement writes StatementLines to w.
func (c *Client) ExportStatement(ctx context.Context, id string, format Format, w io.Writer) error {
	return c.copyTo(ctx, get(pathOf("statements", id, "accounts"), parameters("format", format)), w)
}

// Account returns a customer's homes, and what they have earned.
func (c *Client) Account(ctx context.Context, number string) (schema.Account, error) {
	return fetch[schema.Account](ctx, c, get(pathOf("accounts", number), nil))
}
