package cli

import (
	"github.com/spf13/cobra"

	"northmere.example/rebound/schema"
)

func newHomeCommand() *cobra.Command {
	return family("home", "Answer a resident, and act on one home",
		timed(&cobra.Command{Use: "show HOME", Short: "Show a home and its devices"}, showHome),
		newStoryCommand(), newReleaseCommand(), newOptOutCommand(), newMedicalCommand(), newMoveCommand(),
		confirming(changing(&cobra.Command{Use: "unenrol HOME", Aliases: []string{"unenroll"}, Short: "Take a home out of the programme"}, unenrolHome)),
		changing(&cobra.Command{Use: "enrol HOME", Aliases: []string{"enroll"}, Short: "Bring an unenrolled home back"}, enrolHome),
	)
}

func showHome(s *session, args []string) error {
	home, err := s.Home(s.ctx, args[0])
	return s.show(home, err, func(p page) { s.writeHome(p, home) })
}

func (s *session) writeHome(p page, home schema.Home) {
	s.writeEnrolment(p, home)
	p.outstanding(home.Outstanding)
	for _, device := range home.Devices {
		p.line("%s", device.Summary)
	}
	for _, event := range home.Ahead {
		p.line("%s", event.Summary)
	}
	p.gap()
	s.writeDevices(p, home.Devices)
}

func newStoryCommand() *cobra.Command {
	var event string
	var all bool
	command := timed(&cobra.Command{Use: "story HOME", Short: "Tell what happened in a home, in plain words"}, func(s *session, args []string) error {
		id, err := s.findEvent(event)
		if err != nil {
			return err
		}
		story, err := s.Story(s.ctx, schema.RecordQuery{Home: args[0], Event: id})
		return s.show(story, err, func(p page) {
			s.writeHome(p, story.Home)
			p.gap()
			s.writeStory(p, story, all)
		})
	})
	command.Flags().StringVar(&event, "event", "", "only this event")
	command.Flags().BoolVar(&all, "all", false, "also the plans that later ones replaced")
	return command
}

func (s *session) writeStory(p page, story schema.Story, all bool) {
	left := 0
	for _, line := range story.Lines {
		if line.Replaced && !all {
			left++
			continue
		}
		p.row(s.local(line.At), line.Text)
	}
	switch {
	case story.Absent != "":
		p.line("%s", story.Absent)
	case len(story.Lines) == 0:
		p.line("Nothing is recorded for this home.")
	case left > 0:
		p.line("--all shows %s about plans that later ones replaced.", schema.Count(left, "more line"))
	}
}

func newReleaseCommand() *cobra.Command {
	var release schema.Release
	command := changing(&cobra.Command{Use: "release HOME", Short: "Free a home from its plans now, recorded as an override"},
		func(s *session, args []string) error {
			result, err := s.change().Release(s.ctx, args[0], release)
			return s.show(result, err, func(p page) {
				if !result.Released {
					p.line("Home %s is under no plan, so there is nothing to release.", args[0])
					return
				}
				p.line("Home %s is released as soon as its devices hear of it. If they are offline, the resident can override at the device.", args[0])
				if len(result.ProtectedBy) > 0 {
					p.line("Protection may hold it again, once its present plans would have ended. To keep it out, opt it out.")
				}
				p.outstanding(result.Outstanding)
			})
		})
	command.Flags().StringVar(&release.Reason, "reason", "", "for the record")
	command.Flags().BoolVar(&release.Force, "force", false, "release it even if its transformer would pass its limit")
	return command
}
