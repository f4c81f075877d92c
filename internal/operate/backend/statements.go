package backend

import (
	"cmp"
	"context"

	"northmere.example/rebound/internal/base/sched"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/model/season"
	"northmere.example/rebound/internal/operate/api"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/schema"
)

// mostProvisional bounds the events for which a season's report asks the shards. More are open only while old ones are being closed.
const mostProvisional = 6

// periodOf returns the part of a programme's season that a period selects.
func periodOf(s *control.State, name string, period schema.Period) (control.Programme, grid.Span, error) {
	p, err := s.FindProgramme(name)
	if err != nil {
		return p, grid.Span{}, err
	}
	span := p.Season()
	if !period.From.IsZero() {
		span.From = max(span.From, minuteOf(period.From))
	}
	if !period.Until.IsZero() {
		span.Until = min(span.Until, minuteOf(period.Until))
	}
	if span.From >= span.Until {
		err = schema.Errorf(schema.Invalid, "no part of that period is in the season of programme %q", name)
	}
	return p, span, err
}

// SeasonReport implements api.Programmes.
func (b *Backend) SeasonReport(ctx context.Context, name string, period schema.Period) (schema.SeasonReport, error) {
	report := schema.SeasonReport{AsOf: b.Now(), Statements: []schema.Statement{}}
	var rate season.Rate
	entries, err := read(ctx, b, func(s *control.State) ([]control.Entry, error) {
		p, span, err := periodOf(s, name, period)
		if err != nil {
			return nil, err
		}
		rate, report.Programme, report.From, report.Until = p.Rate, s.DescribeProgramme(p), span.From.Start().Time(), span.Until.Start().Time()
		for _, issued := range s.Statements(name) {
			if span.Overlaps(grid.Span{From: issued.From, Until: issued.Until}) {
				report.Statements = append(report.Statements, issued.Describe())
			}
		}
		report.Skipped = s.Skipped(p, b.Host.Clock.Now())
		return s.Entries(span, b.Host.Clock.Now()), nil
	})
	report.Events = make([]schema.SeasonEvent, len(entries))
	var total season.Sum
	var open []*schema.SeasonEvent
	for i := 0; err == nil && i < len(entries); i++ {
		e, row, sum := &entries[i], &report.Events[i], season.Sum{}
		switch *row = promisesOf(e); {
		case e.Closed != nil:
			sum, err = b.earned(e)
			row.Measured, row.DeliveredKW, row.FirmKW, row.DeliveredKWh, row.ReboundKWh = true, e.Closed.MeanKW, e.Closed.FirmKW, e.Closed.CutKWh, e.Closed.ReboundKWh
			report.PromisedKWh, report.DeliveredKWh = report.PromisedKWh+row.PromisedKWh, report.DeliveredKWh+row.DeliveredKWh
		case e.Cuts:
			if report.Pending++; row.Start.Before(report.AsOf) {
				open = append(open, row)
			}
		}
		row.Earnings = control.Earnings(sum, rate)
		total.Add(sum)
	}
	report.Earnings = control.Earnings(total, rate)
	open = open[max(0, len(open)-mostProvisional):]
	sched.Each(b.Host, len(open), func(i int) {
		// An event that cannot be measured now is shown without figures, and is in no total anyway.
		if r, err := b.Reduction(ctx, open[i].Event, schema.ReductionQuery{}); err == nil && len(r.Points) > 0 {
			open[i].Measured, open[i].DeliveredKW, open[i].FirmKW, open[i].DeliveredKWh, open[i].ReboundKWh = true, r.MeanKW, r.FirmKW, r.CutKWh, r.ReboundKWh
		}
	})
	return report, err
}

func promisesOf(e *control.Entry) schema.SeasonEvent {
	row := schema.SeasonEvent{
		Event: e.ID, Name: e.Call.Name, Start: e.Start.Start().Time(), End: e.End, Decision: e.Decision, Cancelled: e.Cancelled,
		Homes: e.Homes, AskedKW: e.AskedKW, ContinuedAs: e.ContinuedAs, Final: e.Final(), Statement: e.Statement,
	}
	for i, p := range e.Promises {
		if i == 0 || p.AdmittedKW < row.LeastPromisedKW {
			row.LeastPromisedKW = p.AdmittedKW
		}
		row.PromisedKWh += p.AdmittedKW * p.Until.Sub(p.From).Hours()
	}
	if row.End.After(row.Start) {
		row.PromisedKW = row.PromisedKWh / row.End.Sub(row.Start).Hours()
	}
	return row
}

