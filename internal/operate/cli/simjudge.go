package cli

import (
	"github.com/spf13/cobra"

	"northmere.example/rebound/internal/verify/judge"
	"northmere.example/rebound/internal/verify/sim/live"
	"northmere.example/rebound/internal/verify/sim/report"
)

func newSimCheckCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "check DIR",
		Short: "Judge the raw record that 'sim run --history' wrote",
		Long: "Judge the raw record that 'sim run --history' wrote. It changes nothing in DIR.\n\n" +
			"The exit status is 0 if the promises held, 1 if one broke, and 2 if the record cannot be read.",
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			run, tallies, err := judge.ReadHistory(args[0])
			if err != nil {
				return exitError{2, err}
			}
			result := judge.Conclude(run, tallies...)
			report.Summary(command.OutOrStdout(), result)
			return verdict(result)
		},
	}
}

func newSimMergeCommand() *cobra.Command {
	var out string
	command := &cobra.Command{
		Use:   "merge DIR... --out DIR",
		Short: "Merge the parts of a live run into result.json and report.html",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			run, tallies, err := live.MergeParts(args...)
			if err != nil {
				return exitError{2, err}
			}
			return presentRun(command.OutOrStdout(), out, run, judge.Conclude(run, tallies...))
		},
	}
	command.Flags().StringVar(&out, "out", ".", "directory for the results")
	return command
}
