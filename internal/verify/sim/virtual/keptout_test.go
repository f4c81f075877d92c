package virtual

import (
	"math"
	"slices"
	"testing"
	"time"

	"northmere.example/rebound/internal/operate/backend"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/internal/verify/sim/world"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// heldInTheEvening returns for how long the heaters of a morning's cut are held from 16:00 to 19:00, on average,
// if their programme keeps them out of a cut of some scope in those hours.
func heldInTheEvening(t *testing.T, seed string, scope schema.Scope) (minutes float64) {
	t.Helper()
	s := newSimulation(world.New(parse(t, `
seed: `+seed+`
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

func TestALaterCutHoldsAHomeAtItsLimitNoLonger(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	for _, seed := range []string{"2", "3"} {
		if inScope, outside := heldInTheEvening(t, seed, nil), heldInTheEvening(t, seed, schema.Scope{"ash"}); inScope > outside+1 {
			t.Errorf("seed %s: heaters are held for %.1f minutes of the cut, and for %.1f if it is another feeder's", seed, inScope, outside)
		}
	}
}

// fleetCall returns an evening's call on the whole fleet, and its report. A morning's cut has taken four homes in five to their limit, and their feeder is protected.
func fleetCall(t *testing.T, seed string) (event schema.Event, report schema.Reduction) {
	text := `
seed: ` + seed + `
run: {start: d1 04:00, end: d1 19:20}
grid:
  limit_x_nameplate: 1.0
  feeders:
  - {name: oak, home_mix: typical, transformers: [{count: 6, kva: 50, homes_each: 20}]}
  - {name: ash, home_mix: typical, transformers: [{count: 3, kva: 50, homes_each: 10}]}
`
	start, ctx := world.New(parse(t, text)).Start.Time(), t.Context()
	watch(t, text, func(minutes protocol.Minute, b *backend.Backend) {
		switch minutes {
		case 20:
			must[any](t)(nil, b.SetProgramme(ctx, "ana", schema.Programme{Name: "winter", From: start.Add(-4 * time.Hour), Until: start.AddDate(0, 1, 0), Currency: "USD", RatePerKWh: "1", MaxHours: 3}))
			must[schema.Event](t)(b.Call(ctx, "ana", schema.Call{RequestID: "1", Scope: schema.Scope{"oak"}, Start: start.Add(time.Hour), DurationMin: 120, AskKWPerHome: 1}))
			must[schema.Protection](t)(b.Protect(ctx, "ana", schema.Protect{RequestID: "2", Scope: schema.Scope{"oak"}}))
		case 760:
			event = must[schema.Event](t)(b.Call(ctx, "ana", schema.Call{RequestID: "3", Start: start.Add(13 * time.Hour), DurationMin: 120, AskKW: 15}))
		case 910:
			report = must[schema.Reduction](t)(b.Reduction(ctx, event.ID, schema.ReductionQuery{}))
		}
	})
	return event, report
}

func TestProtectedHomesAtTheirLimitCountNeitherForNorAgainstAnEvent(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	for _, seed := range []string{"1", "2", "3"} {
		event, report := fleetCall(t, seed)
		if oak := report.Parts[1]; math.Abs(oak.MeanKW) > 0.5 || event.AdmittedKW == 0 || report.MeanKW < event.AdmittedKW {
			t.Errorf("seed %s: %.1f kW were admitted, and it reports %+v", seed, event.AdmittedKW, report.Parts)
		}
	}
}
