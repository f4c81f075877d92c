package cli

import (
	"io"

	"github.com/spf13/cobra"

	"northmere.example/rebound/client"
	"northmere.example/rebound/schema"
)

var outcomes = map[schema.Outcome]string{
	schema.OutcomeSaved: "saved", schema.OutcomeEased: "eased", schema.OutcomeBrief: "over briefly",
	schema.OutcomeUnderrated: "a higher limit would do", schema.OutcomeTooSmall: "needs a larger unit",
}

func newProtectionResultCommand() *cobra.Command {
	const usuallyShown = 20
	var query schema.ProtectionResultQuery
	command := timed(&cobra.Command{
		Use: "result ORDER", Short: "Show what an order saved, and which transformers need a larger unit",
		Example: "  rebound protect result 1\n  rebound protect result 1 --from 2026-11-01 -o season.csv",
	}, func(s *session, args []string) error {
		id, err := orderNumber(args[0])
		if err != nil {
			return err
		}
		span, err := s.span()
		if err != nil {
			return err
		}
		query.From, query.Until = span.From, span.Until
		if s.command.Flags().Changed("out") {
			return s.export(func(format client.Format, w io.Writer) error {
				return s.ExportProtectionResult(s.ctx, id, query, format, w)
			})
		}
		if !s.command.Flags().Changed("limit") {
			query.Limit = usuallyShown
		}
		result, err := s.ProtectionResult(s.ctx, id, query)
		return s.show(result, err, func(p page) {
			s.writeProtectionResult(p, result)
			p.stopsAt(len(result.List), query.Limit)
		})
	})
	flags := command.Flags()
	flags.String("from", "", "`time`, such as 2026-11-01 (default the order's start, or a day before the end)")
	flags.String("until", "", "`time` (default the order's end, or now)")
	flags.IntVar(&query.Limit, "limit", 0, "how many (default 20, and all in a file)")
	return exporting(command)
}

func (s *session) writeProtectionResult(p page, r schema.ProtectionResult) {
	p.line("From %s until %s, order %d protected %s.", s.local(r.From), s.local(r.Until), r.Order.ID, schema.Count(r.Transformers, "transformer"))
	if r.Unread > 0 {
		p.line("No meter was read on %d, so they are left out.", r.Unread)
	}
	if r.Unread == r.Transformers {
		return
	}
	p.line("Saved: %d. Still passed a limit: %d. Need a larger unit: %d.", r.Saved, r.Over, r.TooSmall)
	p.line("They were over their limits for %s in all, against about %d if homes had run freely.", schema.Count(r.OverMin, "minute"), r.FreeOverMin)
	if len(r.List) > 0 {
		p.gap()
		p.heading("TRANSFORMER", "FEEDER", "LIMIT KW", "PEAK KW", "MIN OVER", "IF FREE", "NAMEPLATE KW", "NEEDED KW", "OUTCOME")
	}
	for _, t := range r.List {
		p.row(t.Transformer, t.Feeder, t.LimitKW, t.PeakKW, t.OverMin, t.FreeOverMin, t.NameplateKW, t.NeededKW, outcomes[t.Outcome])
	}
}
