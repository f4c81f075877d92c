package virtual

import (
	"testing"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/operate/api"
	"northmere.example/rebound/internal/verify/sim/world"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// A delivered reading may later replace the net one, and then needs its exports.
func TestExportsBesideNetReadingsReachTheShards(t *testing.T) {
	t.Parallel()
	const impossible = 900_000 // so the shard's answer counts the exports that it got
	s := newSimulation(world.New(parse(t, `
run: {start: d1 05:00, end: d1 05:30}
grid: {feeders: [{name: west, home_mix: typical, transformers: [{count: 1, kva: 50, homes_each: 4}]}]}
`)), ledger)
	p := newProduct(s)
	s.strategy = p
	t.Cleanup(s.tasks.Stop)
	var unused []schema.Unused
	sent := false
	s.options.Progress = func(now protocol.Instant) {
		if sent || now.Minute() < s.world.Start.Minute()+5 {
			return
		}
		sent = true
		start := s.world.Start.Minute() - 180
		s.tasks.Go(func() {
			unused = must[[]schema.Unused](t)(p.backend.TakeHouses(t.Context(), []grid.HouseReadings{
				{Meter: "h0", Net: true, Start: start, Interval: 60, Load: []protocol.Watts{2000, grid.Missing, 2000}},
				{Meter: "h0", Exported: true, Start: start, Interval: 60, Load: []protocol.Watts{impossible, impossible, impossible}},
			}, api.Imported))
		})
	}
	if err := p.start(t.Context()); err != nil {
		t.Fatal(err)
	}
	if err := s.play(t.Context(), s.world.End); err != nil {
		t.Fatal(err)
	}
	if len(unused) != 1 || unused[0].Readings != 3 {
		t.Errorf("the shard refused %+v, want 3 exports", unused)
	}
}
