package cli

import (
	"github.com/spf13/cobra"

	"northmere.example/rebound/schema"
)

func newPastOverridesCommand() *cobra.Command {
	var typed schema.PastOverrides
	command := changing(&cobra.Command{Use: "past-overrides", Short: "Show how often residents overrode in earlier events, or enter a new count"}, func(s *session, _ []string) error {
		past, err := s.PastOverrides(s.ctx)
		if err == nil && s.command.Flags().Changed("overrides") {
			past, s.shown = typed, past.Version
			err = s.change().SetPastOverrides(s.ctx, past)
		}
		return s.show(past, err, func(p page) {
			if past.HomeHours == 0 {
				p.line("No count is known, so promises start from a guess, with a wide margin. Enter one with --overrides and --home-hours.")
				return
			}
			p.line("%s", grouped.Sprintf("%d overrides in %d home-hours of cut: %.1f%% of homes each hour.", past.Overrides, past.HomeHours, past.PctPerHour()))
		})
	})
	command.Flags().Int64Var(&typed.Overrides, "overrides", 0, "how many times a resident overrode a cut")
	command.Flags().Int64Var(&typed.HomeHours, "home-hours", 0, "the homes that took part, times the hours of cut; 0 for both forgets the count")
	command.MarkFlagsRequiredTogether("overrides", "home-hours")
	return command
}
