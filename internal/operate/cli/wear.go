package cli

import (
	"io"

	"github.com/spf13/cobra"

	"northmere.example/rebound/client"
	"northmere.example/rebound/schema"
)

func newWearCommand() *cobra.Command {
	const usuallyShown = 20
	var query schema.WearQuery
	command := timed(&cobra.Command{
		Use: "wear", Short: "Rank them by the season's loss of life and time over the limit, with the size that each would need",
		Example: "  rebound transformer wear --from 2026-11-01\n  rebound transformer wear -o wear.csv",
	}, func(s *session, _ []string) error {
		span, err := s.span()
		if query.From, query.Until = span.From, span.Until; err != nil {
			return err
		}
		if s.command.Flags().Changed("out") {
			return s.export(func(format client.Format, w io.Writer) error { return s.ExportWear(s.ctx, query, format, w) })
		}
		if !s.command.Flags().Changed("limit") {
			query.Limit = usuallyShown
		}
		report, err := s.Wear(s.ctx, query)
		return s.show(report, err, func(p page) {
			s.writeWear(p, report)
			p.stopsAt(len(report.List), query.Limit)
		})
	})
	flags := command.Flags()
	flags.String("from", "", "`time`, such as 2026-11-01 (default 180 days before the end)")
	flags.String("until", "", "`time` (default now)")
	flags.StringVar(&query.Feeder, "feeder", "", "only this feeder")
	flags.IntVar(&query.Limit, "limit", 0, "how many (default 20, and all in a file)")
	return exporting(command)
}

func (s *session) writeWear(p page, report schema.WearReport) {
	p.line("From %s until %s, %d of %s passed a limit.", s.local(report.From), s.local(report.Until), report.Over, schema.Count(report.Transformers, "transformer"))
	if report.Unread > 0 {
		p.line("No meter was read on %d, so they are left out.", report.Unread)
	}
	if len(report.List) > 0 {
		p.gap()
		p.heading("TRANSFORMER", "FEEDER", "HOURS READ", "OVER LIMIT", "LIFE USED", "PEAK KW", "AT", "LIMIT KW", "NAMEPLATE KW", "NEEDED KW")
	}
	for _, w := range report.List {
		p.row(w.Transformer, w.Feeder, w.ReadHours, w.OverHours, w.LossOfLifeHours, w.PeakKW, s.local(w.PeakAt), w.LimitKW, w.NameplateKW, w.NeededKW)
	}
}
