package live

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"northmere.example/rebound/internal/base/clock"
	"northmere.example/rebound/internal/cluster/local"
	"northmere.example/rebound/internal/verify/judge"
	"northmere.example/rebound/internal/verify/sim/world"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

const (
	startMargin = 300 * time.Millisecond
	// Ready is the line with which a part that waits for its start time says that its devices are connected.
	Ready = "ready"
	// disposableMark is a file inside a run's cluster directory, so that it cannot outlive what it marks.
	disposableMark = "deleted-by-the-next-run"
)

// Local says how to run a whole scenario on this machine.
type Local struct {
	Out      string
	History  bool
	Progress io.Writer
	// PartCommand is a command line that runs this scenario. The flags that make it one part are added.
	PartCommand []string
	// Cluster may set the program, a prefix, the environment and the number of shards.
	Cluster local.Options
	// From, if not zero, is when the servers take over. What comes before runs in virtual time, on the default
	// number of shards. The fleet must fit one process, and the run ends with ErrNotJudged.
	From protocol.Instant
	// Started, if set, is called when the clock is about to run.
	Started func(*local.Cluster)
	// Watch, if set, runs beside the scenario. Its context ends with the run.
	Watch func(context.Context, Stage)
	// Amend, if set, may change each of the timeline's calls as it is made.
	Amend func(*schema.Call)
}

// Stage is a local run whose clock has been set going.
type Stage struct {
	Cluster *local.Cluster
	Clock   clock.Clock
	// Import is how long the cluster took to import the fleet.
	Import time.Duration
}

// RunLocal starts a cluster, loads it, and plays the whole scenario. Server logs stay in Out/cluster.
func RunLocal(ctx context.Context, w *world.World, options Local) (*judge.Run, []*judge.Tally, error) {
	parts, gateways, err := processesFor(w)
	if err != nil {
		return nil, nil, err
	}
	options.Cluster.Gateways = gateways
	options.Cluster.Clock = ClockFor(w)
	before := &past{until: options.From}
	if options.From != 0 {
		parts, options.Cluster.Clock.Start, options.Cluster.Shards = 1, options.From, 0
		options.Cluster.Preload = func(adminToken, path string) error { return before.play(ctx, w, options.Progress, adminToken, path) }
	}
	cluster, err := startCluster(ctx, w, options)
	if err != nil {
		return nil, nil, err
	}
	defer func() {
		cluster.Close()
		for _, p := range cluster.Nodes() {
			_ = errors.Join(os.RemoveAll(p.Dir), os.RemoveAll(oldDisk(p))) // a leftover is harmless, and the next run clears it
		}
	}()
	var imported time.Duration
	if began := time.Now(); options.From == 0 {
		if imported, err = Load(ctx, w, cluster.Profile, 0, 1, 0); err != nil {
			return nil, nil, err
		}
		fmt.Fprintf(options.Progress, "Loaded %d homes on %d transformers, with history, in %.1f s\n", w.Homes, len(w.Transformers), time.Since(began).Seconds())
	}
	if err := awaitPlacement(ctx, cluster); err != nil {
		return nil, nil, err
	}
	lead := &part{world: w, past: *before, servers: newServers(cluster), amend: options.Amend, Part: Part{
		Count: parts, Profile: cluster.Profile, Out: options.Out, History: options.History, Progress: options.Progress,
	}}
	for _, p := range cluster.Nodes() {
		if p.MQTT != "" {
			lead.Gateways = append(lead.Gateways, p.MQTT)
		}
	}
	if options.Watch != nil {
		lead.watch = func(ctx context.Context) { options.Watch(ctx, Stage{cluster, lead.clock, imported}) }
	}
	if err := lead.servers.keepOldDisks(w.Timeline); err != nil {
		return nil, nil, err
	}
	run, tallies, err := lead.runWithOthers(ctx, options)
	if disagreement := cluster.Agreed(); err == nil && disagreement != nil {
		run.Disagreement = disagreement.Error()
	}
	if err == nil {
		run.BookedPeaks, err = cluster.BookedPeaks()
	}
	return run, tallies, err
}

