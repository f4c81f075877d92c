package owner_test

import (
	"fmt"
	"testing"

	"northmere.example/rebound/device"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
)

func (r *rig) supplied() (sum protocol.Watts) {
	for _, b := range r.batteries {
		sum -= min(0, b.power)
	}
	return sum
}

func TestDeratingReachesBatteriesThatExport(t *testing.T) {
	short.Skip(t)
	t.Parallel()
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

// newBatteryStreet has twenty homes with batteries, some minutes after they were called on for all that they can give for an hour.
func newBatteryStreet(t *testing.T, exports bool, minutes int) *rig {
	r := newRig(t, 1, 20)
	r.addBatteriesOf(r.homes, device.BatterySpec{Rated: 5000, MayExport: exports})
	r.setLimit(150_000)
	r.metered(8*60, usualOther)
	r.admit(1, 10, 60, 8000)
	r.metered(minutes, usualOther)
	return r
}

func TestBatteriesRefillWithinADeratedLimit(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	const limit = 64_000
	for _, name := range []string{"healthy", "frozen"} {
		r := newBatteryStreet(t, true, 30)
		obstacles[name](r)
		r.setLimit(limit)
		if peak := r.metered(6*60, usualOther).peak; peak > limit {
			t.Errorf("%s, the load reached %d W", name, peak)
		}
	}
}

// Thermostats with no cap count at their mean here, since no plan says when they run.
func TestRefillsArePutOffUntilThereIsRoomInAFreeze(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	const mean = 1364
	for _, limit := range []protocol.Watts{64_000, 72_000} {
		for _, after := range []int{3, 30, 65, 100} {
			for _, exports := range []bool{false, true} {
				t.Run(fmt.Sprint(limit, after, exports), func(t *testing.T) {
					t.Parallel()
					r := newBatteryStreet(t, exports, after)
					r.freeze()
					r.setLimit(limit)
					r.metered(int(shard.Notice), usualOther)
					for range 18 * 60 {
						if len(r.metered(1, usualOther).atFloor) > 0 {
							t.Fatal("a home runs at its floor")
						}
						load := usualOther
						for _, b := range r.batteries {
							if load += b.power + b.home.power; b.home.heater.Mode() != protocol.ModePlan {
								load += mean - b.home.power
							}
						}
						if load > limit+limit/50 { // the ledger has only forecasts of the mean and the other load
							t.Fatalf("the load reached %d W", load)
						}
					}
					for _, b := range r.batteries {
						if b.stored < 8990 || b.Mode() == protocol.ModePlan {
							t.Fatalf("a battery has %.0f Wh, and holds %v", b.stored, b.Plan())
						}
					}
					if len(r.refused) > 0 {
						t.Errorf("the ledger refused %v", r.refused)
					}
				})
			}
		}
	}
}
