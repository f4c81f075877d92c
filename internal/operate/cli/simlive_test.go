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

const shortEvening = `
run: {start: d1 17:54, end: d1 18:04, clock_speedup_x: 30, servers: 3}
grid:
  feeders:
  - {name: elm, weather_zone: default, home_mix: typical, transformers: [{count: 3, kva: 75, homes_each: 20}]}
timeline:
- {at: d1 17:56, do: call_event, id: call, event: E1, operator: day-shift, start: d1 18:00, duration_min: 60, ask_kw_per_home: 0.6}
- {at: {after: call}, do: power_loss_servers, which: {pick: busiest}, restart_after_s: 60}
`

// liveRig writes a scenario into a directory for its results, and returns how to run commands that must succeed.
func liveRig(t *testing.T, scenario string) (file, out string, run func(args ...string) string) {
	t.Helper()
	short.Skip(t)
	t.Setenv(apitest.AsProgram, "1")
	out = t.TempDir()
	file = filepath.Join(out, "short.yaml")
	if err := os.WriteFile(file, []byte(scenario), 0o600); err != nil {
		t.Fatal(err)
	}
	return file, out, func(args ...string) string {
		var stdout, stderr bytes.Buffer
		if status := cli.Run(t.Context(), args, nil, &stdout, &stderr); status != 0 {
			t.Fatalf("%v: status %d\n%s%s", args, status, &stdout, &stderr)
		}
		return stdout.String()
	}
}

func TestATracedRunShowsItsCallAndTheLossOfAWorker(t *testing.T) {
	file, out, run := liveRig(t, strings.NewReplacer(
		"servers: 3", "servers: 1, workers: 2", "{after: call}, do: power_loss_servers, which: {pick: busiest}, restart_after_s: 60", "d1 17:58, do: kill_servers, which: {pick: worker}",
	).Replace(shortEvening))
	run("sim", "run", file, "--mode", "live", "--shards", "2", "--out", out, "--trace", out)
	tables := run("sim", "phases", out)
	for _, row := range []string{"import of the fleet", "offer", "booking", "first plans sent", "after a loss: owners started", "report"} {
		if !strings.Contains(tables, "| "+row+" |") {
			t.Errorf("there is no row for %q:\n%s", row, tables)
		}
	}
}

func TestLiveRunSurvivesPowerLossAndItsHistoryChecks(t *testing.T) {
	file, out, run := liveRig(t, shortEvening)
	ran := run("sim", "run", file, "--mode", "live", "--history", "--out", out)
	if checked := run("sim", "check", out); !strings.HasPrefix(ran, checked) {
		t.Errorf("the run said:\n%s\nits history says:\n%s", ran, checked)
	}
	var result judge.Result
	if data, err := os.ReadFile(filepath.Join(out, "result.json")); err != nil || json.Unmarshal(data, &result) != nil {
		t.Fatal("no result", err)
	}
	if len(result.Events) != 1 || result.Events[0].Admitted == 0 || result.Events[0].ArmedByStartPct == nil || *result.Events[0].Firm <= 0 {
		t.Errorf("the event cut nothing:\n%s", ran)
	}
}
