package virtual

import (
	"encoding/json"
	"flag"
	"fmt"
	"reflect"
	"runtime"
	"strings"
	"testing"

	"northmere.example/rebound/internal/verify/judge"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/internal/verify/sim/scenario"
	"northmere.example/rebound/internal/verify/sim/world"
)

var (
	seeds     = flag.Int("seeds", 0, "run this many seeds of rough-night.yaml and of random timelines, at full length")
	firstSeed = flag.Int64("first-seed", 1, "the first of those seeds")
	kinds     = flag.Bool("kinds", false, "check the guards on every kind of scenario, which takes minutes")
)

const scenarioFolder = "../../../../scenarios/"

func load(t testing.TB, name string, options scenario.Options) *scenario.Scenario {
	t.Helper()
	s, err := scenario.Load(scenarioFolder+name+".yaml", options)
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func parse(t testing.TB, text string) *scenario.Scenario {
	t.Helper()
	s, err := scenario.Parse([]byte(text), "", scenario.Options{})
	if err != nil {
		t.Fatalf("%v\n%s", err, text)
	}
	return s
}

func simulate(t testing.TB, s *scenario.Scenario, options Options) (*judge.Run, *judge.Result) {
	t.Helper()
	short.Skip(t)
	run, result, err := Run(t.Context(), world.New(s), options)
	if err != nil {
		t.Fatal(err)
	}
	return run, result
}

var ledger = Options{Strategy: judge.StrategyLedger}

func requirePromises(t *testing.T, result *judge.Result) {
	t.Helper()
	if !result.PromisesHeld() {
		t.Errorf("violations %+v:\n%s", result.Violations, strings.Join(result.Findings, "\n"))
	}
}

// If releasing every home together does little harm, the simulator is too kind.
func TestReleasingAllAtOnceOverloadsTheTextbookGrid(t *testing.T) {
	_, result := simulate(t, load(t, "textbook", scenario.Options{}), Options{Strategy: AllAtOnce})
	if result.AddedOverloadTransformers < 75 {
		t.Errorf("%d of 100 transformers got added overload, want at least 75", result.AddedOverloadTransformers)
	}
}

func TestTheLedgerCutsTheTextbookGridSafely(t *testing.T) {
	_, result := simulate(t, load(t, "textbook", scenario.Options{Scale: 0.3}), ledger)
	requirePromises(t, result)
	if firm := *result.Events[0].Firm; firm < 0.5 || result.AddedOverloadTransformers > 1 {
		t.Errorf("%.3f firm kW a home with added overload on %d transformers, want 0.5 or more and at most one", firm, result.AddedOverloadTransformers)
	}
}

func TestASeedGivesTheSameResultOnAnyNumberOfCores(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	var results []*judge.Result
	for _, cores := range []int{1, 7} {
		runtime.GOMAXPROCS(cores)
		_, result := simulate(t, load(t, "rough-night", scenario.Options{Scale: 0.1, Until: "d1 21:00"}), ledger)
		results = append(results, result)
	}
	if !reflect.DeepEqual(results[0], results[1]) {
		t.Errorf("the results differ:\n%s\n%s", asJSON(results[0]), asJSON(results[1]))
	}
}

func asJSON(result *judge.Result) []byte {
	text, _ := json.Marshal(result)
	return text
}

func TestTheHistoryIsJudgedAsTheRunWas(t *testing.T) {
	out := t.TempDir()
	_, want := simulate(t, load(t, "rough-night", scenario.Options{Scale: 0.05, Until: "d1 19:00"}), Options{Strategy: judge.StrategyLedger, History: out})
	run, tallies, err := judge.ReadHistory(out)
	if err != nil {
		t.Fatal(err)
	}
	if got := judge.Conclude(run, tallies...); !reflect.DeepEqual(got, want) {
		t.Errorf("the results differ:\n%s\n%s", asJSON(got), asJSON(want))
	}
}

func TestTheOperatorRetriesThroughServerFaults(t *testing.T) {
	run, result := simulate(t, parse(t, `
run: {end: d1 17:30, servers: 5}
grid: {feeders: [{name: elm, home_mix: typical, split_into_feeders: 2, transformers: [{count: 4, kva: 75, homes_each: 20}]}]}
timeline:
- {at: d1 16:40, do: kill_servers, which: all, restart_after_s: 60}
- {at: d1 16:40:30, do: call_event, event: E1, request_id: one, scope: elm, start: d1 17:00, duration_min: 20, ask_kw_per_home: 0.5}
- {at: d1 16:45, do: call_event, event: E1, request_id: one, scope: elm, start: d1 17:00, duration_min: 20, ask_kw_per_home: 0.5, via: other}
- {at: d1 16:50, do: partition_servers, which: {pick: busiest, count: 2}, for_s: 120}
- {at: d1 16:50:30, do: cancel_event, event: E1, via: minority, expect: error}
- {at: d1 16:51, do: extend_event, event: E1, by_min: 5, via: minority}
- {at: d1 16:55, do: cancel_event, event: E9, expect: error}
`), ledger)
	requirePromises(t, result)
	var got []string
	for _, exchange := range run.Exchanges {
		got = append(got, fmt.Sprint(exchange.Action, " ", exchange.ID, " ", exchange.Error != ""))
	}
	if want := []string{"call 1 false", "call 1 false", "cancel 0 true", "extend 1 false", "cancel 0 true"}; !reflect.DeepEqual(got, want) {
		t.Errorf("the exchanges were %q, want %q", got, want)
	}
	if answer := result.Events[0].Answer; len(run.NoMajority) != 1 || answer < 30 {
		t.Errorf("the call was answered in %v s, with no majority in %v; want one span, and a wait for its end", answer, run.NoMajority)
	}
}

// At full size its cuts overshoot on many seeds: see journal/bugs/cuts_overshoot_their_asks.md.
func TestRoughNightKeepsThePromises(t *testing.T) {
	eachSeed(t, 1, func(t *testing.T, seed int64) {
		options := scenario.Options{Seed: &seed, Scale: 0.2}
		if *seeds > 0 {
			options.Scale = 1
		}
		result := requireAsRecorded(t, load(t, "rough-night", options), guardsBut("overshoot")...)
		extension := *result.Events[0].FirmInExtension
		t.Logf("firm %.3f, in the extension %.3f, added overload on %d, guards failed %v",
			*result.Events[0].Firm, extension, result.AddedOverloadTransformers, result.GuardsFailed)
		if len(result.NotRun) > 0 || extension < 0.3 {
			t.Errorf("not run: %q; %.3f kW a home in the extension, want 0.3 or more", result.NotRun, extension)
		}
	})
}

// eachSeed runs a subtest for each of a few seeds, or of as many as -seeds asks for.
func eachSeed(t *testing.T, usual int, test func(t *testing.T, seed int64)) {
	if *seeds > 0 {
		usual = *seeds
	}
	for i := range int64(usual) {
		t.Run(fmt.Sprint("seed=", *firstSeed+i), func(t *testing.T) {
			t.Parallel()
			test(t, *firstSeed+i)
		})
	}
}

func BenchmarkAFiftiethOfNorthmere(b *testing.B) {
	s := load(b, "northmere", scenario.Options{Scale: 0.02})
	for b.Loop() {
		simulate(b, s, ledger)
	}
}

func TestARunMayEndInTheMiddleOfAnyFault(t *testing.T) {
	for _, until := range []string{"d1 16:51", "d1 17:11", "d1 17:44", "d1 17:56", "d1 18:13", "d1 18:47"} {
		_, result := simulate(t, load(t, "every-fault", scenario.Options{Scale: 0.1, Until: until}), ledger)
		requirePromises(t, result)
	}
}
