package cli

import (
	"github.com/spf13/cobra"

	"northmere.example/rebound/schema"
)

func newHomeCommand() *cobra.Command {
	return family("home", "Answer a resident, and act on one home",
		timed(&cobra.Command{Use: "show HOME", Short: "Show a home and its devices"}, showHome),
		newStoryCommand(), newReleaseCommand(), newOptOutCommand(),
		remote(&cobra.Command{Use: "move HOME TRANSFORMER", Short: "Correct the transformer that a home is behind"}, moveHome),
		confirming(remote(&cobra.Command{Use: "unenrol HOME", Aliases: []string{"unenroll"}, Short: "Take a home out of the programme"}, unenrolHome)),
	)
}

func showHome(s *session, args []string) error {
	home, err := s.Home(s.ctx, args[0])
	return s.show(home, err, func(p page) { s.writeHome(p, home) })
}

func (s *session) writeHome(p page, home schema.Home) {
	p.line("Home %s is behind transformer %s on feeder %s. Its comfort floor is %.1f °C below the setpoint.",
		home.ID, home.Transformer, home.Feeder, home.FloorBelowC)
	if notes := marks(map[string]bool{
		"medically excluded": home.Medical,
		"unenrolled":         home.Unenrolled,
		"opted out from " + s.local(home.OptOutFrom) + " until " + s.local(home.OptOutUntil): home.OptOutUntil.After(s.now),
	}); notes != "" {
		p.line("It is %s.", notes)
	}
	p.gap()
	s.writeDevices(p, home.Devices)
}

func newStoryCommand() *cobra.Command {
	var event string
	command := timed(&cobra.Command{Use: "story HOME", Short: "Tell what happened in a home, in plain words"}, func(s *session, args []string) error {
		id, err := s.findEvent(event)
		if err != nil {
			return err
		}
		story, err := s.Story(s.ctx, schema.RecordQuery{Home: args[0], Event: id})
		return s.show(story, err, func(p page) {
			s.writeHome(p, story.Home)
			p.gap()
			for _, line := range story.Lines {
				p.row(s.local(line.At), line.Text)
			}
			if len(story.Lines) == 0 {
				p.line("Nothing is recorded for this home.")
			}
		})
	})
	command.Flags().StringVar(&event, "event", "", "only this event")
	return command
}

func newReleaseCommand() *cobra.Command {
	var release schema.Release
	command := remote(&cobra.Command{Use: "release HOME", Short: "Free a home from its plans now, recorded as an override"},
		func(s *session, args []string) error {
			return s.done(howToRepeat(s.ReleaseHome(s.ctx, args[0], release), release.RequestID),
				"Home %s is released as soon as its devices hear of it. If they are offline, the resident can override at the device.", args[0])
		})
	command.Flags().StringVar(&release.Reason, "reason", "", "for the record")
	return requestIDFlag(command, &release.RequestID)
}

func newOptOutCommand() *cobra.Command {
	var from, until string
	var end bool
	command := timed(&cobra.Command{Use: "opt-out HOME", Short: "Keep a home out of events that are called from now on"},
		func(s *session, args []string) error {
			if end {
				return s.done(s.OptOut(s.ctx, args[0], schema.OptOut{}), "Home %s takes part in events again.", args[0])
			}
			span, err := s.span(from, until)
			if err != nil {
				return err
			}
			return s.done(s.OptOut(s.ctx, args[0], schema.OptOut(span)),
				"Home %s is opted out from %s until %s.", args[0], s.local(span.From), s.local(span.Until))
		})
	command.Flags().StringVar(&from, "from", "-1m", "`time`: "+timeForms)
	command.Flags().StringVar(&until, "until", "", "`time`")
	command.Flags().BoolVar(&end, "end", false, "end the opt-out")
	command.MarkFlagsOneRequired("until", "end")
	command.MarkFlagsMutuallyExclusive("until", "end")
	return command
}

func moveHome(s *session, args []string) error {
	return s.done(s.MoveHome(s.ctx, args[0], schema.Move{Transformer: args[1]}), "Home %s is now behind %s.", args[0], args[1])
}

func unenrolHome(s *session, args []string) error {
	if err := s.confirmThat("Home %s will be in no further event. Its record stays.", args[0]); err != nil {
		return err
	}
	return s.done(s.UnenrolHome(s.ctx, args[0]), "Home %s is unenrolled.", args[0])
}
