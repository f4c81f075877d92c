package device

import (
	"testing"

	"northmere.example/rebound/protocol"
)

func TestAFreedThermostatCallsOnlyIfItWouldHaveWithNoPlan(t *testing.T) {
	const under, inside, over = 2040, 2100, 2160
	for name, c := range map[string]struct {
		without        protocol.Abilities
		before, during protocol.CentiC
		cap            protocol.Watts
		boost          protocol.CentiC
		want           protocol.Watts
	}{
		"at rest, and held":              {before: over, during: inside},
		"calling, and held":              {before: under, during: inside, want: 3000},
		"cooled through the deadband":    {before: over, during: under, want: 3000},
		"at rest, and boosted":           {before: over, during: inside, cap: 3000, boost: 90},
		"boosted through the deadband":   {before: under, during: over, cap: 3000, boost: 90},
		"at rest and held, version 1":    {without: protocol.Resumes, before: over, during: inside, want: 3000},
		"at rest and boosted, version 1": {without: protocol.Resumes, before: over, during: inside, cap: 3000, boost: 90, want: 3000},
	} {
		t.Run(name, func(t *testing.T) {
			r := &rig{T: t}
			r.Heater, _ = NewHeater(heatPump, Boot{Tick: tick, Store: &r.disk, Clock: r.now(), Without: c.without})
			r.sync(0, 0)
			r.offer(&protocol.Plan{
				Version: 1, AdoptBy: zero + 10, FloorBelow: 250, Boost: c.boost, BoostUntil: zero + 60,
				Caps: protocol.Schedule{}.Then(zero+10, c.cap).Then(zero+60, protocol.Free),
			})
			r.runUntil(10, Room{Indoor: c.before, Setpoint: 2100})
			r.runUntil(30, Room{Indoor: c.during, Setpoint: 2100})
			r.offer(&protocol.Plan{Version: 2, AdoptBy: zero + 40})
			r.expectUntil(50, Room{Indoor: inside, Setpoint: 2100}, c.want)
			if got := r.report().Abilities; got != (protocol.Resumes|protocol.Episodes|protocol.PicksUp)&^c.without {
				t.Errorf("it declares %b", got)
			}
		})
	}
}

func TestAResidentWhoOverridesAHoldGetsHeat(t *testing.T) {
	r := newRig(t)
	r.offer(plan(1, 60))
	r.expectUntil(30, Room{Indoor: 2100, Setpoint: 2100}, 0)
	r.Override(r.timer, 0)
	r.expectUntil(31, Room{Indoor: 2100, Setpoint: 2100}, 3000)
}
