package cli

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"northmere.example/rebound/client"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// statusRefused is the exit status of a call that was answered and refused.
const statusRefused = 3

func newPreviewCommand() *cobra.Command {
	var request schema.PreviewRequest
	var lengths []string
	var shape string
	command := timed(&cobra.Command{Use: "preview", Short: "Ask how much an event could give, without booking anything"},
		func(s *session, _ []string) (err error) {
			if request.Start, err = s.moment("start"); err != nil {
				return err
			}
			if request.Shape, err = parseShape(shape); err != nil {
				return err
			} else if request.Shape != nil {
				lengths = nil
			}
			for _, length := range lengths {
				minutes, err := parseMinutes(length)
				if err != nil {
					return err
				}
				request.DurationsMin = append(request.DurationsMin, minutes)
			}
			preview, err := s.Preview(s.ctx, request)
			return s.show(preview, err, func(p page) { s.writePreview(p, preview) })
		})
	fineScopeFlag(command, &request.Scope)
	flags := command.Flags()
	flags.String("start", "+10m", "`time`: "+timeForms)
	flags.StringSliceVar(&lengths, "for", []string{"1h", "2h", "3h"}, "`lengths` to try")
	flags.Float64Var(&request.AskKWPerHome, "kw-per-home", 0, "the ask (default all that can be had)")
	flags.Float64Var(&request.ReboundCeilingPct, "rebound-ceiling-pct", 0, ceilingHelp)
	flags.BoolVar(&request.NoHoldout, "no-holdout", false, holdoutHelp)
	flags.StringVar(&shape, "shape", "", shapeHelp)
	flags.BoolVar(&request.Estimate, "estimate", false, "say only about how much there is, which in a large fleet is several times quicker")
	command.MarkFlagsMutuallyExclusive("shape", "for")
	command.MarkFlagsMutuallyExclusive("shape", "estimate")
	return command
}

const holdoutHelp = "leave no homes out to measure it against: up to 2% more, with a report that is only modelled"

const ceilingHelp = "each feeder's limit in recovery, against its no-event peak (default 100)"

func writeEstimatedPreview(p page, preview schema.Preview) {
	p.heading("LENGTH", "FIRM, ABOUT", "KW/HOME")
	for _, offer := range preview.Offers {
		p.row(fmt.Sprintf("%d min", offer.DurationMin), power(offer.FirmKW), perHome(offer.FirmKWPerHome))
	}
	p.line("These are estimates. Leave out --estimate for what a call would be promised.")
	p.missing(preview.MissingShards)
}

func (s *session) writePreview(p page, preview schema.Preview) {
	p.line("From %s, over %s:", s.local(preview.Start), schema.Count(preview.Homes, "enrolled home"))
	if preview.Estimated {
		writeEstimatedPreview(p, preview)
		return
	}
	p.heading("LENGTH", "FIRM", "KW/HOME", "EXPECTED", "HOMES", "LAST PLAN ENDS", "COMMONEST LIMIT")
	for _, offer := range preview.Offers {
		limit := "-"
		if reasons := commonestFirst(offer.Limited); len(reasons) > 0 {
			limit = fmt.Sprintf("on %s, %s", schema.Count(offer.Limited[reasons[0]], "transformer"), schema.ExplainReason(reasons[0]))
		}
		var homes any = offer.PlannedHomes
		if offer.PlannedHomes == 0 && offer.FirmKW > 0 {
			homes = "chosen later" // plans wait until an earlier event has made way
		}
		p.row(fmt.Sprintf("%d min", offer.DurationMin), power(roundedDown(offer.FirmKW)), perHome(math.Floor(100*offer.FirmKWPerHome+1e-6)/100), power(offer.ExpectedKW), homes, s.local(offer.RecoveredBy), limit)
	}
	var notes []string
	for _, offer := range preview.Offers {
		s.writeSteps(p, offer.Steps)
		if offer.ConfidencePct > 0 {
			notes = append(notes, fmt.Sprintf("Firm is promised for every 15 minutes, with %g%% confidence. Expected is what the worst of them is likeliest to give.", offer.ConfidencePct))
		}
		for _, other := range offer.Beside {
			notes = append(notes, fmt.Sprintf("This is on top of event %s, which draws on the same homes: %s to %s.", eventTitle(other), s.local(other.Call.Start), s.local(other.End)))
		}
		if offer.Decision != schema.Admitted {
			notes = append(notes, fmt.Sprintf("A call for %d min would be %s. %s", offer.DurationMin, strings.ReplaceAll(string(offer.Decision), "_", " "), offer.Reason))
		}
	}
	for i, note := range notes {
		if slices.Index(notes, note) == i {
			p.line("%s", note)
		}
	}
	p.missing(preview.MissingShards)
}

