package control

import (
	"cmp"
	"slices"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// Residents' notices have no queue. The state keeps which homes have been told of each event, and the leader
// posts the difference from what is true now. So a receiver that was down hears no stale news, and a failover loses none.

// notices is the webhook, and what it has been told.
type notices struct {
	hook SetNoticeWebhook `wire:"1"`
	// formerSecret signs too, until formerUntil.
	formerSecret string           `wire:"2"`
	formerUntil  protocol.Instant `wire:"3"`
	events       []*Briefing      `wire:"4"`
	failure      string           `wire:"6"`
}

// RowSet has a bit for each position in one of the directory's tables.
type RowSet []byte

// Has reports whether a position is in the set.
func (s RowSet) Has(at int32) bool { return int(at/8) < len(s) && s[at/8]&(1<<(at%8)) != 0 }

// Set puts a position in the set, or takes it out.
func (s *RowSet) Set(at int32, in bool) {
	*s = append(*s, make([]byte, max(0, int(at)/8+1-len(*s)))...)
	if (*s)[at/8] &^= 1 << (at % 8); in {
		(*s)[at/8] |= 1 << (at % 8)
	}
}

// SetNoticeWebhook names the receiver, or with no URL turns it off.
//
//wire:kind 1065 needs5
type SetNoticeWebhook struct {
	URL    string `wire:"1"`
	Secret string `wire:"2"`
}

func (*SetNoticeWebhook) subject() subject { return subject{kind: "the residents' webhook"} }

func (w *SetNoticeWebhook) apply(s *State, c *Command) (Outcome, error) {
	n, detail := &s.notices, "set the residents' webhook"
	switch {
	case w.URL == "":
		*n, detail = notices{events: s.briefingsForNextReceiver()}, "turned the residents' webhook off"
	case w.Secret == "" && n.hook.Secret == "":
		return Outcome{}, schema.Errorf(schema.Invalid, "a new webhook needs a secret")
	case w.Secret != "" && w.Secret != n.hook.Secret:
		n.formerSecret, n.formerUntil, detail = n.hook.Secret, c.At.Add(day), detail+", with a new secret"
		fallthrough
	default:
		if n.hook.URL == "" && s.Level.Has(wire.Format6) { // what ended long ago is no news
			n.events = slices.DeleteFunc(n.events, func(b *Briefing) bool { return max(b.End, b.latest)+ledger.Reach < s.Passed().Minute() })
		}
		n.hook, n.failure = SetNoticeWebhook{w.URL, cmp.Or(w.Secret, n.hook.Secret)}, ""
	}
	s.note(c, action{verb: schema.VerbAdmin, detail: detail})
	return Outcome{}, nil
}

// briefingsForNextReceiver puts in doubt all that has been told, since the next receiver may be the same or another.
func (s *State) briefingsForNextReceiver() []*Briefing {
	if !s.Level.Has(wire.Format6) {
		return nil
	}
	for _, b := range s.notices.events {
		b.Unsure = b.audience()
	}
	return s.notices.events
}

// NoticeWebhook returns the settings, and the secrets with which to sign.
func (s *State) NoticeWebhook(now protocol.Instant) (view schema.NoticeWebhook, secrets []string) {
	n := &s.notices
	if secrets = []string{n.hook.Secret}; n.formerSecret != "" && now < n.formerUntil {
		secrets = append(secrets, n.formerSecret)
	}
	return schema.NoticeWebhook{URL: n.hook.URL, Failure: n.failure, Version: s.version(n.hook.subject())}, secrets
}

// Told records the homes in posts that the receiver has taken, and with a Failure that it has not taken others. Only the leader makes one.
//
//wire:kind 1066 needs5
type Told struct {
	Event   protocol.EventID  `wire:"1"`
	End     protocol.Minute   `wire:"2"`
	Type    schema.NoticeType `wire:"3"`
	Homes   []int32           `wire:"4,delta"`
	Failure string            `wire:"5"`
	// Untaken has homes of the last Telling whose posts surely did not arrive, and that were in no doubt before it.
	Untaken []int32 `wire:"1360,delta,since6"`
}

func (t *Told) apply(s *State, c *Command) (Outcome, error) {
	n := &s.notices
	if n.hook.URL == "" {
		return Outcome{}, nil
	}
	if n.failure = t.Failure; len(t.Homes)+len(t.Untaken) == 0 {
		return Outcome{}, nil
	}
	b := s.Briefing(t.Event, t.End)
	raised := s.Level.Has(wire.Format6)
	overtaken := b.fate != s.briefing(t.Event).fate
	for _, home := range t.Homes {
		if b.Stale.Set(home, overtaken); !raised || t.Type != schema.NoticeChanged {
			b.Told.Set(home, t.Type != schema.NoticeFree)
			b.settle(home)
		}
		if raised && t.Type == schema.NoticeFree {
			b.wasFreed.Set(home, true)
		}
	}
	for _, home := range t.Untaken {
		b.settle(home)
	}
	if !raised {
		b.round, b.lastType = b.roundOf(t.Type), t.Type
	}
	s.keepBriefing(b, c.At.Minute())
	return Outcome{}, nil
}

// Telling records posts that are about to be made, since their answers may never come. Only the leader makes one.
//
//wire:kind 1360 needs6
type Telling struct {
	Event protocol.EventID  `wire:"1"`
	End   protocol.Minute   `wire:"2"`
	Type  schema.NoticeType `wire:"3"`
	Homes []int32           `wire:"4,delta"`
}

func (t *Telling) apply(s *State, c *Command) (Outcome, error) {
	if s.notices.hook.URL == "" {
		return Outcome{}, nil
	}
	b := s.Briefing(t.Event, t.End)
	if b.lastType != "" || t.Type == schema.NoticeBooked && slices.ContainsFunc(t.Homes, b.freed.Has) {
		b.round, b.lastType = b.round+1, ""
	}
	for i := 0; i < len(t.Homes) && t.Type != schema.NoticeChanged; i++ {
		b.Unsure.Set(t.Homes[i], true)
		b.freed.Set(t.Homes[i], t.Type == schema.NoticeFree)
	}
	s.keepBriefing(b, c.At.Minute())
	return Outcome{}, nil
}

// News is an event of which residents may have to be told.
type News struct {
	schema.Event
	Shards []grid.Shard
	// Delivered means that its shards have its latest order, and that no successor is still being decided.
	Delivered bool
}

// News returns the admitted events that have yet to end, or have homes that are yet to be told that they are free, the soonest first.
func (s *State) News(now protocol.Instant) (news []News) {
	for _, e := range s.events {
		id := e.order.Event
		told := slices.ContainsFunc(s.notices.events, func(b *Briefing) bool { return b.Event == id && b.open() })
		if told || e.verdict().Stage == shard.Admitted && e.latest().end > max(now.Minute(), e.order.Start) {
			awaited := slices.ContainsFunc(e.audience(), func(by grid.Shard) bool { return s.OrderAwaited(id, by) })
			if next := s.event(e.successor); next != nil && next.decision == schema.Pending {
				awaited = true
			}
			news = append(news, News{s.describe(e, now), e.audience(), !awaited})
		}
	}
	slices.SortStableFunc(news, func(a, b News) int { return a.Call.Start.Compare(b.Call.Start) })
	return news
}

// Resident returns the home at a position, and whom to tell of it.
func (d *Directory) Resident(position int32, start protocol.Minute) schema.Resident {
	payee := d.payee(&d.homes.rows[position])
	return schema.Resident{Home: payee.Home, Account: payee.At(start)}
}

// silence follows a restore, since a drill must tell no resident anything. Homes may have heard of changes that it has lost.
func (n *notices) silence() {
	for i := range n.events {
		n.events[i].Stale = n.events[i].audience()
	}
	if n.hook.URL != "" {
		n.hook.URL, n.failure = "", "a restore turned it off; unless this is a drill, set it again"
	}
}

// SettingAlarms says if the residents' webhook or scheduled backups are failing.
func (s *State) SettingAlarms() (alarms []schema.Alarm) {
	if why := s.notices.failure; why != "" {
		alarms = append(alarms, schema.Alarm{ID: "notices_failing", Code: "notices_failing", Severity: schema.Warning, Message: "Residents' notices are not getting out: " + why + "."})
	}
	if why := s.backups.failure; why != "" {
		alarms = append(alarms, schema.Alarm{ID: "backup_failing", Code: "backup_failing", Severity: schema.Warning, Message: "Scheduled backups are failing: " + why + "."})
	}
	return alarms
}
