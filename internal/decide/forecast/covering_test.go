package forecast

import (
	"testing"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

func TestABatterysBaselineCoversItsCarWhicheverIsSilent(t *testing.T) {
	const charger, battery = 1, 2
	for _, silent := range []grid.Slot{charger, battery} {
		m := newMews(1)
		m.SetDevice(battery, "T", grid.Device{ID: "B", Home: "H0", Kind: grid.Battery, Rated: 5000, Capacity: 30_000})
		arrives := m.now + 60
		plan := &protocol.Plan{Version: 1, Caps: protocol.Schedule{}.Then(arrives, 0).Then(arrives+90, protocol.Free)}
		for n := protocol.WattHours(1); n <= 100; n++ {
			m.now++
			reports := []protocol.Report{{Stored: tankHolds}, {}, {Power: -900, HomeLoad: 900, Supplied: 15 * n, Stored: 30_000 - 15*n}}
			if m.now >= arrives {
				reports[charger] = protocol.Report{Mode: protocol.ModePlan, Car: protocol.Car{State: protocol.CarWants, Since: arrives, Needs: 20_000, Most: carWatts}}
			}
			for slot, r := range reports {
				if r.Sequence, r.At = uint64(m.now), m.now.Start(); grid.Slot(slot) != silent || m.now < arrives+5 {
					m.Observe(grid.Slot(slot), r.At, &r)
				}
			}
			m.Tick(m.now.Start(), func(slot grid.Slot) *protocol.Plan { return map[grid.Slot]*protocol.Plan{charger: plan}[slot] })
		}
		m.Sample(battery, func(s *Sample) {
			if past := s.NoEvent.Draw(arrives+20, s.Normal); s.Normal > -4900 || past > -4900 || s.AwaitsCar != (silent == charger) {
				t.Errorf("with slot %d silent, the baseline is %.0f W, and was %.0f W; it awaits the car: %t", silent, s.Normal, past, s.AwaitsCar)
			}
		})
	}
}
