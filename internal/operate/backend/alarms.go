package backend

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"northmere.example/rebound/internal/base/clock"
	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/decide/views"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/operate/api"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

const (
	alarmCheck = 30 * protocol.Second
	// shortestAlarmCheck keeps a sped-up clock from spending the servers on surveys.
	shortestAlarmCheck = 3 * time.Second
)

// Alarms implements api.Operations. The critical ones come first.
func (b *Backend) Alarms(ctx context.Context) ([]schema.Alarm, error) {
	alarms, _, err := b.alarms(ctx)
	return alarms, err
}

// alarms also says which are known to have begun or ended since they were last tracked.
func (b *Backend) alarms(ctx context.Context) (alarms []schema.Alarm, news control.TrackAlarms, err error) {
	reach, err := b.reach(ctx, nil)
	if err != nil {
		return nil, news, err
	}
	replies, missing, err := b.gather(ctx, reach.Shards, owner.Request{Query: &owner.Query{Alarms: true}})
	if err != nil {
		return nil, news, err
	}
	alarms = slices.Concat(b.serverAlarms(), b.gatewayAlarms(), b.workerAlarms())
	b.Host.PeekControl(func(s *control.State) { alarms = slices.Concat(alarms, s.WebhookAlarms(), s.HeldAlarms()) })
	b.Host.PeekControl(func(s *control.State) { alarms = append(alarms, s.ShortfallAlarms(b.Host.Clock.Now().Minute())...) })
	alarms = append(alarms, b.deliveryAlarms(ctx, reach.Shards)...)
	if missing > 0 {
		alarms = append(alarms, schema.Alarm{ID: "shards_silent", Code: "shards_silent", Severity: schema.Critical,
			Message: fmt.Sprintf("%s did not answer, so some alarms may not be shown.", schema.Count(missing, "shard"))})
	}
	for _, r := range replies {
		b.Host.PeekControl(func(s *control.State) { alarms = append(append(alarms, r.View.Alarms...), s.Begun(r.View.Unsure)...) })
	}
	lasting, unanswered, err := b.lastingAlarms(ctx, reach.Shards, alarms, missing)
	if alarms = append(alarms, lasting...); err != nil {
		return nil, news, err
	}
	slices.SortFunc(alarms, func(a, b schema.Alarm) int {
		return cmp.Or(cmp.Compare(a.Severity, b.Severity), cmp.Compare(a.Feeder, b.Feeder), cmp.Compare(a.ID, b.ID))
	})
	alarms = slices.CompactFunc(alarms, func(a, b schema.Alarm) bool { return a.ID == b.ID }) // shards share feeders and weather zones
	b.Host.PeekControl(func(s *control.State) { news = s.Annotate(alarms, b.Host.Clock.Now()) })
	if unanswered > 0 {
		news.Ended = nil
	}
	return alarms, news, nil
}

// lastingAlarms asks about the tracked alarms that are not among those present, and that a new owner may have yet to find.
// It does not wait again for shards that were missing, since no alarm ends meanwhile.
func (b *Backend) lastingAlarms(ctx context.Context, shards []grid.Shard, present []schema.Alarm, missing int) (alarms []schema.Alarm, unanswered int, err error) {
	var ids []string
	b.Host.PeekControl(func(s *control.State) { ids = s.Annotate(slices.Clone(present), 0).Ended })
	if ids = slices.DeleteFunc(ids, func(id string) bool { return !views.SlowToFind(id) }); len(ids) == 0 || missing > 0 {
		return nil, missing, nil
	}
	replies, unanswered, err := b.gather(ctx, shards, owner.Request{Query: &owner.Query{Lasting: ids}})
	for _, r := range replies {
		alarms = append(alarms, r.View.Alarms...)
	}
	return alarms, unanswered, err
}

// AcknowledgeAlarms implements api.Operations. It passes over alarms that have ended.
func (b *Backend) AcknowledgeAlarms(ctx context.Context, by string, ids []string) error {
	alarms, err := b.Alarms(ctx)
	if err != nil {
		return err
	}
	var present control.AcknowledgeAlarms
	ids = slices.Sorted(slices.Values(ids))
	for _, alarm := range alarms {
		if _, named := slices.BinarySearch(ids, alarm.ID); named {
			present.IDs, present.Grades = append(present.IDs, alarm.ID), append(present.Grades, control.GradeOf(alarm))
		}
	}
	return b.change(api.AsStep(ctx, "", slices.Compact(ids)), by, &present)
}

// WatchAlarms runs until ctx ends. While this server leads the control group it
// records which alarms have begun and ended, and queues new ones for the webhook.
func (b *Backend) WatchAlarms(ctx context.Context) {
	var posting sync.WaitGroup
	defer posting.Wait()
	posting.Go(func() { b.postAlarms(ctx) }) // apart, so that a slow receiver makes it miss no alarm
	for clock.Sleep(ctx, max(b.Config.Cluster.Clock.Real(alarmCheck), shortestAlarmCheck)) {
		if !b.leadsControl() {
			continue
		}
		if err := b.trackAlarms(ctx); err != nil && ctx.Err() == nil {
			b.Log.Warn("could not record the alarms; will try again", "error", err)
		}
	}
}

func (b *Backend) trackAlarms(ctx context.Context) error {
	alarms, news, err := b.alarms(ctx)
	if err != nil {
		return err
	}
	var offers bool
	b.Host.PeekControl(func(s *control.State) {
		news.Notices, offers = s.Unposted(alarms, b.Host.Clock.Now()), s.OffersDue(b.Host.Clock.Now())
	})
	if len(news.Raised)+len(news.Ended)+len(news.Worse)+len(news.Notices) == 0 && !offers {
		return nil
	}
	return b.change(ctx, "", &news)
}
