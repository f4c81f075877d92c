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
