package backend

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"northmere.example/rebound/internal/base/clock"
	"northmere.example/rebound/internal/model/grid"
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
)

var errNewerEdition = errors.New("an event, the leader or the time has changed")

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
		n.edition += fmt.Sprintln(n.hook.Version, e.ID, e.Revision, e.ContinuedAs, e.Delivered)
	}
	return n
}

// TellResidents posts notices whenever this server leads the control group, until ctx ends. Any call or change
// starts the round again, from the soonest event, so that a week's bookings never hold up tonight's.
func (b *Backend) TellResidents(ctx context.Context) {
	var finished string // the edition of the last whole round
	var surveyed protocol.Instant
	c := courier{Backend: b}
	b.whileLeading(ctx, noticeCheck, "tell residents of an event", func(ctx context.Context) error {
		now := b.Host.Clock.Now()
		n, _ := peek(b, surely(func(s *control.State) bulletin { return bulletinOf(s, now) }))
		if b.Host.Unwitnessed() != 0 { // what is due depends on the time, and a post cannot be taken back
			return nil
		}
		if n.hook.URL == "" || n.hook.Failure == "" && n.edition == finished && max(now.Sub(surveyed), surveyed.Sub(now)) < noticeSurvey {
			return nil
		}
		c.edition, c.failure, c.failing = n.edition, nil, n.hook.Failure != ""
		for _, e := range n.news {
			if err := b.tellOf(ctx, e, &c); errors.Is(err, errNewerEdition) {
				return nil
			} else if err != nil {
				c.failure = err
				break
			}
		}
		if c.failure != nil {
			c.failedRounds++
			clock.Sleep(ctx, noticeRetry)
			return c.failure
		}
		if c.again {
			n.edition = ""
		}
		c = courier{Backend: b}
		if finished, surveyed = n.edition, now; n.hook.Failure != "" { // what could not be posted may be news no longer
			return b.change(ctx, "", new(control.Told))
		}
		return nil
	})
}

// tellOf posts what the receiver lacks of one event.
func (b *Backend) tellOf(ctx context.Context, e control.News, c *courier) error {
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
	var touched, doubted control.RowSet
	now := b.Host.Clock.Now().Minute()
	for _, id := range e.Shards {
		var in, unknown []string
		b.Host.PeekShard(id, func(s *shard.State) {
			for i, part := 0, s.Event(e.ID); part != nil && i < len(s.Homes); i++ {
				if s.Touches(part, &s.Homes[i], now) {
					in = append(in, s.Homes[i].ID)
				} else if s.MayHoldLostPlan(&s.Homes[i], now) {
					unknown = append(unknown, s.Homes[i].ID)
				}
			}
		})
		b.Host.PeekControl(func(s *control.State) {
			markHomes(s, &touched, in)
			markHomes(s, &doubted, unknown)
		})
	}
	var due map[schema.NoticeType][]int32
	b.Host.PeekControl(func(s *control.State) {
		due = s.Due(e.ID, grid.Span{From: minuteOf(e.Call.Start), Until: minuteOf(e.End)}, touched, lastMove, now)
		changedHands := s.Briefing(e.ID, minuteOf(e.End)).ChangedHands
		due[schema.NoticeFree] = slices.DeleteFunc(due[schema.NoticeFree], func(home int32) bool { return doubted.Has(home) && !changedHands(home) })
		c.again = c.again || slices.ContainsFunc(due[schema.NoticeFree], changedHands)
	})
	for _, kind := range []schema.NoticeType{schema.NoticeChanged, schema.NoticeBooked, schema.NoticeFree} {
		if err := c.deliver(ctx, e.Event, kind, due[kind]); err != nil {
			return err
		}
	}
	return nil
}

func markHomes(s *control.State, set *control.RowSet, homes []string) {
	for _, home := range homes {
		if _, position, known := s.Directory.Payee(home); known {
			set.Set(position, true)
		}
	}
}
