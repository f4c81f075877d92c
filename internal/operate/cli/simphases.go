package cli

import (
	"github.com/spf13/cobra"

	"northmere.example/rebound/internal/verify/sim/phases"
)

func newSimPhasesCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "phases DIR...",
		Short: "Show where a cluster's time went, from its nodes' traces",
		Long: "Show where a cluster's time went, from the traces that its nodes wrote with --trace.\n\n" +
			"It reads every trace under the directories, and prints tables in Markdown. The machines' clocks should agree.",
		Example: "  rebound sim run speed-cold --mode live --scale 0.02 --out out --trace out/trace\n  rebound sim phases out/trace",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			run, err := phases.Read(args...)
			if err != nil {
				return exitError{2, err}
			}
			run.Write(command.OutOrStdout())
			return nil
		},
	}
}
