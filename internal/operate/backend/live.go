package backend

import (
	"context"
	"slices"
	"time"

	"northmere.example/rebound/internal/base/clock"
	"northmere.example/rebound/internal/cluster/host"
	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/decide/views"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/operate/livefeed"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

const (
	liveEvery = protocol.Millis(schema.LiveEvery / time.Millisecond)
	// livePatience is how long a sample waits for a shard, whose last figures then stand in.
	livePatience = 3 * time.Second
	// shortestLivePause keeps a sped-up clock from spending the servers on samples.
	shortestLivePause = time.Second
)

// NextLive implements api.Live.
func (b *Backend) NextLive(ctx context.Context, after time.Time) (*schema.LiveSample, error) {
	sample, err := b.live.Next(ctx, after)
	// After a pause, the latest sample would pass for the present.
	for err == nil && after.IsZero() && b.overdue(sample) {
		sample, err = b.live.Next(ctx, sample.At)
	}
	return sample, err
}

// overdue reports whether a sample is stale, and should have had a successor by now.
func (b *Backend) overdue(sample *schema.LiveSample) bool {
	age := b.Host.Clock.Now().Sub(protocol.InstantOf(sample.At))
	return age > livefeed.StaleAfter && b.Config.Cluster.Clock.Real(age) > 2*livePatience+shortestLivePause
}

// FeedLive takes the live feed's samples until ctx ends. Every server takes them all, so that a reader can resume on any.
func (b *Backend) FeedLive(ctx context.Context) {
	defer b.live.Fail(schema.Errorf(schema.Unavailable, "this server is stopping"))
	last := &liveParts{shards: map[grid.Shard]*views.Live{}}
	for {
		now := b.Host.Clock.Now()
		at := now - now%protocol.Instant(liveEvery)
		if sample, err := b.sampleLive(ctx, at, last); err != nil {
			b.live.Fail(err)
		} else {
			b.live.Add(sample)
		}
		if !clock.Sleep(ctx, max(b.Config.Cluster.Clock.Real(at.Add(liveEvery).Sub(b.Host.Clock.Now())), shortestLivePause)) {
			return
		}
	}
}

// liveParts is what a server last heard for the live feed.
type liveParts struct {
	shards map[grid.Shard]*views.Live
	// synced is the last sample for which its control state was known to be current. Shards may answer a server long before that is so.
	synced protocol.Instant
}

// sampleLive brings the last parts up to date, and adds them up. It fails if no shard answers.
func (b *Backend) sampleLive(ctx context.Context, at protocol.Instant, last *liveParts) (*schema.LiveSample, error) {
	ctx, cancel := b.Host.WithTimeout(ctx, livePatience)
	defer cancel()
	groups := []grid.Shard{grid.Shard(host.ControlGroup)}
	b.Host.PeekControl(func(s *control.State) { groups = append(groups, s.Directory.Shards()...) })
	parts := make([]*views.Live, len(groups)-1)
	errs := b.each(groups, func(i int, id grid.Shard) error {
		if i == 0 {
			return b.Host.Sync(ctx, host.ControlGroup)
		}
		view, err := b.query(ctx, id, owner.Query{Live: at})
		if parts[i-1] = last.shards[id]; err == nil {
			parts[i-1] = view.Live
		}
		return err
	})
	for i, id := range groups[1:] {
		last.shards[id] = parts[i]
	}
	switch {
	case errs[0] == nil:
		last.synced = at
	case last.synced == 0 || last.synced > at:
		return nil, schema.Errorf(schema.Unavailable, "this server has no live figures, since it has yet to catch up: %v", errs[0])
	}
	if len(parts) > 0 && !slices.Contains(errs[1:], nil) {
		return nil, schema.Errorf(schema.Unavailable, "this server has no live figures, since no shard answered it: %v", errs[1])
	}
	var events []livefeed.Event
	all, _ := peek(b, surely(func(s *control.State) []schema.Event { return s.Events(at) }))
	for _, e := range slices.Backward(all) {
		if e.Phase == schema.Ended && livefeed.Measured(parts, e.ID) { // its recovery may outlast what was foreseen
			b.followRecovery(&e)
		}
		if e.Phase == schema.Cutting || e.Phase == schema.Recovering {
			events = append(events, livefeed.Event{ID: e.ID, Phase: e.Phase, TargetKW: e.AdmittedAt(at.Time())})
		}
	}
	return livefeed.Sum(at, parts, events, last.synced), nil
}
