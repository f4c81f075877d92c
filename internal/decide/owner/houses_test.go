package owner_test

import (
	"fmt"
	"testing"

	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

func TestHouseMetersThatWereAcceptedOutlastTheOwner(t *testing.T) {
	r := newRig(t, 1, 4)
	feed := func(home string) owner.Request {
		return owner.Request{Houses: []grid.Street{{Transformer: "t0", Meters: []grid.HouseReadings{
			{Meter: home, Home: home, Transformer: "t0", Start: evening.Minute() - 120, Interval: 60, Load: []protocol.Watts{2000}},
		}}}}
	}
	r.stalled = true
	sent := []uint64{r.send(feed("h0")), r.send(feed("h1")), r.send(feed("h2"))}
	if _, answered := r.replies[sent[0]]; answered || len(r.log) != 1 {
		t.Errorf("with nothing committed, answered: %t, and %d saves are on their way", answered, len(r.log))
	}
	r.stalled = false
	r.settle()
	clear(r.loans)
	r.failOver()
	for i, id := range sent {
		reply, answered := r.replies[id]
		if again := r.ask(feed(fmt.Sprint("h", i))); !answered || reply.Err != nil || len(again.Unused) == 0 {
			t.Errorf("request %d was answered: %t, with %v, and the next owner takes its reading as new", i, answered, reply.Err)
		}
	}
}
