package allocate

import (
	"testing"

	"northmere.example/rebound/internal/decide/planner/constraint"
	"northmere.example/rebound/internal/decide/planner/resource"
)

func TestAnEmptyBatteryYieldsToColdHomesAheadOfACut(t *testing.T) {
	var x Section
	x.Steps = []constraint.Step{{From: 0, Until: 15, Hours: 0.25, Cut: &constraint.Cut{Start: 60, End: 120, Due: 450}}}
	battery := Unit{Store: resource.Store{Full: 3, Mass: 0.6, Drain: []float32{0}, State: resource.State{Lack: 10}}}
	if claim, _, wants := x.claimAfter(new(Site), &battery, 0); !wants || claim > recovered {
		t.Errorf("it claims %.1f, and a home that is half a degree cool %.1f", claim, recovered)
	}
}

// One that did neither would be held, full, until its plan's deadline.
func TestABatteryEitherBidsForATurnOrLeaves(t *testing.T) {
	const hours = 0.25
	for lackWh := float32(0); lackWh < 200; lackWh += 7 {
		for doubtWh := float32(0); doubtWh < 200; doubtWh += 7 {
			u := Unit{Store: resource.Store{Full: 3, Least: 3, Mass: 1, State: resource.State{Lack: lackWh / 1000}}}
			u.Unsure = doubtWh / 1000
			if bids := u.canUseTurn(u.Lack/hours, hours); bids == u.done(1, hours, false, false) {
				t.Fatalf("with %g Wh lacking and %g in doubt, it both bids and leaves, or does neither: %t", lackWh, doubtWh, bids)
			}
		}
	}
}
