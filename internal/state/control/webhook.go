package control

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// The alarms that wait for the webhook are replicated, so a new leader goes on where the last one stopped.

const (
	// MaxNotices bounds the queue, and the refused notices. Further alarms join it as it drains, if they last.
	MaxNotices = 10_000
	// refusalWait is how long an alarm that the receiver would not take stays out of the queue.
	refusalWait protocol.Minute = 10
	// endedOffers is how long a refused alarm is offered once it has ended. Nobody can acknowledge it then.
	endedOffers = day
	// WebhookFailing is the code of the one alarm that is never posted.
	WebhookFailing = "webhook_failing"
)

// Notice is an alarm as the webhook gets it.
type Notice struct {
	// Number rises along the queue.
	Number uint64 `wire:"1"`
	Alarm  string `wire:"2"`
	JSON   []byte `wire:"3"`
	// FirstRefused and lastRefused are zero unless the receiver has refused it, while it took others.
	FirstRefused protocol.Instant `wire:"240"`
	lastRefused  protocol.Instant `wire:"241"`
}

type webhook struct {
	queue []Notice `wire:"1"`
	last  uint64   `wire:"2"`
	// failure is why the head of the queue could not be posted, or empty.
	failure string `wire:"3"`
	// aside are the refused notices that wait for their next offer.
	aside []Notice `wire:"240"`
}

// Unposted returns the notices that are due for the present alarms, which Annotate has seen, oldest first.
func (s *State) Unposted(alarms []schema.Alarm, now protocol.Instant) []Notice {
	var due []schema.Alarm
	for _, view := range alarms {
		if s.settings.AlarmWebhook != "" && view.Code != WebhookFailing && s.alarms.get(view.ID).due(now) {
			due = append(due, view)
		}
	}
	slices.SortStableFunc(due, func(a, b schema.Alarm) int { return a.Since.Compare(b.Since) })
	notices := make([]Notice, min(len(due), MaxNotices-len(s.webhook.queue)))
	for i := range notices {
		notices[i].Alarm = due[i].ID
		notices[i].JSON, _ = json.Marshal(due[i]) // it has nothing that cannot be written
	}
	return notices
}

// due reports whether an alarm should join the queue. One that is not tracked yet is nil.
func (a *alarm) due(now protocol.Instant) bool {
	return a == nil || !a.queued && a.acknowledgedAt == 0 && waitedOut(a.refusedAt, now)
}

func waitedOut(refusedAt, now protocol.Instant) bool {
	return now.Minute() >= refusedAt.Minute()+refusalWait || now < refusedAt
}

// OffersDue reports whether a TrackAlarms would put a refused notice back in the queue.
func (s *State) OffersDue(now protocol.Instant) bool {
	return len(s.webhook.queue) < MaxNotices && slices.ContainsFunc(s.webhook.aside, func(n Notice) bool { return waitedOut(n.lastRefused, now) })
}

func (s *State) offerAgain(now protocol.Instant) {
	w := &s.webhook
	w.aside = slices.DeleteFunc(w.aside, func(n Notice) bool {
		a := s.alarms.get(n.Alarm)
		switch {
		case a != nil && a.acknowledgedAt != 0, (a == nil || a.since > n.FirstRefused) && now.Sub(n.FirstRefused) > endedOffers:
			return true
		case !waitedOut(n.lastRefused, now) || len(w.queue) >= MaxNotices:
			return false
		}
		w.last++
		n.Number = w.last
		w.queue = append(w.queue, n)
		return true
	})
}

func (s *State) enqueue(notices []Notice, now protocol.Instant) {
	for _, notice := range notices {
		if a := s.alarms.get(notice.Alarm); a != nil && a.due(now) && s.settings.AlarmWebhook != "" && len(s.webhook.queue) < MaxNotices {
			s.webhook.last++
			a.queued, notice.Number = true, s.webhook.last
			s.webhook.queue = append(s.webhook.queue, notice)
		}
	}
}

// withdrawNotices takes an acknowledged alarm out of a queue that is failing, since it may be the one that the receiver refuses.
func (s *State) withdrawNotices(alarm string) {
	if w := &s.webhook; w.failure != "" && s.Level.Has(wire.Format6) {
		if w.queue = slices.DeleteFunc(w.queue, func(n Notice) bool { return n.Alarm == alarm }); len(w.queue) == 0 {
			w.queue, w.failure = nil, ""
		}
	}
}

// resetWebhook has the next webhook start from the alarms that are present then.
func (s *State) resetWebhook() {
	s.webhook = webhook{last: s.webhook.last}
	for i := range s.alarms.rows {
		s.alarms.rows[i].queued, s.alarms.rows[i].refusedAt = false, 0
	}
}

// Notices returns up to n from the head of the queue, and why the last attempt at them failed, if it did.
func (s *State) Notices(n int) (_ []Notice, failure string) {
	return slices.Clone(s.webhook.queue[:min(n, len(s.webhook.queue))]), s.webhook.failure
}

// Posted says how a post to the webhook went.
//
//wire:kind 70
type Posted struct {
	// Through is the number of the last notice that leaves the queue, or zero.
	Through uint64 `wire:"1"`
	// Refused means that the receiver would not take that one, though it takes others.
	Refused bool   `wire:"2"`
	Failure string `wire:"3"`
	// Early is the number of a notice that was taken out of its turn, or zero.
	Early uint64 `wire:"240"`
}

func (p *Posted) apply(s *State, c *Command) (Outcome, error) {
	w := &s.webhook
	w.queue = slices.DeleteFunc(w.queue, func(n Notice) bool {
		if n.Number > p.Through && n.Number != p.Early {
			return false
		}
		if n.lastRefused = 0; p.Refused {
			n.FirstRefused, n.lastRefused = cmp.Or(n.FirstRefused, c.At), c.At
			w.aside = append(w.aside[max(0, len(w.aside)+1-MaxNotices):], n)
		}
		if a := s.alarms.get(n.Alarm); a != nil {
			a.refusedAt = n.lastRefused
		}
		return true
	})
	if w.failure = p.Failure; len(w.queue) == 0 {
		w.queue, w.failure = nil, ""
	}
	return Outcome{}, nil
}

// WebhookAlarms says whether alarms are failing to reach the webhook.
func (s *State) WebhookAlarms() []schema.Alarm {
	var message string
	refused := func(a alarm) bool { return a.refusedAt != 0 && a.acknowledgedAt == 0 }
	if s.webhook.failure != "" {
		message = fmt.Sprintf("The webhook is failing: %s. Waiting for it: %s.", s.webhook.failure, schema.Count(len(s.webhook.queue), "alarm"))
	} else if i := slices.IndexFunc(s.alarms.rows, refused); i >= 0 {
		message = fmt.Sprintf("The webhook's receiver refuses some alarms, such as %s. They are offered again every %d minutes.", s.alarms.rows[i].id, refusalWait)
	}
	if message == "" || s.settings.AlarmWebhook == "" {
		return nil
	}
	return []schema.Alarm{{ID: WebhookFailing, Code: WebhookFailing, Severity: schema.Critical, Message: message}}
}
