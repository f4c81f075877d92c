package host

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"northmere.example/rebound/internal/cluster/replica"
	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// Meter readings and history go to their owners, past the control group, so no stamp guards them. Instead each carries its
// request's age, and is left out if the owner has taken readings of the same time from a request that was sent later.
// sharedreadings.go carries that from one owner to the next.

const (
	// feedsRemembered outlasts the slowest upload, and requestsToldApart bounds what is kept of one series.
	feedsRemembered   = 15 * time.Minute
	requestsToldApart = 32
)

// sending identifies the request that some readings came in.
type sending struct {
	RequestID string        `wire:"1"`
	Age       time.Duration `wire:"2"`
}

// source is one series of a transformer's readings, whether they are fed or imported.
type source struct {
	transformer string
	kind        seriesKind
	device      string
}

type seriesKind int

const (
	meterLoad seriesKind = iota
	devicePower
	deviceIndoor
	houseLoad
)

// origin is a request, which was sent at a time on this server's timer.
type origin struct {
	sent      time.Duration
	requestID string
	imported  bool // it is a history, not a feed
}

func (o origin) overtakes(other origin) bool {
	return o.sent > other.sent && (other.requestID == "" || o.requestID != other.requestID)
}

type period struct{ from, until protocol.Instant }

// overlaps allows for stamps that are a little off, so that neighbours do not.
func (p period) overlaps(other period) bool {
	return 2*min(p.until, other.until).Sub(max(p.from, other.from)) > min(p.until.Sub(p.from), other.until.Sub(other.from))
}

// takenReadings is what the owners of one shard have lately been given, as far as this node knows.
type takenReadings struct {
	mu      sync.Mutex
	shelves map[shelf][]alikeSeries
	swept   time.Duration
	// opened has the series that the request in hand has taken off their shelves, in order.
	opened map[source][]takenSeries
	order  []source
	// touched has the series that the request in hand has given.
	touched []source
	// recalled is the last epoch for which the servers have been asked.
	recalled atomic.Uint64
}

// sift takes the late readings out of a request, and says which they were, and what it has taken.
func (t *takenReadings) sift(request *owner.Request, sent sending, now time.Duration) (late []schema.Unused, taken []takenNote) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.sweep(now)
	by, places := origin{now - sent.Age, sent.RequestID, len(request.History) > 0}, map[string]int{}
	leaveOut := func(transformer string, readings int) {
		if _, listed := places[transformer]; !listed {
			places[transformer] = len(late)
			late = append(late, schema.Unused{ID: transformer, Reason: "overtaken", Message: "A request that was sent later has given readings for the same time, and those stand."})
		}
		late[places[transformer]].Readings += readings
	}
	request.Readings = slices.DeleteFunc(slices.Clone(request.Readings), func(r grid.MeterReading) bool {
		taken := t.take(source{r.Transformer, meterLoad, ""}, period{r.End.Add(-r.Interval), r.End}, by)
		if !taken {
			leaveOut(r.Transformer, 1)
		}
		return !taken
	})
	var histories []grid.History
	for _, given := range request.History {
		h, lost := t.siftHistory(given, by)
		if lost > 0 {
			leaveOut(h.Transformer, lost)
		}
		if lost == 0 || !isBlank(h) {
			histories = append(histories, h)
		}
	}
	request.History = histories
	request.Houses = slices.Clone(request.Houses)
	for i := range request.Houses {
		// Other meters' readings of the same time are no reason to leave these out.
		street, always := &request.Houses[i], period{0, protocol.Instant(protocol.Hour)}
		street.Overtaken = !t.take(source{street.Transformer, houseLoad, ""}, always, by)
	}
	for _, of := range t.touched {
		if i := slices.IndexFunc(t.opened[of], func(s takenSeries) bool { return s.origin == by }); i >= 0 {
			taken = append(taken, t.opened[of][i].asNote(of, now))
		}
	}
	t.shelve()
	return late, taken
}

// Feed is Ask for readings or history, which must not replace those of a later request.
func (h *Host) Feed(ctx context.Context, id grid.Shard, requestID string, request owner.Request) (reply *owner.Reply, err error) {
	arrived, known := ctx.Value(arrivalKey{}).(arrival)
	if !known || request.DryRun {
		return h.Ask(ctx, id, request)
	}
	if requestID == "" { // or its own first attempt could overtake it
		requestID = fmt.Sprint(h.Node.ID(), h.control.index.Load(), int64(h.Elapsed()), h.control.unnamed.Add(1))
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
	h, arrived := g.host, g.host.Elapsed()
	g.recallTaken(ctx, arrived-sent.Age)
	late, taken := g.taken.sift(&request, sent, arrived)
	if len(request.Readings)+len(request.History)+len(request.Houses) == 0 {
		return &owner.Reply{Unused: late}, nil
	}
	reply, err := g.request(ctx, request)
	if err == nil {
		reply.Unused = append(reply.Unused, late...)
		h.tellServers(&call{Shard: g.id, Taken: &takenNotes{Notes: taken, Age: h.Elapsed() - arrived}})
	}
	return reply, err
}
