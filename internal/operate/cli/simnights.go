package cli

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"northmere.example/rebound/internal/verify/sim/nights"
)

// keptRecord is the name of the record in the folder that --keep names.
const keptRecord = "nights.json"

// simNights holds the flags of sim nights.
type simNights struct {
	recipe                      nights.Recipe
	calm, rough, print, verbose bool
	keep, against, record       string
	player                      nights.Player
}

func newSimNightsCommand() *cobra.Command {
	var flags simNights
	calm, rough := nights.Features()
	command := &cobra.Command{
		Use:   "nights [FIRST [COUNT]]",
		Short: "Play scenarios that are drawn from seeds, and count how many pass",
		Long: "Play COUNT scenarios, drawn from the seeds FIRST and on, and count how many keep the promises and pass the guards.\n" +
			"With no seeds, it plays the nights of the file that --against or --record names.\n\n" +
			"The exit status is 1 if a night broke a promise or did not finish, or the nights did worse than --against. It is 2 for a bad flag.\n\n" +
			"Features of any night: " + strings.Join(calm, ", ") + ".\n\nOf a rough one: " + strings.Join(rough, ", ") + ".",
		Example: "  rebound sim nights 1000 40 --calm --keep before\n  rebound sim nights --against before\n" +
			"  rebound sim nights 2000 20 --with hubs,cancel\n  rebound sim nights 1007 --calm --print > night.yaml",
		RunE: flags.run,
	}
	set := command.Flags()
	set.IntVar(&flags.recipe.Homes, "homes", nights.UsualHomes, "homes in each night; with under 1,250, some guards are not judged")
	set.BoolVar(&flags.calm, "calm", false, "only calm nights, which have calls and no faults")
	set.BoolVar(&flags.rough, "rough", false, "only rough nights; with neither flag, each seed decides")
	set.StringSliceVar(&flags.recipe.With, "with", nil, "features that every night has")
	set.StringSliceVar(&flags.recipe.Without, "without", nil, "features that no night has")
	set.StringVar(&flags.keep, "keep", "", "a folder for each night's scenario, result and charts, and the record")
	set.StringVar(&flags.against, "against", "", "compare with this record, or with the one in this folder")
	set.StringVar(&flags.record, "record", "", "write the record to this file")
	set.BoolVar(&flags.print, "print", false, "print one night's scenario, and play nothing")
	set.BoolVarP(&flags.verbose, "verbose", "v", false, "also print each night's features and findings")
	set.StringVar(&flags.player.Program, "program", "", "another build of rebound, to play the nights with")
	set.IntVar(&flags.player.Deal, "deal", 0, "another number gives the same nights other luck on their links")
	set.IntVarP(&flags.player.AtOnce, "jobs", "j", runtime.GOMAXPROCS(0), "nights to play at once, each on one core")
	command.MarkFlagsMutuallyExclusive("calm", "rough")
	return command
}

func (n *simNights) run(command *cobra.Command, args []string) error {
	set, earlier, err := n.choose(command, args)
	if err != nil {
		return exitError{2, err}
	}
	stdout := command.OutOrStdout()
	if n.print {
		night := set.Draw(set.First)
		_, err := fmt.Fprintf(stdout, "# A %s night: %s\n%s", night.Mood, strings.Join(night.Features, ", "), night.Dealt(n.player.Deal))
		return err
	}
	folder := n.keep
	if folder == "" {
		folder, err = os.MkdirTemp("", "nights")
		defer os.RemoveAll(folder)
	}
	self, failure := os.Executable()
	if err := errors.Join(err, failure, os.MkdirAll(folder, 0o755)); err != nil {
		return exitError{2, err}
	}
	var cpu time.Duration
	n.player.Program, n.player.Folder = cmp.Or(n.player.Program, self), folder
	n.player.Done = func(o nights.Outcome) {
		cpu += o.CPU
		n.tell(stdout, o)
	}
	record, err := n.player.Play(command.Context(), set)
	if err != nil {
		return err
	}
	fmt.Fprintf(command.ErrOrStderr(), "That took %.0f core-minutes.\n", cpu.Minutes())
	err = record.Write(filepath.Join(folder, keptRecord))
	if n.record != "" {
		err = errors.Join(err, record.Write(n.record))
	}
	return errors.Join(err, concludeNights(stdout, earlier, record))
}

// choose returns the nights to play, and the record to compare them with, if there is one.
func (n *simNights) choose(command *cobra.Command, args []string) (set nights.Set, earlier *nights.Record, err error) {
	if info, err := os.Stat(n.against); err == nil && info.IsDir() {
		n.against = filepath.Join(n.against, keptRecord)
	}
	if n.against != "" {
		if earlier, err = nights.ReadRecord(n.against); err != nil {
			return set, nil, fmt.Errorf("--against: %w", err)
		}
	}
	switch drawing := slices.ContainsFunc([]string{"homes", "calm", "rough", "with", "without"}, command.Flags().Changed); {
	case n.player.AtOnce < 1 || n.player.Deal < 0:
		return set, nil, errors.New("use 1 or more for --jobs, and 0 or more for --deal")
	case earlier != nil && (len(args) > 0 || drawing):
		return set, nil, errors.New("--against plays the nights of its record, so give no seeds and no flag that chooses nights")
	case earlier != nil:
		return earlier.Set, earlier, nil
	case len(args) == 0 && n.record != "" && !drawing:
		old, err := nights.ReadRecord(n.record)
		if err != nil {
			return set, nil, fmt.Errorf("give a first seed and a count, or a record to renew: %w", err)
		}
		return old.Set, nil, nil
	case len(args) == 0 || len(args) > 2 || n.print && len(args) > 1:
		return set, nil, errors.New("give a first seed and a count, or one seed: rebound sim nights 1000 40")
	}
	set = nights.Set{Count: 1, Recipe: n.recipe}
	if set.First, err = strconv.ParseInt(args[0], 10, 48); err == nil && len(args) == 2 {
		set.Count, err = strconv.Atoi(args[1])
	}
	if err != nil {
		return set, nil, fmt.Errorf("the seed and the count are whole numbers: %w", err)
	}
	if n.calm {
		set.Mood = nights.Calm
	} else if n.rough {
		set.Mood = nights.Rough
	}
	return set, nil, set.Check()
}

func (n *simNights) tell(stdout io.Writer, o nights.Outcome) {
	const mostFindings = 6
	fmt.Fprintln(stdout, o)
	details := o.Skipped
	if n.verbose || len(o.Broken) > 0 {
		features := fmt.Sprintf("%s (%s)", strings.Join(o.Features, " "), o.CPU)
		details = slices.Concat([]string{features}, o.Skipped, o.Findings[:min(len(o.Findings), mostFindings)])
	}
	for _, detail := range details {
		fmt.Fprintln(stdout, "     ", detail)
	}
}

// concludeNights prints any comparison and then the summary, and says why the nights do not pass, if they do not.
func concludeNights(stdout io.Writer, earlier, record *nights.Record) (verdict error) {
	if earlier != nil {
		comparison := nights.Compare(earlier, record)
		comparison.Print(stdout)
		verdict = comparison.Err()
	}
	var bad []int64
	for _, o := range record.Nights {
		if o.Unfinished != "" || len(o.Broken) > 0 {
			bad = append(bad, o.Seed)
		}
	}
	if len(bad) > 0 {
		verdict = errors.Join(verdict, fmt.Errorf("the nights %v broke a promise or did not finish", bad))
	}
	return errors.Join(verdict, json.NewEncoder(stdout).Encode(nights.Summarise(record.Nights)))
}
