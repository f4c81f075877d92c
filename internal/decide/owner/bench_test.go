package owner_test

import (
	"reflect"
	"slices"
	"syscall"
	"testing"
	"time"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/model/grid"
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
// It gives the processor time of each kind of command. Several shards take turns, so that none stays in the cache.
func BenchmarkApply(b *testing.B) {
	const shards = 4
	r := newRig(b, 1000, 20)
	snapshot := wire.Append(nil, r.state)
	log := r.logOfACall()
	spent, rows := map[string]time.Duration{}, rowCounter{}
	for b.Loop() {
		var states [shards]*shard.State
		for i := range states {
			states[i] = shard.New()
			if err := wire.Decode(snapshot, states[i]); err != nil {
				b.Fatal(err)
			}
		}
		for i, entry := range log {
			for _, state := range states {
				command, began := shard.Command{}, processorTime(b)
				if err := wire.Decode(entry, &command); err != nil {
					b.Fatal(err)
				}
				state.Apply(&command, r.term, uint64(i)).Record.WriteTo(&rows)
				spent[reflect.TypeOf(command.Change).Elem().Name()] += processorTime(b) - began
			}
		}
	}
	homes := float64(len(r.homes) * shards * b.N)
	for _, kind := range []string{"Book", "Verdict", "Reports"} {
		b.ReportMetric(float64(spent[kind])/homes, kind+"-ns/home")
	}
	b.ReportMetric(float64(len(slices.Concat(log...)))/float64(len(r.homes)), "log-B/home")
	b.ReportMetric(float64(rows.bytes)/homes, "record-B/home")
	b.ReportMetric(float64(rows.count)/homes, "rows/home")
}

// logOfACall returns the encoded commands that reserve an event, admit it, and take its plans' answers.
func (r *rig) logOfACall() (log [][]byte) {
	order := r.order(1)
	order.End, order.CeilingPct = order.Start+180, 130 // so that recovery takes many turns
	commitAll := func() {
		for r.settle(); len(r.log) > 0; r.settle() {
			log = append(log, wire.Append(nil, r.log[0]))
			r.commit()
		}
	}
	r.stalled = true
	for _, h := range r.homes {
		h.mute = true
	}
	for _, request := range []owner.Request{{Reserve: &order}, {Change: &shard.Verdict{Stage: shard.Admitted, Order: order}}} {
		r.send(request)
		commitAll()
	}
	// Answers come in no order, and each commit takes those that have come.
	for some := range slices.Chunk(r.random.Perm(len(r.homes)), 500) {
		for _, i := range some {
			r.homes[i].mute = false
			r.report(r.homes[i])
		}
		commitAll()
	}
	return log
}

func processorTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		b.Fatal(err)
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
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
