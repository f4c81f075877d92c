package cli

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"northmere.example/rebound/internal/verify/sim/bench"
	"northmere.example/rebound/internal/verify/sim/live"
	"northmere.example/rebound/internal/verify/sim/scenario"
	"northmere.example/rebound/internal/verify/sim/world"
)

func newSimBenchCommand() *cobra.Command {
	var flags simRun
	var drills bool
	command := &cobra.Command{
		Use:   "bench FILE --out DIR",
		Short: "Time real servers and gateways through a scenario",
		Long: "Run a scenario live on this machine, judge it, and time the cluster as it goes. The figures are also written to bench.json.\n\n" +
			"The exit status is 1 if a promise broke or an answer was wrong. A missed target is only marked.",
		Example: "  rebound sim bench scenarios/speed.yaml --out out --scale 0.05\n  rebound sim bench scenarios/speed.yaml --out out --server-cpus 0-19 --drills",
		Args:    cobra.ExactArgs(1),
		RunE:    func(command *cobra.Command, args []string) error { return flags.bench(command, args, drills) },
	}
	set := command.Flags()
	set.StringVar(&flags.out, "out", "", "directory for the results")
	set.Float64Var(&flags.scenario.Scale, "scale", 1, "multiply the size of the grid")
	set.StringVar(&flags.scenario.Until, "until", "", "stop early, at a time such as 'd1 16:50'")
	set.BoolVar(&drills, "drills", false, "in place of the timeline, time calls drawn at random, their cancels, and urgent changes beside them")
	set.StringVar(&flags.scenario.With, "with", "", "a second file, whose keys replace the scenario's, such as an earlier run's "+bench.DrillsFile)
	flags.live.declareCluster(set)
	command.MarkFlagsMutuallyExclusive("drills", "with")
	return command
}

func (r *simRun) bench(command *cobra.Command, args []string, drills bool) error {
	if r.out == "" || r.scenario.Scale <= 0 {
		return exitError{2, errors.New("name an output directory with --out, and keep --scale above 0")}
	}
	random := rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))
	s, err := scenario.Load(args[0], r.scenario)
	if drills && err == nil {
		r.scenario.With = filepath.Join(r.out, bench.DrillsFile)
		if err = errors.Join(os.MkdirAll(r.out, 0o755), os.WriteFile(r.scenario.With, bench.Drills(s, random), 0o644)); err == nil {
			s, err = scenario.Load(args[0], r.scenario)
		}
	}
	if err != nil {
		return exitError{2, err}
	}
	w := world.New(s)
	self, err := os.Executable()
	if err := errors.Join(err, bench.Check(w), os.MkdirAll(r.out, 0o755)); err != nil {
		return exitError{2, err}
	}
	run, result, figures, err := bench.Run(command.Context(), w, random, live.Local{
		Out: r.out, Progress: command.ErrOrStderr(), Cluster: r.live.cluster(),
		PartCommand: []string{
			self, "sim", "run", args[0], "--mode", live.Mode, "--out", r.out, "--scale", fmt.Sprint(r.scenario.Scale), "--until", r.scenario.Until,
			"--with", r.scenario.With,
		},
	})
	if err != nil {
		return err
	}
	err = errors.Join(presentRun(command.OutOrStdout(), r.out, run, result), figures.Save(r.out))
	figures.Print(command.OutOrStdout())
	if len(figures.Problems) > 0 {
		err = errors.Join(err, errors.New("the cluster gave a wrong answer, or none"))
	}
	return err
}
