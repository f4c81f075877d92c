package owner_test

import (
	"slices"
	"testing"
	"time"

	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/protocol"
)

func TestPlansAreRepeatedOnlyOnceAnswersStopPouringIn(t *testing.T) {
	t.Parallel()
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

func TestASurveyWaitsForACallToALargeShard(t *testing.T) {
	t.Parallel()
	r := newRig(t, 100, 20)
	surveyed := func() time.Time { return r.view(owner.Query{Status: true}).Status.AsOf }
	before := surveyed()
	r.call(1)
	if r.now = r.now.Add(2 * protocol.Second); !surveyed().Equal(before) {
		t.Error("the shard was surveyed in the middle of a call")
	}
	if r.now = r.now.Add(4 * protocol.Second); surveyed().Equal(before) {
		t.Error("the survey still shows nothing of the call")
	}
}

func TestALargeShardsSectionsTakeTheirSecondRoundsApart(t *testing.T) {
	t.Parallel()
	r := newRig(t, 100, 20)
	late := []*home{r.homes[0], r.homes[20]} // one on each feeder
	late[0].mute, late[1].mute = true, true
	r.run(2)
	r.call(1)
	late[0].mute, late[1].mute = false, false
	var waited [2]int
	for range 60 {
		r.now = r.now.Add(protocol.Second)
		for i, h := range late {
			r.report(h)
			if r.settle(); len(r.sent[h.device]) == 0 {
				waited[i]++
			}
		}
	}
	if first, last := slices.Min(waited[:]), slices.Max(waited[:]); first < 29 || last > 52 || first == last {
		t.Errorf("homes that missed the call were planned after %v s, want different times from 30 to 50", waited)
	}
}
