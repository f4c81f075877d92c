package constraint

import "northmere.example/rebound/protocol"

// evenTimeline has fine steps throughout, for limits that hold homes with no cut.
func evenTimeline(now, length protocol.Minute) (t Timeline) {
	origin := now + Lead
	t.add(now, origin, true)
	for from := origin; from < origin+length && len(t.Steps) < MaxSteps; from = t.End() {
		t.add(from, (from+2*Phases+FineStep-1)/FineStep*FineStep, from == origin)
	}
	t.Deadline = t.End()
	return t
}
