package cli

import (
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"northmere.example/rebound/schema"
)

func newOptOutCommand() *cobra.Command {
	var end bool
	command := changing(&cobra.Command{Use: "opt-out HOME", Short: "Keep a home out of events for a time, besides any other opt-outs that it has"},
		func(s *session, args []string) error {
			if _, err := s.readClock(); err != nil {
				return err
			}
			if end {
				return s.endOptOut(args[0])
			}
			span, err := s.span()
			if err != nil {
				return err
			}
			return s.restricted(s.change().OptOut(s.ctx, args[0], schema.OptOut(span)), schema.OutstandingQuery{Home: args[0]},
				"Home %s is opted out from %s until %s.", args[0], s.local(span.From), s.local(span.Until))
		})
	command.Flags().String("from", "-1m", "`time`: "+timeForms)
	command.Flags().String("until", "", "`time`")
	command.Flags().BoolVar(&end, "end", false, "end all its opt-outs, or with --at one of them")
	command.Flags().String("at", "", "with --end, a `time` within the opt-out to end")
	command.MarkFlagsOneRequired("until", "end")
	command.MarkFlagsMutuallyExclusive("until", "end")
	command.MarkFlagsMutuallyExclusive("until", "at")
	command.MarkFlagsMutuallyExclusive("from", "end")
	return command
}

func (s *session) endOptOut(home string) error {
	within, err := s.moment("at")
	switch {
	case err != nil:
		return err
	case within.IsZero():
		return s.done(s.change().EndOptOut(s.ctx, home, within), "Home %s has no opt-outs any more.", home)
	}
	return s.done(s.change().EndOptOut(s.ctx, home, within), "The opt-out of home %s that included %s has ended.", home, s.local(within))
}

func newMedicalCommand() *cobra.Command {
	var end bool
	command := changing(&cobra.Command{Use: "medical HOME", Short: "Exclude a home on medical grounds, whatever imports say"},
		func(s *session, args []string) error {
			if !end {
				return s.restricted(s.change().SetMedical(s.ctx, args[0], true), schema.OutstandingQuery{Home: args[0]}, "Home %s is medically excluded.", args[0])
			}
			if err := s.confirmOnHome(args[0], "Its heating may be cut again, unless its imported row says that it is medical."); err != nil {
				return err
			}
			return s.done(s.change().SetMedical(s.ctx, args[0], false), "Only its imported row now says whether home %s is medically excluded.", args[0])
		})
	command.Flags().BoolVar(&end, "end", false, "take back an operator's exclusion")
	return confirming(command)
}

func newMoveCommand() *cobra.Command {
	var imported bool
	command := changing(&cobra.Command{Use: "move HOME [TRANSFORMER]", Short: "Correct the transformer that a home is behind"},
		func(s *session, args []string) error {
			switch {
			case imported == (len(args) == 2):
				return exitError{2, errors.New("give either a transformer or --imported")}
			case imported:
				return s.done(s.change().UseImportedTransformer(s.ctx, args[0]), "Home %s is behind its imported transformer.", args[0])
			}
			return s.restricted(s.change().MoveHome(s.ctx, args[0], schema.Move{Transformer: args[1]}), schema.OutstandingQuery{Home: args[0]}, "Home %s is now behind %s.", args[0], args[1])
		})
	command.Flags().BoolVar(&imported, "imported", false, "drop the correction, and go by what imports say")
	return command
}

func unenrolHome(s *session, args []string) error {
	if err := s.confirmOnHome(args[0], "It will be in no further event, whatever is imported, until 'rebound home enrol'. Its record stays."); err != nil {
		return err
	}
	return s.restricted(s.change().UnenrolHome(s.ctx, args[0]), schema.OutstandingQuery{Home: args[0]}, "Home %s is unenrolled.", args[0])
}

func enrolHome(s *session, args []string) error {
	return s.done(s.change().EnrolHome(s.ctx, args[0]), "Home %s is enrolled.", args[0])
}

// confirmOnHome is confirm for a change to a home. The change is then made only to the home as it was shown.
func (s *session) confirmOnHome(id, consequences string) error {
	return s.confirm(func(w io.Writer) error {
		var home schema.Home
		_, err := s.readClock()
		if err == nil {
			home, err = s.Home(s.ctx, id)
		}
		if err != nil {
			return fmt.Errorf("reading the home: %w", err)
		}
		s.shown = home.Version
		return writePage(w, func(p page) {
			s.writeEnrolment(p, home)
			p.row(consequences)
		})
	})
}

func (s *session) writeEnrolment(p page, home schema.Home) {
	p.line("Home %s is behind transformer %s on feeder %s. Its comfort floor is %.1f °C below the setpoint.",
		home.ID, home.Transformer, home.Feeder, home.FloorBelowC)
	s.writeSeason(p, home)
	if imported := home.Corrections.ImportedTransformer; imported != "" {
		p.line("An operator corrected that. Its imported transformer is %s.", imported)
	}
	if notes := marks(map[string]bool{
		"medically excluded":                home.Medical && !home.Corrections.Medical,
		"medically excluded by an operator": home.Corrections.Medical,
		"unenrolled":                        home.Unenrolled,
	}); notes != "" {
		p.line("It is %s.", notes)
	}
	for _, optOut := range home.OptOuts {
		if optOut.Until.After(s.now) {
			p.line("It is opted out from %s until %s.", s.local(optOut.From), s.local(optOut.Until))
		}
	}
}
