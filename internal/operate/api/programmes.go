package api

import (
	"cmp"
	"context"
	"fmt"
	"strconv"
	"strings"
	"time"

	"northmere.example/rebound/internal/operate/fleetcsv"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// Programmes holds each season's terms, and what is earned and paid under them. Only events that are final earn anything.
type Programmes interface {
	Programmes(ctx context.Context) ([]schema.Programme, error)
	// SetProgramme adds one, or replaces the one of its name.
	SetProgramme(ctx context.Context, by string, programme schema.Programme) error
	RemoveProgramme(ctx context.Context, by, name string) error
	SeasonReport(ctx context.Context, programme string, period schema.Period) (schema.SeasonReport, error)
	// SeasonUse sums up HomeUses, and lists so many of them.
	SeasonUse(ctx context.Context, programme string, without []protocol.EventID, limit int) (schema.SeasonUse, error)
	// HomeUses counts every home's events, but for some.
	HomeUses(ctx context.Context, programme string, without []protocol.EventID, yield func(schema.HomeUse) error) (schema.Programme, error)
	// DraftLines gives what each account has earned in any period, as things stand.
	DraftLines(ctx context.Context, programme string, period schema.Period, yield func(schema.StatementLine) error) error
	// IssueStatement fixes those lines for good. A dry run gives only the totals.
	IssueStatement(ctx context.Context, by string, issue schema.Issue, dryRun bool) (schema.Statement, error)
	Statements(ctx context.Context) ([]schema.Statement, error)
	StatementLines(ctx context.Context, id string, yield func(schema.StatementLine) error) error
	Account(ctx context.Context, number string) (schema.Account, error)
}

// ProgrammePath names a programme.
type ProgrammePath struct {
	Programme string `path:"programme" maxLength:"64"`
}

// PeriodInput selects part of a programme's season.
type PeriodInput struct {
	ProgrammePath
	schema.Period
}

type periodExport struct {
	PeriodInput
	Export
}

type useInput struct {
	ProgrammePath
	Limit int `query:"limit" minimum:"1" maximum:"1000" default:"20"`
}

type useExport struct {
	ProgrammePath
	Export
}

var useSheet = sheet[schema.HomeUse]{
	header: []string{"home_id", "feeder", "events", "hours", "booked_events", "booked_hours", "events_left", "hours_left"},
	cells: func(u schema.HomeUse) []string {
		var eventsLeft, hoursLeft string
		if u.EventsLeft != nil {
			eventsLeft = strconv.Itoa(*u.EventsLeft)
		}
		if u.HoursLeft != nil {
			hoursLeft = number(*u.HoursLeft)
		}
		return []string{fleetcsv.Text(u.Home), fleetcsv.Text(u.Feeder), strconv.Itoa(u.Events), number(u.Hours), strconv.Itoa(u.BookedEvents), number(u.BookedHours), eventsLeft, hoursLeft}
	},
}

type programmeInput struct {
	ProgrammePath
	Body schema.Programme
}

type issueInput struct {
	DryRun bool `query:"dry_run" doc:"Give the totals, or the refusal, and issue nothing."`
	Body   schema.Issue
}

type statementExport struct {
	ID string `path:"statement"`
	Export
}

type accountPath struct {
	Account string `path:"account"`
}

func (s *service) routeProgrammes() {
	list(s, operation("GET /v1/programmes", schema.RoleViewer, "programmes", "List programmes, in order of their seasons"), plain(s.backend.Programmes))
	act(s, operation("PUT /v1/programmes/{programme}", schema.RoleAdmin, "set-programme", "Add a programme, or replace its terms"),
		func(ctx context.Context, in *programmeInput) error {
			if err := cmp.Or(checkYear("from", in.Body.From), checkYear("until", in.Body.Until)); err != nil {
				return err
			}
			in.Body.Name = in.Programme
			return s.backend.SetProgramme(ctx, caller(ctx), in.Body)
		})
	act(s, operation("DELETE /v1/programmes/{programme}", schema.RoleAdmin, "remove-programme", "Remove a programme that has no statement"),
		func(ctx context.Context, in *ProgrammePath) error {
			return s.backend.RemoveProgramme(ctx, caller(ctx), in.Programme)
		})
	answer(s, operation("GET /v1/programmes/{programme}/report", schema.RoleViewer, "season-report", "Set what a season promised beside what it delivered"), s.seasonReport)
	export(s, operation("GET /v1/programmes/{programme}/events", schema.RoleViewer, "season-events", "Export the events of a season's report"), seasonSheet,
		func(ctx context.Context, in *periodExport, yield func(schema.SeasonEvent) error) error {
			report, err := s.seasonReport(ctx, &in.PeriodInput)
			for i := 0; err == nil && i < len(report.Events); i++ {
				err = yield(report.Events[i])
			}
			return err
		})
	answer(s, classed(scan, operation("GET /v1/programmes/{programme}/use", schema.RoleViewer, "season-use", "Set homes' events and hours against a season's limits")), s.seasonUse)
	export(s, operation("GET /v1/programmes/{programme}/homes", schema.RoleViewer, "season-homes", "Export every home's events and hours"), useSheet, s.homeUses)
	export(s, operation("GET /v1/programmes/{programme}/accounts", schema.RoleViewer, "draft-statement", "Export what each account has earned in any period"), statementSheet,
		func(ctx context.Context, in *periodExport, yield func(schema.StatementLine) error) error {
			if err := checkPeriod(in.From, in.Until); err != nil {
				return err
			}
			return s.backend.DraftLines(ctx, in.Programme, in.Period, yield)
		})
	answer(s, classed(scan, operation("POST /v1/statements", schema.RoleAdmin, "issue-statement", "Fix a period's statement for good")),
		func(ctx context.Context, in *issueInput) (schema.Statement, error) {
			if err := cmp.Or(checkPeriod(in.Body.From, time.Time{}), checkYear("until", in.Body.Until)); err != nil {
				return schema.Statement{}, err
			}
			return s.backend.IssueStatement(ctx, caller(ctx), in.Body, in.DryRun)
		})
	list(s, operation("GET /v1/statements", schema.RoleViewer, "statements", "List the statements that have been issued"), plain(s.backend.Statements))
	export(s, operation("GET /v1/statements/{statement}/accounts", schema.RoleViewer, "statement-lines", "Export an issued statement"), statementSheet,
		func(ctx context.Context, in *statementExport, yield func(schema.StatementLine) error) error {
			return s.backend.StatementLines(ctx, in.ID, yield)
		})
	answer(s, operation("GET /v1/accounts/{account}", schema.RoleViewer, "account", "Read an account's homes and earnings"),
		func(ctx context.Context, in *accountPath) (schema.Account, error) {
			return s.backend.Account(ctx, in.Account)
		})
}

// checkPeriod checks the ends that are given.
func checkPeriod(from, until time.Time) (err error) {
	if !from.IsZero() {
		err = checkYear("from", from)
	}
	if !until.IsZero() {
		err = cmp.Or(err, checkYear("until", until))
	}
	return err
}

func (s *service) seasonReport(ctx context.Context, in *PeriodInput) (schema.SeasonReport, error) {
	if err := checkPeriod(in.From, in.Until); err != nil {
		return schema.SeasonReport{}, err
	}
	return s.backend.SeasonReport(ctx, in.Programme, in.Period)
}

var statementSheet = sheet[schema.StatementLine]{
	header: []string{"account_number", "home_ids", "events", "overrides", "settled_kwh", "paid_kwh", "amount", "currency", "holdouts", "holdout_kwh"},
	cells: func(l schema.StatementLine) []string {
		return []string{
			fleetcsv.Text(l.Account), fleetcsv.Text(strings.Join(l.Homes, ";")), strconv.Itoa(l.Events), strconv.Itoa(l.Overrides), number(l.SettledKWh), number(l.PaidKWh), l.Amount, l.Currency,
			strconv.Itoa(l.Holdouts), number(l.HoldoutKWh),
		}
	},
}

var seasonSheet = sheet[schema.SeasonEvent]{
	header: []string{
		"event", "name", "start", "end", "decision", "cancelled", "final", "homes_in_scope", "asked_kw", "promised_kw", "promised_kwh",
		"delivered_kw", "firm_kw", "delivered_kwh", "rebound_kwh", "rows", "overrides", "settled_kwh", "paid_kwh", "amount", "statement", "continued_as",
	},
	cells: func(e schema.SeasonEvent) []string {
		cells := []string{
			fmt.Sprint(e.Event), fleetcsv.Text(e.Name), stamp(e.Start), stamp(e.End), string(e.Decision), strconv.FormatBool(e.Cancelled), strconv.FormatBool(e.Final),
			strconv.Itoa(e.Homes), number(e.AskedKW), number(e.PromisedKW), number(e.PromisedKWh),
		}
		// What is not known is left blank, and never written as zero.
		add := func(known bool, more ...string) {
			if !known {
				clear(more)
			}
			cells = append(cells, more...)
		}
		add(e.Measured, number(e.DeliveredKW), number(e.FirmKW), number(e.DeliveredKWh))
		add(e.Measured && (e.Final || e.ReboundKWh != 0), number(e.ReboundKWh)) // none is measured until the cut is over
		add(e.Final, strconv.Itoa(e.Rows), strconv.Itoa(e.Overrides), number(e.SettledKWh), number(e.PaidKWh), e.Amount, e.Statement)
		add(e.ContinuedAs != 0, fmt.Sprint(e.ContinuedAs))
		return cells
	},
}
