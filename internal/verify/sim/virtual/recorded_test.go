package virtual

import (
	"cmp"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"math"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"

	"northmere.example/rebound/internal/verify/judge"
	"northmere.example/rebound/internal/verify/knownbug"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/internal/verify/sim/scenario"
	"northmere.example/rebound/internal/verify/sim/world"
)

// Any change to the planner deals a run's luck afresh, so a figure that is near its limit may pass it by chance.
// These tests therefore pair each figure with a record of the same seeds. docs/simulator.md gives the rule.

var recording = flag.Bool("record", false, "write the figures of the tests that are run to "+recordFile)

const (
	recordFile = "testdata/recorded.json"
	// A mean may pass its record by so many standard errors of luck.
	luckAllowed = 3
)

// The first deal is always played. If that leaves doubt, the rest are too, and the mean of them all decides.
// A record has deals of its own, so that no change can be fitted to their luck.
var testedDeals, recordedDeals = []int{0, 2, 3, 4}, []int{1, 5, 6, 7}

// recordBook holds each test's figures, as means over its seeds.
type recordBook map[string]map[string]float64

var recordLock sync.Mutex

func readRecord(t *testing.T) (book recordBook) {
	recordLock.Lock()
	defer recordLock.Unlock()
	return readRecordLocked(t)
}

func readRecordLocked(t *testing.T) (book recordBook) {
	if err := json.Unmarshal(must[[]byte](t)(os.ReadFile(recordFile)), &book); err != nil {
		t.Fatal(err)
	}
	return book
}

// writeRecord keeps each test on a line of its own, so that changes read well and merge.
func writeRecord(t *testing.T, figures map[string]float64) {
	recordLock.Lock()
	defer recordLock.Unlock()
	book := readRecordLocked(t)
	book[t.Name()] = figures
	var lines []string
	for _, name := range slices.Sorted(maps.Keys(book)) {
		lines = append(lines, fmt.Sprintf("%q: %s", name, must[[]byte](t)(json.Marshal(book[name]))))
	}
	if err := os.WriteFile(recordFile, []byte("{\n"+strings.Join(lines, ",\n")+"\n}\n"), 0o600); err != nil {
		t.Fatal(err)
	}
}

// onSeeds returns a scenario on each of some seeds.
func onSeeds(s *scenario.Scenario, seeds ...int64) (runs []*scenario.Scenario) {
	for _, seed := range seeds {
		run := *s
		run.Seed = seed
		runs = append(runs, &run)
	}
	return runs
}

func firstSeeds(s *scenario.Scenario, count int64) (runs []*scenario.Scenario) {
	for seed := range count {
		runs = append(runs, onSeeds(s, seed+1)...)
	}
	return runs
}

// playDeals plays each scenario on each deal. Every run must keep the promises.
func playDeals(t *testing.T, runs []*scenario.Scenario, deals ...int) []*judge.Result {
	t.Helper()
	short.Skip(t)
	type play struct {
		scenario scenario.Scenario
		result   *judge.Result
		err      error
	}
	var plays []*play
	for _, deal := range deals {
		for _, s := range runs {
			p := &play{scenario: *s}
			p.scenario.Links.Deal = deal
			plays = append(plays, p)
		}
	}
	inParallel(plays, func(p *play) { _, p.result, p.err = Run(t.Context(), world.New(&p.scenario), ledger) })
	var results []*judge.Result
	for _, p := range plays {
		if p.err != nil {
			t.Fatal(p.err)
		}
		requirePromises(t, p.result)
		for _, guard := range p.result.GuardsFailed {
			if _, graded := guardLuck[guard]; !graded {
				t.Errorf("it fails %s: %q", guard, p.result.Findings)
			}
		}
		results = append(results, p.result)
	}
	return results
}

// figure is a number that a test holds down.
type figure struct {
	name string
	// limit is what is wanted of it. luck is its standard deviation over the deals of one seed.
	limit, luck float64
	// usual is zero, unless the figure is that of an open bug. It then keeps the usual limit, and the bug is mended once the figure is within limit.
	usual float64
	bug   string
	of    func(*judge.Result) float64
}

// stillOver returns the figure of an open bug, whose mean is expected to stay over what is wanted.
// Give bug as a literal, as for [knownbug.Expect].
func (f figure) stillOver(bug string, wanted float64) figure {
	f.bug, f.limit, f.usual = bug, wanted, f.limit
	return f
}

func (f figure) open() bool { return f.usual != 0 }

func (f figure) mended(mean float64) bool { return f.open() && mean <= f.limit }

// expectBug requires the bug of a figure to show, if it has one.
func (f figure) expectBug(t *testing.T, mean float64) {
	if t.Helper(); f.open() {
		knownbug.Expect(t, f.bug, !f.mended(mean), "%s is %g. If that is within %g, try twenty seeds", f.name, mean, f.limit)
	}
}

