package owner_test

import (
	"fmt"
	"testing"

	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
)

// A new owner ends turns that are no longer needed, as it would those of an ended order.
func TestANewOwnerRaisesNoNotInForceUnderAnOrderThatStands(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	for _, less := range []protocol.Watts{0, carStreetOther / 2, carStreetOther} {
		t.Run(fmt.Sprint(less), func(t *testing.T) {
			t.Parallel()
			r := newCarStreet(t)
			for minute := range 10 * 60 {
				if minute%40 == 0 {
					r.failOver()
				}
				if r.metered(1, carStreetOther-less); r.alarmed("not_in_force", "t0") {
					t.Fatalf("nothing was changed, and after %d minutes: %s", minute, r.alarmSays("not_in_force"))
				}
			}
		})
	}
}
