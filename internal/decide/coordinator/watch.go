package coordinator

import (
	"northmere.example/rebound/internal/base/wire"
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
	// courses has an entry for each event, once its shards have said how the last coordinator steered it.
	courses map[protocol.EventID]course
}

// course is how an event is being steered.
type course struct {
	// steer is passed to the shards.
	steer   owner.Steer
	leaning leaning
}

// resumed returns the course that goes on from a steer, which is nil if no owner had one.
func resumed(kept *owner.Steer) (c course) {
	if kept != nil {
		c.steer = *kept
		for i := range c.leaning.leans {
			c.leaning.leans[i] = float64(kept.Lean)
		}
	}
	return c
}

// askBalances asks how each admitted event stands, if that is due, and acts once all its shards have answered.
func (k *Coordinator) askBalances() {
	now := k.now
	if since := now.Sub(k.watch.askedAt); max(since, -since) < watchEvery {
		return
	}
	k.askEmigrants()
	// Replies must not read the state.
	level, last := k.state.Level, k.watch
	k.watch = watch{askedAt: now, changes: map[protocol.EventID]makeUpChange{}, shortSince: map[protocol.EventID]protocol.Instant{}, courses: map[protocol.EventID]course{}}
	for _, e := range k.state.Committed(now.Minute()) {
		id := e.Order.Event
		k.watch.changes[id], k.watch.shortSince[id] = last.changes[id], last.shortSince[id]
		c, known := last.courses[id]
		if known {
			k.watch.courses[id] = c
		}
		// Until the shards have a change, they speak of another cut than the control group does.
		delivered := k.state.EventDelivered(id)
		sum, waiting := &owner.Balance{Unsure: !delivered}, len(e.Audience)
		for _, to := range e.Audience {
			k.send(to, owner.Request{Query: &owner.Query{Balance: id, Steer: c.steer, Resumes: !known}}, func(reply *owner.Reply) {
				if reply.View != nil && reply.View.Balance != nil {
					sum.Add(reply.View.Balance)
				} else {
					sum.Unsure, sum.Unmeasured = true, true
				}
				if waiting--; waiting > 0 || k.watch.askedAt != now {
					return
				}
				if len(e.Order.Eased) > 0 {
					sum.Promised = min(sum.Promised, e.Promised.At(now.Minute()), e.Promised.At(max(now.Minute()-owner.BalanceMinutes, e.Order.Start)))
				}
				if !level.Has(wire.Format8) {
					sum.BaselineKW = 0 // older servers leave theirs out, and share a correction by homes
				}
				balance := k.steer(e, sum, now)
				if k.ease(e, balance) {
					return // what the shards expect is about to change
				}
				if k.reassess(e, balance); delivered {
					k.join(e, balance)
				}
			})
		}
	}
}

// steer moves an event's course and its make-up by the sum of its shards' balances, which it returns as the holdout corrects it.
// A shard that has not measured its part may be giving all of it, so a sum without that moves nothing.
func (k *Coordinator) steer(e *control.Task, sum *owner.Balance, now protocol.Instant) *owner.Balance {
	id, homes := e.Order.Event, e.Round.Homes
	c, known := k.watch.courses[id]
	if !known {
		c = resumed(sum.Kept)
	}
	if sum.Unmeasured {
		if sum.Kept != nil {
			k.watch.courses[id] = c
		}
		return sum
	}
	c.steer = corrected(c.steer, sum, homes)
	steered := correctedBy(*sum, c.steer.Deepening(), homes)
	c.leaning = c.leaning.next(e, steered, c.steer.Doubt, now)
	c.steer.Lean = float32(c.leaning.lean())
	k.watch.courses[id] = c
	k.makeUp(e, steered, &c.leaning)
	return correctedBy(*sum, c.steer.Blend, homes)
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
