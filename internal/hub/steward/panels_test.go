package steward

import (
	"math"
	"testing"

	"northmere.example/rebound/internal/hub/driver"
	"northmere.example/rebound/protocol"
)

func TestABatterySuppliesOnlyWhatItsChargeLoses(t *testing.T) {
	steady := func(w float64) func(float64) float64 { return func(float64) float64 { return w } }
	cycling := func(minutes float64) float64 { return 600 + 2500*float64(int(minutes/7)%2) }
	clouds := func(minutes float64) float64 { return 2000 + 1000*math.Sin(minutes/3) }
	sunset := func(minutes float64) float64 { return max(3000-50*minutes, 0) }
	for name, c := range map[string]struct {
		battery, panels func(minutes float64) float64
		forced          protocol.Watts
		within          float64
	}{
		"at night": {cycling, steady(0), 0, 0.005}, "in the sun": {steady(1000), steady(3000), 0, 0.2}, "under clouds": {cycling, clouds, 0, 0.2},
		"at sunset": {steady(1500), sunset, 0, 0.2}, "when it is forced": {steady(2000), clouds, 2000, 0.25},
	} {
		for _, step := range []float64{0.01, 0.001, 0.0001} {
			h := held(t, driver.Battery, driver.Reading{Charged: 0.9}, 200*minute)
			const home, efficiency = 5000, 0.96
			stored, supplied := 9037.0, 0.0
			for d := protocol.Millis(0); d < 2*protocol.Hour; d += beat {
				minutes := float64(d) / float64(minute)
				watts := c.battery(minutes)
				stored, supplied = stored-energy(watts, beat)/efficiency, supplied+energy(watts, beat)
				h.Output, h.Forced, h.Charged = protocol.Watts(watts+c.panels(minutes)), c.forced, math.Floor(stored/10_000/step)*step
				h.Power, h.HomeLoad = driver.Just(-h.Output), home
				if r := h.run(beat); r.Power > -c.forced {
					t.Fatalf("%s it is said to supply %d W", name, -r.Power)
				}
			}
			t.Logf("%s, in steps of %g: %d Wh for %.0f", name, step, h.last.Supplied, supplied)
			if math.Abs(float64(h.last.Supplied)/supplied-1) > c.within {
				t.Errorf("%s, with a charge in steps of %g, it supplied %.0f Wh and is said to have supplied %d", name, step, supplied, h.last.Supplied)
			}
			if grid, shown := home-h.Output, h.last.HomeLoad+h.last.Power; max(grid-shown, shown-grid) > 300 {
				t.Errorf("%s the grid gives %d W, and the report implies %d", name, grid, shown)
			}
		}
	}
}
