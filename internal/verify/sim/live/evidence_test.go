package live

import (
	"testing"

	"northmere.example/rebound/internal/verify/judge"
	"northmere.example/rebound/protocol"
)

// A plan booked just after a minute began arrives just before it, by a clock that is 0.1 s behind.
func TestABookingMovedIntoTheLastMinuteLeavesItsHeadroomAlone(t *testing.T) {
	const minute = protocol.Minute(30_000_000)
	for _, c := range []struct {
		name      string
		earlier   protocol.Watts
		booked    protocol.Instant
		overbooks bool
	}{
		{"there was room", 3000, minute.Start() + 6, false},
		{"the new headroom does not cover for the old", 2000, minute.Start() + 6, true},
		{"the server itself left its running minute out", 3000, minute.Start() - 6, true},
	} {
		t.Run(c.name, func(t *testing.T) {
			plan := &protocol.Plan{Version: 1, Caps: protocol.Schedule{{From: minute - 1, Watts: 3000}, {From: minute + 5, Watts: protocol.Free}}}
			bookings := []judge.Entry{
				{At: (minute - 2).Start(), Kind: judge.Headroom, Transformer: "t", Schedule: protocol.Schedule{{From: minute - 2, Watts: c.earlier}}},
				{At: c.booked, Kind: judge.Headroom, Transformer: "t", Schedule: protocol.Schedule{{From: minute, Watts: 9000}}},
				{At: c.booked, Kind: judge.Sent, Transformer: "t", Device: "d", Plan: plan},
			}
			arrived := minute.Start() - 90
			backdate(bookings, func(b judge.Entry) (protocol.Instant, bool) { return arrived, b.Kind == judge.Sent })
			judge := judge.NewJudge(nil)
			for _, b := range bookings {
				if b.At >= arrived {
					t.Errorf("a booking stands at %d, after its plan arrived at %d", b.At, arrived)
				}
				judge.Add(b)
			}
			tally, err := judge.Finish()
			if err != nil || (tally.Violations.OverbookedMinutes > 0) != c.overbooks {
				t.Errorf("%d minutes were overbooked, %v", tally.Violations.OverbookedMinutes, err)
			}
		})
	}
}
