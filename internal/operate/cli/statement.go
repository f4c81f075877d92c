package cli

import (
	"cmp"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"northmere.example/rebound/client"
	"northmere.example/rebound/schema"
)

func newStatementCommand() *cobra.Command {
	issue := confirming(changing(&cobra.Command{Use: "issue PROGRAMME", Short: "Fix a period's statement for good"}, withClock(issueStatement)))
	issue.Flags().String("from", "", "`time` (default the end of the last statement before --until, or the start of the season)")
	issue.Flags().String("until", "", "pay for events that start before this `time`; a date alone is the start of that day")
	return family("statement", "Pay accounts for what their homes gave",
		onProgramme(exporting(periodFlags(timed(&cobra.Command{Use: "draft PROGRAMME", Short: "Export what each account has earned in any period, as things stand"}, draftStatement)))),
		onProgramme(required(issue, "until")),
		timed(&cobra.Command{Use: "list", Short: "List the statements that have been issued"}, listStatements),
		exporting(remote(&cobra.Command{Use: "export ID", Short: "Export an issued statement, one row an account"}, func(s *session, args []string) error {
			return s.export(func(format client.Format, w io.Writer) error { return s.ExportStatement(s.ctx, args[0], format, w) })
		})),
	)
}

func draftStatement(s *session, args []string) error {
	span, err := s.span()
	if err != nil {
		return err
	}
	period := schema.Period(span)
	report, err := s.SeasonReport(s.ctx, args[0], period)
	if err != nil {
		return err
	}
	if report.Pending > 0 {
		fmt.Fprintf(s.command.ErrOrStderr(), "This leaves out %s, not yet final.\n", schema.Count(report.Pending, "event"))
	}
	return s.export(func(format client.Format, w io.Writer) error {
		return s.ExportDraftStatement(s.ctx, args[0], period, format, w)
	})
}

func issueStatement(s *session, args []string) error {
	span, err := s.span()
	if err != nil {
		return err
	}
	issue := schema.Issue{Programme: args[0], From: span.From, Until: span.Until}
	err = s.confirm(func(w io.Writer) error {
		foreseen, err := s.WithRequestID(client.NewRequestID()).IssueStatement(s.ctx, issue, true)
		if issue.ShownAmount = foreseen.Amount; err == nil {
			err = writePage(w, func(p page) {
				p.line("It pays %s", s.describeStatement(foreseen))
				s.writeSkipped(p, foreseen.Programme, foreseen.Skipped)
				p.line("Once issued, it can never be changed or withdrawn.")
			})
		}
		return err
	})
	// A repeat is refused its dry run if the first attempt took effect. Any other request would get the same refusal again.
	refused := schema.CodeOf(err) == schema.Conflict || schema.CodeOf(err) == schema.Invalid
	if err != nil && (!refused || !s.command.Flags().Changed("request-id")) {
		return err
	}
	issued, err := s.change().IssueStatement(s.ctx, issue, false)
	return s.show(issued, err, func(p page) {
		p.line("Statement %s pays %s", issued.ID, s.describeStatement(issued))
		p.line("For its %s, run: rebound statement export %s --out statement.csv", schema.Count(issued.Lines, "line"), issued.ID)
		if report, err := s.SeasonReport(s.ctx, issued.Programme, schema.Period{From: issued.From, Until: issued.Until}); err != nil {
			p.line("It is not known whether an earlier period is left unpaid, since %v.", err)
		} else {
			s.writeSkipped(p, issued.Programme, report.Skipped)
		}
	})
}

func (s *session) writeSkipped(p page, programme string, skipped []schema.Skipped) {
	for _, period := range skipped {
		p.line("Unpaid: %s from %s until %s, which no later statement takes in. Run: rebound statement issue %s --from %s --until %s",
			schema.Count(len(period.Events), "event"), s.format(period.From, dated), s.format(period.Until, dated),
			programme, s.format(period.From, time.RFC3339), s.format(period.Until, time.RFC3339))
	}
}

func (s *session) describeStatement(t schema.Statement) string {
	return fmt.Sprintf("%s, from %s until %s: %s.", "for "+schema.Count(len(t.Events), "event"), s.format(t.From, dated), s.format(t.Until, dated), earnings(t.Earnings, t.Currency))
}

func listStatements(s *session, _ []string) error {
	all, err := s.Statements(s.ctx)
	return s.show(all, err, func(p page) {
		if len(all) == 0 {
			p.line("No statement has been issued.")
			return
		}
		p.heading("ID", "PROGRAMME", "FROM", "UNTIL", "EVENTS", "LINES", "PAID KWH", "AMOUNT", "ISSUED", "BY")
		for _, t := range all {
			p.row(t.ID, t.Programme, s.format(t.From, dated), s.format(t.Until, dated), len(t.Events), t.Lines, t.PaidKWh, t.Amount+" "+t.Currency, s.local(t.IssuedAt), t.IssuedBy)
		}
	})
}

func newAccountCommand() *cobra.Command {
	return timed(&cobra.Command{Use: "account NUMBER", Short: "Find a customer's homes, and what they have earned"}, func(s *session, args []string) error {
		account, err := s.Account(s.ctx, args[0])
		return s.show(account, err, func(p page) {
			p.row("Homes", cmp.Or(strings.Join(account.Homes, ", "), "none now"))
			if len(account.ComingHomes) > 0 {
				p.row("Coming homes", strings.Join(account.ComingHomes, ", "))
			}
			if len(account.FormerHomes) > 0 {
				p.row("Former homes", strings.Join(account.FormerHomes, ", "))
			}
			for _, paid := range account.Payments {
				text := fmt.Sprintf("%s %s for %.3f kWh, from %s until %s", paid.Amount, paid.Currency, paid.PaidKWh, s.format(paid.From, dated), s.format(paid.Until, dated))
				if paid.Corrected != "" {
					text += fmt.Sprintf("; with accounts as corrected since, it would be %s", paid.Corrected)
				}
				p.row("Statement "+paid.Statement, text)
			}
			if p.gap(); len(account.Events) == 0 {
				p.line("It has no row in any final event of a programme.")
				return
			}
			p.heading("EVENT", "HOME", "START", "SETTLED KWH", "AMOUNT", "STATEMENT", "NOTES")
			for _, e := range account.Events {
				p.row(fmt.Sprint(e.Event), cmp.Or(e.Home, schema.Count(e.OtherHomes, "other home")), s.local(e.Start), fmt.Sprintf("%.3f", e.SettledKWh), e.Amount+" "+e.Currency, cmp.Or(e.Statement, "not yet"), marks(map[string]bool{"overrode": e.Overrode, "left out, and paid as like homes were": e.LeftOut}))
			}
		})
	})
}
