package backend

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"northmere.example/rebound/internal/base/sched"
	"northmere.example/rebound/internal/cluster/host"
	"northmere.example/rebound/internal/cluster/replica"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// lagging is a server whose copy of the control log can fall behind.
type lagging struct {
	byHand
	behind bool
}

func (l *lagging) Barrier(ctx context.Context, _ replica.GroupID) error {
	if l.behind {
		<-ctx.Done()
	}
	return ctx.Err()
}

func TestASampleIsNoFresherThanItsTargets(t *testing.T) {
	t.Parallel()
	l := new(lagging)
	h := host.New(host.Surroundings{Scheduler: sched.Machine{}, Clock: l, Log: slog.New(slog.DiscardHandler), ShardClock: func(grid.Shard) host.Clock { return l }})
	h.Attach(l)
	l.backend = &Backend{Host: h}
	l.apply(&control.Found{TimeZone: "UTC"})
	go h.Run(t.Context())
	if err := h.AwaitReady(t.Context()); err != nil {
		t.Fatal(err)
	}
	var last liveParts
	sample := func(after protocol.Millis, behind bool) (*schema.LiveSample, error) {
		l.behind = behind
		return l.backend.sampleLive(t.Context(), l.Now().Add(after), &last)
	}
	if _, err := sample(0, true); schema.CodeOf(err) != schema.Unavailable {
		t.Errorf("before it had ever caught up: %v", err)
	}
	if got, err := sample(0, false); err != nil || got.Fleet.Quality != schema.LiveGood {
		t.Errorf("once it had: %+v, %v", got, err)
	}
	if got, err := sample(protocol.OneMinute, true); err != nil || got.Fleet.Quality != schema.LiveStale || !got.Fleet.AsOf.Equal(l.Now().Time()) {
		t.Errorf("a minute behind: %+v, %v", got, err)
	}
}

func TestANewReaderIsNotGivenASampleFromBeforeAPause(t *testing.T) {
	t.Parallel()
	l := new(lagging)
	b := &Backend{Host: host.New(host.Surroundings{Scheduler: sched.Machine{}, Clock: l, Log: slog.New(slog.DiscardHandler)})}
	gone, leave := context.WithCancel(t.Context())
	leave()
	b.live.Add(&schema.LiveSample{At: l.Now().Add(-protocol.OneMinute).Time()})
	if sample, err := b.NextLive(gone, time.Time{}); err == nil {
		t.Errorf("it got %+v", sample)
	}
	b.live.Add(&schema.LiveSample{At: l.Now().Time()})
	if _, err := b.NextLive(gone, time.Time{}); err != nil {
		t.Error(err)
	}
}