func startCluster(ctx context.Context, w *world.World, options Local) (*local.Cluster, error) {
	spec := options.Cluster
	spec.Dir = filepath.Join(options.Out, "cluster")
	spec.Servers, spec.Workers = w.Run.Servers, w.Run.Workers
	if sites := w.Run.Sites; sites != nil {
		spec.Sites, spec.RoundTripMs = sites.Servers, sites.RoundTripMS
	}
	spec.TimeZone = w.Run.TimeZone
	if err := clearCluster(spec.Dir); err != nil {
		return nil, err
	}
	cluster, err := local.Start(ctx, spec)
	// Only an empty directory can be founded in, so the mark comes second. A failed start is marked too.
	marking := os.WriteFile(filepath.Join(spec.Dir, disposableMark), nil, 0o600)
	if err != nil {
		return nil, err
	}
	if marking != nil {
		cluster.Close()
		return nil, marking
	}
	fmt.Fprintf(options.Progress, "Started %d server, %d worker and %d gateway processes; their logs are in %s\n", spec.Servers, spec.Workers, spec.Gateways, spec.Dir)
	return cluster, nil
}

// clearCluster removes dir, provided that an earlier run made it. It could be someone's real cluster.
func clearCluster(dir string) error {
	entries, _ := os.ReadDir(dir) // founding reports whatever else is wrong with it
	if len(entries) == 0 {
		return nil
	}
	if !slices.ContainsFunc(entries, func(e os.DirEntry) bool { return e.Name() == disposableMark }) {
		return fmt.Errorf("%s is not marked as a simulation's; move or delete it, or choose another --out", dir)
	}
	return os.RemoveAll(dir)
}

// runWithOthers plays part 0, and every other part in a process of its own.
func (p *part) runWithOthers(ctx context.Context, options Local) (*judge.Run, []*judge.Tally, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	others := make([]*partProcess, p.Count-1)
	for i := range others {
		var err error
		if others[i], err = p.spawn(ctx, options.PartCommand, i+1); err != nil {
			return nil, nil, err
		}
	}
	began := time.Now()
	p.Start = func() (time.Time, error) {
		for _, other := range others {
			if line, _ := other.said.ReadString('\n'); strings.TrimSpace(line) != Ready {
				return time.Time{}, fmt.Errorf("a part failed to start: %w", other.Wait())
			}
		}
		fmt.Fprintf(p.Progress, "Connected the devices, from %d processes, in %.1f s\n", p.Count, time.Since(began).Seconds())
		if options.Started != nil {
			options.Started(p.servers.cluster)
		}
		origin := time.Now().Add(startMargin + time.Duration(len(others))*startMargin/10)
		for _, other := range others {
			fmt.Fprintln(other.told, origin.Format(time.RFC3339Nano))
		}
		return origin, nil
	}
	run, tally, err := p.run(ctx)
	if err != nil {
		return nil, nil, err
	}
	for _, other := range others {
		if err := other.Wait(); err != nil {
			return nil, nil, fmt.Errorf("a part failed: %w", err)
		}
	}
	if err := SavePart(p.Part, run, tally); err != nil {
		return nil, nil, err
	}
	defer os.RemoveAll(filepath.Join(p.Out, partsDir))
	return MergeParts(p.Out)
}

type partProcess struct {
	*exec.Cmd
	told io.Writer
	said *bufio.Reader
}

func (p *part) spawn(ctx context.Context, command []string, index int) (*partProcess, error) {
	line := slices.Concat(command, []string{
		"--part", fmt.Sprintf("%d/%d", index+1, p.Count), "--profile", p.servers.cluster.ProfilePath(),
		"--gateways", strings.Join(p.Gateways, ","), "--start-at", "-",
	})
	process := exec.CommandContext(ctx, line[0], line[1:]...)
	process.Stderr = os.Stderr
	// Dozens of parts share the machine with the cluster that is being timed.
	process.Env = append(os.Environ(), "GOMAXPROCS=2")
	told, inErr := process.StdinPipe()
	said, outErr := process.StdoutPipe()
	if err := errors.Join(inErr, outErr); err != nil {
		return nil, err
	}
	return &partProcess{process, told, bufio.NewReader(said)}, process.Start()
}
