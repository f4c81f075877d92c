package control

import (
	"northmere.example/rebound/protocol"
)

// The alarms that wait for the webhook are replicated, so a new leader goes on where the last one stopped.

const (
	// maxNotices bounds the queue. Further alarms join it as it drains, if they last.
	maxNotices = 10_000
	// refusalWait is how long an alarm that the receiver would not take stays out of the queue.
	refusalWait protocol.Minute = 10
)

// Notice is an alarm as the webhook gets it.
type Notice struct {
	// Number rises along the queue.
	Number uint64 `wire:"1"`
	Alarm  string `wire:"2"`
	JSON   []byte `wire:"3"`
}

type webhook struct {
	queue []Notice `wire:"1"`
	last  uint64   `wire:"2"`
	// failure is why the head of the queue could not be posted, or empty.
	failure string `wire:"3"`
}

// due reports whether an alarm should join the queue. One that is not tracked yet is nil.
func (a *alarm) due(now protocol.Instant) bool {
	return a == nil || !a.queued && a.acknowledgedAt == 0 && (now.Minute() >= a.refusedAt.Minute()+refusalWait || now < a.refusedAt)
}

func (s *State) enqueue(notices []Notice, now protocol.Instant) {
	for _, notice := range notices {
		if a := s.alarms.get(notice.Alarm); a != nil && a.due(now) && s.settings.AlarmWebhook != "" && len(s.webhook.queue) < maxNotices {
			s.webhook.last++
			a.queued, notice.Number = true, s.webhook.last
			s.webhook.queue = append(s.webhook.queue, notice)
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

// Posted says how a post to the webhook went.
type Posted struct {
	// Through is the number of the last notice that leaves the queue, or zero.
	Through uint64 `wire:"1"`
	// Refused means that the receiver would not take that one, though it takes others.
	Refused bool   `wire:"2"`
	Failure string `wire:"3"`
}

func (p *Posted) apply(s *State, c *Command) (Outcome, error) {
	w := &s.webhook
	for ; len(w.queue) > 0 && w.queue[0].Number <= p.Through; w.queue = w.queue[1:] {
		if a := s.alarms.get(w.queue[0].Alarm); a != nil && p.Refused {
			a.queued, a.refusedAt = false, c.At
		} else if a != nil {
			a.refusedAt = 0
		}
	}
	if w.failure = p.Failure; len(w.queue) == 0 {
		w.queue, w.failure = nil, ""
	}
	return Outcome{}, nil
}