// payees reads every home's accounts as they stand between two imports. It holds the log up for that only if one comes between its slices.
func (b *Backend) payees(ctx context.Context) (payees []season.Payee, _ error) {
	basis, _ := peek(b, surely((*control.State).ImportBasis))
	err := listRows(ctx, b, (*control.Directory).Payees, func(p season.Payee) error {
		payees = append(payees, p)
		return nil
	})
	for whole, mixed := false, false; err == nil; err = b.awaitImport(ctx) {
		b.Host.PeekControl(func(s *control.State) {
			if whole, mixed = !s.Importing(), mixed || s.Importing() || s.ImportBasis() != basis; whole && mixed {
				payees = nil
				for rows, next := s.Directory.Payees(0); len(rows) > 0; rows, next = s.Directory.Payees(next) {
					payees = append(payees, rows...)
				}
			}
		})
		if whole {
			break
		}
	}
	return payees, err
}

// lines adds up the books of some events by account. The directory is read after them, so it has all their homes.
func (b *Backend) lines(ctx context.Context, entries []control.Entry) ([]season.Line, error) {
	payees, err := b.payees(ctx)
	tally := season.NewTally(payees)
	for _, e := range entries {
		if err == nil && e.Closed != nil {
			err = eachPage(b, e.Closed.Book, 1, e.Closed.Book.Pages, func(page *season.Page) error {
				tally.Add(page, e.Start, e.Rate)
				return ctx.Err()
			})
		}
	}
	return tally.Lines(), err
}

func yieldLines(lines []season.Line, rate season.Rate, yield func(schema.StatementLine) error) (err error) {
	for i := 0; err == nil && i < len(lines); i++ {
		line := &lines[i]
		err = yield(schema.StatementLine{
			Account: line.Account, Homes: line.Homes, Events: int(line.Rows), Overrides: int(line.Overrides),
			SettledKWh: line.KWh(), PaidKWh: line.PaidKWh(), Amount: rate.Write(line.Amount), Currency: rate.Currency,
			Holdouts: int(line.Holdouts), HoldoutKWh: line.HoldoutKWh(),
		})
	}
	return err
}

// DraftLines implements api.Programmes.
func (b *Backend) DraftLines(ctx context.Context, name string, period schema.Period, yield func(schema.StatementLine) error) error {
	var rate season.Rate
	entries, err := read(ctx, b, func(s *control.State) ([]control.Entry, error) {
		p, span, err := periodOf(s, name, period)
		rate = p.Rate
		return s.Entries(span, b.Host.Clock.Now()), err
	})
	if err != nil {
		return err
	}
	lines, err := b.lines(ctx, entries)
	if err != nil {
		return err
	}
	return yieldLines(lines, rate, yield)
}

// IssueStatement implements api.Programmes.
func (b *Backend) IssueStatement(ctx context.Context, by string, issue schema.Issue, dryRun bool) (schema.Statement, error) {
	ctx = api.AsStep(ctx, "", []any{issue.Programme, issue.From, issue.Until})
	command := control.Command{By: by, Change: new(control.Statement)}
	outcome, answered, err := b.answered(ctx, command)
	if err == nil && (dryRun || !answered) {
		draft, entries, why := b.payable(ctx, issue.Programme, issue)
		if dryRun {
			return b.foreseeStatement(draft, entries, why)
		}
		if why == nil {
			// A wrong amount is refused in a step of its own, so that the request may be corrected under its id.
			shown := api.AsStep(ctx, "shown", issue)
			if _, _, why = b.answered(shown, command); why == nil {
				why = b.drawUp(ctx, &draft, entries, issue.ShownAmount)
			}
			if why != nil {
				why = cmp.Or(b.refuse(shown, command, why), why)
				if _, answered, err = b.answered(ctx, command); !answered {
					return schema.Statement{}, b.inLocalTime(cmp.Or(err, why))
				}
			}
		}
		if why != nil {
			if err = b.refuse(ctx, command, why); err == nil { // a copy of the request has passed meanwhile
				outcome, _, err = b.answered(ctx, command)
			}
		} else {
			outcome, err = b.submit(ctx, control.Command{By: by, Change: &draft})
		}
	}
	if err != nil {
		return schema.Statement{}, b.inLocalTime(err)
	}
	issued, err := read(ctx, b, func(s *control.State) (control.Statement, error) { return s.FindStatement(outcome.Statement) })
	return issued.Describe(), err
}

