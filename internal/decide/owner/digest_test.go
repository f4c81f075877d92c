package owner_test

import (
	"testing"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/cluster/replica"
	"northmere.example/rebound/internal/cluster/replica/core"
)

// BenchmarkDigest is one replica's work in an audit of a shard of full size, with saved models and an event's plans.
func BenchmarkDigest(b *testing.B) {
	r := newRig(b, 1000, 20)
	r.run(2)
	r.call(1)
	r.run(30)
	size := len(wire.Append(nil, r.state))
	b.SetBytes(int64(size))
	b.ReportAllocs()
	for b.Loop() {
		if _, err := core.Sum(func(put func([]byte) error) error { return replica.Split(r.state, put) }); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(size)/float64(len(r.homes)), "B/home")
}
