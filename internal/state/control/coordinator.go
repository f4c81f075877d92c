package control

import (
	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// These wait for machines, so they are measured on the host's timer, which a sped-up clock does not affect.
const (
	// RetryAfter is the pause after a shard was unavailable. Step need not be called more often.
	RetryAfter protocol.Millis = 25
	// lostAfter is when a request or proposal that has had no answer is repeated.
	lostAfter = 5 * protocol.Second
	// offerDeadline is how long shards have to make their offers. It outlasts several elections.
	offerDeadline = 20 * protocol.Second
	// shortDeadline applies once the start is near, so that one shard cannot make the rest late.
	shortDeadline = 5 * protocol.Second
)

const (
	startIsNear = 4 * protocol.OneMinute
	sweepEvery  = protocol.Hour
)

// Coordinator drives the shards to do what the control state says. It exists
// only on the control group's leader. All that it remembers is what is in
// flight, so a new one carries on from the state alone.
type Coordinator struct {
	state *State
	lines []line // by shard, less one
	// admitting is the reservation whose offers are being gathered, since the timer read began.
	admitting subject
	began     protocol.Millis
	// decideAt and sweepAt are the timer readings from which each may be proposed again.
	decideAt, sweepAt protocol.Millis

	balancer balancer

	lastID  uint64
	effects Effects
}

// line is the conversation with one shard. It has one subject at a time.
type line struct {
	subject subject
	// firstID is that of the first request on the subject. A reply to any repeat will do.
	firstID uint64
	dueAt   protocol.Millis
	// offered says that the shard has answered the event being admitted, with offer if that is not nil.
	offered bool
	offer   *owner.Offer
}

// subject is either a delivery or a reservation.
type subject struct {
	delivery uint64
	reserve  protocol.EventID
	round    int
}

func (e *event) reservation() subject { return subject{reserve: e.order.Event, round: e.raises} }

// Effects is what a coordinator wants done. Any of it may be lost.
type Effects struct {
	// Proposals are for the control group's log.
	Proposals []*Command
	Requests  []Request
}

// Request is for the owner of a shard. Its reply, or an Unavailable one with its ID, goes to Coordinator.Reply.
type Request struct {
	Shard grid.Shard
	*owner.Request
}

// NewCoordinator returns the coordinator of a leader whose state holds every entry of earlier terms.
func NewCoordinator(state *State) *Coordinator {
	return &Coordinator{state: state, lines: make([]line, state.Directory.shards)}
}

// Idle reports whether every event is decided and every outbox empty. Step then has only to watch any cut, for which twice a minute is enough.
func (k *Coordinator) Idle() bool {
	return k.state.pending() == nil && k.state.DeliveredThrough(k.state.Queued())
}

// Step returns what there is to do. Call it after each Apply and each Reply, and
// every RetryAfter or so unless Idle. timer is any reading that never goes back.
func (k *Coordinator) Step(now protocol.Instant, timer protocol.Millis) Effects {
	e := k.state.pending()
	if e != nil && e.reservation() != k.admitting {
		k.admitting, k.began, k.decideAt = e.reservation(), timer, timer
		for i := range k.lines {
			k.lines[i].offered, k.lines[i].offer = false, nil
		}
	}
	for i := range k.lines {
		to := grid.Shard(i + 1)
		if head := k.state.head(to); head != nil && !head.waiting {
			k.ask(to, subject{delivery: head.number}, owner.Request{Sequence: head.number, Change: head.change}, timer)
		}
	}
	if e != nil {
		k.admit(e, now, timer)
	}
	k.askBalances(now)
	if since := now.Sub(k.state.swept); max(since, -since) >= sweepEvery && timer >= k.sweepAt {
		k.sweepAt = timer + lostAfter
		k.propose(now, &Sweep{})
	}
	effects := k.effects
	k.effects = Effects{}
	return effects
}

// admit gathers offers, and proposes a decision once all are in or time is up.
func (k *Coordinator) admit(e *event, now protocol.Instant, timer protocol.Millis) {
	hopeless := k.state.freeze.Frozen || now.Minute() >= e.order.End
	answered := 0
	for _, to := range e.shards {
		switch {
		case k.lines[to-1].offered:
			answered++
		case !hopeless && k.state.head(to) == nil:
			// An empty outbox means that the shard has every earlier import, forecast and event.
			order := e.order
			k.ask(to, e.reservation(), owner.Request{Reserve: &order}, timer)
		}
	}
	deadline := offerDeadline
	if answered > 0 && e.order.Start.Start().Sub(now) < startIsNear {
		deadline = shortDeadline
	}
	if timer < k.decideAt || !hopeless && answered < len(e.shards) && timer-k.began < deadline {
		return
	}
	k.decideAt = timer + lostAfter
	k.propose(now, k.conclude(e))
}

// conclude sums the offers into a decision, or into a raise if that could do better.
func (k *Coordinator) conclude(e *event) Change {
	decide, round := &Decide{Event: e.order.Event, Round: e.raises}, e.round()
	for _, to := range e.shards {
		if offer := k.lines[to-1].offer; offer != nil {
			decide.Yield.add(YieldOf(offer))
			decide.Limits = append(decide.Limits, round.Restate(offer.Limits)...)
		} else {
			decide.Missing++
		}
	}
	// Another round would wait for a missing shard all over again.
	if next, ok := round.Next(decide.Yield); ok && decide.Missing == 0 {
		return &Raise{Event: e.order.Event, Round: e.raises, AskPerHome: next.AskPerHome}
	}
	return decide
}

// ask sends a request, unless the same one is already in flight.
func (k *Coordinator) ask(to grid.Shard, about subject, request owner.Request, timer protocol.Millis) {
	l := &k.lines[to-1]
	if l.subject == about && timer < l.dueAt {
		return
	}
	k.lastID++
	if l.subject != about {
		l.subject, l.firstID = about, k.lastID
	}
	request.ID, l.dueAt = k.lastID, timer+lostAfter
	k.effects.Requests = append(k.effects.Requests, Request{to, &request})
}

func (k *Coordinator) propose(now protocol.Instant, change Change) {
	k.effects.Proposals = append(k.effects.Proposals, &Command{At: now, Change: change})
}

// Reply takes a shard's answer to a Request from this coordinator.
func (k *Coordinator) Reply(now protocol.Instant, timer protocol.Millis, from grid.Shard, reply *owner.Reply) {
	l := &k.lines[from-1]
	switch {
	case reply.ID&balanceRequest != 0:
		k.takeBalance(now, reply)
	case reply.ID < l.firstID:
	case reply.Err != nil && reply.Err.Code == schema.Unavailable:
		l.dueAt = min(l.dueAt, timer+RetryAfter)
	case l.subject.delivery != 0:
		delivered := &Delivered{Shard: from, Number: l.subject.delivery, Handover: reply.Handover, Yield: YieldOf(reply.Offer)}
		if reply.Err != nil {
			delivered.Refusal = reply.Err.Message
		}
		l.dueAt = timer + lostAfter
		k.propose(now, delivered)
	case l.subject == k.admitting && !l.offered:
		l.offered, l.offer = true, reply.Offer
	}
}
