// Command acceptance runs a cluster under load and faults, using only its public
// interfaces, and checks what operators and devices saw against every promise.
// README.md lists the promises.
package main

import (
	"cmp"
	"compress/gzip"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"maps"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"northmere.example/rebound/acceptance/audit"
)

const (
	findingsShown = 8 // for each promise
	usualHomes    = 2400
)

type options struct {
	seed     uint64
	length   time.Duration
	homes    int
	speed    float64
	out      string
	faults   string
	profile  string
	gateways string
	judge    string
	restore  bool
	delay    time.Duration
	winter   bool
	hubs     bool

	upgradeFrom string

	// plain is the usual kind of run, which alone has bridges, moving targets and a holdout.
	plain bool
}

// quick reports whether the run is to be light: with too few homes for a holdout, and no wires to cut nodes off.
func (o options) quick() bool { return o.homes < usualHomes }

func main() {
	var o options
	flag.Uint64Var(&o.seed, "seed", 1, "chooses the fleet, the operators' requests and the faults")
	flag.DurationVar(&o.length, "length", 4*time.Minute, "how long faults and operators go on, in real time")
	flag.IntVar(&o.homes, "homes", usualHomes, "the size of the fleet, rounded up to a multiple of 600, besides the regions for timed holds, a moving target and a holdout")
	flag.Float64Var(&o.speed, "speed", 0, "how many times as fast the cluster's clock runs (default 20, or 150 with -winter)")
	flag.StringVar(&o.out, "out", "", "an empty `directory` for logs and the history (default a temporary one)")
	flag.StringVar(&o.faults, "faults", "", "only these `kinds` of fault, separated by commas (default all)")
	flag.DurationVar(&o.delay, "delay", 0, "delay what servers send each other by this much, and lose 1% of it")
	flag.BoolVar(&o.restore, "restore", false, "in place of the faults, lose every disk and restore an old backup")
	flag.BoolVar(&o.winter, "winter", false, "run a day and a half of protection, limits, power cuts, peaks and pay, with a fleet and a length of its own")
	flag.BoolVar(&o.hubs, "hubs", false, "run the hub's own program in a few homes, on the real clock")
	flag.StringVar(&o.upgradeFrom, "upgrade-from", "", "found the cluster with this earlier `binary`, and upgrade it among the faults")
	flag.StringVar(&o.profile, "profile", "", "an admin's profile `file`: use that running cluster, and inject no faults")
	flag.StringVar(&o.gateways, "gateways", "", "with -profile, the devices' host:port `addresses`, separated by commas")
	flag.StringVar(&o.judge, "judge", "", "run nothing, and judge this history `file` again")
	flag.Parse()
	log.SetFlags(log.Ltime)

	history, err := obtain(o)
	if err != nil {
		log.Print(err)
		os.Exit(2)
	}
	if !report(history) {
		os.Exit(1)
	}
}

// obtain loads a history, or makes and saves one.
func obtain(o options) (history *audit.History, err error) {
	if o.judge != "" {
		return load(o.judge)
	}
	if (o.profile == "") != (o.gateways == "") {
		return nil, errors.New("give -profile and -gateways together")
	}
	if o.profile != "" && (o.faults != "" || o.delay != 0 || o.restore) {
		return nil, errors.New("-faults, -delay and -restore act on a cluster that this program starts; leave out -profile")
	}
	kinds := []bool{o.winter, o.hubs, o.upgradeFrom != "", o.restore, o.profile != ""}
	if slices.Contains(kinds[slices.Index(kinds, true)+1:], true) {
		return nil, errors.New("give only one of -winter, -hubs, -upgrade-from, -restore and -profile")
	}
	o.plain = !slices.Contains(kinds, true)
	if o.hubs {
		o.speed, o.faults = 1, cmp.Or(o.faults, winterFaults)
	}
	if o.winter {
		o.speed, o.faults = cmp.Or(o.speed, winterSpeed), cmp.Or(o.faults, winterFaults)
		o.length = time.Duration(float64(winterCalm.Sub(winterStart)) / o.speed)
	}
	o.speed = cmp.Or(o.speed, 20)
	for kind := range strings.SplitSeq(o.faults, ",") {
		if kind != "" && faults[kind] == nil {
			return nil, fmt.Errorf("there is no fault %q; choose from %v", kind, slices.Sorted(maps.Keys(faults)))
		}
	}
	if o.out == "" {
		o.out, err = os.MkdirTemp("", "rebound-acceptance-")
	} else {
		err = os.MkdirAll(o.out, 0o700)
	}
	if err != nil {
		return nil, err
	}
	log.Printf("seed %d, writing to %s", o.seed, o.out)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	if history, err = perform(ctx, o); err != nil {
		return nil, err
	}
	return history, save(history, filepath.Join(o.out, "history.json.gz"))
}

func save(history *audit.History, path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	zipped, _ := gzip.NewWriterLevel(file, gzip.BestSpeed) // the level is valid
	return errors.Join(json.NewEncoder(zipped).Encode(history), zipped.Close(), file.Close())
}

func load(path string) (*audit.History, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	zipped, err := gzip.NewReader(file)
	if err != nil {
		return nil, err
	}
	var history audit.History
	return &history, json.NewDecoder(zipped).Decode(&history)
}

// report prints the verdict, and returns whether every promise held.
func report(history *audit.History) bool {
	verdict := audit.Judge(history)
	for _, figure := range append(history.Workload(), verdict.Figures...) {
		fmt.Println(figure)
	}
	broken := map[audit.Promise][]string{}
	for _, finding := range verdict.Findings {
		broken[finding.Promise] = append(broken[finding.Promise], finding.Detail)
	}
	for _, promise := range audit.Promises {
		details := broken[promise]
		if verdict.Checked[promise]+len(details) == 0 {
			continue // another kind of run checks it
		}
		fmt.Printf("%-11s %9d checked %6d broken\n", promise, verdict.Checked[promise], len(details))
		for _, detail := range details[:min(len(details), findingsShown)] {
			fmt.Println("    " + detail)
		}
	}
	if len(broken) > 0 {
		fmt.Println("FAIL")
		return false
	}
	fmt.Println("PASS")
	return true
}