// roundedDown returns kW as power writes them, but never more, so that all of a figure that is read off can be had.
func roundedDown(kw float64) float64 {
	watts := 100.0
	if kw >= 1000 {
		watts = 10_000
	}
	return math.Floor(math.Round(1000*kw)/watts) * watts / 1000
}

func commonestFirst(counts map[string]int) []string {
	return slices.SortedFunc(maps.Keys(counts), func(a, b string) int {
		return cmp.Or(cmp.Compare(counts[b], counts[a]), cmp.Compare(a, b))
	})
}

// callFlags is a call as typed.
type callFlags struct {
	schema.Call
	askFlags
}

func newCallCommand() *cobra.Command {
	var typed callFlags
	command := changing(&cobra.Command{
		Use: "call", Short: "Call an event", Long: "Call an event. The exit status is 3 if it is refused.",
		Example: "  rebound event call --start 17:30 --for 3h --kw-per-home 1",
	}, withClock(func(s *session, _ []string) error { return s.callEvent(typed) }))
	fineScopeFlag(command, &typed.Scope)
	typed.addTo(command)
	flags := command.Flags()
	flags.StringVar(&typed.Name, "name", "", "a name to find it by")
	flags.String("start", "+10m", "`time`: "+timeForms)
	flags.BoolVar(&typed.AllAvailable, "all", false, "in place of an ask, all that is available")
	flags.Float64Var(&typed.ReboundCeilingPct, "rebound-ceiling-pct", 0, ceilingHelp)
	flags.BoolVar(&typed.NoHoldout, "no-holdout", false, holdoutHelp)
	command.MarkFlagsOneRequired("kw-per-home", "mw", "all", "shape")
	command.MarkFlagsOneRequired("for", "shape")
	command.MarkFlagsMutuallyExclusive("kw-per-home", "mw", "all", "shape")
	return confirming(command)
}

func (s *session) callEvent(typed callFlags) error {
	call, err := s.resolveCall(typed)
	if err != nil {
		return err
	}
	if err := s.confirmOnEvents(func(w io.Writer) error { return s.writeCallConsequences(w, &call) }); err != nil {
		return err
	}
	return s.showDecision(s.change().Call(s.ctx, call))
}

func (s *session) resolveCall(typed callFlags) (call schema.Call, err error) {
	call = typed.Call
	if call.Start, err = s.moment("start"); err != nil {
		return call, err
	}
	err = typed.fill(&call)
	return call, err
}

// writeCallConsequences also binds the call to them.
func (s *session) writeCallConsequences(w io.Writer, call *schema.Call) error {
	preview, err := s.Preview(s.ctx, schema.PreviewRequest{
		Scope: call.Scope, Start: call.Start, DurationsMin: []int{call.Length()}, Shape: call.Shape, ReboundCeilingPct: call.ReboundCeilingPct, NoHoldout: call.NoHoldout,
		AskKW: call.AskKW, AskKWPerHome: call.AskKWPerHome, MinKW: call.MinKW, MinKWPerHome: call.MinKWPerHome,
	})
	if err != nil {
		return err
	}
	call.ShownKW = &preview.Offers[0].FirmKW
	return writePage(w, func(p page) {
		ask := "all that is available"
		if len(call.Shape) > 0 {
			ask = "a shape of " + schema.Count(len(call.Shape), "step")
		} else if !call.AllAvailable {
			ask = power(call.AskKW + call.AskKWPerHome*float64(preview.Homes))
		}
		p.line("You are asking for %s.", ask)
		writeTerms(p, *call)
		s.writePreview(p, preview)
	})
}

func writeTerms(p page, call schema.Call) {
	for _, term := range call.UnusualTerms() {
		p.line("It would have %s.", term)
	}
}

// showDecision prints the answer to a call, and fails if it was a refusal.
func (s *session) showDecision(event schema.Event, err error) error {
	err = s.show(event, err, func(p page) { s.writeEvent(p, event) })
	if err == nil && event.Decision == schema.Refused {
		return exitError{statusRefused, fmt.Errorf("event %d was refused, and no home is affected", event.ID)}
	}
	return err
}

