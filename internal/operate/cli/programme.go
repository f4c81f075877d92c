package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"northmere.example/rebound/client"
	"northmere.example/rebound/schema"
)

func newProgrammeCommand() *cobra.Command {
	return family("programme", "Set a season's rate and limits, and report on it",
		timed(&cobra.Command{Use: "list", Short: "List programmes"}, listProgrammes),
		onProgramme(newSetProgrammeCommand()),
		onProgramme(confirming(changing(&cobra.Command{Use: "remove NAME", Short: "Remove a programme that has no statement"}, func(s *session, args []string) error {
			err := s.confirm(saying(func() error {
				terms, err := s.programme(args[0])
				s.shown = terms.Version
				return err
			}, "Its limits will no longer hold, and its events will earn nothing."))
			if err != nil {
				return err
			}
			return s.done(s.change().RemoveProgramme(s.ctx, args[0]), "Programme %s is removed.", args[0])
		}))),
		onProgramme(exporting(periodFlags(timed(&cobra.Command{Use: "report NAME", Short: "Set what each event promised beside what it delivered; with --out, as CSV"}, reportSeason)))),
		onProgramme(exporting(remote(&cobra.Command{Use: "use NAME", Short: "Set homes' events and hours against the season's limits; with --out, every home's as CSV"}, showSeasonUse))),
	)
}

// programme returns one's terms, which are blank if there is none of that name.
func (s *session) programme(name string) (schema.Programme, error) {
	programmes, err := s.Programmes(s.ctx)
	if i := slices.IndexFunc(programmes, func(p schema.Programme) bool { return p.Name == name }); i >= 0 {
		return programmes[i], nil
	}
	return schema.Programme{Name: name, New: true}, err
}

func onProgramme(command *cobra.Command) *cobra.Command {
	return completing(command, func(s *session) (names []string, err error) {
		programmes, err := s.Programmes(s.ctx)
		for _, p := range programmes {
			names = append(names, p.Name)
		}
		return names, err
	})
}

func periodFlags(command *cobra.Command) *cobra.Command {
	command.Flags().String("from", "", "only events that start from this `time`; a date alone is the start of that day")
	command.Flags().String("until", "", "only events that start before this `time`")
	return command
}

func listProgrammes(s *session, _ []string) error {
	programmes, err := s.Programmes(s.ctx)
	return s.show(programmes, err, func(p page) {
		if len(programmes) == 0 {
			p.line("There is no programme. Add one with 'rebound programme set'.")
			return
		}
		p.heading("NAME", "FROM", "UNTIL", "A KWH EARNS", "A HOME'S LIMITS")
		for _, each := range programmes {
			p.row(each.Name, s.format(each.From, dated), s.format(each.Until, dated), each.RatePerKWh+" "+each.Currency, limitsOf(each))
		}
	})
}

// dated is the layout of a time that may be in another year.
const dated = "2 Jan 2006 15:04 MST"

func limitsOf(p schema.Programme) string {
	var parts []string
	add := func(most float64, noun, per string) {
		if most == 1 {
			parts = append(parts, fmt.Sprintf("1 %s a %s", noun, per))
		} else if most != 0 {
			parts = append(parts, fmt.Sprintf("%.5g %ss a %s", most, noun, per))
		}
	}
	add(float64(p.MaxEvents), "event", "season")
	add(p.MaxHours, "hour", "season")
	add(float64(p.MaxEventsPerDay), "event", "day")
	add(p.MaxHoursPerDay, "hour", "day")
	if len(parts) == 0 {
		return "none"
	}
	return strings.Join(parts, ", ")
}

