package owner_test

import (
	"testing"

	"northmere.example/rebound/protocol"
)

// This is expected to fail: see journal/bugs/late_reports_taken_for_lost_memory.md.
func TestTwoLateReportsAreNotTakenForALostMemory(t *testing.T) {
	r := newRig(t, 1, 20)
	early := map[*home]protocol.Report{}
	r.each(func(h *home) { h.misreport = func(report *protocol.Report) { early[h] = *report } })
	r.run(1)
	r.each(func(h *home) { h.misreport = nil })
	r.call(1)
	r.run(12)
	h := r.held()
	h.mute = true
	slot, _, _ := r.state.Lookup(h.device)
	for _, wait := range []int{6, 1} {
		late := early[h]
		r.owner.Report(r.now, slot, &late)
		r.run(wait)
	}
	if !r.alarmed("device_forgot", "t0") {
		t.Error("there is no false alarm now: turn this test round, close the bug, and take it out of the README")
	}
}
