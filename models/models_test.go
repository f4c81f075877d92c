// Package models holds small Promela models, and the test that has spin check them.
package models

import (
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"northmere.example/rebound/internal/verify/short"
)

var thorough = flag.Bool("thorough", false, "also run the searches that take minutes")

// With five servers, server 1 restarts and servers 2 and 3 may stand.
const fiveServers = "N=5 TERMS=2 RESTARTS=1 RESTARTING=2 STANDING=12 "

var searches = []struct {
	model, defines string
	// violates is part of the assertion that must fail, or empty if none may.
	violates string
	slow     bool
}{
	{model: "gate", defines: "TERMS=2 RESTARTS=1 BLACKOUT"},
	{model: "gate", defines: "TERMS=3 RESTARTS=1 BLACKOUT", slow: true},
	{model: "gate", defines: "TERMS=2 RESTARTS=2 BLACKOUT", slow: true},
	{model: "gate", defines: "N=5 TERMS=2 RESTARTS=1", slow: true},
	{model: "gate", defines: "NO_GATE", violates: "elected"},
	{model: "gate", defines: "RESTARTS=1 BLACKOUT WAIT_FOR_LOG", violates: "(j||"},
	{model: "gate", defines: fiveServers + "NO_VOTE_CHECK", violates: "elected"},
	{model: "gate", defines: fiveServers + "ANY_MAJORITY", violates: "elected", slow: true},

	{model: "handover"},
	{model: "handover", defines: "SEND_BEFORE_COMMIT", violates: "taken"},
	{model: "handover", defines: "FREE_ON_SILENCE", violates: "windows&other"},
	{model: "handover", defines: "NO_SPAN", violates: "windows&other"},
	{model: "handover", defines: "NO_CHECK_ON_APPLY", violates: "windows&other"},
	{model: "handover", defines: "OLDER_PLAN", violates: "acknowledged"},
	{model: "handover", defines: "LATE_PLAN", violates: "taken"},

	{model: "custody"},
	{model: "custody", defines: "MOVES=3 RELEASES=2", slow: true},
	{model: "custody", defines: "FOLLOW_WISH", violates: "issuers"},
	{model: "custody", defines: "NO_LANDING", violates: "shard[wish].serves"},
	{model: "custody", defines: "ANY_ORDER", violates: "issuers"},
	{model: "custody", defines: "MOVES=3 ANY_HANDOVER", violates: "issuers"},
	{model: "custody", defines: "ANY_ANSWER", violates: "confirmed<=carriedOut"},
	{model: "custody", defines: "COUNT_STAYS", violates: "carriedOut<="},

	{model: "admission"},
	{model: "admission", defines: "NO_MARK", violates: "admitted"},
	{model: "admission", defines: "CACHED_OFFER", violates: "admitted"},
	{model: "admission", defines: "HOLD_FOR_CALL", violates: "applied"},
	{model: "admission", defines: "ONE_QUEUE", violates: "importOwed"},

	{model: "pickup"},
	{model: "pickup", defines: "CLOCK_ENDS", violates: "together"},
	{model: "pickup", defines: "ANY_PLAN", violates: "together"},
	{model: "pickup", defines: "UNCHARGED", violates: "together"},
	{model: "pickup", defines: "FREE_ON_SEND", violates: "together"},
	{model: "pickup", defines: "OLD_CAPS_FIT", violates: "together"},

	{model: "budget"},
	{model: "budget", defines: "AT_ONCE", violates: "booked"},
	{model: "budget", defines: "ANY_ANSWER", violates: "booked"},
	{model: "budget", defines: "NO_BOOKINGS", violates: "booked"},
	{model: "budget", defines: "OWN_IS_FREE", violates: "booked"},
	{model: "budget", defines: "NEVER_MOVES", violates: "share"},

	{model: "lease"},
	{model: "lease", defines: "NO_EPOCH", violates: "from"},
	{model: "lease", defines: "NO_NUMBER", violates: "lastNumber"},
	{model: "lease", defines: "BY_NAME", violates: "from"},
	{model: "lease", defines: "KEEPS_LEASE", violates: "history"},
	{model: "lease", defines: "COUNTS_ON", violates: "highest"},

	{model: "workertime"},
	{model: "workertime", defines: "OWN_CLOCK", violates: "told"},
	{model: "workertime", defines: "NO_STAGE", violates: "told"},
	{model: "workertime", defines: "NO_EVIDENCE", violates: "told"},
	{model: "workertime", defines: "FOR_EVER", violates: "sinceChange"},
	{model: "workertime", defines: "FROM_ARRIVAL", violates: "sinceChange"},

	{model: "pause"},
	{model: "pause", defines: "NO_STAMP", violates: "confirmed"},
	{model: "pause", defines: "NO_DROP", violates: "confirmed"},
	{model: "pause", defines: "SLOW_ANSWER", violates: "confirmed"},
	{model: "pause", defines: "OWN_INDEX", violates: "changedSinceArrival"},
	{model: "pause", defines: "NETWORK", violates: "confirmed"},
	{model: "pause", defines: "NETWORK EXPECTED"},
}

var (
	violation = regexp.MustCompile(`assertion violated (.*)`)
	states    = regexp.MustCompile(`\S+ states, stored`)
)

func TestModels(t *testing.T) {
	short.Skip(t)
	for _, program := range []string{"spin", "gcc"} {
		if _, err := exec.LookPath(program); err != nil {
			t.Skip(program + " is not installed")
		}
	}
	for _, search := range searches {
		t.Run(search.model+" "+search.defines, func(t *testing.T) {
			if search.slow && !*thorough {
				t.Skip("run with -thorough")
			}
			t.Parallel()
			report := verify(t, search.model, search.defines, search.slow)
			found := violation.FindString(report)
			complete := strings.Contains(report, "errors: 0") && !strings.Contains(report, "not completed") && !strings.Contains(report, "too small")
			if (search.violates == "" && !complete) || !strings.Contains(found, search.violates) {
				t.Fatalf("want a violation of %q:\n%s", search.violates, report)
			}
			t.Log(states.FindString(report), found)
		})
	}
}

// verify searches a model's states exhaustively, and returns spin's report.
func verify(t *testing.T, model, defines string, slow bool) string {
	dir := t.TempDir()
	source, err := os.ReadFile(model + ".pml")
	if err == nil {
		err = os.WriteFile(filepath.Join(dir, "model.pml"), source, 0o600)
	}
	if err != nil {
		t.Fatal(err)
	}
	run := func(name string, args ...string) string {
		command := exec.Command(name, args...)
		command.Dir = dir
		output, err := command.CombinedOutput()
		if err != nil {
			t.Fatalf("%s: %v\n%s", name, err, output)
		}
		return string(output)
	}
	generate := []string{"-a"}
	for define := range strings.FieldsSeq(defines) {
		generate = append(generate, "-D"+define)
	}
	run("spin", append(generate, "model.pml")...)
	optimise, table := "-O0", "-w20"
	if slow {
		optimise, table = "-O2", "-w26"
	}
	run("gcc", optimise, "-w", "-DSAFETY", "-DNOREDUCE", "-DCOLLAPSE", "-DMEMLIM=16000", "-o", "pan", "pan.c")
	return run("./pan", table)
}
