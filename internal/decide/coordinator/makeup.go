package coordinator

import (
	"math"

	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/protocol"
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
	event *control.Task
	// waiting counts the replies to come.
	waiting int
	sum     owner.Balance
	// uneven means that some shard has lost the make-up, or has yet to hear of it.
	uneven, begun bool
}

// balancer is the coordinator's part in make-ups.
type balancer struct {
	askedAt protocol.Instant
	// changes holds the last change of each cut's make-up.
	changes map[protocol.EventID]makeUpChange
}

// makeUpChange is when a make-up was changed, and what it was before.
type makeUpChange struct {
	at     protocol.Instant
	before protocol.Watts
}

// askBalances begins a round for each cut that is under way, if one is due.
func (k *Coordinator) askBalances() {
	b, now := &k.balancer, k.now
	if since := now.Sub(b.askedAt); max(since, -since) < balanceEvery {
		return
	}
	changes := b.changes
	*b = balancer{askedAt: now, changes: map[protocol.EventID]makeUpChange{}}
	for _, e := range k.state.Cutting(now.Minute()) {
		if adjustable(e, now) {
			b.changes[e.Order.Event] = changes[e.Order.Event]
			k.sendBalanceQuery(e, nil, &tally{event: e, waiting: len(e.Shards)})
		}
	}
}

// adjustable reports whether the event's cut has had time to show in the balance, and has time left to be changed.
func adjustable(e *control.Task, now protocol.Instant) bool {
	shown := max(e.Order.Start.Start().Add(owner.BalanceMinutes*protocol.OneMinute), e.CalledAt.Add(takingEffect))
	return e.Order.Shed == "" && shown < now && now.Add(takingEffect) < e.Order.End.Start()
}

// sendBalanceQuery asks each of an event's shards. Replies are added to t, unless that is nil.
func (k *Coordinator) sendBalanceQuery(e *control.Task, makeUp *protocol.Watts, t *tally) {
	round := k.balancer.askedAt
	for _, to := range e.Shards {
		query := &owner.Query{Balance: &owner.BalanceQuery{Event: e.Order.Event, MakeUp: makeUp}}
		k.send(to, owner.Request{Query: query}, func(reply *owner.Reply) {
			if t != nil && round == k.balancer.askedAt {
				k.takeBalance(t, reply)
			}
		})
	}
}

// takeBalance adds a reply to its round, and acts on the last. A shard that cannot say is left out.
func (k *Coordinator) takeBalance(t *tally, reply *owner.Reply) {
	if reply.View != nil && reply.View.Balance != nil {
		t.add(reply.View.Balance)
	}
	if t.waiting--; t.waiting == 0 {
		k.adjust(k.now, t)
	}
}

// adjust sends the shards the make-up that a round calls for, unless they all have it.
func (k *Coordinator) adjust(now protocol.Instant, t *tally) {
	id, present := t.event.Order.Event, t.sum.MakeUp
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
	case b.MeasuredKW < b.PromisedKW-chanceKW*math.Sqrt(float64(t.event.Round.Homes)):
		change = makeUpGain * (b.PromisedKW - b.MeasuredKW)
	case b.MeasuredKW > ampleShare*b.PromisedKW:
		change = (b.PromisedKW - b.MeasuredKW) / 2
	}
	return min(max(0, shown+protocol.WattsOf(change/float64(t.sum.RoomyHomes))), t.event.Order.AskPerHome)
}
