package backend

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"northmere.example/rebound/internal/base/clock"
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
)

var errEventChanged = errors.New("the event has changed")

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

// TellResidents posts notices whenever this server leads the control group, until ctx ends.
func (b *Backend) TellResidents(ctx context.Context) {
	var events string // as they were at the last whole round
	var surveyed protocol.Instant
	b.whileLeading(ctx, noticeCheck, "tell residents of an event", func(ctx context.Context) error {
		now, state := b.Host.Clock.Now(), ""
		var hook schema.NoticeWebhook
		var news []control.News
		b.Host.PeekControl(func(s *control.State) {
			if hook, _ = s.NoticeWebhook(now); hook.URL != "" {
				news = s.News(now)
			}
		})
		for _, e := range news {
			state += fmt.Sprintln(hook.Version, e.ID, e.Revision, e.Delivered)
		}
		if hook.URL == "" || hook.Failure == "" && state == events && max(now-surveyed, surveyed-now) < protocol.Instant(noticeSurvey) {
			return nil
		}
		for _, e := range news {
			if err := b.tellOf(ctx, e); errors.Is(err, errEventChanged) {
				return nil
			} else if err != nil {
				clock.Sleep(ctx, noticeRetry)
				return err
			}
		}
		if events, surveyed = state, now; hook.Failure != "" { // what could not be posted may be news no longer
			return b.change(ctx, "", new(control.Told))
		}
		return nil
	})
}

// tellOf posts what the receiver lacks of one event.
func (b *Backend) tellOf(ctx context.Context, e control.News) error {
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
				if moving, last := s.Moves(s.Directory.Resident(home).Home); !moving && last == lastMove {
					due[schema.NoticeFree] = append(due[schema.NoticeFree], home)
				}
			}
		}
	})
	for _, kind := range []schema.NoticeType{schema.NoticeChanged, schema.NoticeBooked, schema.NoticeFree} {
		for homes := range slices.Chunk(due[kind], noticeHomes) {
			if err := b.post(ctx, e.Event, &control.Told{Event: e.ID, End: minuteOf(e.End), Type: kind, Homes: homes}); err != nil {
				return err
			}
		}
	}
	return nil
}

// post sends one notice, and records that it was taken. It catches up first, so a leader that has been replaced sends nothing.
func (b *Backend) post(ctx context.Context, e schema.Event, told *control.Told) error {
	var hook schema.NoticeWebhook
	var secrets []string
	var id string
	zone := b.zone()
	notice, err := read(ctx, b, func(s *control.State) (schema.Notice, error) {
		now := b.Host.Clock.Now()
		hook, secrets = s.NoticeWebhook(now)
		if latest, err := s.Event(e.ID, now); err != nil || latest.Revision != e.Revision || hook.URL == "" {
			return schema.Notice{}, errEventChanged
		}
		data := schema.NoticeData{Event: e.ID, Name: e.Call.Name, Start: e.Call.Start.In(zone), End: e.End.In(zone), Cancelled: e.Cancelled, ContinuedAs: e.ContinuedAs, Emergency: e.Shed != ""}
		for _, home := range told.Homes {
			data.Homes = append(data.Homes, s.Directory.Resident(home))
		}
		id = fmt.Sprintf("msg_%s_%.8x", s.Posts(), sha256.Sum256(fmt.Append(nil, *told)))
		return schema.Notice{Type: told.Type, Timestamp: now.Time().In(zone), Data: data}, nil
	})
	if err == nil && !b.leadsControl() {
		err = errEventChanged
	}
	if err != nil {
		return err
	}
	body, _ := json.Marshal(notice) // it has nothing that cannot be written
	failure := webhook.PostSigned(ctx, hook.URL, id, body, secrets)
	if failure != nil {
		if told = (&control.Told{Failure: failure.Error()}); hook.Failure != "" || ctx.Err() != nil {
			return failure
		}
	}
	return errors.Join(failure, b.change(ctx, "", told))
}
