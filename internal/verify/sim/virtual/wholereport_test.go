package virtual

import (
	"testing"
	"time"

	"northmere.example/rebound/internal/operate/backend"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// The server that is lost owns elm, and does not lead the control group.
func TestAReportHasEveryHomeWhileAShardHasNoOwner(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	var lacked int
	watch(t, `
run: {start: d1 16:30, end: d1 17:40, servers: 3}
grid:
  feeders:
  - {name: oak, home_mix: typical, transformers: [{count: 2, kva: 75, homes_each: 20}]}
  - {name: elm, home_mix: typical, transformers: [{count: 2, kva: 75, homes_each: 20}]}
  - {name: ash, home_mix: typical, transformers: [{count: 2, kva: 75, homes_each: 20}]}
timeline:
- {at: d1 16:45, do: call_event, event: E1, start: d1 17:00, duration_min: 60, ask_kw_per_home: 0.8}
- {at: d1 17:20, do: kill_servers, which: {count: 1, pick: busiest, scope: elm}, restart_after_s: 60}
`, func(minutes protocol.Minute, b *backend.Backend) {
		if minutes < 35 {
			return
		}
		ctx, cancel := b.Host.WithTimeout(t.Context(), 300*time.Millisecond) // less than an election takes
		defer cancel()
		report, err := b.Reduction(ctx, 1, schema.ReductionQuery{})
		t.Log(minutes, report.Homes, report.MeanKW, report.MissingShards, err)
		if lacked += report.MissingShards; err != nil || report.Homes != 120 || report.MeanKW < 0.7*120 {
			t.Errorf("after %d minutes the report has %d homes and %.0f kW: %v", minutes, report.Homes, report.MeanKW, err)
		}
	})
	if lacked == 0 {
		t.Error("no shard was missing")
	}
}
