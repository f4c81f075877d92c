package owner_test

import (
	"fmt"
	"testing"

	"northmere.example/rebound/device"
	"northmere.example/rebound/protocol"
)

func (r *rig) supplied() (sum protocol.Watts) {
	for _, b := range r.batteries {
		sum -= min(0, b.power)
	}
	return sum
}

func TestDeratingReachesBatteriesThatExport(t *testing.T) {
	const limit = 40_000
	for _, name := range []string{"healthy", "frozen"} {
		for _, away := range []int{0, 5} {
			t.Run(fmt.Sprint(name, " ", away), func(t *testing.T) {
				t.Parallel()
				r := newRig(t, 1, 20)
				r.addBatteriesOf(r.homes, device.BatterySpec{Rated: 5000, MayExport: true})
				r.setLimit(150_000)
				r.run(60)
				order := r.admit(1, 10, 60, 8000)
				r.run(15)
				for _, b := range r.batteries[:away] {
					b.away = true
				}
				if r.run(10); r.supplied() < 3*limit/2 {
					t.Fatalf("the batteries supply only %d W before the derating", r.supplied())
				}
				obstacles[name](r)
				r.setLimit(limit)
				if r.run(5); name == "frozen" && r.supplied() < limit*9/10 {
					t.Errorf("the batteries supply only %d W", r.supplied())
				}
				for ; r.minute(0) < order.End; r.run(1) {
					if r.supplied() > limit {
						t.Fatalf("%d minutes into the cut, the batteries supply %d W", r.minute(0)-order.Start, r.supplied())
					}
				}
				if len(r.refused) > 0 {
					t.Errorf("the ledger refused %v", r.refused)
				}
			})
		}
	}
}
