package shard_test

import (
	"testing"

	"northmere.example/rebound/protocol"
)

func TestABookedBoostWarmsForItsEventIfItEndsEarlyInTheCut(t *testing.T) {
	for into, warms := range map[protocol.Minute]bool{0: true, 20: true, 30: true, 31: false} {
		r := newReplica(t)
		r.admitFirstEvent()
		book := r.booking("a", turn)
		plan := book.Parts[0].Booking.Grants[0].Plan
		plan.Boost, plan.BoostUntil = 50, now+10+into
		r.must(book)
		if from := r.Event(1).WarmedFrom; from != 0 != warms {
			t.Errorf("with a boost until minute %d of the cut, it is warmed from %d", into, from)
		}
	}
}
