package host

import (
	"context"
	"errors"
	"log/slog"
	"testing"
	"time"

	"northmere.example/rebound/internal/base/clock"
	"northmere.example/rebound/internal/base/sched"
	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/verify/sim/tasks"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// stoppedHost returns a host whose timer moves only when the test moves it.
func stoppedHost(t *testing.T) (*Host, *tasks.Tasks, *time.Duration) {
	now := new(time.Second)
	scheduler := &tasks.Tasks{Timer: func() time.Duration { return *now }}
	t.Cleanup(scheduler.Stop)
	return New(Surroundings{Shards: 1, Scheduler: scheduler, Clock: newClock(clock.Clock{}), Log: slog.New(slog.DiscardHandler)}), scheduler, now
}

func TestViewsKeepToTheirShareOfABusyShard(t *testing.T) {
	const survey, step = 80 * time.Millisecond, 10 * time.Millisecond
	h, _, now := stoppedHost(t)
	g, began := h.Shard(1), *now
	var viewing time.Duration
	for post(g.optional.queue, func(*owner.Owner, protocol.Instant) { *now, viewing = *now+survey, viewing+survey }) {
	}
	for range 1000 {
		*now += step
		g.serveOptional(&g.optional, true)
	}
	if share := float64(viewing) / float64(*now-began); share < 0.15 || share > 0.21 {
		t.Errorf("views had %.2f of the time, want a fifth", share)
	}
	before := viewing
	if g.serveOptional(&g.optional, false); viewing != before+survey {
		t.Errorf("an idle shard spent %v on views in one turn, want one survey", viewing-before)
	}
}

func TestTheAnswerToAChangeWaitsForNoView(t *testing.T) {
	h, _, now := stoppedHost(t)
	g, surveys, counted := h.Shard(1), 0, false
	for post(g.queueFor(&owner.Request{Query: &owner.Query{Alarms: true}}), func(*owner.Owner, protocol.Instant) { *now, surveys = *now+time.Second, surveys+1 }) {
	}
	count := &owner.Request{Query: &owner.Query{Outstanding: &schema.OutstandingQuery{Home: "h1"}}}
	post(g.queueFor(count), func(*owner.Owner, protocol.Instant) { counted = surveys == 0 })
	if g.Turn(false); !counted {
		t.Error("the count was refused, or waited behind a survey")
	}
}

func TestOnlySomeShardsWorkOnViewsAtOnceAndTheRestStillTakeChanges(t *testing.T) {
	h := New(Surroundings{Shards: 2, Scheduler: sched.Machine{}, Clock: stoppedClock(1), Viewers: 1})
	busy, g, viewed, changed := h.shards[0], h.shards[1], false, false
	h.viewers.admit(busy, false)
	post(g.optional.queue, func(*owner.Owner, protocol.Instant) { viewed = true })
	post(g.inputs, func(*owner.Owner, protocol.Instant) { changed = true })
	if _, again := g.admittedTurn(t.Context(), false); viewed || !changed || again {
		t.Errorf("with no place free: viewed %t, changed %t, wants another turn %t", viewed, changed, again)
	}
	if h.viewers.leave(busy); len(g.wake) == 0 {
		t.Error("the shard was not woken for its place")
	}
	if g.admittedTurn(t.Context(), false); !viewed || !h.viewers.admit(busy, false) {
		t.Errorf("viewed is %t, or the place was kept", viewed)
	}
}

func TestPreviewsPastTheBudgetAreRefused(t *testing.T) {
	h, _, _ := stoppedHost(t)
	var done func()
	for range previewsAtOnce {
		var err error
		if done, err = h.AdmitPreview(); err != nil {
			t.Fatal(err)
		}
	}
	if _, err := h.AdmitPreview(); err == nil {
		t.Error("one too many was admitted")
	}
	done()
	if _, err := h.AdmitPreview(); err != nil {
		t.Errorf("after one had ended: %v", err)
	}
}

func TestARequestThatWaitedThroughAPauseIsDropped(t *testing.T) {
	h, scheduler, now := stoppedHost(t)
	scheduler.Go(func() { h.watchPauses(context.Background()) })
	run := func(d time.Duration) {
		for until := *now + d; *now < until; *now += 10 * time.Millisecond {
			scheduler.Resume()
		}
	}
	expect := func(what string, got, want error) {
		if !errors.Is(got, want) {
			t.Errorf("%s got %v, want %v", what, got, want)
		}
	}
	run(time.Second)
	inHand := *now
	run(10 * time.Second)
	expect("a slow request", h.checkFresh(inHand), nil)
	*now += 5 * time.Second
	expect("one read before the watcher has woken", h.Awake(), errPaused)
	run(100 * time.Millisecond)
	expect("one read just after", h.Awake(), errPaused)
	run(time.Second)
	expect("a new one", h.Awake(), nil)
	expect("the one from before the pause", h.checkFresh(inHand), errPaused)
}
