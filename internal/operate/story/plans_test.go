package story

import (
	"testing"

	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

func TestThePlanThatFirstHeldAHomeIsNotHidden(t *testing.T) {
	const start protocol.Minute = 30_000_000
	caps := protocol.Schedule{{From: start, Watts: 3000}, {From: start + 25}, {From: start + 90, Watts: -1}}
	var entries []schema.Entry
	for i := range 5 { // one every ten minutes, so the third is in force when the cut begins
		at, version := (start + protocol.Minute(10*i)).Start().Time(), protocol.Version(i+1)
		entries = append(entries,
			schema.Entry{Kind: schema.EntryPlan, At: at, Device: "d", Plan: &protocol.Plan{Version: version, Caps: caps}},
			schema.Entry{Kind: schema.EntryAck, At: at, Device: "d", Version: version})
	}
	replaced := replacedPlans(entries)
	for i, want := range []bool{false, true, false, true, false} {
		if got := replaced[planKey{"d", protocol.Version(i + 1)}]; got != want {
			t.Errorf("plan %d is hidden: %v", i+1, got)
		}
	}
}
