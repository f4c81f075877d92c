package owner_test

import (
	"fmt"
	"strings"
	"testing"

	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/verify/short"
)

// reasons returns what the homes' pages say that they are held for from now on, each course once. It also requires a reason for every held minute.
func (r *rig) reasons() map[string]bool {
	courses := map[string]bool{}
	r.each(func(h *home) {
		device := r.view(owner.Query{Home: h.id}).Home.Devices[0]
		var words []string
		for _, reason := range device.HeldFor {
			words = append(words, fmt.Sprint(reason.Reason, " ", int(reason.Event)+reason.Protection))
		}
		if n := len(device.HeldFor); !device.Course.FreeFrom.IsZero() && (n == 0 || device.HeldFor[n-1].Until.Before(device.Course.FreeFrom)) {
			r.Errorf("%s is held until %v, for %v", h.id, device.Course.FreeFrom, device.HeldFor)
		}
		courses[strings.Join(words, ", ")] = true
	})
	delete(courses, "")
	return courses
}

func (r *rig) requireReasons(want string) {
	r.Helper()
	if got := r.reasons(); !got[want] {
		r.Errorf("no home is held for %q, but for %v", want, got)
	}
}

func TestAHomesPageFollowsAnEventAndItsShortening(t *testing.T) {
	t.Parallel()
	r, order := newStreetWithNotice(t, 100_000, 100)
	r.requireReasons("preheating 1, cut 1, recovery 1")
	r.run(130)
	r.requireReasons("cut 1, recovery 1")
	r.homes[0].deaf = true
	r.endCut(order)
	r.run(10)
	r.requireReasons("withdrawal 1")
	r.requireReasons("recovery 1")
}

func TestAHomesPageSaysThatItLeavesACancelledEventInItsTurn(t *testing.T) {
	t.Parallel()
	r, order := newStreetWithNotice(t, 72_000, 100)
	r.run(60)
	r.endCut(order)
	r.run(10)
	r.requireReasons("leaving 1")
}

func TestAHomesPageNamesItsProtectionAndItsPickup(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	r := newPickingStreet(t, 120)
	r.metered(12, streetOther)
	for course := range r.reasons() {
		if !strings.HasPrefix(course, "pickup 0") {
			t.Errorf("after an outage, a home is held for %q", course)
		}
	}
	r.metered(90, streetOther)
	r.requireReasons("protection 1")
}
