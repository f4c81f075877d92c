package allocate

import (
	"testing"

	"northmere.example/rebound/internal/decide/forecast"
	"northmere.example/rebound/internal/decide/planner/constraint"
	"northmere.example/rebound/internal/decide/planner/resource"
	"northmere.example/rebound/internal/model/grid"
)

func TestOnlyAHomeNearItsFloorComesBeforeTheCeiling(t *testing.T) {
	var x Section
	x.Steps = []constraint.Step{{Hours: 0.25}}
	for name, c := range map[string]struct {
		deepest, floor, lack float32
		mustRun              bool
	}{
		"past where strips would start": {1.5, 2.5, 1.8, false},
		"with strips, near its floor":   {1.5, 2.5, 2.1, true},
		"with none, near its floor":     {1.95, 2.5, 2.1, true},
		"with a floor that is far down": {1.95, 4, 3.1, true},
	} {
		u := Unit{Store: resource.Store{Felt: true, Full: 3, Mass: 2, Deepest: c.deepest, Floor: c.floor, Drain: []float32{0}}}
		u.held, u.Lack = true, c.lack
		if claim, _, _ := x.claim(&Site{meanMass: 2}, &u, 0, 3); (claim == mustRun) != c.mustRun || !x.needsRescue(&u, 0) {
			t.Errorf("a home %s claims %g", name, claim)
		}
	}
}

func TestAHomeWhoseSensorHasFailedLeavesOnceItHasCaughtUp(t *testing.T) {
	u := Unit{Store: resource.Store{Felt: true, Blind: true}}
	for lack, leaves := range map[float32]bool{0: true, 1: false} {
		if u.Lack = lack; u.done(0, 0.25, true, true) != leaves {
			t.Errorf("in a cut, with a lack of %g, it leaves: %v", lack, !leaves)
		}
	}
}

func TestOfHomesThatMustRunTheNearestToItsFloorGoesFirst(t *testing.T) {
	x := Section{homes: make([]home, 1)}
	x.Steps = []constraint.Step{{Hours: 0.25}}
	s := Site{progress: progress{room: 3, lifeline: 3, bookable: 3, underCeiling: 3}}
	for i, lack := range []float32{2.1, 2.4, 2.2} {
		u := Unit{Store: resource.Store{Felt: true, Turn: 3, Least: 3, Grain: 3, Full: 3, Unbounded: 3, Mass: 2, Deepest: 1.95, Floor: 2.5, Drain: []float32{1}}}
		u.held, u.Lack = true, lack
		s.Units = append(s.Units, u)
		x.bidToDraw(&s, i, 0)
	}
	if x.admitBids(&s, 0); len(s.bids) != 1 || s.bids[0].unit != 1 {
		t.Errorf("the one turn goes to %+v", s.bids)
	}
}

func TestALongFirstStepSendsNoMoreRoomsPastTheCeiling(t *testing.T) {
	// Half a kWh fills a level of this, as it does of a room's air.
	small := resource.Tank(&grid.Device{Capacity: 1250}, new(forecast.Appliance), resource.Reading{}, &resource.Times{Series: func() []float32 { return []float32{1, 1} }}, nil)
	mustRun := func(hours float32) (rooms int) {
		var x Section
		x.Steps = []constraint.Step{{}, {From: 660, Hours: hours, Cut: &constraint.Cut{Due: 600}}}
		for room := range 20 {
			u := Unit{Store: small}
			u.Felt, u.LightAir, u.Full = true, true, 3
			if u.Lack = float32(room) / 20; x.overspent(&u, 1) {
				rooms++
			}
		}
		return rooms
	}
	if usual, long := mustRun(0.25), mustRun(0.4); usual == 0 || usual == 20 || long != usual {
		t.Errorf("%d rooms of 20 must run in a quarter of an hour, and %d in a step of 24 minutes", usual, long)
	}
}

func TestHomesThatAreAsColdAsEachOtherDoNotComeDueTogether(t *testing.T) {
	x := Section{Guide: Guide{Homes: constraint.SmallFeeder}}
	cut, due := &constraint.Cut{Due: 600}, 0
	for from := cut.Due - 60; from <= cut.Due+60; from += constraint.FineStep {
		before := due
		x.Steps, due = []constraint.Step{{From: from, Hours: 0.25, Cut: cut}}, 0
		for home := range 16 {
			u := Unit{Home: home, Store: resource.Store{Felt: true, Turn: 3, Least: 3, Grain: 3, Mass: 2, Drain: []float32{0}}}
			if u.Lack = coldestKept + 0.05; x.overspent(&u, 0) {
				due++
			}
		}
		if due-before > 10 {
			t.Errorf("%d of 16 homes come due in minute %d", due-before, from)
		}
	}
	if due != 16 {
		t.Errorf("an hour late, only %d of 16 homes are due", due)
	}
}
