package phases

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"northmere.example/rebound/internal/cluster/trace"
)

// writeNode writes the trace of one that ran for so many seconds, with a shard, and half of its two cores at work.
func writeNode(t *testing.T, dir, name, role string, seconds, shard int, spans ...trace.Span) {
	t.Helper()
	lines := []trace.Line{{Start: &trace.Start{At: 1, Node: name, Role: role}}}
	for s := 1; s <= seconds; s++ {
		counters := trace.Counters{trace.User: float64(s), trace.Idle: float64(s), trace.Process: float64(s)}
		lines = append(lines, trace.Line{Sample: &trace.Sample{At: trace.Millis(1000 * s), Counters: counters, Shards: map[int]trace.ShardSample{shard: {}}}})
	}
	for _, span := range spans {
		lines = append(lines, trace.Line{Span: &span})
	}
	var text []byte
	for _, line := range lines {
		encoded, _ := json.Marshal(line)
		text = append(append(text, encoded...), '\n')
	}
	if err := os.Mkdir(filepath.Join(dir, name), 0o700); err != nil {
		t.Fatal(err)
	}
	if err := os.WriteFile(filepath.Join(dir, name, trace.FileName), append(text, `{"sample":{"at":9`...), 0o600); err != nil {
		t.Fatal(err)
	}
}

func TestTheTablesTimeACallAndALossAndNameTheSlowNode(t *testing.T) {
	dir := t.TempDir()
	offer := func(shard int, work trace.Millis) trace.Span {
		return trace.Span{What: "plan offer", Shard: shard, Simulated: 100, Began: 10_000, Ended: 10_000 + work, Steps: map[trace.Step]trace.Millis{trace.Work: work}}
	}
	writeNode(t, dir, "a", "server", 60, 9, trace.Span{What: "control Call", Began: 10_000, Due: 90_000}, trace.Span{What: "control Decide", Began: 17_000})
	writeNode(t, dir, "quick", "worker", 60, 1, offer(1, 2000), trace.Span{What: "takeover", Shard: 2, Began: 32_000, Ended: 33_000})
	writeNode(t, dir, "slow", "worker", 30, 2, offer(2, 6000))
	run, err := Read(dir)
	if err != nil {
		t.Fatal(err)
	}
	var out strings.Builder
	run.Write(&out)
	for _, want := range []string{
		"| offer | 2 | 2.0 | 6.0 | 6.0 | 8.0 | work 100% | 2, on slow, began at 0.0; that node simulated 1.00 of the mean, at 1.50 of the mean cost |",
		"The call was decided after 7.0 s.",
		"| after a loss: owners started | 1 | 3.0 | 3.0 | 3.0 |",
		"| offer | 2 workers | 50% | 0% | 0% | 0% | 50% | 1.0; 0.0 | 0; 0; 0 | plan offer 0.7 |",
	} {
		if !strings.Contains(out.String(), want) {
			t.Errorf("it lacks %q:\n%s", want, &out)
		}
	}
	if _, err := Read(t.TempDir()); err == nil {
		t.Error("it read a directory with no trace")
	}
}
