package owner_test

import (
	"testing"

	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
)

// suspendAfterReplans restores a backup from before a tight street's plans were made afresh, several times, and suspends their event.
func suspendAfterReplans(t *testing.T, silent int, prepare func(*rig)) *rig {
	r := newRig(t, 1, 20)
	r.setLimit(72_000)
	r.run(120)
	order := r.admit(1, 18, 120, 1000)
	r.run(1)
	backup := roundTrip(t, r.state)
	for _, limit := range []protocol.Watts{69_000, 66_000, 63_000} {
		r.setLimit(limit)
		r.run(1)
	}
	skipped := 0
	for _, h := range r.homes[silent:] {
		if h.heater.Held() > backup.Account(r.slot(h)).Issued+1 {
			skipped++
		}
	}
	if skipped < 10 {
		t.Fatalf("only %d homes have had two plans since the backup", skipped)
	}
	cutOff(r.homes[:silent], true)
	prepare(r)
	r.state, r.follower = backup, roundTrip(t, backup)
	r.restoreAndSuspend(order)
	r.run(5)
	return r
}

func TestHomesThatWereReplannedAfterTheBackupAreFreedOfASuspendedCut(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	for silent := range 5 {
		for cool := range 3 {
			r := suspendAfterReplans(t, silent, func(r *rig) {
				for _, h := range r.homes[20-cool:] {
					h.indoor = 20
				}
			})
			for _, h := range r.homes[silent:] {
				if held := h.heldOff(r.minute(0), r.minute(protocol.Horizon)); held > 0 {
					t.Errorf("beside %d silent homes and %d cool ones, %s is to be held for %d minutes", silent, cool, h.id, held)
				}
			}
		}
	}
}

func TestOnlyACoolHomeOwesHeatForPlansThatWereLostBeforeItsLast(t *testing.T) {
	t.Parallel()
	r := suspendAfterReplans(t, 0, func(r *rig) {
		for _, h := range r.homes[:10] {
			h.indoor = 19.5
		}
	})
	var owing [2]int
	for i, h := range r.homes {
		if r.state.Account(r.slot(h)).Owes(r.minute(0)) > 0 {
			owing[i/10]++
		}
	}
	if owing[0] < 5 || owing[1] > 0 {
		t.Errorf("%d cool homes and %d warm ones are charged for catching up", owing[0], owing[1])
	}
}
