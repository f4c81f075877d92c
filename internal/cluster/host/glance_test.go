package host

import (
	"testing"

	"northmere.example/rebound/internal/base/sched"
	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/protocol"
)

func TestAStatusAsSurveyedNeedsNoPlaceAmongTheViews(t *testing.T) {
	h := New(Surroundings{Shards: 2, Scheduler: sched.Machine{}, Clock: stoppedClock(1), Viewers: 1})
	h.viewers.admit(h.shards[0], false)
	g, answered := h.shards[1], map[bool]bool{}
	for _, asSurveyed := range []bool{false, true} {
		post(g.queueFor(&owner.Request{Query: &owner.Query{Status: true, AsSurveyed: asSurveyed}}), func(*owner.Owner, protocol.Instant) { answered[asSurveyed] = true })
	}
	if g.admittedTurn(t.Context(), false); answered[false] || !answered[true] {
		t.Errorf("answered afresh: %t, and as surveyed: %t", answered[false], answered[true])
	}
}
