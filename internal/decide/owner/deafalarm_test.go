package owner_test

import (
	"testing"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/shard"
)

func TestADeviceThatWasListedAsAwayHasFiveMinutesToAnswerToo(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 20)
	r.run(30)
	r.each(func(h *home) { h.deaf = true })
	r.call(1)
	r.log = append(r.log, &shard.Command{Epoch: r.term, At: r.now, Change: &shard.Absence{Away: []grid.Slot{0, 1, 2, 3, 4}}})
	if r.run(3); r.alarmed("device_takes_no_plan", "t0") {
		t.Error("it is named after three minutes")
	}
	if r.run(3); !r.alarmed("device_takes_no_plan", "t0") {
		t.Error("it is not named after six")
	}
}

func TestADeviceIsNotBlamedForAnAnswerThatItsOwnerCannotCommit(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 20)
	r.run(30)
	r.each(func(h *home) { h.deaf = true })
	r.admit(1, 30, 60, 1000)
	r.run(1)
	r.stalled = true
	r.each(func(h *home) { h.deaf = false })
	if r.run(10); r.alarmed("device_takes_no_plan", "t0") {
		t.Error(r.alarmSays("device_takes_no_plan"))
	}
}
