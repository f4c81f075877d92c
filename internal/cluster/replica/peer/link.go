package peer

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strconv"
	"sync"
	"time"

	"northmere.example/rebound/internal/cluster/replica/core"
	"northmere.example/rebound/internal/cluster/replica/frame"
)

const (
	bufferBytes = 64 << 10
	// keptBytes is the largest buffer that a lane keeps between envelopes.
	keptBytes   = 4 << 20
	redialDelay = 100 * time.Millisecond
	// linkIdle is how long a link outlives its last use.
	linkIdle = time.Minute
)

// link is the traffic to one address.
type link struct {
	transport *Transport
	address   string
	lanes     [core.Lanes]*lane
	ctx       context.Context
	used      time.Time // guarded by transport.mu

	mu sync.Mutex
	// current ends whenever a probe goes unanswered. Streams and calls end with
	// it, because TCP would wait minutes for a machine that has lost power.
	current    context.Context
	endCurrent context.CancelFunc
	// streams ends with current, and also when congestion does. Calls go on then: a snapshot makes its own queue.
	streams    context.Context
	endStreams context.CancelFunc
	congestion congestion
	// outflows has the stream that each lane is sending, or nil.
	outflows [core.Lanes]*outflow
}

func (t *Transport) link(address string) *link {
	t.mu.Lock()
	defer t.mu.Unlock()
	l := t.links[address]
	if l == nil {
		l = t.newLink(address)
		t.links[address] = l
	}
	l.used = time.Now()
	return l
}

func (t *Transport) newLink(address string) *link {
	ctx, cancel := context.WithCancel(t.ctx)
	l := &link{transport: t, address: address, ctx: ctx}
	l.beginSession()
	for lane := range l.lanes {
		l.lanes[lane] = newLane()
	}
	if ctx.Err() != nil {
		cancel()
		return l
	}
	for lane := range l.lanes {
		t.running.Go(func() { l.keepStreaming(lane) })
	}
	t.running.Go(func() {
		defer cancel()
		for ctx.Err() == nil && !t.retire(l) {
			l.probe()
		}
	})
	return l
}

// retire forgets a link if it is idle.
func (t *Transport) retire(l *link) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if time.Since(l.used) < linkIdle {
		return false
	}
	delete(t.links, l.address)
	return true
}

func (l *link) beginSession() {
	l.current, l.endCurrent = context.WithCancel(l.ctx)
	l.beginStreams()
}

func (l *link) beginStreams() { l.streams, l.endStreams = context.WithCancel(l.current) }

func (l *link) session() context.Context {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.current
}

func (l *link) endSession() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.endCurrent()
	l.beginSession()
	// Idle connections to this address are as dead as the busy ones.
	l.transport.client.CloseIdleConnections()
	l.transport.calls.CloseIdleConnections()
}

// Send queues an envelope without blocking. It drops it if the lane is full or down.
func (t *Transport) Send(out core.Outbound) { t.link(out.Address).lanes[out.Lane].put(out.Envelope) }

func (l *link) keepStreaming(lane int) {
	waiting := l.lanes[lane]
	for {
		select {
		case first := <-waiting.queue:
			l.stream(lane, waiting.taken(first))
		case <-l.ctx.Done():
			return
		}
		waiting.empty()
		sleep(l.ctx, redialDelay)
	}
}

// stream sends a lane as the body of one request, until that breaks.
func (l *link) stream(lane int, first *core.Envelope) {
	l.mu.Lock()
	ctx, cancel := context.WithCancel(l.streams)
	flow := &outflow{id: rand.Uint64(), end: cancel}
	l.outflows[lane] = flow
	l.mu.Unlock()
	defer cancel()
	body := &laneBody{ctx: ctx, lane: l.lanes[lane], next: first}
	body.frames.WriteString(greeting)
	counted := &countingReader{body, func(n int) { flow.sent.Add(uint64(n)) }}
	_, err := l.transport.post(ctx, l.transport.client, l.address, fmt.Sprintf("/lane/%d?stream=%d", lane, flow.id), counted)
	l.mu.Lock()
	l.outflows[lane] = nil
	l.mu.Unlock()
	l.transport.config.Log.Debug("stream to a peer ended", "address", l.address, "lane", lane, "error", err)
}

// laneBody reads as the frames of a lane's envelopes. The connection's own
// goroutine takes them from the queue, since each hand-over would wake a thread.
type laneBody struct {
	ctx    context.Context
	lane   *lane
	next   *core.Envelope // taken from the queue, or nil
	frames bytes.Buffer
}

func (b *laneBody) Read(p []byte) (int, error) {
	if b.frames.Len() == 0 && b.frames.Cap() > keptBytes {
		b.frames = bytes.Buffer{}
	}
	for b.frames.Len() == 0 || b.frames.Len() < len(p) && (b.next != nil || len(b.lane.queue) > 0) {
		if b.next == nil {
			select {
			case e := <-b.lane.queue:
				b.next = b.lane.taken(e)
			case <-b.ctx.Done():
				return 0, b.ctx.Err()
			}
		}
		if err := frame.Write(&b.frames, b.next); err != nil {
			return 0, err
		}
		b.next = nil
	}
	return b.frames.Read(p)
}

func (t *Transport) serveLane(_ http.ResponseWriter, r *http.Request) {
	id, _ := strconv.ParseUint(r.URL.Query().Get("stream"), 10, 64) // one of another format has none, and is refused below
	counted, done := t.arrivals.count(id, r.Body)
	defer done()
	body := bufio.NewReaderSize(counted, bufferBytes)
	var sender core.Sender
	for open := t.greeted(body, r.RemoteAddr); open; {
		envelope := new(core.Envelope)
		if open = frame.Read(body, envelope) == nil; open {
			if envelope.Via == 0 { // or it may be another server's, passed on
				sender = envelope.From
			}
			t.config.Receive(envelope)
		}
	}
	if r.PathValue("lane") == "0" {
		t.config.Disconnected(sender)
	}
	panic(http.ErrAbortHandler) // a stream has no reply, and its connection no further use
}

func sleep(ctx context.Context, d time.Duration) {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
}
