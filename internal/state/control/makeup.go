package control

import (
	"math"

	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// An owner makes up for lost homes only within their section. When a whole feeder falls short, as in a wave of
// overrides or a power cut, the others must give more. So during a cut the coordinator compares the measured
// reduction with the promise, and asks an extra of each home where there is room. None of this is in a log:
// it only steers planners, and whatever they then book passes the ledger like any other plan.

const (
	balanceEvery = 30 * protocol.Second
	// takingEffect is how long new plans take to reach devices and show in the balance.
	takingEffect = (owner.BalanceMinutes + 3) * protocol.OneMinute
	// A shortfall is made up makeUpGain times over, since the homes that caused it are among those asked.
	makeUpGain = 2.5
	// Beyond ampleShare of the promise, half of the excess is given back.
	ampleShare = 1.25
	// chanceKW times the root of the number of homes is a shortfall that their thermostats make by chance.
	chanceKW = 0.5
)

// tally is one round of asking the shards for an event's balance.
type tally struct {
	event *event
	// waiting counts the replies to come.
	waiting int
	sum     owner.Balance
	// uneven means that some shard has lost the make-up, or has yet to hear of it.
	uneven, begun bool
}

// balancer is the coordinator's part in make-ups.
type balancer struct {
	askedAt protocol.Instant
	// open holds the latest round's requests, by id.
	open map[uint64]*tally
	// changes holds the last change of each cut's make-up.
	changes map[protocol.EventID]makeUpChange
}

// makeUpChange is when a make-up was changed, and what it was before.
type makeUpChange struct {
	at     protocol.Instant
	before protocol.Watts
}

// askBalances begins a round for each cut that is under way, if one is due.
func (k *Coordinator) askBalances(now protocol.Instant) {
	b := &k.balancer
	if since := now.Sub(b.askedAt); max(since, -since) < balanceEvery {
		return
	}
	changes := b.changes
	*b = balancer{askedAt: now, open: map[uint64]*tally{}, changes: map[protocol.EventID]makeUpChange{}}
	for _, e := range k.state.events {
		if e.adjustable(now) {
			b.changes[e.order.Event] = changes[e.order.Event]
			k.sendBalanceQuery(e, nil, &tally{event: e, waiting: len(e.shards)})
		}
	}
}

// adjustable reports whether the event's cut has had time to show in the balance, and has time left to be changed.
func (e *event) adjustable(now protocol.Instant) bool {
	shown := max(e.order.Start.Start().Add(owner.BalanceMinutes*protocol.OneMinute), e.revision(1).at.Add(takingEffect))
	return e.phase(now.Minute()) == schema.Cutting && e.order.Shed == "" && shown < now && now.Add(takingEffect) < e.latest().end.Start()
}

// sendBalanceQuery asks each of an event's shards. Replies are added to t, unless that is nil.
func (k *Coordinator) sendBalanceQuery(e *event, makeUp *protocol.Watts, t *tally) {
	for _, to := range e.shards {
		k.lastID++
		k.balancer.open[k.lastID] = t
		query := &owner.Query{Balance: &owner.BalanceQuery{Event: e.order.Event, MakeUp: makeUp}}
		k.effects.Requests = append(k.effects.Requests, Request{to, &owner.Request{ID: k.lastID | balanceRequest, Query: query}})
	}
}

// balanceRequest marks the id of a request for a balance, so that no late reply is taken for one on a line.
const balanceRequest = 1 << 62

// takeBalance adds a reply to its round, and acts on the last. A shard that cannot say is left out.
func (k *Coordinator) takeBalance(now protocol.Instant, reply *owner.Reply) {
	id := reply.ID &^ balanceRequest
	t := k.balancer.open[id]
	if delete(k.balancer.open, id); t == nil {
		return
	}
	if reply.View != nil && reply.View.Balance != nil {
		t.add(reply.View.Balance)
	}
	if t.waiting--; t.waiting == 0 {
		k.adjust(now, t)
	}
}

// adjust sends the shards the make-up that a round calls for, unless they all have it.
func (k *Coordinator) adjust(now protocol.Instant, t *tally) {
	id, present := t.event.order.Event, t.sum.MakeUp
	makeUp := t.wanted(present)
	if last := k.balancer.changes[id]; now.Sub(last.at) < takingEffect {
		// The balance does not show the last change yet, so only a shortfall that has grown by a quarter is news.
		if makeUp = t.wanted(last.before); makeUp < present+present/4 || last.before > present {
			makeUp = present
		}
	} else if makeUp != present {
		k.balancer.changes[id] = makeUpChange{now, present}
	}
	if makeUp != present || t.uneven {
		k.sendBalanceQuery(t.event, &makeUp, nil)
	}
}

func (t *tally) add(b *owner.Balance) {
	t.uneven, t.begun = t.uneven || t.begun && b.MakeUp != t.sum.MakeUp, true
	t.sum.PromisedKW += b.PromisedKW
	t.sum.MeasuredKW += b.MeasuredKW
	t.sum.RoomyHomes += b.RoomyHomes
	t.sum.MakeUp = max(t.sum.MakeUp, b.MakeUp)
}

// wanted returns the make-up that would restore the promise, given the one that the balance shows. It at most doubles the ask.
func (t *tally) wanted(shown protocol.Watts) protocol.Watts {
	var change float64
	switch b := &t.sum; {
	case b.RoomyHomes == 0:
		return shown
	case b.MeasuredKW < b.PromisedKW-chanceKW*math.Sqrt(float64(t.event.homes)):
		change = makeUpGain * (b.PromisedKW - b.MeasuredKW)
	case b.MeasuredKW > ampleShare*b.PromisedKW:
		change = (b.PromisedKW - b.MeasuredKW) / 2
	}
	return min(max(0, shown+protocol.WattsOf(change/float64(t.sum.RoomyHomes))), t.event.order.AskPerHome)
}
