package cli

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

func newEventCommand() *cobra.Command {
	return family("event", "Call, watch, change and settle events; EVENT is a number, a name, or 'latest'; id:7 is always a number",
		newCallCommand(),
		newSeriesCommand(),
		newAmendCommand(),
		newRetargetCommand(),
		newChangeCommand("extend EVENT LENGTH", "Make an event end later", 1),
		newChangeCommand("shorten EVENT LENGTH", "Make an event end sooner", -1),
		newChangeCommand("cancel EVENT", "End an event now, with restarts in turns", 0),
		newConfirmCommand(),
		timed(&cobra.Command{Use: "list", Short: "List events, newest first"}, listEvents),
		onEvent(&cobra.Command{Use: "show EVENT", Short: "Show an event as it runs"}, showEvent),
		onEvent(&cobra.Command{Use: "limits EVENT", Short: "Say why transformers gave less than asked"}, showLimits),
		newWatchCommand(),
		newReductionCommand(),
		onEvent(&cobra.Command{Use: "check EVENT", Short: "Compare the report with house meters"}, showMeterCheck),
		onEvent(&cobra.Command{Use: "settled EVENT", Short: "Add up the settlement, by feeder"}, showSettled),
		newRuleCommand(),
		exporting(onEvent(&cobra.Command{Use: "evidence EVENT", Short: "Export each home's intervals and group, for an evaluator"}, exportEvidence)),
		exporting(onEvent(&cobra.Command{Use: "settlement EVENT", Short: "Export what each home gave, as CSV or JSON Lines"}, exportSettlement)),
	)
}

// onEvent makes a command whose first argument names an event. run is given the others.
func onEvent(command *cobra.Command, run func(s *session, id protocol.EventID, args []string) error) *cobra.Command {
	return namingEvent(remote, command, run)
}

// changingEvent is onEvent for a command that is changing.
func changingEvent(command *cobra.Command, run func(s *session, id protocol.EventID, args []string) error) *cobra.Command {
	return namingEvent(changing, command, run)
}

func namingEvent(kind func(*cobra.Command, func(*session, []string) error) *cobra.Command, command *cobra.Command, run func(*session, protocol.EventID, []string) error) *cobra.Command {
	kind(command, withClock(func(s *session, args []string) error {
		id, err := s.findEvent(args[0])
		if err != nil {
			return err
		}
		return run(s, id, args[1:])
	}))
	return completing(command, func(s *session) ([]string, error) {
		events, err := s.Events(s.ctx)
		var choices []string
		for _, event := range events {
			choices = append(choices, cobra.CompletionWithDesc(fmt.Sprint(event.ID), printable(event.Call.Name)+" "+string(event.Phase)))
		}
		return choices, err
	})
}

func eventTitle(event schema.Event) string {
	if event.Call.Name == "" {
		return fmt.Sprint(event.ID)
	}
	return fmt.Sprintf("%d (%s)", event.ID, event.Call.Name)
}

func eventState(event schema.Event) string {
	state := strings.ReplaceAll(string(event.PresentAsk().Decision), "_", " ")
	if event.Cancelled {
		state = "cancelled"
	}
	switch {
	case event.Decision == schema.Refused:
		return state
	case event.Unconfirmed:
		return "unconfirmed"
	case event.ContinuedAs != 0:
		return fmt.Sprint("goes on as ", event.ContinuedAs)
	}
	if event.Shortfall != nil {
		state += ", short"
	}
	return state + ", " + string(event.Phase)
}

// eventReason is that of the ask that stands. An event with no cut has none standing, and its own reason tells of a restore or a successor.
func eventReason(event schema.Event) string {
	if event.End.After(event.Call.Start) {
		return event.PresentAsk().Reason
	}
	return event.Reason
}

func listEvents(s *session, _ []string) error {
	events, err := s.Events(s.ctx)
	return s.show(events, err, func(p page) { s.writeEvents(p, events) })
}

func (s *session) writeEvents(p page, events []schema.Event) {
	p.heading("EVENT", "STATE", "START", "END", "ASKED", "ADMITTED", "EXPECTED", "CALLED BY")
	for _, e := range events {
		asked := askedFor(e, e.PresentAsk().AskedKW)
		p.row(eventTitle(e), eventState(e), s.local(e.Call.Start), s.local(e.End), asked, admitted(e), expected(e), e.CalledBy)
	}
}

// askedFor writes an ask of an event. One for all that there is has no figure unless it was given something.
func askedFor(event schema.Event, kw float64) string {
	if event.Shed != "" || event.Call.AllAvailable && kw == 0 {
		return "all"
	}
	return power(kw)
}

