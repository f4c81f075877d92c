package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"northmere.example/rebound/internal/verify/judge"
	"northmere.example/rebound/internal/verify/sim/live"
	"northmere.example/rebound/internal/verify/sim/report"
	"northmere.example/rebound/internal/verify/sim/scenario"
	"northmere.example/rebound/internal/verify/sim/virtual"
	"northmere.example/rebound/internal/verify/sim/world"
	"northmere.example/rebound/protocol"
)

// simModes holds the ways to run a scenario, by the name that --mode gives.
var simModes = map[string]func(context.Context, *world.World, *simRun) (*judge.Run, *judge.Result, error){
	virtual.Mode: runVirtual,
	live.Mode:    runLive,
}

func newSimCommand() *cobra.Command {
	command := &cobra.Command{Use: "sim", Short: "Run scenarios on simulated homes, and judge them"}
	command.AddCommand(newSimRunCommand(), newSimListCommand(), newSimExportCommand(), newSimNightsCommand(), newSimBenchCommand(), newSimCheckCommand(), newSimLoadCommand(), newSimMergeCommand(), newSimPhasesCommand())
	return command
}

// simRun holds the flags of sim run.
type simRun struct {
	out, mode, strategy string
	history             bool
	seed                int64
	scenario            scenario.Options
	live                liveFlags
	stderr              io.Writer
}

func newSimRunCommand() *cobra.Command {
	var flags simRun
	command := &cobra.Command{
		Use:   "run NAME|FILE --out DIR",
		Short: "Run a scenario, and write result.json and report.html",
		Long: "Run a scenario, and write result.json and report.html.\n\n" +
			"The exit status is 0 if the promises held, 1 if one broke, and 2 for a bad file or flag.",
		Example: "  rebound sim run textbook --out out\n  rebound sim run northmere --out out --scale 0.02\n  rebound sim run elm.yaml --out out",
		RunE:    flags.run,
	}
	set := command.Flags()
	set.StringVar(&flags.out, "out", "", "directory for the results")
	set.StringVar(&flags.mode, "mode", virtual.Mode, "virtual (one process, virtual time) or live (real servers)")
	set.StringVar(&flags.strategy, "strategy", judge.StrategyLedger, "ledger, or a yardstick: all-at-once, random-delay or shaped-setback")
	set.Int64Var(&flags.seed, "seed", 0, "replace the scenario's seed")
	set.Float64Var(&flags.scenario.Scale, "scale", 1, "multiply the size of the grid")
	set.Float64Var(&flags.scenario.Speed, "speed", 0, "in live mode, replace the scenario's clock_speedup_x")
	set.StringVar(&flags.scenario.With, "with", "", "a second file, whose keys replace the scenario's")
	set.StringVar(&flags.scenario.Until, "until", "", "stop early, at a time such as 'd1 18:00'")
	set.BoolVar(&flags.scenario.NoHoldout, "no-holdout", false, "call every event with no holdout")
	set.BoolVar(&flags.history, "history", false, "also write the raw record, which 'rebound sim check' judges")
	flags.live.declare(set)
	return command
}

func (r *simRun) run(command *cobra.Command, args []string) error {
	if err := cmp.Or(r.check(args), r.checkUsed(command.Flags())); err != nil {
		return exitError{2, err}
	}
	r.stderr = command.ErrOrStderr()
	if command.Flags().Changed("seed") {
		r.scenario.Seed = &r.seed
	}
	s, err := scenario.Load(args[0], r.scenario)
	if err != nil {
		return exitError{2, err}
	}
	if r.live.part != "" {
		return r.runPart(command, world.New(s))
	}
	if err := errors.Join(os.MkdirAll(r.out, 0o755), judge.ClearHistory(r.out)); err != nil {
		return exitError{2, fmt.Errorf("--out: %w", err)}
	}
	run, result, err := simModes[r.mode](command.Context(), world.New(s), r)
	if err != nil {
		return err
	}
	return presentRun(command.OutOrStdout(), r.out, run, result)
}

func (r *simRun) check(args []string) error {
	switch {
	case len(args) != 1 || r.out == "":
		return errors.New("name one scenario file and an output directory: rebound sim run FILE --out DIR")
	case simModes[r.mode] == nil:
		return fmt.Errorf("--mode: use %s", strings.Join(slices.Sorted(maps.Keys(simModes)), " or "))
	case !slices.Contains(virtual.Strategies, r.strategy):
		return fmt.Errorf("--strategy: use one of %s", strings.Join(virtual.Strategies, ", "))
	case r.scenario.Scale <= 0:
		return errors.New("--scale: use a number above 0")
	}
	return nil
}

// presentRun writes and prints a judged run, and returns an error if a promise broke.
func presentRun(stdout io.Writer, out string, run *judge.Run, result *judge.Result) error {
	if err := report.Write(out, run, result); err != nil {
		return err
	}
	report.Summary(stdout, result)
	fmt.Fprintf(stdout, "Charts: %s\n", filepath.Join(out, report.PageName))
	return verdict(result)
}

func verdict(result *judge.Result) error {
	if !result.PromisesHeld() {
		return errors.New("a promise was broken")
	}
	return nil
}

func runVirtual(ctx context.Context, w *world.World, r *simRun) (*judge.Run, *judge.Result, error) {
	const quietFor = 10 * time.Second
	spoke := time.Now()
	options := virtual.Options{Strategy: r.strategy, Progress: func(now protocol.Instant) {
		if time.Since(spoke) > quietFor {
			spoke = time.Now()
			fmt.Fprintf(r.stderr, "%s (until %s)\n", w.Local(now), w.Local(w.End))
		}
	}}
	if r.history {
		options.History = r.out
	}
	return virtual.Run(ctx, w, options)
}
