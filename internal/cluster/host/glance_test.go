package host

import (
	"testing"

	"northmere.example/rebound/internal/base/sched"
	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
)

func TestWhatAChangeOrAGlanceWaitsForNeedsNoPlaceAmongTheViews(t *testing.T) {
	for name, query := range map[string]owner.Query{
		"a status as surveyed": {Status: true, AsSurveyed: true}, "the rest of a cut": {Rest: &owner.RestQuery{}},
		"emigrants": {Emigrants: true}, "their answers": {Answered: []shard.Emigrant{{}}},
	} {
		h := New(Surroundings{Shards: 2, Scheduler: sched.Machine{}, Clock: stoppedClock(1), Viewers: 1})
		h.viewers.admit(h.shards[0], false)
		g, viewed, answered := h.shards[1], false, false
		post(g.queueFor(&owner.Request{Query: &owner.Query{Status: true}}), func(*owner.Owner, protocol.Instant) { viewed = true })
		post(g.queueFor(&owner.Request{Query: &query}), func(*owner.Owner, protocol.Instant) { answered = true })
		if g.admittedTurn(t.Context(), false); viewed || !answered {
			t.Errorf("%s was answered: %t, and a view before it: %t", name, answered, viewed)
		}
	}
}
