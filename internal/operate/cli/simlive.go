package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"northmere.example/rebound/client"
	"northmere.example/rebound/internal/cluster/local"
	"northmere.example/rebound/internal/verify/judge"
	"northmere.example/rebound/internal/verify/sim/live"
	"northmere.example/rebound/internal/verify/sim/scenario"
	"northmere.example/rebound/internal/verify/sim/world"
)

// liveFlags holds the flags of sim run that only live mode has.
type liveFlags struct {
	part, profile, startAt string
	gateways               []string
	serverCPUs             string
	workerCPUs             []string
	shards                 int
	trace                  string
}

func (f *liveFlags) declare(set *pflag.FlagSet) {
	f.declareCluster(set)
	set.StringVar(&f.part, "part", "", "play part I/N, from 1, against a cluster that is already up; part 1 is also the operator")
	set.StringVar(&f.profile, "profile", "", "with --part, an administrator's profile for the cluster")
	set.StringSliceVar(&f.gateways, "gateways", nil, "with --part, the host:port of each gateway")
	set.StringVar(&f.startAt, "start-at", "", "with --part, the real time at which the run begins (RFC 3339), or - to read it from standard input")
}

func (f *liveFlags) declareCluster(set *pflag.FlagSet) {
	set.StringVar(&f.serverCPUs, "server-cpus", "", "hold a live run's servers and gateways to these CPUs, such as 0-19 (needs taskset)")
	set.StringArrayVar(&f.workerCPUs, "worker-cpus", nil, "hold a worker to these CPUs in place of those; repeat it for each, in order")
	set.StringVar(&f.trace, "trace", "", "have a live run's servers and workers record where their time goes into this `directory`, for 'rebound sim phases'")
	set.IntVar(&f.shards, "shards", 0, "the number of shards to found a live run's cluster with")
}

// checkUsed refuses a flag that the run would ignore.
func (r *simRun) checkUsed(set *pflag.FlagSet) error {
	for _, name := range []string{"trace", "shards", "server-cpus", "worker-cpus", "speed"} {
		if set.Changed(name) && r.mode != live.Mode {
			return fmt.Errorf("--%s needs --mode live, since a virtual run has no real servers or clock", name)
		}
	}
	for _, name := range []string{"profile", "gateways", "start-at"} {
		if set.Changed(name) && r.live.part == "" {
			return fmt.Errorf("--%s needs --part, since any other run starts its own cluster", name)
		}
	}
	if r.live.trace != "" && r.strategy != judge.StrategyLedger {
		return fmt.Errorf("--trace needs --strategy %s, since a yardstick has no servers", judge.StrategyLedger)
	}
	return nil
}

// cluster returns what the flags say of a local cluster.
func (f *liveFlags) cluster() local.Options {
	options := local.Options{Shards: f.shards, Trace: f.trace}
	if f.serverCPUs != "" {
		options.Prefix = []string{"taskset", "-c", f.serverCPUs}
	}
	for _, cpus := range f.workerCPUs {
		options.WorkerPrefixes = append(options.WorkerPrefixes, []string{"taskset", "-c", cpus})
	}
	return options
}

func runLive(ctx context.Context, w *world.World, r *simRun) (*judge.Run, *judge.Result, error) {
	if r.strategy != judge.StrategyLedger {
		// A yardstick has no dispatcher, so there are no servers to start.
		return runVirtual(ctx, w, r)
	}
	self, err := os.Executable()
	if err != nil {
		return nil, nil, err
	}
	options := live.Local{
		Out: r.out, History: r.history, Progress: r.stderr,
		PartCommand: append([]string{self}, os.Args[1:]...), Cluster: r.live.cluster(),
	}
	run, tallies, err := live.RunLocal(ctx, w, options)
	if err != nil {
		return nil, nil, err
	}
	return run, judge.Conclude(run, tallies...), nil
}

// runPart plays one part of a live run, and saves its findings for sim merge.
func (r *simRun) runPart(command *cobra.Command, w *world.World) error {
	ctx, f := command.Context(), &r.live
	part := live.Part{Gateways: f.gateways, Out: r.out, History: r.history, Progress: r.stderr}
	var err error
	if part.Index, part.Count, err = parsePart(f.part); err != nil || r.mode != live.Mode || f.profile == "" || len(f.gateways) == 0 || f.startAt == "" {
		return exitError{2, errors.New("--part needs the form I/N, and --mode live, --profile, --gateways and --start-at")}
	}
	if part.Profile, err = client.LoadConfig(f.profile); err != nil {
		return exitError{2, err}
	}
	part.Start = func() (time.Time, error) {
		text := f.startAt
		if text == "-" {
			fmt.Fprintln(command.OutOrStdout(), live.Ready)
			text, _ = bufio.NewReader(command.InOrStdin()).ReadString('\n')
		}
		origin, err := time.Parse(time.RFC3339Nano, strings.TrimSpace(text))
		if err == nil && time.Now().After(origin) {
			err = fmt.Errorf("the devices were not connected until %.0f s after it; choose a later time", time.Since(origin).Seconds())
		}
		if err != nil {
			return origin, fmt.Errorf("--start-at: %w", err)
		}
		return origin, nil
	}
	run, tally, err := live.RunPart(ctx, w, part)
	if err != nil {
		return err
	}
	return live.SavePart(part, run, tally)
}

// parsePart reads I/N, and counts from 0.
func parsePart(text string) (index, count int, _ error) {
	if _, err := fmt.Sscanf(text, "%d/%d", &index, &count); err != nil || index < 1 || index > count {
		return 0, 0, errors.New("--part needs the form I/N, with I from 1 to N")
	}
	return index - 1, count, nil
}

func newSimLoadCommand() *cobra.Command {
	var options scenario.Options
	var seed int64
	var profile, part string
	var hours uint16
	command := &cobra.Command{
		Use:   "load FILE --profile FILE",
		Short: "Load a scenario's fleet, forecast and history into a cluster, for a run in parts",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			if command.Flags().Changed("seed") {
				options.Seed = &seed
			}
			s, scenarioErr := scenario.Load(args[0], options)
			config, profileErr := client.LoadConfig(profile)
			index, count, partErr := parsePart(part)
			if err := errors.Join(scenarioErr, profileErr, partErr); err != nil {
				return exitError{2, err}
			}
			_, err := live.Load(command.Context(), world.New(s), config, index, count, int(hours))
			return err
		},
	}
	command.Flags().StringVar(&profile, "profile", "", "an administrator's profile for the cluster")
	command.Flags().Uint16Var(&hours, "hours", 0, "the hours of history to load, up to 168; by default a large fleet gets fewer, down to 24")
	command.Flags().StringVar(&part, "part", "1/1", "load the history of part I/N only; part 1 also loads the fleet, and must finish first")
	command.Flags().Int64Var(&seed, "seed", 0, "replace the scenario's seed")
	command.Flags().Float64Var(&options.Scale, "scale", 1, "multiply the size of the grid")
	return command
}
