package cli

import (
	"strings"

	"github.com/spf13/cobra"

	"northmere.example/rebound/schema"
)

func newFinishUpgradeCommand() *cobra.Command {
	var finish schema.FinishUpgrade
	command := remote(&cobra.Command{Use: "finish-upgrade", Short: "Raise the format level, once every server and gateway runs the new version"},
		func(s *session, _ []string) error {
			if err := s.confirmThat("Once the format level is raised, no server can go back to an earlier version."); err != nil {
				return err
			}
			upgrade, err := s.FinishUpgrade(s.ctx, finish)
			return s.show(upgrade, err, func(p page) { writeUpgrade(p, upgrade) })
		})
	command.Flags().BoolVar(&finish.WithoutAbsent, "without-absent", false, "go on although some nodes do not answer; upgrade those before they start again")
	return confirming(command)
}

func writeUpgrade(p page, u schema.Upgrade) {
	switch {
	case u.Level == 0:
		p.line("Format level: not known to this server yet")
	case u.Level == u.Latest:
		p.line("Format level: %d, the latest", u.Level)
	case len(u.Behind)+len(u.Absent) > 0:
		p.line("Format level: %d. An upgrade to %d is under way, and any node can still go back.", u.Level, u.Latest)
	default:
		p.line("Format level: %d. Every node can work at %d. To turn its features on, and give up going back, run 'rebound cluster finish-upgrade'.", u.Level, u.Latest)
	}
	if len(u.Behind) > 0 {
		p.line("Still to be upgraded: %s", strings.Join(u.Behind, ", "))
	}
	if len(u.Absent) > 0 {
		p.line("Not answering, so of unknown release: %s", strings.Join(u.Absent, ", "))
	}
}
