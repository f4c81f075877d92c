package planner

import (
	"testing"

	"northmere.example/rebound/internal/decide/forecast"
	"northmere.example/rebound/internal/decide/planner/resource"
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/protocol"
)

func TestNoHoldIsPlannedForAThermostatThatIsEverSetTooLowForTheDeepest(t *testing.T) {
	for _, c := range []struct{ setpoint, lowest, want protocol.CentiC }{
		{2100, 0, 190}, {2100, 1540, 190}, {2100, 1530, 0}, {2100, 1400, 0}, {1540, 0, 40}, {1530, 0, 0},
	} {
		device := &Device{Setpoint: c.setpoint, Leeway: protocol.Leeway{Lowest: c.lowest}}
		m := timedMember{device: device, house: new(forecast.Setback), store: resource.Store{FloorBelow: 300}}
		if got := m.offset(new(ledger.Account)); got != c.want {
			t.Errorf("%+v has an offset of %d", c, got)
		}
	}
}
