package owner_test

import (
	"fmt"
	"testing"

	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
)

// newPreheatedStreet has twenty homes some minutes into the 50 of their preheating, and a backup from its third minute.
func newPreheatedStreet(t *testing.T, limit protocol.Watts, minutes int) (r *rig, order shard.Order, backup *shard.State) {
	r = newSilentRig(t, 1, 20)
	r.setLimit(limit)
	r.run(120)
	order = r.admit(1, 50, 120, 1000, func(order *shard.Order) { order.CeilingPct = 0 })
	r.run(3)
	backup = roundTrip(t, r.state)
	r.run(minutes - 3)
	return r, order, backup
}

func TestARestoreInPreheatingKeepsHeatFromNoHomeInTouch(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	const silent, calling = 3, 20.45 // the bottom of the swing, less a few minutes' notice
	for _, limit := range []protocol.Watts{68_000, 70_000} {
		for _, minutes := range []int{21, 31, 43} {
			t.Run(fmt.Sprint(limit, " ", minutes), func(t *testing.T) {
				t.Parallel()
				r, order, backup := newPreheatedStreet(t, limit, minutes)
				cutOff(r.homes[:silent], true)
				r.state, r.follower = backup, roundTrip(t, backup)
				for r.restoreAndSuspend(order); r.minute(0) < order.End; r.run(1) {
					for _, h := range r.homes[silent:] {
						if h.indoor < calling && h.heldOff(r.minute(0), r.minute(1)) > 0 {
							t.Fatalf("%d minutes into the suspended cut, %s is held at %.2f °C", r.minute(0)-order.Start, h.id, h.indoor)
						}
					}
				}
				r.checkReplicas()
			})
		}
	}
}

func TestAPlanThatComesBackOwesNoMoreThanTheTimeSinceTheBackupAllows(t *testing.T) {
	t.Parallel()
	for _, minutes := range []int{8, 31, 70} {
		r, _, backup := newPreheatedStreet(t, 70_000, minutes)
		lost := r.state
		r.restoreTo(backup)
		r.run(1)
		r.each(func(h *home) {
			truly, account := lost.Account(r.slot(h)).Owes(r.minute(0)), r.state.Account(r.slot(h))
			swing := ledger.WattMinutes(pump)*ledger.WattMinutes(ledger.RunningOn) - account.Needs(ledger.RunningOn)
			if owed, most := account.Owes(r.minute(0)), swing+account.Needs(protocol.Minute(minutes)+shard.Notice); owed < truly*95/100 || owed > most {
				t.Errorf("after %d minutes, %s is charged %d watt-minutes. It owes %d, and could owe %d", minutes, h.id, owed, truly, most)
			}
		})
	}
}
