package nights

import (
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strings"
	"text/tabwriter"

	"northmere.example/rebound/internal/verify/sim/chance"
)

const (
	// surprising is the chance under which a change is put down to the code. There are some twenty measures, of which
	// half have enough nights near a limit to reach it. So luck alone fails about one comparison in thirty.
	surprising = 0.003
	// Pairs of nights can show a change to be real that is too small to matter. A change may cost keptTolerance of the
	// kept kW, and use usedTolerance more of a guard's allowance.
	keptTolerance, usedTolerance = 0.01, 0.05
	// mostUsed is the most of an allowance that one night counts for, so that no few nights decide.
	mostUsed = 2
)

// Change is what became of one measure, over the nights that two records share.
type Change struct {
	Measure       string
	Before, After float64
	// Worse and Better list the seeds on which it changed.
	Worse, Better []int64
	// Chance is how often chance alone would move it at least so far in the same direction.
	Chance float64
	// Verdict is 1 if it is surely worse, -1 if it is surely better, and otherwise 0.
	Verdict int
}

// Comparison sets one record against an earlier one, night by night.
type Comparison struct {
	// Paired counts the nights that both finished. Redrawn counts those that the drawer has changed since, which are left out.
	Paired, Redrawn int
	Changes         []Change
}

// Compare pairs the nights of two records. Any change to the planner deals each night's luck afresh, so a night near a
// guard's limit may go either way. If the code is no worse, each night that changes is as likely to have changed
// the other way. So a measure is worse only if few ways of turning the nights' changes round would add up to as much.
func Compare(before, after *Record) Comparison {
	var c Comparison
	var pairs [][2]*Outcome
	guards := map[string]bool{}
	for i := range after.Nights {
		now := &after.Nights[i]
		at := slices.IndexFunc(before.Nights, func(o Outcome) bool { return o.Seed == now.Seed })
		switch {
		case at < 0 || before.Nights[at].Digest != now.Digest:
			c.Redrawn++
		case before.Nights[at].Unfinished == "" && now.Unfinished == "":
			pairs = append(pairs, [2]*Outcome{&before.Nights[at], now})
			for _, guard := range slices.Concat(before.Nights[at].Failed, now.Failed) {
				guards[guard] = true
			}
		}
	}
	c.Paired = len(pairs)
	for _, guard := range slices.Sorted(maps.Keys(guards)) {
		c.Changes = append(c.Changes, failuresOf(guard, pairs), allowanceOf(guard, pairs))
	}
	c.Changes = append(c.Changes, change("all guards", pairs, func(o *Outcome) int { return len(o.Failed) }), keptChange(pairs))
	return c
}

func failuresOf(guard string, pairs [][2]*Outcome) Change {
	return change(guard, pairs, func(o *Outcome) int {
		if slices.Contains(o.Failed, guard) {
			return 1
		}
		return 0
	})
}

// allowanceOf compares the mean share of a guard's allowance that nights use. That shows a rise in its rate of failure
// with far fewer nights than a count does, since those that stay on one side of the limit tell of it too.
func allowanceOf(guard string, pairs [][2]*Outcome) Change {
	used := change(guard+" used", pairs, func(o *Outcome) int { return int(math.Round(100 * min(o.Used[guard], mostUsed))) })
	used.Before, used.After = mean(used.Before/100, len(pairs)), mean(used.After/100, len(pairs))
	if math.Abs(used.After-used.Before) <= usedTolerance {
		used.Verdict = 0
	}
	return used
}

func keptChange(pairs [][2]*Outcome) Change {
	pairs = slices.DeleteFunc(slices.Clone(pairs), func(pair [2]*Outcome) bool { return pair[0].Cuts+pair[1].Cuts == 0 })
	kept := change("kept_kw", pairs, func(o *Outcome) int { return -int(math.Round(1000 * o.KeptKW)) })
	kept.Before, kept.After = mean(-kept.Before/1000, len(pairs)), mean(-kept.After/1000, len(pairs))
	if math.Abs(kept.After-kept.Before) <= keptTolerance*kept.Before {
		kept.Verdict = 0
	}
	return kept
}

// change compares a measure of which more is worse.
func change(measure string, pairs [][2]*Outcome, badness func(*Outcome) int) Change {
	c := Change{Measure: measure}
	var differences []int
	for _, pair := range pairs {
		before, after := badness(pair[0]), badness(pair[1])
		c.Before, c.After = c.Before+float64(before), c.After+float64(after)
		differences = append(differences, after-before)
		if after > before {
			c.Worse = append(c.Worse, pair[0].Seed)
		} else if after < before {
			c.Better = append(c.Better, pair[0].Seed)
		}
	}
	c.Chance = chance.OfSum(differences)
	if c.Chance < surprising {
		c.Verdict = int(math.Copysign(1, c.After-c.Before))
	}
	return c
}

// Err says why the later record does not pass, if it does not.
func (c Comparison) Err() error {
	if c.Redrawn*3 > c.Paired {
		return fmt.Errorf("the drawer has changed %d nights since the record, and only %d can be compared: record them again", c.Redrawn, c.Paired)
	}
	var worse []string
	for _, change := range c.Changes {
		if change.Verdict > 0 {
			worse = append(worse, change.Measure)
		}
	}
	if len(worse) > 0 {
		return fmt.Errorf("worse than the record, beyond chance: %s", strings.Join(worse, ", "))
	}
	return nil
}

// Print writes a table of the changes.
func (c Comparison) Print(w io.Writer) {
	const mostSeeds = 8
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "%d nights\trecord\tnow\tworse\tbetter\tchance\t\tworse on\n", c.Paired)
	for _, change := range c.Changes {
		seeds := strings.Trim(fmt.Sprint(change.Worse[:min(len(change.Worse), mostSeeds)]), "[]")
		if len(change.Worse) > mostSeeds {
			seeds += " ..."
		}
		fmt.Fprintf(table, "%s\t%g\t%g\t%d\t%d\t%.2g\t%s\t%s\n", change.Measure, change.Before, change.After, len(change.Worse), len(change.Better),
			change.Chance, map[int]string{1: "WORSE", -1: "better"}[change.Verdict], seeds)
	}
	table.Flush()
	if c.Redrawn > 0 {
		fmt.Fprintf(w, "%d nights are left out, since the drawer has changed them.\n", c.Redrawn)
	}
}
