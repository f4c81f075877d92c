package virtual

import (
	"encoding/json"
	"hash/crc32"
	"os"
	"path/filepath"
	"testing"
	"time"

	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/verify/sim/scenario"
	"northmere.example/rebound/protocol"
)

// silentCut has a third of its devices fall silent, six minutes into the cut.
const silentCut = `
extends: six-million.yaml
run: {start: d1 16:38, end: d1 17:40, workers: 0}
timeline:
- {at: d1 16:39, do: protect, operator: day-shift, scope: all}
- {at: d1 16:40, do: call_event, event: E1, operator: day-shift, scope: all, start: d1 16:45, duration_min: 180, ask_kw_per_home: 2.2}
- {at: d1 16:51, do: cut_links, scope: east, pct_of_devices: 100, for_min: 120}
`

// BenchmarkViews times two minutes of views, for as many homes as one shard of six-million has:
// early in a cut, and after a long silence. The checksum shows whether a change has altered any figure.
func BenchmarkViews(b *testing.B) {
	const samples = 24
	path := filepath.Join(b.TempDir(), "cut.yaml")
	if err := os.WriteFile(path, []byte(silentCut), 0o600); err != nil {
		b.Fatal(err)
	}
	file, err := scenario.Load(path, scenario.Options{Scale: 0.008})
	if err != nil {
		b.Fatal(err)
	}
	for b.Loop() {
		p, checksum := startProduct(b, file, ledger), uint32(0)
		ask := func(query owner.Query) time.Duration {
			began := processorTime(b)
			var views []*owner.View
			err := p.whileStopped(b.Context(), func() error {
				for _, seat := range p.shards {
					reply, err := p.host.Ask(b.Context(), seat.number, owner.Request{Query: &query})
					if err != nil {
						return err
					}
					views = append(views, reply.View)
				}
				return nil
			})
			took := processorTime(b) - began
			text, encoding := json.Marshal(views)
			if checksum = crc32.Update(checksum, crc32.IEEETable, text); err != nil || encoding != nil {
				b.Fatal(err, encoding)
			}
			return took
		}
		for i, name := range []string{"early", "silent"} {
			took := map[string]time.Duration{}
			for sample := range protocol.Millis(samples) {
				if err := p.play(b.Context(), p.world.Start.Add([]protocol.Millis{10, 58}[i]*protocol.OneMinute+(2+5*sample)*protocol.Second)); err != nil {
					b.Fatal(err)
				}
				took["live"] += ask(owner.Query{Live: p.now})
				took["report"] += ask(owner.Query{Reduction: &owner.ReductionQuery{Event: 1}})
				took["status"] += ask(owner.Query{Status: true})
				took["alarms"] += ask(owner.Query{Alarms: true})
				took["settled"] += ask(owner.Query{Settled: 1})
			}
			for view, sum := range took {
				b.ReportMetric(float64(sum.Milliseconds())/samples, name+"-"+view+"-ms")
			}
		}
		b.ReportMetric(float64(checksum%100_000), "checksum")
	}
}
