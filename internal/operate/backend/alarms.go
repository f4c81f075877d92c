package backend

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"time"

	"northmere.example/rebound/internal/cluster/host"
	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

const (
	alarmCheck = 30 * protocol.Second
	// shortestAlarmCheck keeps a sped-up clock from spending the servers on surveys.
	shortestAlarmCheck = 3 * time.Second
	webhookTimeout     = 10 * time.Second
	alarmsPerPost      = 500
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
	alarms = b.serverAlarms()
	b.Host.PeekControl(func(s *control.State) { alarms = append(alarms, s.ShortfallAlarms(b.Host.Clock.Now().Minute())...) })
	alarms = append(alarms, b.deliveryAlarms(ctx, reach.Shards)...)
	if missing > 0 {
		alarms = append(alarms, schema.Alarm{ID: "shards_silent", Code: "shards_silent", Severity: schema.Critical,
			Message: fmt.Sprintf("%d shards did not answer, so their alarms are not shown.", missing)})
	}
	for _, r := range replies {
		alarms = append(alarms, r.View.Alarms...)
	}
	slices.SortFunc(alarms, func(a, b schema.Alarm) int {
		return cmp.Or(cmp.Compare(a.Severity, b.Severity), cmp.Compare(a.Feeder, b.Feeder), cmp.Compare(a.ID, b.ID))
	})
	alarms = slices.CompactFunc(alarms, func(a, b schema.Alarm) bool { return a.ID == b.ID }) // shards share feeders and weather zones
	b.Host.PeekControl(func(s *control.State) { news = s.Annotate(alarms, b.Host.Clock.Now()) })
	if missing > 0 {
		news.Ended = nil
	}
	return alarms, news, nil
}

// AcknowledgeAlarms implements api.Operations. It passes over alarms that have ended.
func (b *Backend) AcknowledgeAlarms(ctx context.Context, by string, ids []string) error {
	alarms, err := b.Alarms(ctx)
	if err != nil {
		return err
	}
	var present []string
	ids = slices.Sorted(slices.Values(ids))
	for _, alarm := range alarms {
		if _, named := slices.BinarySearch(ids, alarm.ID); named {
			present = append(present, alarm.ID)
		}
	}
	return b.change(ctx, by, &control.AcknowledgeAlarms{IDs: present})
}

// WatchAlarms runs until ctx ends. While this server leads the control group it
// records which alarms have begun and ended, and posts new ones to the webhook.
// A new leader does not know what the last one posted, so an alarm may be posted twice.
func (b *Backend) WatchAlarms(ctx context.Context) {
	var posted map[string]bool
	ticker := time.NewTicker(max(b.Config.Cluster.Clock.Real(alarmCheck), shortestAlarmCheck))
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
		var err error
		if !b.Host.Ready() || b.Host.Node.Leader(host.ControlGroup) != b.Host.Node.ID() {
			posted = nil
		} else if posted, err = b.passOnAlarms(ctx, posted); err != nil && ctx.Err() == nil {
			b.Log.Warn("could not pass on the alarms; will try again", "error", err)
		}
	}
}

func (b *Backend) passOnAlarms(ctx context.Context, posted map[string]bool) (map[string]bool, error) {
	alarms, news, err := b.alarms(ctx)
	if err == nil && len(news.Raised)+len(news.Ended) > 0 {
		err = b.change(ctx, "", &news)
	}
	var webhook string
	b.Host.PeekControl(func(s *control.State) { webhook = s.Settings().AlarmWebhook })
	if err != nil || webhook == "" {
		return posted, err
	}
	return postNew(ctx, webhook, alarms, posted)
}

// postNew posts the alarms that are neither acknowledged nor posted already, and returns which of the present ones have been posted.
func postNew(ctx context.Context, webhook string, alarms []schema.Alarm, before map[string]bool) (map[string]bool, error) {
	posted := map[string]bool{}
	var fresh []schema.Alarm
	for _, alarm := range alarms {
		if before[alarm.ID] {
			posted[alarm.ID] = true
		} else if alarm.AcknowledgedBy == "" {
			fresh = append(fresh, alarm)
		}
	}
	for batch := range slices.Chunk(fresh, alarmsPerPost) {
		if err := post(ctx, webhook, batch); err != nil {
			return posted, err
		}
		for _, alarm := range batch {
			posted[alarm.ID] = true
		}
	}
	return posted, nil
}

// webhookClient posts only to the URL that an admin set, and follows no redirect from it.
var webhookClient = &http.Client{
	Timeout:       webhookTimeout,
	CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
}

func post(ctx context.Context, webhook string, alarms []schema.Alarm) error {
	body, err := json.Marshal(map[string][]schema.Alarm{"alarms": alarms})
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, webhook, bytes.NewReader(body))
	if err != nil {
		return errors.New("the webhook's URL is malformed")
	}
	request.Header.Set("Content-Type", "application/json")
	response, err := webhookClient.Do(request)
	if failure, ok := errors.AsType[*url.Error](err); ok {
		return fmt.Errorf("posting to the webhook: %w", failure.Err) // without the URL, which may hold a secret
	} else if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode >= http.StatusMultipleChoices {
		return fmt.Errorf("the webhook answered %s", response.Status)
	}
	return nil
}
