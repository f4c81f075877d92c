package cluster_test

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/internal/verify/sim/cluster"
)

var traced = flag.Bool("traced", false, "trace the scripts that are played")

type runner func(uint64, *cluster.Options) (cluster.Result, error)

// runners names each kind of script. A script's file is testdata/KIND-SEED.txt.
var runners = map[string]runner{
	"seeds": cluster.Run, "orders": cluster.RunOrders, "rushed": cluster.RunRushedOrders,
	"protection": cluster.RunProtection, "restores": cluster.RunRestores, "clocks": cluster.RunClocks,
}

func parseScript(t *testing.T, text string) *cluster.Script {
	script, err := cluster.ParseScript(text)
	if err != nil {
		t.Fatal(err)
	}
	return script
}

func TestScriptsThatOnceFailed(t *testing.T) {
	short.Skip(t)
	paths, err := filepath.Glob("testdata/*.txt")
	if err != nil || len(paths) == 0 {
		t.Fatal("no scripts: ", err)
	}
	var mu sync.Mutex
	played, put, unput := 0, map[string]bool{}, map[string]int{}
	t.Cleanup(func() {
		// One script may leave a question unput, as when its call is now refused. If many do and none puts it, it has been renamed.
		for question, scripts := range unput {
			if played == len(paths) && scripts > 2 && !put[question] {
				t.Errorf("nothing now asks %q, which %d scripts answer: give it its new name in testdata", question, scripts)
			}
		}
	})
	for _, path := range paths {
		name := strings.TrimSuffix(filepath.Base(path), ".txt")
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var kind string
			var seed uint64
			text, err := os.ReadFile(path)
			if _, failure := fmt.Sscan(strings.Replace(name, "-", " ", 1), &kind, &seed); err != nil || failure != nil || runners[kind] == nil {
				t.Fatalf("want a file named KIND-SEED.txt, with a kind that runners has: %v, %v", err, failure)
			}
			options := &cluster.Options{Play: parseScript(t, string(text))}
			if *traced {
				options.Trace = t.Output()
			}
			if _, err := runners[kind](seed, options); err != nil {
				t.Error(err)
			}
			mu.Lock()
			defer mu.Unlock()
			asked, left := options.Play.Questions()
			played++
			for _, question := range asked {
				put[question] = true
			}
			for _, question := range left {
				unput[question]++
			}
		})
	}
}

// Another seed stands for any change to what is drawn: all that the script does not say comes out differently.
func TestAScriptMakesItsRequestsAndFaultsOnAnyOtherSeed(t *testing.T) {
	short.Skip(t)
	// These are the steps that do not depend on what the dispatcher has answered, or on who leads.
	steps := regexp.MustCompile(`(?m)^\d+ (ask (?:release|revoke|unenrol|move|shed) [^-\n]+|ask freeze|black-out|routes cut|postpone)`)
	story := func(seed uint64, options *cluster.Options) (told []string) {
		var trace strings.Builder
		options.Trace = &trace
		if _, err := cluster.RunOrders(seed, options); err != nil {
			t.Fatal(err)
		}
		for _, step := range steps.FindAllStringSubmatch(trace.String(), -1) {
			told = append(told, step[1])
		}
		return told
	}
	compared := 0
	for seed := uint64(1); seed <= 4; seed++ {
		kept := new(cluster.Script)
		want := story(seed, &cluster.Options{Keep: kept})
		if got := story(seed+1000, &cluster.Options{Play: parseScript(t, kept.String())}); !slices.Equal(got, want) {
			t.Errorf("seed %d made %q, and its script %q", seed, want, got)
		}
		compared += len(want)
	}
	if compared < 4 {
		t.Errorf("only %d steps were compared", compared)
	}
}
