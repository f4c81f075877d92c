package backend

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"northmere.example/rebound/internal/base/clock"
	"northmere.example/rebound/internal/base/sched"
	"northmere.example/rebound/internal/operate/webhook"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

const (
	noticeCheck = time.Second
	noticeRetry = 5 * time.Second
	// noticeSurvey is how often an event's homes are gone through while the event itself is unchanged.
	noticeSurvey = 2 * protocol.OneMinute
	// noticeHomes keep a post near 30 KB, which common receivers take on their defaults.
	noticeHomes = 500
	postsAtOnce = 8
)

var errNewerEdition = errors.New("an event or the leader has changed")

// NoticeWebhook implements api.Settings.
func (b *Backend) NoticeWebhook(ctx context.Context) (schema.NoticeWebhook, error) {
	return read(ctx, b, surely(func(s *control.State) schema.NoticeWebhook {
		view, _ := s.NoticeWebhook(0)
		return view
	}))
}

// SetNoticeWebhook implements api.Settings.
func (b *Backend) SetNoticeWebhook(ctx context.Context, by string, hook schema.NoticeWebhook) error {
	if err := webhook.CheckSecret(hook.Secret); err != nil && hook.Secret != "" {
		return schema.Errorf(schema.Invalid, "%v", err)
	}
	return b.change(ctx, by, &control.SetNoticeWebhook{URL: hook.URL, Secret: hook.Secret})
}

// bulletin is the webhook, and the events that it may have to be told of.
type bulletin struct {
	hook    schema.NoticeWebhook
	secrets []string
	news    []control.News
	// edition changes with any of that.
	edition string
}

func bulletinOf(s *control.State, now protocol.Instant) (n bulletin) {
	if n.hook, n.secrets = s.NoticeWebhook(now); n.hook.URL != "" {
		n.news = s.News(now)
	}
	for _, e := range n.news {
		n.edition += fmt.Sprintln(n.hook.Version, e.ID, e.Revision, e.Delivered)
	}
	return n
}

// TellResidents posts notices whenever this server leads the control group, until ctx ends. Any call or change
// starts the round again, from the soonest event, so that a week's bookings never hold up tonight's.
func (b *Backend) TellResidents(ctx context.Context) {
	var finished string // the edition of the last whole round
	var surveyed protocol.Instant
	b.whileLeading(ctx, noticeCheck, "tell residents of an event", func(ctx context.Context) error {
		now := b.Host.Clock.Now()
		n, _ := peek(b, surely(func(s *control.State) bulletin { return bulletinOf(s, now) }))
		if n.hook.URL == "" || n.hook.Failure == "" && n.edition == finished && max(now.Sub(surveyed), surveyed.Sub(now)) < noticeSurvey {
			return nil
		}
		for _, e := range n.news {
			if err := b.tellOf(ctx, e, n.edition); errors.Is(err, errNewerEdition) {
				return nil
			} else if err != nil {
				clock.Sleep(ctx, noticeRetry)
				return err
			}
		}
		if finished, surveyed = n.edition, now; n.hook.Failure != "" { // what could not be posted may be news no longer
			return b.change(ctx, "", new(control.Told))
		}
		return nil
	})
}

