package cli

import (
	"fmt"
	"io"
	"math"

	"github.com/spf13/cobra"

	"northmere.example/rebound/client"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

func newReductionCommand() *cobra.Command {
	var query schema.ReductionQuery
	command := onEvent(&cobra.Command{Use: "reduction EVENT", Short: "Report what an event has delivered"},
		func(s *session, id protocol.EventID, _ []string) error {
			reduction, err := s.Reduction(s.ctx, id, query)
			var status schema.EventStatus
			if err == nil && query == (schema.ReductionQuery{}) { // a promise is for the whole event
				status, _ = s.EventStatus(s.ctx, id) // the report is of use without it
			}
			return s.show(reduction, err, func(p page) { s.writeReduction(p, reduction, &status.Event) })
		})
	command.Flags().StringVar(&query.Feeder, "feeder", "", "only this feeder, by transformer")
	command.Flags().StringVar(&query.Transformer, "transformer", "", "only this transformer")
	return command
}

func (s *session) writeReduction(p page, r schema.Reduction, event *schema.Event) {
	if len(r.Points) == 0 {
		p.line("Nothing is measured. The first figures come a minute or two into a cut.")
		return
	}
	p.row("Delivered", fmt.Sprintf("%s on average, %s in the worst 15 minutes, %s in the cut's latest minutes", power(r.MeanKW), power(r.FirmKW), power(r.LatestKW)))
	p.row("Energy", grouped.Sprintf("%.1f kWh cut, %.1f kWh of rebound, %.1f kWh of preheating; %.1f kWh saved in all", tenths(r.CutKWh), tenths(r.ReboundKWh), tenths(r.PreheatKWh), tenths(r.NetKWh)))
	writeMethod(p, r)
	if r.HeldKWh > 0 {
		p.row("Held", grouped.Sprintf("%.1f kWh more are in doubt, and are not counted; see `rebound event settled`", tenths(r.HeldKWh)))
	}
	p.row("Data from", s.age(r.AsOf))
	p.lagging(r.MissingShards)
	p.gap()
	p.heading("FROM", "BASELINE", "ACTUAL", "REDUCTION", "±", "UNCONFIRMED", "OTHER EVENTS", "PROMISED")
	for _, point := range r.Points {
		promised := "-"
		for _, step := range event.Promises {
			if !point.At.Before(step.From) && point.At.Before(step.Until) {
				promised = power(step.AdmittedKW)
			}
		}
		p.row(s.local(point.At), power(point.BaselineKW), power(point.ActualKW), power(point.ReductionKW), power(point.ErrorKW),
			power(point.UnconfirmedKW), power(point.OtherEventsKW), promised)
	}
	if len(r.Parts) > 0 {
		p.gap()
		p.heading("PART", "HOMES", "MEAN REDUCTION", "REBOUND KWH")
	}
	for _, part := range r.Parts {
		p.row(part.Name, part.Homes, power(part.MeanKW), part.ReboundKWh)
	}
}

func writeMethod(p page, r schema.Reduction) {
	h := r.Holdout
	if h == nil {
		p.row("Method", "modelled, since too few homes were left out to measure it against, or none")
		return
	}
	how := "a blend of the model and"
	if r.Method == schema.ByHoldout {
		how = "by"
	}
	p.row("Method", grouped.Sprintf("%s the holdout: %s left out at random from %d", how, schema.Count(h.Homes, "home"), h.SpeaksFor))
	p.row("Whole event", grouped.Sprintf("its cut is known to ±%.1f kWh; the holdout alone gives %.1f ±%.1f kWh, and the model alone %.1f kWh",
		tenths(h.CutErrorKWh), tenths(h.AloneKWh), tenths(h.AloneErrorKWh), tenths(h.ModelledKWh)))
}

func showSettled(s *session, id protocol.EventID, _ []string) error {
	total, err := s.SettlementTotal(s.ctx, id)
	return s.show(total, err, func(p page) {
		p.row("Settled", grouped.Sprintf("%.1f kWh in %s, of which %d are provisional", tenths(total.SettledKWh), schema.Count(total.Homes, "row"), total.Provisional))
		if total.Holdouts > 0 {
			p.row("Left out", grouped.Sprintf("%.1f kWh of that, for %s that showed the baseline and earn what like homes did", tenths(total.HoldoutKWh), schema.Count(total.Holdouts, "home")))
		}
		if total.ScaledBy != 0 {
			p.row("Scaled by", fmt.Sprintf("%.3f, to the report's total", total.ScaledBy))
		}
		p.row("In no row", grouped.Sprintf("%.1f kWh. %s", tenths(total.UnsettledKWh), inNoRow(total.UnsettledKWh)))
		p.row("Reported", grouped.Sprintf("%.1f kWh cut", tenths(total.CutKWh)))
		for _, held := range total.Held {
			p.row("Held", grouped.Sprintf("%.1f kWh more, in %s. %s Run: rebound event rule %s %s (or %s)", tenths(held.KWh), schema.Count(held.Rows, "row"), held.Text, fmt.Sprint(id), held.Yes, held.No))
		}
		for _, ruling := range total.Rulings {
			p.row("Ruled by "+ruling.By, describeRuling(ruling))
		}
		p.row("As of", s.local(total.AsOf))
		p.gap()
		p.heading("FEEDER", "ROWS", "SETTLED KWH")
		for _, feeder := range total.Feeders {
			p.row(feeder.Feeder, feeder.Homes, feeder.SettledKWh)
		}
	})
}

func exportSettlement(s *session, id protocol.EventID, _ []string) error {
	events, err := s.Events(s.ctx)
	if err != nil {
		return err
	}
	for _, event := range events {
		if event.ID == id && event.Phase == schema.Scheduled {
			return fmt.Errorf("event %d has no settlement yet; its cut starts %s", id, s.local(event.Call.Start))
		}
	}
	return s.export(func(format client.Format, w io.Writer) error { return s.ExportSettlement(s.ctx, id, format, w) })
}

func exportEvidence(s *session, id protocol.EventID, _ []string) error {
	return s.export(func(format client.Format, w io.Writer) error { return s.ExportEvidence(s.ctx, id, format, w) })
}

func newRecordCommand() *cobra.Command {
	var query schema.RecordQuery
	var event string
	command := timed(&cobra.Command{Use: "record", Short: "Export the record of an event, a home, a transformer or operators' actions, as CSV or JSON Lines"},
		func(s *session, _ []string) (err error) {
			if query.Event, err = s.findEvent(event); err != nil {
				return err
			}
			span, err := s.span()
			if err != nil {
				return err
			}
			query.From, query.Until = span.From, span.Until
			return s.export(func(format client.Format, w io.Writer) error { return s.ExportRecord(s.ctx, query, format, w) })
		})
	command.Flags().StringVar(&event, "event", "", "an event's number or name")
	command.Flags().StringVar(&query.Home, "home", "", "a home's id")
	command.Flags().StringVar(&query.Transformer, "transformer", "", "a transformer's id")
	command.Flags().String("from", "", "only what happened at this `time` or later, such as 2027-01-18")
	command.Flags().String("until", "", "only what happened before this `time`")
	command.Flags().StringVar(&query.Operator, "operator", "", "only this operator's actions")
	command.Flags().StringVar(&query.Kind, "kind", "", "only entries of this kind, such as override, plan, ack or action")
	return exporting(command)
}

// inNoRow says why a report's energy is so much above the sum of its rows.
func inNoRow(kWh float64) string {
	than := "less"
	if math.Abs(kWh) < 0.05 {
		return "The rows add up to the report."
	}
	if kWh < 0 {
		kWh, than = -kWh, "more"
	}
	return grouped.Sprintf("Homes in scope that earn no credit, such as those that held no plan, drew %.1f kWh %s than expected. The report counts that, and no row does.", kWh, than)
}
