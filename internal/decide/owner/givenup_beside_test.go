package owner_test

import (
	"fmt"
	"testing"

	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// Many of the other cut's homes are rightly held just as they were.
func TestNoHomeInTouchStaysOutstandingWhenOneOfTwoCutsGivesUpMinutes(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	for _, c := range []struct {
		stays, goes protocol.Watts
		// left is what remains of the second cut.
		left protocol.Minute
	}{{500, 200, 0}, {900, 50, 0}, {200, 700, 0}, {900, 100, 15}, {600, 400, 25}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			r := newTown(t)
			r.admit(1, 10, 150, c.stays)
			r.run(20)
			second := r.admit(2, 8, 60, c.goes)
			r.run(23)
			second.Revision, second.End = second.Revision+1, r.minute(c.left)
			r.change(&shard.Verdict{Stage: shard.Admitted, Order: second})
			r.run(5)
			for minute := 5; minute < 15; minute++ {
				if outstanding := r.outstanding(schema.OutstandingQuery{Event: 2}); !outstanding.InForce() {
					t.Fatalf("after %d minutes: %+v", minute, outstanding)
				}
				r.run(1)
			}
		})
	}
}
