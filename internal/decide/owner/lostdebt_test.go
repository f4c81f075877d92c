package owner_test

import (
	"fmt"
	"testing"

	"northmere.example/rebound/internal/model/grid"
)

// The backup's plans give turns in minutes in which the lost ones hold their homes.
func TestADeviceThatSendsBackALostPlanOwesWhatThatPlanWithheld(t *testing.T) {
	t.Parallel()
	for _, away := range []int{90, 150, 240} {
		t.Run(fmt.Sprint("after ", away), func(t *testing.T) {
			t.Parallel()
			r := newRig(t, 1, 20)
			r.run(120)
			r.admit(1, 10, 45, 1000)
			r.run(15)
			backup := roundTrip(t, r.state)
			r.admit(2, 40, 120, 1000)
			r.run(5)
			lost := roundTrip(t, r.state)
			r.each(func(h *home) { h.mute, h.deaf = true, true })
			r.restoreTo(backup)
			r.freeze()
			r.run(away / 2)
			r.setLimit(99_000) // a forecast is booked, which settles every debt
			r.run(away / 2)
			r.each(func(h *home) { h.mute, h.deaf = false, false })
			r.run(2)
			for slot := range grid.Slot(len(r.homes)) {
				account, now := r.state.Account(slot), r.minute(0)
				truth := *lost.Account(slot)
				if truth.Normal = min(truth.Normal, backup.Account(slot).Normal); account.Owes(now) < truth.Owes(now)*98/100 {
					t.Errorf("device %d is taken to owe %d watt-minutes, and by the lost ledger it owes %d", slot, account.Owes(now), truth.Owes(now))
				}
			}
			if r.alarmed("restore_pending", "t0") {
				t.Error("some plans did not come back")
			}
		})
	}
}
