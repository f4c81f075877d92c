package virtual

import (
	"testing"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/operate/api"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/internal/verify/sim/world"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// A shard that is not told which readings are net would take their exports off twice.
func TestExportsBesideNetReadingsReachTheShardsOnlyFromFormat6(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	const impossible = 900_000 // so the shard's answer counts the exports that it got
	for level, want := range map[wire.Level]int{wire.Format5: 1, wire.Format6: 3} {
		s := newSimulation(world.New(parse(t, `
run: {start: d1 05:00, end: d1 05:30}
grid: {feeders: [{name: west, home_mix: typical, transformers: [{count: 1, kva: 50, homes_each: 4}]}]}
`)), ledger)
		p := newProduct(s)
		s.strategy = p
		t.Cleanup(s.tasks.Stop)
		p.apply(&control.Command{Level: level, At: s.now, Change: &control.Found{TimeZone: "UTC"}})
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
		if err := s.play(t.Context(), s.world.End); err != nil || p.host.Level() != level {
			t.Fatalf("the run ended at level %d: %v", p.host.Level(), err)
		}
		if len(unused) != 1 || unused[0].Readings != want {
			t.Errorf("at level %d the shard refused %+v, want %d exports", level, unused, want)
		}
	}
}
