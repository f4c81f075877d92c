package host

import (
	"context"
	"errors"
	"log/slog"
	"testing"
	"time"

	"northmere.example/rebound/internal/base/clock"
	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/verify/sim/tasks"
	"northmere.example/rebound/protocol"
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
		g.serveOptional(true)
	}
	if share := float64(viewing) / float64(*now-began); share < 0.15 || share > 0.21 {
		t.Errorf("views had %.2f of the time, want a fifth", share)
	}
	before := viewing
	if g.serveOptional(false); viewing != before+survey {
		t.Errorf("an idle shard spent %v on views in one turn, want one survey", viewing-before)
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