func newSetProgrammeCommand() *cobra.Command {
	var given schema.Programme
	command := changing(&cobra.Command{Use: "set NAME", Short: "Add a programme, or change the terms that you give"}, withClock(func(s *session, args []string) error {
		terms, err := s.programme(args[0])
		span, unread := s.span()
		if err = errors.Join(err, unread); err != nil {
			return err
		}
		old := terms
		overlay(s, "from", &terms.From, span.From)
		overlay(s, "until", &terms.Until, span.Until)
		overlay(s, "rate", &terms.RatePerKWh, given.RatePerKWh)
		overlay(s, "currency", &terms.Currency, given.Currency)
		overlay(s, "max-events", &terms.MaxEvents, given.MaxEvents)
		overlay(s, "max-hours", &terms.MaxHours, given.MaxHours)
		overlay(s, "max-events-per-day", &terms.MaxEventsPerDay, given.MaxEventsPerDay)
		overlay(s, "max-hours-per-day", &terms.MaxHoursPerDay, given.MaxHoursPerDay)
		if terms.From.IsZero() || terms.Until.IsZero() || terms.RatePerKWh == "" || terms.Currency == "" {
			return exitError{2, fmt.Errorf("no programme is named %q, and a new one needs --from, --until, --rate and --currency", args[0])}
		}
		s.shown = terms.Version
		if err := s.confirmDropped(old, terms); err != nil {
			return err
		}
		return s.done(s.change().SetProgramme(s.ctx, terms), "Programme %s runs from %s until %s, and pays %s %s a kWh. A home's limits: %s.",
			terms.Name, s.format(terms.From, dated), s.format(terms.Until, dated), terms.RatePerKWh, strings.ToUpper(terms.Currency), limitsOf(terms))
	}))
	flags := command.Flags()
	flags.String("from", "", "the season's first `day`, such as 2026-12-01")
	flags.String("until", "", "the `day` after its last")
	flags.StringVar(&given.RatePerKWh, "rate", "", "what a kWh earns, as a `decimal` such as 0.55")
	flags.StringVar(&given.Currency, "currency", "", "its ISO `code`, such as USD")
	flags.IntVar(&given.MaxEvents, "max-events", 0, "for each home, in the season; 0 for no limit")
	flags.Float64Var(&given.MaxHours, "max-hours", 0, "of cut for each home, in the season; 0 for no limit")
	flags.IntVar(&given.MaxEventsPerDay, "max-events-per-day", 0, "for each home; 0 for no limit")
	flags.Float64Var(&given.MaxHoursPerDay, "max-hours-per-day", 0, "of cut for each home; 0 for no limit")
	return confirming(command)
}

// confirmDropped asks before new dates leave events in no season.
func (s *session) confirmDropped(old, terms schema.Programme) error {
	if old.New || !terms.From.After(old.From) && !terms.Until.Before(old.Until) {
		return nil
	}
	events, err := s.Events(s.ctx)
	var lines []string
	for _, e := range slices.Backward(events) {
		has := func(p schema.Programme) bool { return !e.Call.Start.Before(p.From) && e.Call.Start.Before(p.Until) }
		if e.Decision != schema.Refused && e.End.After(e.Call.Start) && has(old) && !has(terms) {
			lines = append(lines, fmt.Sprintf("  Event %s, from %s", eventTitle(e), s.local(e.Call.Start)))
		}
	}
	if len(lines) == 0 {
		return err
	}
	return s.confirm(saying(nil, "These events would be outside the season, and their homes would be paid nothing:\n%s", strings.Join(lines, "\n")))
}

// overlay sets a field if its flag was given.
func overlay[T any](s *session, flag string, field *T, value T) {
	if s.command.Flags().Changed(flag) {
		*field = value
	}
}

