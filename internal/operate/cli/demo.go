package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"

	"github.com/spf13/cobra"

	"northmere.example/rebound/internal/verify/judge"
	"northmere.example/rebound/internal/verify/sim/live"
	"northmere.example/rebound/internal/verify/sim/report"
	"northmere.example/rebound/internal/verify/sim/scenario"
	"northmere.example/rebound/internal/verify/sim/virtual"
	"northmere.example/rebound/internal/verify/sim/world"
	"northmere.example/rebound/scenarios"
)

func newDemoCommand() *cobra.Command {
	var out string
	var stay bool
	var speed float64
	command := &cobra.Command{
		Use:   "demo",
		Short: "Run an event on three servers and 300 simulated homes, and kill the owner as it ends",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if command.Flags().Changed("speed") && (!stay || !(speed >= 1 && speed <= 200)) {
				return exitError{2, errors.New("--speed goes with --stay, and is from 1 to 200")}
			}
			if stay {
				return runLivingFleet(command.Context(), command.OutOrStdout(), out, speed)
			}
			return runDemo(command.Context(), command.OutOrStdout(), out)
		},
	}
	command.Flags().StringVar(&out, "out", "rebound-demo", "directory for the report and the servers' logs")
	command.Flags().BoolVar(&stay, "stay", false, "instead, keep a mixed fleet running for you to practise on, with three days of events and a statement behind it")
	command.Flags().Float64Var(&speed, "speed", 10, "with --stay, how many times as fast as life")
	return command
}

func builtInWorld(name string) (*world.World, error) {
	text, err := scenarios.Files.ReadFile(name)
	if err != nil {
		return nil, err
	}
	s, err := scenario.Parse(text, "", scenario.Options{})
	if err != nil {
		return nil, err
	}
	return world.New(s), nil
}

func runDemo(ctx context.Context, stdout io.Writer, out string) error {
	w, err := builtInWorld("demo.yaml")
	if err != nil {
		return err
	}
	fmt.Fprintf(stdout, "A cold evening, %g times as fast as life. It takes about %.0f seconds.\n",
		w.Run.Speedup, live.ClockFor(w).Real(w.End.Sub(w.Start)).Seconds())
	run, tallies, err := live.RunLocal(ctx, w, live.Local{Out: out, Progress: stdout})
	if err != nil {
		return err
	}
	result := judge.Conclude(run, tallies...)
	_, unstaggered, err := virtual.Run(ctx, w, virtual.Options{Strategy: virtual.AllAtOnce})
	if err != nil {
		return err
	}
	if err := report.Write(out, run, result, report.Yardstick{Name: "Released all at once", Result: unstaggered}); err != nil {
		return err
	}
	fmt.Fprintln(stdout)
	report.Summary(stdout, result)
	fmt.Fprintln(stdout)
	report.Compare(stdout, report.Yardstick{Name: "rebound", Result: result}, report.Yardstick{Name: "released all at once", Result: unstaggered})
	fmt.Fprintf(stdout, "\nCharts: %s\n", filepath.Join(out, report.PageName))
	return verdict(result)
}
