package cli_test

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"northmere.example/rebound/internal/operate/api/apitest"
	"northmere.example/rebound/internal/operate/cli"
	"northmere.example/rebound/internal/verify/judge"
	"northmere.example/rebound/internal/verify/short"
)

func simNights(t *testing.T, line string) (string, int) {
	var out bytes.Buffer
	status := cli.Run(t.Context(), strings.Fields("sim nights "+line), nil, &out, &out)
	return out.String(), status
}

func TestANightWithEveryOrderIsPlayedKeptAndReplayedAlike(t *testing.T) {
	short.Skip(t)
	t.Setenv(apitest.AsProgram, "1")
	const night = "3 --homes 50 --rough --with emergency_cut,freeze,programme,opt_outs,exclusions,releases --without series,second_call"
	kept := t.TempDir()
	if out, status := simNights(t, night+" --keep "+kept); status != 0 || !strings.Contains(out, `{"nights":1,"unfinished":0,"broken":0,`) {
		t.Fatalf("status %d:\n%s", status, out)
	}
	var result judge.Result
	if text, err := os.ReadFile(filepath.Join(kept, "3", "result.json")); err != nil || json.Unmarshal(text, &result) != nil {
		t.Fatal("no result was kept: ", err)
	}
	if last := result.Events[len(result.Events)-1]; !last.Emergency || last.Firm == nil || strings.Contains(strings.Join(result.NotRun, " "), "line ") {
		t.Errorf("the last event is %+v, and %q were not run", last, result.NotRun)
	}
	printed, _ := simNights(t, night+" --print")
	if played, err := os.ReadFile(filepath.Join(kept, "3.yaml")); err != nil || !strings.HasSuffix(printed, string(played)) {
		t.Errorf("it prints another night than it played (%v):\n%s", err, printed)
	}
	again := filepath.Join(t.TempDir(), "again.json")
	out, status := simNights(t, "--against "+kept+" --record "+again)
	first, _ := os.ReadFile(filepath.Join(kept, "nights.json"))
	if second, _ := os.ReadFile(again); status != 0 || !bytes.Equal(first, second) || !strings.Contains(out, "all guards") {
		t.Errorf("status %d, with the records\n%s%s%s", status, first, second, out)
	}
}

func TestANightThatCrashesOrBreaksAPromiseFailsItsSet(t *testing.T) {
	for want, script := range map[string]string{
		"7 calm  UNFINISHED exit status 2: panic: no": "echo 'panic: no'; echo goroutine 1; exit 2",
		"BROKEN:overbooked_minutes":                   `mkdir "$5"; echo '{"violations": {"overbooked_minutes": 3}}' >"$5/result.json"; exit 1`,
	} {
		program := filepath.Join(t.TempDir(), "rebound")
		if err := os.WriteFile(program, []byte("#!/bin/sh\n"+script), 0o700); err != nil {
			t.Fatal(err)
		}
		if out, status := simNights(t, "7 --calm --program "+program); status != 1 || !strings.Contains(out, want) || !strings.Contains(out, "the nights [7]") {
			t.Errorf("status %d, want 1 and %q:\n%s", status, want, out)
		}
	}
}

func TestNightsRefuseBadFlagsWithTheReason(t *testing.T) {
	for line, want := range map[string]string{
		"":                            "give a first seed",
		"1 0":                         "from 1 to 100,000",
		"one":                         "whole numbers",
		"1 --with hub":                "the features are",
		"1 2 --print":                 "or one seed",
		"1 -j 0":                      "--jobs",
		"--against simnights_test.go": "not a record of nights",
		"--record nowhere.json":       "a record to renew",
	} {
		if out, status := simNights(t, line); status != 2 || !strings.Contains(out, want) {
			t.Errorf("%q: status %d, want 2 and %q:\n%s", line, status, want, out)
		}
	}
}