func (f figure) mean(results []*judge.Result) (mean float64) {
	for _, r := range results {
		mean += f.of(r) / float64(len(results))
	}
	return math.Round(1000*mean) / 1000
}

// fault says how a mean over some seeds is too high, if it is.
func (f figure) fault(mean, recorded float64, seeds int) string {
	// Like any count, a figure that is many times its limit varies by the root of that.
	luck := f.luck * math.Sqrt(max(recorded/cmp.Or(f.usual, f.limit), 1)/float64(seeds))
	if most := max(f.limit, recorded+luckAllowed*luck); mean > most {
		return fmt.Sprintf("%s is %g. Its record is %g, and it may be %.3f", f.name, mean, recorded, most)
	}
	return ""
}

// requireAsRecorded plays a scenario, and requires each figure to be within its limit, or else no worse than its record.
func requireAsRecorded(t *testing.T, s *scenario.Scenario, figures ...figure) *judge.Result {
	t.Helper()
	return requireMeansAsRecorded(t, []*scenario.Scenario{s}, figures...)[0]
}

// requireMeansAsRecorded does the same for means over several seeds. It returns the results of the first deal.
func requireMeansAsRecorded(t *testing.T, runs []*scenario.Scenario, figures ...figure) []*judge.Result {
	t.Helper()
	if *recording {
		return makeRecord(t, runs, figures)
	}
	results := playDeals(t, runs, testedDeals[0])
	recorded := readRecord(t)[t.Name()] // with none, each figure is held to its limit
	var doubted []figure
	for _, f := range figures {
		// The named scenarios' failures are listed in docs/performance.md instead.
		if recorded[f.name] > f.limit && !f.open() && !strings.HasPrefix(t.Name(), kindsTest) {
			t.Errorf("the record of %s is %g, which is over its limit: mend it, or file a bug and expect that with stillOver", f.name, recorded[f.name])
		}
		if mean := f.mean(results); mean != 0 || recorded[f.name] != 0 {
			t.Logf("%s is %g, and its record %g", f.name, mean, recorded[f.name])
		}
		if mean := f.mean(results); f.fault(mean, recorded[f.name], len(runs)) != "" || f.mended(mean) {
			doubted = append(doubted, f)
		}
	}
	if len(doubted) > 0 {
		all := slices.Concat(results, playDeals(t, runs, testedDeals[1:]...))
		for _, f := range doubted {
			f.expectBug(t, f.mean(all))
			if fault := f.fault(f.mean(all), recorded[f.name], len(runs)); fault != "" {
				t.Errorf("over four deals, %s\n%s", fault, strings.Join(results[0].Findings, "\n"))
			} else {
				t.Logf("over four deals, %s is %g", f.name, f.mean(all))
			}
		}
	}
	return results
}

// makeRecord plays more deals if a figure is over its limit by what may be luck, since the record would excuse that for good.
func makeRecord(t *testing.T, runs []*scenario.Scenario, figures []figure) []*judge.Result {
	t.Helper()
	results := playDeals(t, runs, recordedDeals[0])
	if slices.ContainsFunc(figures, func(f figure) bool {
		over := f.mean(results) - f.limit
		return !f.open() && over > 0 && over < 2*luckAllowed*f.luck
	}) {
		results = append(results, playDeals(t, runs, recordedDeals[1:]...)...)
	}
	means := map[string]float64{}
	for _, f := range figures {
		if mean := f.mean(results); mean != 0 {
			means[f.name] = mean
		}
		f.expectBug(t, f.mean(results))
	}
	writeRecord(t, means)
	return results[:len(runs)]
}

func TestAFigureMayPassItsLimitOnlyByTheLuckOfItsRecord(t *testing.T) {
	peak, open := figure{limit: 103, luck: 1}, figure{limit: 103, usual: 103, luck: 1}
	for name, c := range map[string]struct {
		figure         figure
		mean, recorded float64
		seeds          int
		passes         bool
	}{
		"far worse, but within its limit":  {peak, 103, 90, 1, true},
		"past its limit":                   {peak, 103.1, 100, 1, false},
		"unlucky":                          {peak, 104.9, 102, 1, true},
		"worse than luck":                  {peak, 105.1, 102, 1, false},
		"worse than the luck of nine":      {peak, 103.1, 102, 9, false},
		"the luck of four times its limit": {peak, 417.9, 412, 1, true},
		"an open bug":                      {open, 104, 110, 1, true},
		"one that has grown":               {open, 114, 110, 1, false},
		"one that is mended":               {open, 103, 110, 1, false},
	} {
		if fault := c.figure.fault(c.mean, c.recorded, c.seeds); (fault == "" && !c.figure.mended(c.mean)) != c.passes {
			t.Errorf("%s: got %q", name, fault)
		}
	}
}
