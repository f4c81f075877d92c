package control_test

import (
	"testing"
	"time"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/internal/state/shard"
)

// deliverAll brings shards with no owners up to date, and returns the number of updates that it took.
func deliverAll(b *testing.B, state *control.State, shards []*shard.State) (updates int) {
	for !state.DeliveredThrough(state.Version()) {
		for i, s := range shards {
			for lane := range control.Lanes {
				if from, until := state.Owed(grid.Shard(i+1), lane); from == until {
					continue
				}
				batch, update := state.Update(grid.Shard(i+1), lane)
				receipt := s.Apply(&shard.Command{At: evening, Change: update}, 0, 1).Receipt
				mustApply(b, state, &control.Delivered{Batch: batch, Receipt: receipt})
				updates++
			}
		}
	}
	return updates
}

func mustApply(b *testing.B, state *control.State, change control.Change) {
	if _, err := state.Apply(&control.Command{At: evening, Change: change}); err != nil {
		b.Fatal(err)
	}
}

// importInSlices does what the servers do with a large import. It reports the longest that one step held the state.
func importInSlices(b *testing.B, state *control.State, rows grid.Rows) {
	var longest, total time.Duration
	timed := func(step func()) {
		began := time.Now()
		step()
		longest, total = max(longest, time.Since(began)), total+time.Since(began)
	}
	review, err := control.ReviewImport(rows, state.Level, func(step func(*control.Directory)) { timed(func() { step(&state.Directory) }) })
	if err != nil {
		b.Fatal(err)
	}
	for i, slice := range review.Slices {
		timed(func() { mustApply(b, state, &control.Stage{Staging: "large", Part: i, Slices: []control.Slice{slice}}) })
	}
	accept := &control.Import{Staging: "large", Parts: len(review.Slices), Basis: state.ImportBasis(), Listed: review.Listed, Tally: control.TallyOf(&review.Result)}
	timed(func() { mustApply(b, state, accept) })
	for state.Importing() {
		timed(func() { mustApply(b, state, new(state.NextSlice())) })
	}
	b.ReportMetric(longest.Seconds()*1000, "ms/longest")
	b.ReportMetric(total.Seconds()*1000/float64(len(review.Slices)), "ms/slice")
}

// BenchmarkFirstImport is one replica's work for 600,000 new homes.
func BenchmarkFirstImport(b *testing.B) {
	rows := town(600, 100).Rows()
	for b.Loop() {
		importInSlices(b, control.New(32), rows)
	}
}

// BenchmarkMoves is the work of one replica of every group, when 60,000 of 600,000 homes change shard.
func BenchmarkMoves(b *testing.B) {
	fleet, state, shards := town(600, 100), control.New(32), make([]*shard.State, 32)
	for i := range shards {
		shards[i] = shard.New()
	}
	mustApply(b, state, &control.Import{Rows: fleet.Rows()})
	deliverAll(b, state, shards)
	moved := make([]grid.Home, len(fleet.Transformers))
	for round := 1; b.Loop(); round++ {
		for t := range moved {
			moved[t] = fleet.Homes[10*t]
			moved[t].Transformer = fleet.Transformers[(t+100*round)%len(moved)].ID
		}
		mustApply(b, state, &control.Import{Rows: grid.Fleet{Homes: moved}.Rows()})
		b.ReportMetric(float64(deliverAll(b, state, shards)), "updates")
	}
}
