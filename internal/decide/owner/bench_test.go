package owner_test

import (
	"slices"
	"testing"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/record"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
)

// BenchmarkReport is the routine report of an armed device, in a shard of full size.
func BenchmarkReport(b *testing.B) {
	r := newRig(b, 1000, 20)
	r.call(1)
	reports := make([]protocol.Report, len(r.homes))
	for i, h := range r.homes {
		reports[i] = protocol.Report{Sequence: 1 << 40, Held: h.heater.Held(), Indoor: 2100, Setpoint: 2100}
	}
	b.ReportAllocs()
	for i := 0; b.Loop(); i = (i + 7919) % len(reports) {
		reports[i].Sequence++
		r.owner.Report(r.now, grid.Slot(i), &reports[i])
	}
}

// BenchmarkApply is a follower's work to arm a shard of full size, from encoded commands to rows of the record.
func BenchmarkApply(b *testing.B) {
	r := newRig(b, 1000, 20)
	snapshot, order := wire.Append(nil, r.state), r.order(1)
	order.End, order.CeilingPct = order.Start+180, 130 // so that recovery takes many turns
	var log [][]byte
	r.stalled = true
	for _, request := range []owner.Request{{Reserve: &order}, {Change: &shard.Verdict{Stage: shard.Admitted, Order: order}}} {
		for r.send(request); len(r.log) > 0; r.settle() {
			log = append(log, wire.Append(nil, r.log[0]))
			r.commit()
		}
	}
	var rows rowCounter
	for b.Loop() {
		b.StopTimer()
		state := shard.New()
		if err := wire.Decode(snapshot, state); err != nil {
			b.Fatal(err)
		}
		rows = rowCounter{}
		b.StartTimer()
		replay(b, state, log, r.term, &rows)
	}
	homes := float64(len(r.homes))
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N)/homes, "ns/home")
	b.ReportMetric(float64(len(slices.Concat(log...)))/homes, "log-B/home")
	b.ReportMetric(float64(rows.bytes)/homes, "record-B/home")
	b.ReportMetric(float64(rows.count)/homes, "rows/home")
}

func replay(b *testing.B, state *shard.State, log [][]byte, term uint64, rows record.Writer) {
	for i, entry := range log {
		var command shard.Command
		if err := wire.Decode(entry, &command); err != nil {
			b.Fatal(err)
		}
		state.Apply(&command, term, uint64(i)).Record.WriteTo(rows)
	}
}

type rowCounter struct{ count, bytes int }

func (c *rowCounter) Put(key, value []byte) {
	c.count, c.bytes = c.count+1, c.bytes+len(key)+len(value)
}
func (c *rowCounter) DeleteRange(_, _ []byte) {}

// BenchmarkTakeOver builds the owner of a shard of full size, in the middle of an event, and gives it its first turn.
func BenchmarkTakeOver(b *testing.B) {
	r := newRig(b, 1000, 20)
	r.run(2)
	r.call(1)
	b.ReportAllocs()
	for b.Loop() {
		owner.New(r.state, r.term+1, r.now, r.inheritance()).Tick(r.now)
	}
}
