package timekeeper_test

import (
	"testing"
	"time"

	"northmere.example/rebound/internal/base/clock"
	"northmere.example/rebound/internal/cluster/timekeeper"
	"northmere.example/rebound/protocol"
)

// worker returns a keeper whose wall clock is a year ahead, and claims to be synchronised.
func (r *room) worker() *timekeeper.Keeper {
	return timekeeper.New(timekeeper.Machine{
		Wall: func() time.Time { return r.now.Add(year) }, Timer: func() time.Duration { return r.timer }, Calendar: func() clock.Clock { return clock.Clock{} },
		Synchronised: func() (time.Duration, bool) { return 0, true },
	})
}

func (r *room) pass(d time.Duration) { r.now, r.timer = r.now.Add(d), r.timer+d }

func TestAWorkerGoesByAServersTimeForAWhile(t *testing.T) {
	r := newRoom(t, 1, true)
	w := r.worker()
	if w.Trusted() {
		t.Error("it trusts its own clock")
	}
	w.Follow(r.keepers[0].Verdict(), r.timer, r.timer)
	asked, slow := r.timer, r.keepers[0].Verdict()
	r.pass(4500 * time.Millisecond)
	if w.Follow(slow, asked, r.timer); !w.Trusted() || w.Now() != protocol.InstantOf(r.now) {
		t.Errorf("after a quick answer and a slow one it has %v, and its doubt is %v", w.Now().Time(), w.Doubt())
	}
	fresh := r.worker()
	if fresh.Follow(slow, asked, r.timer); fresh.Trusted() {
		t.Error("it trusts an answer that took over twice the tolerance")
	}
	if r.pass(time.Second); w.Trusted() {
		t.Error("it trusts a verdict that it asked for too long ago")
	}
}

func TestAWorkersDevicesVetoAndItsClockHasNoSay(t *testing.T) {
	r := newRoom(t, 1, true)
	r.setAll(3 * time.Hour)
	r.synchronised[0] = true
	r.restart()
	server, w := r.keepers[0], r.worker()
	exchange := func() {
		r.pass(time.Second)
		server.Check([]timekeeper.Peer{{Reading: w.Reading(), Asked: r.timer, Answered: r.timer, Worker: true}}, 1, r.log)
		w.Follow(server.Verdict(), r.timer, r.timer)
	}
	right := protocol.InstantOf(r.now)
	if exchange(); !w.Trusted() || !w.Wary() || !w.Withholds(right) {
		t.Errorf("before any device is heard its doubt is %v, and it withholds the time: %t", w.Doubt(), w.Withholds(right))
	}
	for who := range uint32(3) {
		w.HearDevice(who, protocol.InstantOf(r.now))
	}
	if exchange(); server.Doubt() != timekeeper.Vetoed || w.Doubt() != timekeeper.Vetoed {
		t.Errorf("the server's doubt is %v, and the worker's %v", server.Doubt(), w.Doubt())
	}
}
