package owner_test

import (
	"slices"
	"testing"

	"northmere.example/rebound/protocol"
)

func TestPlansAreRepeatedOnlyOnceAnswersStopPouringIn(t *testing.T) {
	r := newRig(t, 200, 20)
	r.each(func(h *home) { h.mute = true })
	r.call(1)
	waiting := slices.DeleteFunc(slices.Clone(r.homes), func(h *home) bool { return len(r.sent[h.device]) == 0 })
	last := waiting[len(waiting)-1]
	second := func(answers int) {
		for _, h := range waiting[:answers] {
			h.mute = false
			r.report(h)
		}
		r.settle()
		waiting, r.now = waiting[answers:], r.now.Add(protocol.Second)
		r.settle()
	}
	for range 6 {
		second(len(waiting) / 8)
	}
	if n := len(r.sent[last.device]); n != 1 {
		t.Errorf("a plan was sent %d times while %d were queued", n, len(waiting))
	}
	second(0)
	if n := len(r.sent[last.device]); n != 2 {
		t.Errorf("a plan was sent %d times after the answers stopped, want 2", n)
	}
}