// tellOf posts what the receiver lacks of one event.
func (b *Backend) tellOf(ctx context.Context, e control.News, edition string) error {
	if !e.Delivered {
		return nil
	}
	lastMove, err := read(ctx, b, surely((*control.State).LastMove))
	if err == nil {
		err = b.syncShards(ctx, e.Shards)
	}
	if err != nil {
		return err
	}
	var touched control.RowSet
	now := b.Host.Clock.Now().Minute()
	for _, id := range e.Shards {
		var homes []string
		b.Host.PeekShard(id, func(s *shard.State) {
			for i, part := 0, s.Event(e.ID); part != nil && i < len(s.Homes); i++ {
				if s.Touches(part, &s.Homes[i], now) {
					homes = append(homes, s.Homes[i].ID)
				}
			}
		})
		b.Host.PeekControl(func(s *control.State) {
			for _, home := range homes {
				if _, position, known := s.Directory.Payee(home); known {
					touched.Set(position, true)
				}
			}
		})
	}
	due := map[schema.NoticeType][]int32{}
	b.Host.PeekControl(func(s *control.State) {
		known := s.Briefing(e.ID, minuteOf(e.End))
		for home := range int32(8 * max(len(touched), len(known.Told))) {
			if known.Stale.Has(home) {
				due[schema.NoticeChanged] = append(due[schema.NoticeChanged], home)
			}
			switch told := known.Told.Has(home); {
			case told == touched.Has(home):
			case !told && minuteOf(e.End) > max(now, minuteOf(e.Call.Start)):
				due[schema.NoticeBooked] = append(due[schema.NoticeBooked], home)
			case told:
				// A home that is between two shards is in neither.
				if moving, last := s.Moves(s.Directory.Resident(home, 0).Home); !moving && last == lastMove {
					due[schema.NoticeFree] = append(due[schema.NoticeFree], home)
				}
			}
		}
	})
	for _, kind := range []schema.NoticeType{schema.NoticeChanged, schema.NoticeBooked, schema.NoticeFree} {
		for homes := due[kind]; len(homes) > 0; {
			taken, err := b.post(ctx, e.Event, edition, kind, homes)
			if err != nil {
				return err
			}
			homes = homes[taken:]
		}
	}
	return nil
}

// post sends notices for the first so many of some homes, and records those that were taken. It catches up first, so a leader that has been replaced sends nothing.
func (b *Backend) post(ctx context.Context, e schema.Event, edition string, kind schema.NoticeType, homes []int32) (taken int, _ error) {
	var ids []string
	var bodies []schema.Notice
	told, zone := control.Told{Event: e.ID, End: minuteOf(e.End), Type: kind}, b.zone()
	n, err := read(ctx, b, func(s *control.State) (bulletin, error) {
		now := b.Host.Clock.Now()
		n, most := bulletinOf(s, now), postsAtOnce
		if n.hook.Failure != "" {
			most = 1
		}
		homes = homes[:min(len(homes), most*noticeHomes)]
		for part := range slices.Chunk(homes, noticeHomes) {
			data := schema.NoticeData{Event: e.ID, Name: e.Call.Name, Start: e.Call.Start.In(zone), End: e.End.In(zone), Cancelled: e.Cancelled, ContinuedAs: e.ContinuedAs, Emergency: e.Shed != ""}
			for _, home := range part {
				data.Homes = append(data.Homes, s.Directory.Resident(home, minuteOf(e.Call.Start)))
			}
			ids = append(ids, s.PostID(control.Told{Event: told.Event, End: told.End, Type: kind, Homes: part}))
			bodies = append(bodies, schema.Notice{Type: kind, Timestamp: now.Time().In(zone), Data: data})
		}
		return n, nil
	})
	if err != nil || n.edition != edition || !b.leadsControl() {
		return 0, cmp.Or(err, errNewerEdition)
	}
	failures := make([]error, len(ids))
	sched.Each(b.Host, len(ids), func(i int) {
		body, _ := json.Marshal(bodies[i]) // it has nothing that cannot be written
		failures[i] = webhook.PostSigned(ctx, n.hook.URL, ids[i], body, n.secrets)
	})
	for i, part := range slices.Collect(slices.Chunk(homes, noticeHomes)) {
		if failures[i] == nil {
			told.Homes = append(told.Homes, part...)
		} else {
			told.Failure = failures[i].Error()
		}
	}
	if len(told.Homes) > 0 || n.hook.Failure == "" {
		err = b.change(ctx, "", &told)
	}
	return len(homes), errors.Join(cmp.Or(failures...), err)
}
