package constraint

import (
	"testing"

	"northmere.example/rebound/internal/decide/forecast"
	"northmere.example/rebound/internal/verify/knownbug"
	"northmere.example/rebound/protocol"
)

func TestASurgeThatMayNotComeStillLiftsPreheatingsCeiling(t *testing.T) {
	const now, preheating, recovery = 600, 0, 1
	ceiling := func(surge protocol.Watts) []float32 {
		f := Frame{Outlook: &forecast.Outlook{Start: now}}
		for i := range f.Outlook.Load {
			f.Outlook.Load[i] = 1_800_000
		}
		at := f.Outlook.Block(now + 60)
		f.Outlook.Load[at], f.Outlook.Unproven[at] = f.Outlook.Load[at]+surge, surge
		f.Cuts = []Cut{{Start: now + 90, End: now + 210, Due: now + 540}}
		f.Steps = []Step{{From: now, Until: now + 15, Cut: &f.Cuts[0]}, {From: now + 210, Until: now + 225, Cut: &f.Cuts[0]}}
		d := Feeder{Homes: 1000, Baseline: []float32{1800, 1800}, Peak: f.Series(), Lift: f.Series(), Risen: f.Series(), Beyond: f.Series()}
		return d.Ceiling(&f, func(protocol.Minute) int32 { return 100 })
	}
	calm, flickered := ceiling(0), ceiling(600_000)
	if t.Logf("the ceilings are %g kW, and %g after a flicker", calm, flickered); flickered[recovery] != calm[recovery] {
		t.Error("it lifts the recovery's too")
	}
	knownbug.Expect(t, "flicker_lifts_preheating_ceiling", flickered[preheating] > calm[preheating], "preheating's goes from %g to %g", calm[preheating], flickered[preheating])
}
