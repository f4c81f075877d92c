package shard_test

import (
	"strings"
	"testing"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/protocol"
)

// A server of the last release would read a hold's plan as one of caps, and free its allowance.
func TestATimedHoldNeedsFormat7(t *testing.T) {
	for _, level := range []wire.Level{wire.Format6, wire.Format7} {
		r := newReplicaAt(t, level)
		book := r.booking("a", turn)
		plan := book.Parts[0].Booking.Grants[0].Plan
		plan.Hold, plan.FloorBelow = protocol.Hold{From: now + 10, Until: turn + protocol.EarlyRise, Offset: 90}, 250
		switch refused := r.try(book).Refused; {
		case level == wire.Format7 && (len(refused) > 0 || r.account("a").Newest().Hold != plan.Hold):
			t.Errorf("at format 7 the hold was not booked: %v", refused)
		case level == wire.Format6 && (len(refused) == 0 || !strings.Contains(refused[0].Err.Error(), "needs format 7")):
			t.Errorf("at format 6 the refusals are %v", refused)
		}
	}
}
