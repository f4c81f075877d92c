package virtual

import (
	"slices"
	"testing"
	"time"

	"northmere.example/rebound/internal/verify/sim/world"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// heldInTheEvening returns for how long the heaters of a morning's cut are held from 16:00 to 19:00, on average,
// if their programme keeps them out of a cut of some scope in those hours.
func heldInTheEvening(t *testing.T, scope schema.Scope) (minutes float64) {
	t.Helper()
	s := newSimulation(world.New(parse(t, `
seed: 2
run: {start: d1 04:00, end: d1 19:00}
`+allReachable+`
grid:
  limit_x_nameplate: 1.4
  feeders:
  - {name: oak, region: west, home_mix: typical, transformers: [{count: 6, kva: 50, homes_each: 15}]}
  - {name: ash, region: east, home_mix: typical, transformers: [{count: 3, kva: 50, homes_each: 15}]}
`)), ledger)
	check := func(_ any, err error) {
		if err != nil {
			t.Error(err)
		}
	}
	morning := schema.Scope{"t0", "t1", "t2", "t3"}
	var last protocol.Minute
	s.options.Progress = func(now protocol.Instant) {
		minute := now.Minute() - s.world.Start.Minute()
		if minute == last {
			return
		}
		last = minute
		s.tasks.Go(func() {
			b, ctx, start := s.strategy.(*product).backend, t.Context(), s.world.Start.Time()
			if minute == 20 {
				check(nil, b.SetProgramme(ctx, "ana", schema.Programme{Name: "winter", From: start.Add(-4 * time.Hour), Until: start.AddDate(0, 1, 0), Currency: "USD", RatePerKWh: "1", MaxHours: 5}))
				check(b.Call(ctx, "ana", schema.Call{RequestID: "1", Scope: morning, Start: start.Add(2 * time.Hour), DurationMin: 240, AskKWPerHome: 0.8}))
				check(b.Call(ctx, "ana", schema.Call{RequestID: "2", Scope: scope, Start: start.Add(12 * time.Hour), DurationMin: 180, AskKWPerHome: 0.8}))
			}
			if minute < 12*60 || minute%5 != 0 {
				return
			}
			var heaters, held float64
			for _, id := range morning {
				view, err := b.Ledger(ctx, id, schema.Span{})
				check(nil, err)
				for _, d := range view.Devices {
					if d.Kind == "battery" || slices.ContainsFunc(d.Plans, func(p protocol.Plan) bool { return slices.Contains(p.Events, 2) }) {
						continue
					}
					if heaters++; d.Course.Held {
						held++
					}
				}
			}
			minutes += 5 * held / heaters
		})
	}
	if _, _, err := s.run(t.Context()); err != nil {
		t.Fatal(err)
	}
	return minutes
}

// This is expected to fail: see journal/bugs/kept_out_home_is_held_in_later_cut.md.
func TestAHomeAtItsLimitIsKnownToBeHeldInALaterCut(t *testing.T) {
	t.Parallel()
	inScope, outside := heldInTheEvening(t, nil), heldInTheEvening(t, schema.Scope{"ash"})
	if t.Log(inScope, outside); inScope <= outside+1 {
		t.Error("it now passes: close the bug, and take it out of the README")
	}
}