// newChangeCommand returns extend (sign 1), shorten (-1) or cancel (0).
func newChangeCommand(use, short string, sign int) *cobra.Command {
	change := schema.ChangeRequest{Cancel: sign == 0}
	command := changingEvent(&cobra.Command{Use: use, Short: short}, func(s *session, id protocol.EventID, args []string) error {
		if !change.Cancel {
			minutes, err := parseMinutes(args[0])
			if err != nil {
				return err
			}
			change.ByMin = sign * minutes
		}
		return s.changeEvent(id, change)
	})
	command.Flags().BoolVar(&change.DryRun, "dry-run", false, "show the consequences and change nothing")
	return confirming(command)
}

func (s *session) changeEvent(id protocol.EventID, change schema.ChangeRequest) error {
	send := func() *client.Client { return s.Client }
	if !change.DryRun {
		send = s.change
		err := s.confirmOnEvents(func(w io.Writer) error {
			trial := change
			trial.DryRun = true
			result, err := s.Change(s.ctx, id, trial)
			if err != nil {
				return err
			}
			id = result.Event.ID // an emergency cut may go on under another
			if s.shown = schema.Version(result.FormerRevision); change.ByMin > 0 {
				change.ShownKW = new(result.BookedKW + result.MovingKW)
			}
			return writePage(w, func(p page) { s.writeChange(p, trial, result) })
		})
		if err != nil {
			return err
		}
	}
	result, err := send().Change(s.ctx, id, change)
	if schema.CodeOf(err) == schema.Conflict && s.command.Flags().Changed("request-id") {
		// A repeat has no preview, which may have led the first attempt to the cut's new number.
		events, _ := s.Events(s.ctx) // without them, the conflict stands
		for _, event := range events {
			if s.changed(event) && continues(events, id, event.ID) && schema.CodeOf(err) == schema.Conflict {
				result, err = send().Change(s.ctx, event.ID, change)
			}
		}
	}
	return s.show(result, err, func(p page) { s.writeChange(p, change, result) })
}

// continues reports whether an event goes on as a later one, directly or through others.
func continues(events []schema.Event, id, as protocol.EventID) bool {
	return slices.ContainsFunc(events, func(e schema.Event) bool {
		return e.ID == id && e.ContinuedAs > id && (e.ContinuedAs == as || continues(events, e.ContinuedAs, as))
	})
}

func (s *session) writeChange(p page, change schema.ChangeRequest, result schema.ChangeResult) {
	if result.Unchanged {
		p.line("There is nothing to cancel: event %s is %s.", eventTitle(result.Event), eventState(result.Event))
		p.outstanding(result.Outstanding)
		return
	}
	verb := "is"
	if change.DryRun {
		verb = "would be"
	}
	if result.Event.Cancelled {
		p.line("Event %s %s cancelled. Homes that have been held restart in turns, not together.", eventTitle(result.Event), verb)
	} else {
		p.line("Event %s %s changed to end at %s, not %s.", eventTitle(result.Event), verb, s.local(result.Event.End), s.local(result.FormerEnd))
	}
	if change.ByMin > 0 {
		if changes := result.Event.Changes; changes[len(changes)-1].Pending {
			p.line("The added minutes are still being planned. 'rebound event show' will say what is admitted for them.")
			return
		}
		p.row("In the added minutes", power(result.BookedKW+result.MovingKW)+" admitted")
	}
	if change.ByMin > 0 && !change.DryRun {
		p.row("Booked so far", power(result.BookedKW)+", and "+power(result.MovingKW)+" still moving")
	}
	s.writePromises(p, "Given up", result.GivenUp)
	if result.TakenOverBy != 0 {
		p.row("Homes stay cut", fmt.Sprintf("emergency cut %d begins sooner", result.TakenOverBy))
	}
	p.row("Homes replanned", result.Homes)
	if !result.RecoveredBy.IsZero() {
		p.row("Last plan ends", "about "+s.local(result.RecoveredBy)+"; allow up to two hours more")
	}
	if !result.ReachedBy.IsZero() {
		p.row("Without silent homes", "about "+s.local(result.ReachedBy)+"; each is let go sooner if it is heard again")
	}
	if !result.IfMissedBy.IsZero() {
		p.row("If a home misses this", "as late as "+s.local(result.IfMissedBy))
	}
	p.outstanding(result.Outstanding)
}
