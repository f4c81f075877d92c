package steward

import (
	"flag"
	"math/rand/v2"
	"testing"

	"northmere.example/rebound/device"
	"northmere.example/rebound/internal/hub/driver"
	"northmere.example/rebound/protocol"
)

var households = flag.Int("households", 60, "how many homes with several batteries to draw")

// inverter follows each order after a lag, as far as its owner lets it.
type inverter struct {
	*Steward
	lag, phase           protocol.Millis
	allowed, most, power protocol.Watts
	taken                uint32
	orders               []flow
}

func TestBatteriesShareTheirHomesLoad(t *testing.T) {
	const start protocol.Minute = 30_000_000
	const tick, stretch = 250, 3 * minute
	for seed := range uint64(*households) {
		random, household := rand.New(rand.NewPCG(seed, 0)), new(Household)
		all := make([]*inverter, 2+random.IntN(2))
		var able protocol.Watts
		for i := range all {
			v := &inverter{lag: tick * protocol.Millis(random.IntN(16)), phase: tick * protocol.Millis(random.IntN(2)*random.IntN(8)), allowed: protocol.Watts(1000 + random.IntN(3000))}
			if v.most = v.allowed; random.IntN(5) == 0 {
				v.most = protocol.Watts(random.IntN(1000))
			}
			plan := &protocol.Plan{Version: 1, AdoptBy: start, Caps: protocol.Schedule{}.Then(start, 0).Then(start+120, protocol.Free), Discharge: protocol.Schedule{}.Then(start, v.allowed).Then(start+120, protocol.Free)}
			v.Steward, _ = New(Spec{Kind: driver.Battery, Rated: 5000, Capacity: 10_000}, Start{
				Clock: start.Start(), Memory: device.Memory{Held: 1, Plan: plan}, Store: new(device.RAMStore), Keep: func(*Kept) error { return nil },
			})
			v.Join(household)
			all[i], able = v, able+v.most
		}
		var load protocol.Watts
		var grids []protocol.Watts
		meterBehind := random.IntN(12)
		for timer := protocol.Millis(tick); timer < 5*stretch; timer += tick {
			if timer%stretch == tick {
				load = protocol.Watts(300 + random.IntN(6000))
			}
			grid := load
			for _, v := range all {
				for len(v.orders) > 0 && v.orders[0].at+v.lag <= timer {
					v.power, v.orders = max(v.orders[0].power, -v.most), v.orders[1:]
				}
				grid += v.power
			}
			grids = append(grids, grid)
			for _, v := range all {
				if timer%beat == v.phase {
					shown := grids[max(len(grids)-1-meterBehind, 0)]
					if order, due := v.Observe(timer, driver.Reading{Power: driver.Just(v.power), HomeLoad: shown - v.power, Charged: 0.8, Taken: v.taken}); due {
						v.taken, v.orders = order.Serial, append(v.orders, flow{timer, min(order.Range.Most.Value, 0)})
					}
				} else if timer%protocol.Second == 0 {
					v.Step(timer)
				}
			}
			// A fall of the load is exported until the meter has shown it, and the inverters have followed.
			if since := timer % stretch; since > 45*protocol.Second && grid < -nearOrder || since > 2*minute && grid > max(load-able, 0)+protocol.Watts(len(all))*nearOrder {
				t.Errorf("seed %d: at %v, a home that needs %d W draws %d, and its batteries could give %d", seed, timer.Duration(), load, grid, able)
				break
			}
		}
	}
}
