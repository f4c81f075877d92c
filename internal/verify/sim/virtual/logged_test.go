package virtual

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"testing"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/internal/verify/sim/scenario"
	"northmere.example/rebound/internal/verify/sim/world"
	"northmere.example/rebound/protocol"
)

// BenchmarkLog counts what the shards log for each home in the headline night, once the fleet and its history are imported.
func BenchmarkLog(b *testing.B) {
	for b.Loop() {
		w := world.New(load(b, "northmere", scenario.Options{Scale: 0.008}))
		var mu sync.Mutex
		bytes, options := map[string]int{}, ledger
		options.Logged = func(command *shard.Command) {
			if command.At < w.Start.Add(protocol.OneMinute) {
				return
			}
			mu.Lock()
			defer mu.Unlock()
			kind, size := fmt.Sprintf("%T", command.Change)[len("*shard."):], len(command.Pack(wire.Append(nil, command)))
			if learn, ok := command.Change.(*shard.Learn); ok && learn.ModelsPatch != nil {
				bytes["Models"] += learn.ModelsPatch.Size()
				bytes[kind] -= learn.ModelsPatch.Size()
			}
			bytes[kind] += size
			bytes["all"] += size
		}
		if _, _, err := Run(b.Context(), w, options); err != nil {
			b.Fatal(err)
		}
		for _, kind := range slices.Sorted(maps.Keys(bytes)) {
			b.ReportMetric(float64(bytes[kind])/float64(w.Homes), kind+"-B/home")
		}
	}
}
