package steward

import (
	"testing"

	"northmere.example/rebound/internal/hub/driver"
	"northmere.example/rebound/protocol"
)

func TestADeviceThatDisobeysTakesEveryPlanButANewHold(t *testing.T) {
	const free = protocol.Free
	// Minutes count from now. The plan that it holds cuts until 100, and has turns until 200.
	type steps = [][2]int
	for name, c := range map[string]struct {
		cutEnd protocol.Minute
		caps   steps
		taken  bool
	}{
		"a cancel":                    {2, steps{{0, 0}, {10, 7200}, {30, 0}, {110, 7200}, {120, int(free)}}, true},
		"a cancel with a later slot":  {99, steps{{0, 0}, {130, 7200}, {210, int(free)}}, true},
		"turns that have moved":       {100, steps{{0, 0}, {110, 7200}, {130, 0}, {140, 7200}, {220, int(free)}}, true},
		"a cancel beside a later cut": {500, steps{{0, 0}, {10, int(free)}, {400, 0}, {500, int(free)}}, true},
		"an extension":                {160, steps{{0, 0}, {160, 7200}, {170, int(free)}}, false},
		"a longer recovery":           {100, steps{{0, 0}, {120, 7200}, {260, int(free)}}, false},
	} {
		h := held(t, driver.Thermostat, driver.Reading{Power: driver.Just[protocol.Watts](900), Temperature: celsius(2100), Setpoint: celsius(2100), Scale: halves}, 0)
		now := h.now.Minute() + 10
		offer := func(version protocol.Version, cutEnd protocol.Minute, caps steps) {
			plan := &protocol.Plan{Version: version, AdoptBy: h.now.Minute() + 2, FloorBelow: 250, CutEnd: now + cutEnd}
			for _, step := range caps {
				plan.Caps = plan.Caps.Then(now+protocol.Minute(step[0]), protocol.Watts(step[1]))
			}
			h.Receive(h.timer(), protocol.Downlink{Plan: plan})
		}
		offer(2, 100, steps{{-10, 0}, {120, 7200}, {200, int(free)}})
		h.expect("it disobeys", h.run(10*minute).Fault == protocol.FaultDisobeys && h.last.Held == 2)
		offer(3, c.cutEnd, c.caps)
		if taken := h.run(beat).Held == 3; taken != c.taken {
			t.Errorf("%s is taken: %t", name, taken)
		}
	}
}
