package coordinator

import (
	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/protocol"
)

const (
	watchEvery = 30 * protocol.Second
	// soonest is how far off a minute must be for the shards to expect anything else of it than they promised.
	soonest protocol.Minute = 3
)

// watch is the coordinator's part in holding events to their promises.
type watch struct {
	askedAt protocol.Instant
	changes map[protocol.EventID]makeUpChange
	// shortSince is when each cut that is measured far short of its promise began to be.
	shortSince map[protocol.EventID]protocol.Instant
	// corrections are passed to the shards, for steering and the live feed.
	corrections map[protocol.EventID]correction
	leans       map[protocol.EventID]leaning
}

// askBalances asks how each admitted event stands, if that is due, and acts once all its shards have answered.
func (k *Coordinator) askBalances() {
	now := k.now
	if since := now.Sub(k.watch.askedAt); max(since, -since) < watchEvery {
		return
	}
	k.askEmigrants()
	last := k.watch
	k.watch = watch{askedAt: now, changes: map[protocol.EventID]makeUpChange{}, shortSince: map[protocol.EventID]protocol.Instant{}, leans: map[protocol.EventID]leaning{}}
	k.watch.corrections = map[protocol.EventID]correction{}
	for _, e := range k.state.Committed(now.Minute()) {
		k.watch.changes[e.Order.Event], k.watch.shortSince[e.Order.Event] = last.changes[e.Order.Event], last.shortSince[e.Order.Event]
		leaned, corrected := last.leans[e.Order.Event], last.corrections[e.Order.Event]
		k.watch.leans[e.Order.Event], k.watch.corrections[e.Order.Event] = leaned, corrected
		// Until the shards have a change, they speak of another cut than the control group does.
		delivered := k.state.EventDelivered(e.Order.Event)
		sum, waiting := &owner.Balance{Unsure: !delivered}, len(e.Audience)
		for _, to := range e.Audience {
			k.send(to, owner.Request{Query: &owner.Query{Balance: e.Order.Event, Lean: float32(leaned.lean()), Blend: corrected.by, Doubt: corrected.doubt}}, func(reply *owner.Reply) {
				if reply.View != nil && reply.View.Balance != nil {
					sum.Add(reply.View.Balance)
				} else {
					sum.Unsure = true
				}
				if waiting--; waiting == 0 && k.watch.askedAt == now {
					corrected = corrected.next(sum, e.Round.Homes)
					k.watch.corrections[e.Order.Event] = corrected
					if len(e.Order.Eased) > 0 {
						sum.Promised = min(sum.Promised, e.Promised.At(now.Minute()), e.Promised.At(max(now.Minute()-owner.BalanceMinutes, e.Order.Start)))
					}
					k.watch.leans[e.Order.Event] = leaned.next(e, sum, corrected.doubt, now)
					k.makeUp(e, sum)
					if k.ease(e, sum) {
						return // what the shards expect is about to change
					}
					if k.reassess(e, sum); delivered {
						k.join(e, sum)
					}
				}
			})
		}
	}
}

// join has an event list what sections have promised since it was answered. Its nearest minutes
// are left out, since sections that answered in time may have begun their promises a minute apart.
func (k *Coordinator) join(e *control.Task, balance *owner.Balance) {
	drag, _ := balance.Drag.Peak()
	committed := balance.Committed.Over(balance.Copied).Over(commitment.Flat(e.Order.Cut(), drag)).Within(commitment.Span{From: k.now.Minute() + soonest, Until: e.Order.End})
	if len(e.Untold(committed)) > 0 {
		k.propose(&control.Join{Event: e.Order.Event, Revision: e.Order.Revision, Committed: committed})
	}
}
