package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"northmere.example/rebound/client"
	"northmere.example/rebound/schema"
)

func newTransformerCommand() *cobra.Command {
	return family("transformer", "Read ledgers, derate, and call emergency cuts",
		newTransformerListCommand(), newLedgerCommand(), newDerateCommand(), newShedCommand(),
		newWearCommand(), newOverloadsCommand("tonight", "List those that will pass their limits in the next 24 hours, and which protection would save"),
		exporting(remote(&cobra.Command{Use: "heating [TRANSFORMER]", Short: "Export hot spots, loss of life and proposed winter ratings"}, exportHeating)),
	)
}

func newTransformerListCommand() *cobra.Command {
	var query schema.TransformerQuery
	var event string
	command := timed(&cobra.Command{Use: "list", Short: "List transformers, worst first"}, func(s *session, _ []string) (err error) {
		if query.Event, err = s.findEvent(event); err != nil {
			return err
		}
		transformers, err := s.Transformers(s.ctx, query)
		return s.show(transformers, err, func(p page) {
			s.writeTransformers(p, transformers...)
			p.stopsAt(len(transformers), query.Limit)
		})
	})
	command.Flags().StringVar(&query.Feeder, "feeder", "", "only this feeder")
	command.Flags().StringVar(&event, "event", "", "only those in this event")
	command.Flags().IntVar(&query.Limit, "limit", 20, "how many")
	return command
}

func (s *session) writeTransformers(p page, transformers ...schema.Transformer) {
	p.heading("TRANSFORMER", "FEEDER", "HOMES", "LIMIT KW", "LOAD KW", "PEAK AHEAD", "AT", "METER", "NOTES")
	for _, t := range transformers {
		var load any = t.LoadKW
		if t.LoadSource == schema.LoadForecast {
			load = "unknown"
		}
		peakAt := s.format(t.PeakAt, "Mon 15:04")
		if t.Dark() {
			peakAt = "power's return"
		}
		p.row(t.ID, t.Feeder, t.Homes, t.LimitKW, load, t.PeakKW, peakAt, s.age(t.MeterAt), marks(map[string]bool{
			fmt.Sprintf("at risk by %.1f kW for %d min", t.AtRiskKW, t.AtRiskMin):           t.AtRiskKW > 0,
			"over its limit with no event":                                                  t.OverWithoutEvent,
			fmt.Sprintf("limit set by an operator, imported as %.1f kW", t.ImportedLimitKW): t.Derated,
			fmt.Sprintf("may reach %.1f kW", t.PeakHighKW):                                  t.PeakHighKW > t.LimitKW && !t.OverWithoutEvent,
			cmp.Or(t.MeterState, "stale") + " meter":                                        t.MeterStale && t.MeterState != "missing",
			"no meter":                                                                      t.MeterState == "missing",
			"load estimated":                                                                t.LoadSource == schema.LoadEstimated,
			"outage":                                                                        t.Dark(),
		}))
	}
}

func newDerateCommand() *cobra.Command {
	var derate schema.Derate
	var imported bool
	command := changing(&cobra.Command{Use: "derate TRANSFORMER", Short: "Set a transformer's limit"}, func(s *session, args []string) error {
		if imported {
			return s.done(s.change().UseImportedLimit(s.ctx, args[0]), "%s has its imported limit.", args[0])
		}
		// The question comes from the first attempt, and the second keeps that one's place, so a change meanwhile refuses it.
		err := s.change().Derate(s.ctx, args[0], derate)
		if schema.CodeOf(err) == schema.Unconfirmed {
			if err := s.confirmThat("%v.", err); err != nil {
				return err
			}
			derate.Confirm = true
			err = s.change().Derate(s.ctx, args[0], derate)
		}
		var warning string
		if err == nil {
			warning = s.overLimit(args[0])
		}
		return s.restricted(err, schema.OutstandingQuery{Transformer: args[0]},
			"The limit of %s is changed.%s Its ledger shows anything that is now at risk.", args[0], warning)
	})
	command.Flags().Float64Var(&derate.LimitKW, "limit-kw", 0, "the new limit")
	command.Flags().Float64Var(&derate.PctOfBefore, "pct", 0, "the new limit, as a percentage of the present one")
	command.Flags().BoolVar(&imported, "imported", false, "go back to the imported limit")
	command.MarkFlagsOneRequired("limit-kw", "pct", "imported")
	command.MarkFlagsMutuallyExclusive("limit-kw", "pct", "imported")
	return confirming(command)
}

// overLimit returns a warning if a transformer carries more than its limit. A failure to look must not hide that the limit has changed.
func (s *session) overLimit(transformer string) string {
	ledger, err := s.Ledger(s.ctx, transformer, schema.Span{})
	if t := ledger.Transformer; err == nil && t.LoadSource != schema.LoadForecast && t.LoadKW > t.LimitKW {
		return fmt.Sprintf(" It carries %s now, which is more. A limit holds back only homes that are protected or in an event; to lower the load now, protect it, or call an emergency cut with 'rebound transformer shed'.", power(t.LoadKW))
	}
	return ""
}

func newShedCommand() *cobra.Command {
	var shed schema.Shed
	var length string
	command := changing(&cobra.Command{Use: "shed TRANSFORMER", Short: "Call an emergency cut: all that can be cut on one transformer, now. Nobody loses power"},
		func(s *session, args []string) (err error) {
			if shed.DurationMin, err = parseMinutes(length); err != nil {
				return err
			}
			consequences := fmt.Sprintf("Every home on %s that can be held back will be, for %s from now.", args[0], schema.Count(shed.DurationMin, "minute"))
			status, err := s.readClock()
			if err != nil {
				return err
			}
			if status.Freeze.Frozen && !status.Freeze.Unknown {
				consequences = "New plans are frozen, so this emergency cut will be refused. Run 'rebound unfreeze' first."
			}
			look := func() error {
				ledger, err := s.Ledger(s.ctx, args[0], schema.Span{})
				s.shown = ledger.Transformer.Version
				return err
			}
			if err := s.confirmOnEvents(func(w io.Writer) error {
				if err := saying(look, "%s", consequences)(w); err != nil || status.Freeze.Frozen {
					return err
				}
				s.writeShedOffer(w, args[0], shed.DurationMin)
				return nil
			}); err != nil {
				return err
			}
			return s.showDecision(s.change().Shed(s.ctx, args[0], shed))
		})
	command.Flags().StringVar(&length, "for", "1h", "`length`")
	return confirming(command)
}

func exportHeating(s *session, args []string) error {
	transformer := strings.Join(args, "")
	return s.export(func(format client.Format, w io.Writer) error { return s.ExportHeating(s.ctx, transformer, format, w) })
}

// writeShedOffer gives up soon, and says nothing if it cannot tell. An emergency must not wait for a figure.
func (s *session) writeShedOffer(w io.Writer, transformer string, minutes int) {
	const patience = 2 * time.Second
	ctx, cancel := context.WithTimeout(s.ctx, patience)
	defer cancel()
	if preview, err := s.Preview(ctx, schema.PreviewRequest{Shed: transformer, DurationsMin: []int{minutes}}); err == nil && preview.MissingShards == 0 {
		fmt.Fprintf(w, "It would take off about %s, and promise %s.\n", power(preview.Offers[0].ExpectedKW), power(preview.Offers[0].FirmKW))
	}
}
