package owner_test

import (
	"slices"
	"testing"

	"northmere.example/rebound/device"
	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// lasts reports whether an alarm that had begun would go on.
func (r *rig) lasts(id string) bool {
	alarms := slices.Concat(r.view(owner.Query{Alarms: true}).Alarms, r.view(owner.Query{Lasting: []string{id}}).Alarms)
	return slices.ContainsFunc(alarms, func(a schema.Alarm) bool { return a.ID == id })
}

func TestADevicesAlarmLastsThroughAChangeOfOwnerUntilItIsMended(t *testing.T) {
	t.Parallel()
	for code, spoil := range map[string]func(*rig) *home{
		"device_forgot": func(r *rig) *home {
			r.call(1)
			r.run(20)
			h := r.held()
			h.store = device.RAMStore{}
			r.boot(h)
			h.deaf = true
			return h
		},
		"device_takes_no_plan": func(r *rig) *home {
			r.each(func(h *home) { h.deaf = true })
			r.call(1)
			r.run(7)
			return r.homes[slices.IndexFunc(r.homes, func(h *home) bool { return r.lasts("device_takes_no_plan:" + h.device) })]
		},
		"device_storage": func(r *rig) *home {
			r.homes[0].misreport = func(report *protocol.Report) { report.Fault = protocol.FaultCannotSave }
			return r.homes[0]
		},
	} {
		r := newRig(t, 1, 20)
		r.run(30)
		h := spoil(r)
		r.run(7)
		r.failOver()
		for minute := range 12 {
			if !r.lasts(code + ":" + h.device) {
				t.Errorf("%s has ended %d minutes after the change", code, minute)
			}
			r.run(1)
		}
		r.failOver()
		if h.deaf, h.misreport = false, nil; code == "device_forgot" {
			r.change(&shard.Revoke{Device: h.device, Serial: 1, Reset: true})
		}
		if r.run(4); r.lasts(code + ":" + h.device) {
			t.Errorf("%s outlasts its cause", code)
		}
	}
}

func TestANewOwnerWatchesAQuarterHourBeforeItEndsAnOverload(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 8)
	r.setLimit(200_000)
	r.runMetered(30)
	if r.failOver(); !r.lasts("overload:t0") {
		t.Error("it ends at once")
	}
	if r.runMetered(16); r.lasts("overload:t0") {
		t.Error("it never ends")
	}
}