func (b *Backend) payable(ctx context.Context, name string, issue schema.Issue) (draft control.Statement, entries []control.Entry, err error) {
	entries, err = read(ctx, b, func(s *control.State) ([]control.Entry, error) {
		p, err := s.FindProgramme(name)
		if err != nil {
			return nil, err
		}
		span := grid.Span{From: s.PaidUntil(p, minuteOf(issue.Until)), Until: minuteOf(issue.Until)}
		if !issue.From.IsZero() {
			span.From = minuteOf(issue.From)
		}
		now := b.Host.Clock.Now()
		if draft, entries, err = s.Payable(name, span, now); err == nil && span.Until > now.Add(-b.Host.Unproven()).Minute() {
			err = schema.Errorf(schema.Unavailable, "the period is over only by the servers' clocks, which devices have not borne out since they restarted; try again once they have, or give the time with 'rebound cluster set-time'")
		}
		return entries, err
	})
	return draft, entries, err
}

// foreseeStatement gives a statement's totals from its events' spreads, without the work of its lines.
func (b *Backend) foreseeStatement(draft control.Statement, entries []control.Entry, err error) (schema.Statement, error) {
	for i := 0; err == nil && i < len(entries); i++ {
		var sum season.Sum
		sum, err = b.earned(&entries[i])
		draft.Total.Add(sum)
	}
	foreseen := draft.Describe()
	foreseen.ID, foreseen.IssuedAt = "", b.Now()
	b.Host.PeekControl(func(s *control.State) {
		if p, err := s.FindProgramme(draft.Programme); err == nil {
			foreseen.Skipped = s.Skipped(p, b.Host.Clock.Now(), draft)
		}
	})
	return foreseen, b.inLocalTime(err)
}

// earned returns the sum of a closed event, with its amount.
func (b *Backend) earned(e *control.Entry) (season.Sum, error) {
	sum := e.Closed.Sum
	err := eachPage(b, e.Closed.Book, 0, 1, func(spread *season.Spread) error {
		sum.Amount = spread.Pay(e.Rate)
		return nil
	})
	return sum, err
}

// drawUp gives a statement its lines, and files them.
func (b *Backend) drawUp(ctx context.Context, draft *control.Statement, entries []control.Entry, shown string) error {
	lines, err := b.lines(ctx, entries)
	if err != nil {
		return err
	}
	pages, total := season.Print(lines)
	if amount := draft.Rate.Write(total.Amount); cmp.Or(shown, amount) != amount {
		return schema.Errorf(schema.Conflict, "the statement would be for %s %s, and not the %s that was shown; nothing was issued, so look at it again", amount, draft.Rate.Currency, shown)
	}
	draft.Lines, draft.Total = len(lines), total
	draft.Paper, err = b.file(ctx, draft.Heading(), pages)
	return err
}

// Statements implements api.Programmes.
func (b *Backend) Statements(ctx context.Context) ([]schema.Statement, error) {
	return read(ctx, b, surely(func(s *control.State) (all []schema.Statement) {
		for _, issued := range s.Statements("") {
			all = append(all, issued.Describe())
		}
		return all
	}))
}

// StatementLines implements api.Programmes.
func (b *Backend) StatementLines(ctx context.Context, id string, yield func(schema.StatementLine) error) error {
	issued, err := read(ctx, b, func(s *control.State) (control.Statement, error) { return s.FindStatement(id) })
	for page := 0; err == nil && page < issued.Paper.Pages; page++ {
		var lines []season.Line // a scan is not held open for a slow reader
		if err = eachPage(b, issued.Paper, page, page+1, func(sheet *season.Sheet) error { lines = sheet.Lines; return nil }); err == nil {
			err = yieldLines(lines, issued.Rate, yield)
		}
	}
	return err
}