func (s *session) writeEvent(p page, event schema.Event) {
	ask := event.PresentAsk()
	p.row("Event", eventTitle(event)+": "+eventState(event))
	if reason := eventReason(event); reason != "" {
		p.row("Reason", reason)
	}
	p.row("Called", s.local(event.CalledAt)+" by "+event.CalledBy)
	p.row("Scope", cmp.Or(event.Shed, strings.Join(event.Call.Scope, ", "), "whole fleet")+", "+schema.Count(event.Homes, "home"))
	p.row("Cut", s.local(event.Call.Start)+" to "+s.local(event.End))
	if event.Unconfirmed {
		p.row("If confirmed", "until "+s.local(event.UnconfirmedEnd))
	}
	for _, term := range event.Call.UnusualTerms() {
		p.row("With", term)
	}
	switch {
	case event.Shed != "":
	case !ask.From.IsZero():
		p.row("Asked", fmt.Sprintf("%s from %s; %s at the call", power(ask.AskedKW), s.local(ask.From), power(event.AskedKW)))
	case askedFor(event, event.AskedKW) == "all":
		p.row("Asked", "all that is available")
	default:
		p.row("Asked", fmt.Sprintf("%s (%s kW a home)", power(event.AskedKW), perHome(cmp.Or(event.Call.AskKWPerHome, event.AskedKW/float64(max(event.Homes, 1))))))
	}
	s.writeSteps(p, event.Steps)
	switch {
	case len(event.Steps) > 0 && len(event.Changes) == 0 && len(event.Promises) == len(event.Steps):
		p.row("Admitted", fmt.Sprintf("%s on average (%s kW a home)", power(event.AdmittedKW), perHome(event.AdmittedKWPerHome)))
	case len(event.Promises) > 1:
		s.writePromises(p, "Admitted", event.Promises)
	case len(event.Promises) == 0 && event.AdmittedKW > 0:
		p.row("Admitted", "no cut is left; it was "+power(event.AdmittedKW))
	default:
		p.row("Admitted", fmt.Sprintf("%s (%s kW a home)", power(event.AdmittedKW), perHome(event.AdmittedKWPerHome)))
	}
	if short := event.Shortfall; short != nil {
		p.row("Expected", fmt.Sprintf("%s at %s, first seen %s", power(short.ExpectedKW), s.local(short.At), s.local(short.Since)))
		p.row("Short", short.Reason)
	}
	for i, change := range event.Changes {
		what := fmt.Sprintf("%+d min", event.MovedMin(i))
		switch {
		case change.Cancel:
			what = "cancelled"
		case change.Target != nil:
			what = targetChange(change.Target)
		case change.Pending:
			what += ", which are still being planned"
		case change.ByMin > 0:
			what += ", with " + power(change.AdmittedKW) + " admitted for those minutes"
		}
		p.row("Changed", fmt.Sprintf("%s by %s: %s", s.local(change.At), change.By, what))
	}
}

func (s *session) writePromises(p page, label string, promises []schema.Promise) {
	for _, promise := range promises {
		p.row(label, fmt.Sprintf("%s from %s to %s", promised(promise.AdmittedKW, promise.Pending), s.local(promise.From), s.local(promise.Until)))
	}
}

func promised(kw float64, pending bool) string {
	if pending {
		return "not yet known"
	}
	return power(kw)
}

// admitted gives what is admitted for the cut, as a range if it has a shape, its target has moved or an extension got less.
func admitted(event schema.Event) string {
	least, most := event.AdmittedKW, event.AdmittedKW
	for _, step := range event.Steps {
		most = max(most, step.AdmittedKW)
	}
	for _, promise := range event.Promises {
		if !promise.Pending {
			least, most = min(least, promise.AdmittedKW), max(most, promise.AdmittedKW)
		}
	}
	switch {
	case len(event.Promises) == 0:
		return "-"
	case power(least) != power(most):
		return power(least) + " to " + power(most)
	}
	return power(event.AdmittedKW)
}

// expected gives the likeliest reduction, while any of the cut is left.
func expected(event schema.Event) string {
	if event.Phase != schema.Scheduled && event.Phase != schema.Cutting {
		return "-"
	}
	return power(event.ExpectedKW)
}

func showEvent(s *session, id protocol.EventID, _ []string) error {
	status, err := s.EventStatus(s.ctx, id)
	return s.show(status, err, func(p page) {
		homes := status.Homes
		s.writeEvent(p, status.Event)
		if status.Event.Phase == schema.Scheduled && homes.Planned == 0 && status.Outstanding.InForce() {
			p.row("Homes", "chosen, and sent their plans, nearer the time")
			return
		}
		if expected(status.Event) != "-" {
			p.row("Booked", power(status.BookedKW)+" for the end of the cut, and "+power(status.MovingKW)+" still moving")
		}
		p.row("At risk", power(status.AtRiskKW))
		p.row("Homes", grouped.Sprintf("%d planned, %d armed, %d silent, %d overrode, %d at the floor, %d still held",
			homes.Planned, homes.Armed, homes.Silent, homes.Overriding, homes.AtFloor, homes.Held))
		p.row("Last plan ends", s.local(status.RecoveredBy))
		if status.LateRecovery != "" {
			p.row("Recovery", status.LateRecovery)
		}
		p.outstanding(status.Outstanding)
		p.missing(status.MissingShards)
	})
}

func showLimits(s *session, id protocol.EventID, _ []string) error {
	limits, err := s.EventLimits(s.ctx, id)
	return s.show(limits, err, func(p page) {
		p.heading("TRANSFORMER", "FEEDER", "ASKED KW", "OFFERED KW", "REASON")
		for _, limit := range limits {
			p.row(limit.Transformer, limit.Feeder, limit.AskedKW, limit.OfferedKW, limit.Detail)
		}
	})
}
