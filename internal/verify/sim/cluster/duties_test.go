package cluster

import (
	"testing"

	"northmere.example/rebound/protocol"
)

func TestADeratingIsBrokenByAnyTurnThatAPlanCouldTakeAway(t *testing.T) {
	s := newSimulation(1, nil)
	w := newInForce(newFleet(s, ordersScenario))
	turn := w.clock().Minute() + 180
	plan := &sentPlan{Plan: &protocol.Plan{Caps: protocol.Schedule{}.Then(turn, 3000).Then(turn+15, protocol.Free)}}
	u, street := w.derated("derate", w.devices[0].transformer, 5000), w.devices[:3]
	for _, d := range street {
		d.holds, u.due[d] = plan, 1
	}
	for name, c := range map[string]struct {
		overriddenUntil [3]protocol.Minute
		broken          bool
	}{
		"no override":                 {broken: true},
		"a turn beside two overrides": {[3]protocol.Minute{turn + 15, turn + 15}, true},
		"overrides that end in time":  {[3]protocol.Minute{turn, turn, turn}, true},
		"only overrides":              {[3]protocol.Minute{turn + 15, turn + 15, turn + 15}, false},
	} {
		for i, d := range street {
			d.overriddenUntil = c.overriddenUntil[i]
		}
		if wrong := u.broken(street[0], 1); (wrong != "") != c.broken {
			t.Errorf("%s: the check says %q", name, wrong)
		}
	}
}
