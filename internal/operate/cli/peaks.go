package cli

import (
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// askFlags is how long a cut is to last, and what it is to give, as typed.
type askFlags struct {
	length, shape         string
	perHome, mw           float64
	minPerHome, minimumMW float64
}

const shapeHelp = "in place of a length and an ask, `steps` of each: 1h=0.8,2h=1.6 in kW a home, or 1h=400MW"

func (a *askFlags) addTo(command *cobra.Command) {
	flags := command.Flags()
	flags.StringVar(&a.length, "for", "", "`length`, such as 90m or 3h")
	flags.Float64Var(&a.perHome, "kw-per-home", 0, "the ask, over all enrolled homes in scope")
	flags.Float64Var(&a.mw, "mw", 0, "the ask, in all")
	flags.StringVar(&a.shape, "shape", "", shapeHelp)
	flags.Float64Var(&a.minPerHome, "min-kw-per-home", 0, "refuse the event whole below this")
	flags.Float64Var(&a.minimumMW, "min-mw", 0, "refuse the event whole below this")
	command.MarkFlagsMutuallyExclusive("kw-per-home", "mw", "shape")
	command.MarkFlagsMutuallyExclusive("for", "shape")
	command.MarkFlagsMutuallyExclusive("min-kw-per-home", "min-mw")
}

// fill writes the flags that were given into a call.
func (a *askFlags) fill(call *schema.Call) (err error) {
	call.AskKWPerHome, call.AskKW, call.MinKWPerHome, call.MinKW = a.perHome, 1000*a.mw, a.minPerHome, 1000*a.minimumMW
	if a.length != "" {
		call.DurationMin, err = parseMinutes(a.length)
		return err
	}
	call.Shape, err = parseShape(a.shape)
	return err
}

// parseShape reads steps such as 1h=0.8,2h=400MW. An empty text has none.
func parseShape(text string) (shape []schema.AskStep, err error) {
	for part := range strings.FieldsFuncSeq(text, func(r rune) bool { return r == ',' }) {
		length, ask, _ := strings.Cut(strings.ReplaceAll(part, " ", ""), "=")
		figure, inAll := strings.CutSuffix(strings.ToUpper(ask), "MW")
		var step schema.AskStep
		if step.AskKWPerHome, err = strconv.ParseFloat(figure, 64); err != nil || !(0 < step.AskKWPerHome && step.AskKWPerHome < 1e9) {
			return nil, fmt.Errorf("%q is not a step; write a length and an ask above 0, as 1h=0.8 in kW a home, or 1h=400MW", part)
		}
		if step.ForMin, err = parseMinutes(length); err != nil {
			return nil, err
		}
		if inAll {
			step.AskKW, step.AskKWPerHome = 1000*step.AskKWPerHome, 0
		}
		shape = append(shape, step)
	}
	return shape, nil
}

func (s *session) writeSteps(p page, steps []schema.AnsweredStep) {
	for _, step := range steps {
		p.row("Step", fmt.Sprintf("%s of the %s asked, from %s to %s", power(step.AdmittedKW), power(step.AskedKW), s.local(step.From), s.local(step.Until)))
	}
}

func newAmendCommand() *cobra.Command {
	var ask askFlags
	var dryRun bool
	command := changingEvent(&cobra.Command{
		Use: "amend EVENT", Short: "Change the start or the ask of an event that has yet to begin",
		Long:    "Change the start or the ask of an event that has yet to begin. It goes on under a new number.\nIf the change is refused the event stands as it was, and the exit status is 3.",
		Example: "  rebound event amend 7 --start 'tomorrow 06:30' --kw-per-home 1.2",
	}, func(s *session, id protocol.EventID, _ []string) (err error) {
		var to schema.Call
		if to.Start, err = s.moment("start"); err != nil {
			return err
		}
		if err := ask.fill(&to); err != nil {
			return err
		}
		return s.amendEvent(id, schema.ChangeRequest{DryRun: dryRun, Amend: &schema.Amendment{
			Start: to.Start, DurationMin: to.DurationMin, AskKWPerHome: to.AskKWPerHome, AskKW: to.AskKW, Shape: to.Shape, MinKWPerHome: to.MinKWPerHome, MinKW: to.MinKW,
		}})
	})
	ask.addTo(command)
	command.Flags().String("start", "", "`time`: "+timeForms)
	command.Flags().BoolVar(&dryRun, "dry-run", false, "show the consequences and change nothing")
	command.MarkFlagsOneRequired("start", "for", "kw-per-home", "mw", "shape")
	return confirming(command)
}

func (s *session) amendEvent(id protocol.EventID, change schema.ChangeRequest) error {
	trial := change
	trial.DryRun = true
	write := func(p page, result schema.ChangeResult) {
		p.line("Event %s has %s admitted from %s to %s. This would take its place.", eventTitle(result.Event), admitted(result.Event), s.local(result.Event.Call.Start), s.local(result.Event.End))
		if least := result.Preview.Offers[0].MinKW; least > 0 {
			p.line("Its minimum would be %s.", power(least))
		}
		writeTerms(p, result.Event.Call)
		s.writePreview(p, *result.Preview)
	}
	if change.DryRun {
		result, err := s.Change(s.ctx, id, trial)
		return s.show(result, err, func(p page) { write(p, result) })
	}
	err := s.confirmOnEvents(func(w io.Writer) error {
		result, err := s.Change(s.ctx, id, trial)
		if err != nil {
			return err
		}
		s.shown, change.ShownKW = schema.Version(result.FormerRevision), &result.Preview.Offers[0].FirmKW
		return writePage(w, func(p page) { write(p, result) })
	})
	if err != nil {
		return err
	}
	result, err := s.change().Change(s.ctx, id, change)
	if err == nil && result.Event.ID != id && result.Event.Decision != schema.Refused {
		fmt.Fprintf(s.command.ErrOrStderr(), "Event %d goes on as event %d.\n", id, result.Event.ID)
	}
	return s.showDecision(result.Event, err)
}

// seriesFlags is a series as typed.
type seriesFlags struct {
	schema.Call
	askFlags
	starts []string
	// exactly, unless empty, takes the place of starts. A repeat needs it, since one more --start is one more peak.
	exactly string
	days    int
	dryRun  bool
}

func newSeriesCommand() *cobra.Command {
	var typed seriesFlags
	command := changing(&cobra.Command{
		Use: "series", Short: "Call several peaks, which share what there is",
		Long:    "Call several peaks, which share what there is. Each becomes an event. The exit status is 3 if any is refused.",
		Example: "  rebound event series --start 'tomorrow 06:00' --start 'tomorrow 16:00' --days 3 --for 4h --kw-per-home 1.2",
	}, withClock(func(s *session, _ []string) error { return s.callSeries(&typed) }))
	fineScopeFlag(command, &typed.Scope)
	typed.addTo(command)
	flags := command.Flags()
	flags.StringVar(&typed.Name, "name", "", "a name to find them by; each gets its number in the series after it")
	flags.StringArrayVar(&typed.starts, "start", nil, "`time` of a peak, once for each: "+timeForms)
	flags.StringVar(&typed.exactly, "exact-starts", "", "with --request-id, the `times` that were printed, which take the place of every --start")
	flags.IntVar(&typed.days, "days", 1, "call them on so many days running, at the same local times")
	flags.Float64Var(&typed.ReboundCeilingPct, "rebound-ceiling-pct", 0, ceilingHelp)
	flags.BoolVar(&typed.NoHoldout, "no-holdout", false, holdoutHelp)
	flags.BoolVar(&typed.dryRun, "dry-run", false, "show what each would get and call nothing")
	command.MarkFlagsOneRequired("kw-per-home", "mw", "shape")
	command.MarkFlagsOneRequired("for", "shape")
	return required(confirming(command), "start")
}

func (s *session) resolveSeries(typed *seriesFlags) (series schema.Series, err error) {
	if typed.exactly != "" {
		typed.starts = strings.Split(typed.exactly, ",")
	}
	if typed.days < 1 || typed.days > schema.MaxPeaks/len(typed.starts) {
		return series, fmt.Errorf("a series has from 1 to %d peaks; give fewer starts or days", schema.MaxPeaks)
	}
	starts := make([]time.Time, len(typed.starts))
	for i, text := range typed.starts {
		if starts[i], err = s.momentOf("start", text); err != nil {
			return series, err
		}
		typed.starts[i] = starts[i].In(s.zone).Format(time.RFC3339Nano)
	}
	s.resolved = []string{"--exact-starts", strings.Join(typed.starts, ",")}
	err = typed.fill(&typed.Call)
	for day := range typed.days {
		for _, start := range starts {
			peak := typed.Peak()
			at, unfit := daysLater(start, day, s.zone)
			if unfit != nil {
				return series, unfit
			}
			if peak.Start = at.UTC(); peak.Name != "" {
				peak.Name = fmt.Sprint(peak.Name, " ", len(series.Peaks)+1)
			}
			series.Peaks = append(series.Peaks, peak)
		}
	}
	return series, err
}

func (s *session) callSeries(typed *seriesFlags) error {
	series, err := s.resolveSeries(typed)
	if err != nil {
		return err
	}
	trial := series
	if trial.DryRun = true; typed.dryRun {
		result, err := s.CallSeries(s.ctx, trial)
		return s.show(result, err, func(p page) { s.writeSeriesPreview(p, result.Previews) })
	}
	err = s.confirmOnEvents(func(w io.Writer) error {
		result, err := s.CallSeries(s.ctx, trial)
		if err != nil {
			return err
		}
		for i, preview := range result.Previews {
			// One that is shown as refused stays in the request, so that a repeat is the same, and is bound to nothing.
			if series.Peaks[i].ShownKW = new(0.0); preview.Offers[0].Decision != schema.Refused {
				series.Peaks[i].ShownKW = &preview.Offers[0].FirmKW
			}
		}
		return writePage(w, func(p page) {
			writeTerms(p, typed.Call)
			s.writeSeriesPreview(p, result.Previews)
		})
	})
	if err != nil {
		return err
	}
	result, err := s.change().CallSeries(s.ctx, series)
	var refused []string
	err = s.show(result, err, func(p page) { s.writeEvents(p, result.Events) })
	for _, event := range result.Events {
		if event.Decision == schema.Refused {
			refused = append(refused, fmt.Sprintf("event %d was refused: %s", event.ID, event.Reason))
		}
	}
	if err == nil && len(refused) > 0 {
		return exitError{statusRefused, errors.New(strings.Join(refused, "\n"))}
	}
	return err
}

func (s *session) writeSeriesPreview(p page, previews []schema.Preview) {
	p.heading("START", "LENGTH", "FIRM", "KW/HOME", "EXPECTED", "ANSWER")
	missing := 0
	for _, preview := range previews {
		offer := preview.Offers[0]
		missing = max(missing, preview.MissingShards)
		p.row(s.local(preview.Start), fmt.Sprintf("%d min", offer.DurationMin), power(roundedDown(offer.FirmKW)), perHome(offer.FirmKWPerHome), power(offer.ExpectedKW), strings.ReplaceAll(string(offer.Decision), "_", " "))
	}
	p.line("These are estimates, since each peak is decided on top of those before it.")
	p.missing(missing)
}