func reportSeason(s *session, args []string) error {
	span, err := s.span()
	if err != nil {
		return err
	}
	period := schema.Period(span)
	if s.command.Flags().Changed("out") {
		return s.export(func(format client.Format, w io.Writer) error {
			return s.ExportSeasonReport(s.ctx, args[0], period, format, w)
		})
	}
	r, err := s.SeasonReport(s.ctx, args[0], period)
	return s.show(r, err, func(p page) {
		p.line("Programme %s, from %s until %s.", r.Programme.Name, s.format(r.From, dated), s.format(r.Until, dated))
		p.line("Final events promised %.1f kWh, and delivered %.1f.", r.PromisedKWh, tenths(r.DeliveredKWh))
		p.line("Homes earned %s.", earnings(r.Earnings, r.Programme.Currency))
		for _, issued := range r.Statements {
			if issued.RatePerKWh != r.Programme.RatePerKWh {
				p.line("Statement %s paid %s %s a kWh. The rate is now %s.", issued.ID, issued.RatePerKWh, issued.Currency, r.Programme.RatePerKWh)
			}
		}
		if apart := tenths(r.DeliveredKWh - r.SettledKWh); apart != 0 {
			p.line("The rows add up to %.1f kWh. %s", r.SettledKWh, inNoRow(apart))
		}
		s.writeSkipped(p, r.Programme.Name, r.Skipped)
		if r.Pending > 0 {
			p.line("That leaves out %s, not yet final.", schema.Count(r.Pending, "event"))
		}
		p.gap()
		p.heading("EVENT", "NAME", "START", "LENGTH", "PROMISED", "DELIVERED", "LEAST PROMISED", "WORST 15 MIN", "OVERRIDES", "SETTLED KWH", "PAID KWH", "AMOUNT", "STATE")
		for _, e := range r.Events {
			measured, earned := []any{"-", power(e.LeastPromisedKW), "-"}, []any{"-", "-", "-", "-"}
			if e.Measured {
				measured = []any{power(e.DeliveredKW), power(e.LeastPromisedKW), power(e.FirmKW)}
			}
			if e.Final {
				earned = []any{e.Overrides, e.SettledKWh, e.PaidKWh, e.Amount}
			}
			p.row(slices.Concat([]any{fmt.Sprint(e.Event), e.Name, s.local(e.Start), fmt.Sprintf("%.0f min", max(0, e.End.Sub(e.Start).Minutes())), power(e.PromisedKW)}, measured, earned, []any{standingOf(e, r.AsOf)})...)
		}
	})
}

func standingOf(e schema.SeasonEvent, now time.Time) string {
	switch {
	case e.Decision == schema.Refused:
		return "refused"
	case e.ContinuedAs != 0 && !e.End.After(e.Start):
		return fmt.Sprint("goes on as ", e.ContinuedAs)
	case e.Final && !e.End.After(e.Start):
		return "cancelled"
	case e.Statement != "":
		return "in statement " + e.Statement
	case e.Final:
		return "final"
	case e.Start.After(now):
		return "booked"
	}
	return "provisional"
}

func earnings(e schema.Earnings, currency string) string {
	text := grouped.Sprintf("%s %s for %.3f kWh, in %s with %s", e.Amount, currency, e.PaidKWh, schema.Count(e.Rows, "settlement row"), schema.Count(e.Overrides, "override"))
	if e.PaidKWh != e.SettledKWh {
		text += grouped.Sprintf(". With the negative rows, which are not charged, they add up to %.3f kWh", e.SettledKWh)
	}
	return text
}

// writeSeason says whom a home pays, and how much of its limits it has used.
func (s *session) writeSeason(p page, home schema.Home) {
	if home.Account != "" {
		p.line("Its account is %s.", home.Account)
	}
	for _, coming := range home.ComingAccounts {
		p.line("From %s its account will be %s.", s.format(coming.From, dated), cmp.Or(coming.Account, "none"))
	}
	if used := home.Season; used != nil {
		p.line("In programme %s it has served %s and %.1f hours, and is booked for %d more and %.1f hours. Its limits: %s.", used.Programme.Name,
			schema.Count(used.Events-used.BookedEvents, "event"), used.Hours-used.BookedHours, used.BookedEvents, used.BookedHours, limitsOf(used.Programme))
	}
}

func showSeasonUse(s *session, args []string) error {
	if s.command.Flags().Changed("out") {
		return s.export(func(format client.Format, w io.Writer) error { return s.ExportSeasonUse(s.ctx, args[0], format, w) })
	}
	use, err := s.SeasonUse(s.ctx, args[0])
	return s.show(use, err, func(p page) {
		p.line("%s average %.1f hours of cuts, with those that are booked.", schema.Count(use.Homes, "home"), use.MeanHours)
		if use.Programme.MaxEvents > 0 || use.Programme.MaxHours > 0 {
			p.line("At a limit of the season: %d. Past four fifths of one: %d more.", use.Spent, use.Near)
		}
		p.gap()
		p.heading("HOME", "FEEDER", "EVENTS", "HOURS", "OF THOSE BOOKED", "EVENTS LEFT", "HOURS LEFT")
		for _, u := range use.List {
			p.row(u.Home, u.Feeder, u.Events, u.Hours, u.BookedHours, orDash(u.EventsLeft), orDash(u.HoursLeft))
		}
		if len(use.List) < use.Homes {
			p.line("These have most. --out lists every home.")
		}
	})
}

func orDash[T any](value *T) any {
	if value == nil {
		return "-"
	}
	return *value
}
