package host

import (
	"context"
	"slices"
	"sync"
	"time"

	"northmere.example/rebound/internal/cluster/replica"
	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// Meter readings and history go to their owners, past the control group, so no stamp guards them. Instead each carries its
// request's age, and is left out if the owner has taken readings of the same time from a request that was sent later.

const (
	// feedsRemembered outlasts the slowest upload, and spansRemembered bounds what is kept of one meter.
	feedsRemembered = 15 * time.Minute
	spansRemembered = 32
)

// sending identifies the request that some readings came in.
type sending struct {
	RequestID string        `wire:"1"`
	Age       time.Duration `wire:"2"`
}

// source is one kind of readings of a transformer.
type source struct {
	transformer string
	kind        readingKind
}

type readingKind int

const (
	liveReadings readingKind = iota
	meterHistory
	deviceHistory
)

// takenSpan is a run of readings from one request, which was sent at a time on this server's timer.
type takenSpan struct {
	from, until protocol.Instant
	sent        time.Duration
	requestID   string
}

// overlaps allows for stamps that are a little off, so that neighbours do not.
func (s takenSpan) overlaps(other takenSpan) bool {
	return 2*min(s.until, other.until).Sub(max(s.from, other.from)) > min(s.until.Sub(s.from), other.until.Sub(other.from))
}

// takenReadings is what this server's owners of one shard have lately been given.
type takenReadings struct {
	mu    sync.Mutex
	spans map[source][]takenSpan
}

// sift takes the late readings out of a request, and says which they were.
func (t *takenReadings) sift(request *owner.Request, sent sending, now time.Duration) (late []schema.Unused) {
	t.mu.Lock()
	defer t.mu.Unlock()
	places := map[string]int{}
	isLate := func(of source, from, until protocol.Instant, readings int) bool {
		if t.take(of, takenSpan{from, until, now - sent.Age, sent.RequestID}, now) {
			return false
		}
		if _, listed := places[of.transformer]; !listed {
			places[of.transformer] = len(late)
			late = append(late, schema.Unused{ID: of.transformer, Reason: "overtaken", Message: "A request that was sent later has given readings for the same time, and those stand."})
		}
		late[places[of.transformer]].Readings += readings
		return true
	}
	request.Readings = slices.DeleteFunc(slices.Clone(request.Readings), func(r grid.MeterReading) bool {
		return isLate(source{r.Transformer, liveReadings}, r.End.Add(-r.Interval), r.End, 1)
	})
	request.History = slices.DeleteFunc(slices.Clone(request.History), func(h grid.History) bool {
		intervals, readings := len(h.Load), 0
		for _, d := range h.Devices {
			intervals = max(intervals, len(d.Power), len(d.Indoor))
		}
		for _, load := range h.Load {
			if load != grid.Missing {
				readings++
			}
		}
		from, until := h.Start.Start(), (h.Start + h.Interval*protocol.Minute(intervals)).Start()
		return readings > 0 && isLate(source{h.Transformer, meterHistory}, from, until, readings) ||
			len(h.Devices) > 0 && isLate(source{h.Transformer, deviceHistory}, from, until, readings)
	})
	return late
}

// take notes a span, unless a later request has given some of it.
func (t *takenReadings) take(of source, span takenSpan, now time.Duration) bool {
	spans := t.spans[of]
	if slices.ContainsFunc(spans, func(other takenSpan) bool {
		return other.sent > span.sent && span.overlaps(other) && (span.requestID == "" || other.requestID != span.requestID)
	}) {
		return false
	}
	if last := len(spans) - 1; last >= 0 && spans[last].sent == span.sent && spans[last].from <= span.until && span.from <= spans[last].until {
		spans[last].from, spans[last].until = min(spans[last].from, span.from), max(spans[last].until, span.until)
		return true
	}
	if t.spans == nil {
		t.spans = map[source][]takenSpan{}
	}
	spans = slices.DeleteFunc(spans, func(other takenSpan) bool { return now-other.sent > feedsRemembered })
	t.spans[of] = append(slices.Delete(spans, 0, max(0, len(spans)+1-spansRemembered)), span)
	return true
}

// Feed is Ask for readings or history, which must not replace those of a later request.
func (h *Host) Feed(ctx context.Context, id grid.Shard, requestID string, request owner.Request) (reply *owner.Reply, err error) {
	arrived, known := ctx.Value(arrivalKey{}).(arrival)
	if !known || request.DryRun {
		return h.Ask(ctx, id, request)
	}
	err = h.withLeader(ctx, replica.GroupID(id), func(ctx context.Context, leader replica.ServerID) error {
		if err := h.checkFresh(arrived.at); err != nil {
			return err
		}
		a, err := h.call(ctx, leader, &call{Shard: id, Request: &request, Sent: &sending{requestID, h.Elapsed() - arrived.sent}})
		reply = a.Reply
		return err
	})
	return reply, err
}

func (g *Shard) feed(ctx context.Context, request owner.Request, sent sending) (*owner.Reply, error) {
	late := g.taken.sift(&request, sent, g.host.Elapsed())
	if len(request.Readings)+len(request.History) == 0 {
		return &owner.Reply{Unused: late}, nil
	}
	reply, err := g.request(ctx, request)
	if err == nil {
		reply.Unused = append(reply.Unused, late...)
	}
	return reply, err
}
