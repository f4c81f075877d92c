package owner_test

import (
	"testing"

	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
)

func TestLateReportsAreNotTakenForALostMemory(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		minutesApart, stride int
		undated              bool
	}{"twice": {6, 0, false}, "often": {1, 0, true}, "in order": {1, 1, false}, "in order, with no clock": {6, 1, true}} {
		r := newRig(t, 1, 20)
		early := map[*home][]protocol.Report{}
		r.each(func(h *home) { h.misreport = func(report *protocol.Report) { early[h] = append(early[h], *report) } })
		r.run(2)
		r.each(func(h *home) { h.misreport = nil })
		r.call(1)
		r.run(12)
		h := r.held()
		h.mute = true
		for i := range 8 {
			late := early[h][i*c.stride]
			if c.undated {
				late.At = 0
			}
			r.owner.Report(r.now, r.slot(h), &late)
			if r.run(c.minutesApart); r.alarmed("device_forgot", "t0") || r.state.Devices[r.slot(h)].Astray.Cause == shard.Forgot {
				t.Errorf("%s: %d late reports are taken for a lost memory", name, i+1)
				break
			}
		}
	}
}

func TestABacklogOfOldReportsIsNotTakenForALostMemory(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]func(*protocol.Report){
		"with no clock":      func(r *protocol.Report) { r.At = 0 },
		"that asks the time": func(r *protocol.Report) { r.AskTime = 1 },
	} {
		r := newRig(t, 1, 20)
		early := map[*home][]protocol.Report{}
		r.each(func(h *home) { h.misreport = func(report *protocol.Report) { early[h] = append(early[h], *report) } })
		r.run(10)
		r.each(func(h *home) { h.misreport = nil })
		r.call(1)
		r.run(12)
		h := r.held()
		h.misreport = func(report *protocol.Report) {
			*report, early[h] = early[h][0], early[h][1:]
			change(report)
		}
		if r.run(8); r.alarmed("device_forgot", "t0") {
			t.Errorf("a backlog %s is taken for a lost memory", name)
		}
	}
}
