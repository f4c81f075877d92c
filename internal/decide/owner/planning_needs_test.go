package owner_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// newUnderratedStreet has one transformer, whose heaters all draw more than they were enrolled with. Those with odd numbers have yet to run.
func newUnderratedStreet(t *testing.T, draws, limit protocol.Watts) *rig {
	r := newSilentRig(t, 1, 20)
	row := r.state.Transformers[0].Transformer
	row.Limit = limit
	r.change(&shard.Enrol{Fleet: grid.Fleet{Transformers: []grid.Transformer{row}}})
	for i, h := range r.homes {
		h.strips = draws
		r.boot(h)
		h.heater.Thermostat.Calling = i%2 == 0
	}
	r.run(2)
	t.Cleanup(func() {
		if r.checkReplicas(); len(r.refused) > 0 {
			t.Errorf("the ledger refused %v", r.refused)
		}
	})
	return r
}

// withoutHeat counts the minutes, from one on, in which a home's plan lets its heater run nothing.
func (h *home) withoutHeat(from protocol.Minute) (minutes protocol.Minute) {
	for m, plan := from, h.heater.Plan(); plan != nil && m < plan.End(); m++ {
		if limit := plan.Caps.At(m); limit != protocol.Free && limit < h.heater.Thermostat.Needs() {
			minutes++
		}
	}
	return minutes
}

func TestAHeaterThatWasNeverSeenRunningGetsTurnsThatItCanUse(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	for name, c := range map[string]struct {
		draws, limit protocol.Watts
		frozen       bool
	}{
		"a little over":             {3200, 100_000, false},
		"half as much again":        {4500, 100_000, false},
		"a little over, frozen":     {3200, 100_000, true},
		"frozen, with no room":      {3200, 75_000, true},
		"a little over, no room":    {3200, 75_000, false},
		"half as much, in a freeze": {4500, 100_000, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newUnderratedStreet(t, c.draws, c.limit)
			r.admit(1, 10, 180, 1200, func(o *shard.Order) { o.CeilingPct = 150 })
			if r.run(2); c.frozen {
				r.freeze()
			}
			coldest, heaviest := 21.0, protocol.Watts(0)
			for range 10 * 60 {
				r.run(1)
				var load protocol.Watts
				r.each(func(h *home) {
					if coldest = min(coldest, h.indoor); h.heater.Mode() == protocol.ModePlan {
						load += h.power
					}
				})
				heaviest = max(heaviest, load)
			}
			if coldest < 18.6 || heaviest > c.limit {
				t.Errorf("a home fell to %.2f °C, and turns drew %d W", coldest, heaviest)
			}
		})
	}
}

func TestAHomeThatOptsOutGetsATurnThatItCanUseOrIsOutstanding(t *testing.T) {
	t.Parallel()
	for name, seenFirst := range map[string]bool{"seen running before": true, "never seen running": false, "never seen running, and no freeze": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newUnderratedStreet(t, 3200, 100_000)
			if seenFirst {
				r.run(180)
			}
			r.admit(1, 10, 180, 1400)
			r.run(1)
			r.freeze()
			r.run(130)
			i := slices.IndexFunc(r.homes, func(h *home) bool { return (h.drawn > 0) == seenFirst && h.heldOff(r.minute(0), r.minute(30)) == 30 })
			if i < 0 {
				t.Fatal("no such home is held")
			}
			h := r.homes[i]
			// Its plan is left with no turn, as after a derating.
			row := r.state.Transformers[0].Transformer
			for _, row.Limit = range []protocol.Watts{2000, 100_000} {
				r.change(&shard.Enrol{Fleet: grid.Fleet{Transformers: []grid.Transformer{row}}})
				r.settle()
			}
			r.change(&shard.Freeze{Frozen: !strings.HasSuffix(name, "no freeze")})
			r.edit(h, func(row *grid.Home) { row.OptOuts = grid.Spans{{From: r.minute(0), Until: r.minute(900)}} })
			if r.run(5); !seenFirst {
				r.run(20)
			}
			left, counted := h.withoutHeat(r.minute(shard.Notice)), r.outstanding(schema.OutstandingQuery{Home: h.id})
			if left > 0 || counted.Reachable > 0 || h.power == 0 {
				t.Errorf("it draws %d W, has %d minutes with no heat to come, and %+v is outstanding: %v", h.power, left, counted, h.heater.Plan().Caps)
			}
			if account := r.state.Account(r.slot(h)); account.Draws() < 3200 {
				t.Errorf("the ledger takes it to draw %d W", account.Draws())
			}
		})
	}
}

func TestTurnsAreLongEnoughForACompressorsShortestRun(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	for _, minutes := range []protocol.Millis{15, 30, 60} {
		for _, cancelled := range []bool{false, true} {
			r := newSilentRig(t, 1, 20)
			r.setLimit(80_000)
			r.setMinRun(minutes * protocol.OneMinute)
			r.run(180)
			order := r.admit(1, 10, 180, 1200, func(o *shard.Order) { o.CeilingPct = 120 })
			r.run(2)
			r.freeze()
			var offered, unused int
			var highest protocol.Watts
			for i := range 10 * 60 {
				if r.run(1); cancelled && i == 120 {
					r.endCut(order)
				}
				r.each(func(h *home) {
					if plan := h.heater.Plan(); plan != nil && plan.Caps.At(r.minute(0)) > 0 && h.indoor < 20.3 {
						if offered, highest = offered+1, max(highest, plan.Caps.Peak()); h.power == 0 {
							unused++
						}
					}
				})
			}
			if offered == 0 || unused > offered/10 || highest != pump {
				t.Errorf("runs of %d minutes, cancelled %v: cold homes left %d of %d minutes of turns unused, which were of up to %d W", minutes, cancelled, unused, offered, highest)
			}
		}
	}
}

func TestAHeaterThatComesToNeedMoreThanAnyTurnIsLetGoBeforeItsFloor(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	for _, draws := range []protocol.Watts{3600, 7000} {
		for _, frozen := range []bool{false, true} {
			t.Run(fmt.Sprint(draws, " W, frozen ", frozen), func(t *testing.T) {
				t.Parallel()
				r := newUnderratedStreet(t, pump, 100_000)
				r.run(6 * 60)
				r.admit(1, 10, 180, 1200, func(o *shard.Order) { o.CeilingPct = 150 })
				if r.run(2); frozen {
					r.freeze()
				}
				r.run(20)
				for _, h := range r.homes[:4] {
					h.strips, h.heater.Thermostat.Spec.Rated = draws, draws
				}
				coldest := 21.0
				for range 10 * 60 {
					r.run(1)
					r.each(func(h *home) { coldest = min(coldest, h.indoor) })
				}
				if coldest < 18.9 {
					t.Errorf("a home fell to %.2f °C", coldest)
				}
			})
		}
	}
}

// setMinRun gives every heater a compressor that must run for so long once it has started.
func (r *rig) setMinRun(run protocol.Millis) {
	var fleet grid.Fleet
	for _, h := range r.homes {
		spec := &h.heater.Thermostat.Spec
		spec.MinRun, spec.MinRest = run, 5*protocol.OneMinute
		fleet.Devices = append(fleet.Devices, grid.Device{ID: h.device, Home: h.id, Kind: grid.HeatPump, Rated: pump, MinRun: spec.MinRun, MinRest: spec.MinRest})
	}
	r.change(&shard.Enrol{Fleet: fleet})
}
