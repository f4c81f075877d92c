package coordinator

import (
	"cmp"
	"math"
	"slices"

	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/protocol"
)

const (
	watchEvery = 30 * protocol.Second
	// soonest is how far off a minute must be for the shards to expect anything else of it than they promised.
	soonest protocol.Minute = 3
	// An event goes on saying what it said while the change is under newsPct of its promise.
	newsPct = 5
	// In its last nearEnd minutes the simulation has too few steps to trust, so only a loss of gravePct more is news.
	nearEnd, gravePct = 15, 25
	// A cut that is measured gravePct short for staysShort falls short, whatever the shards expect of the rest.
	staysShort = 10 * protocol.OneMinute
)

// watch is the coordinator's part in holding events to their promises.
type watch struct {
	askedAt protocol.Instant
	changes map[protocol.EventID]makeUpChange
	// shortSince is when each cut that is measured far short of its promise began to be.
	shortSince map[protocol.EventID]protocol.Instant
}

// askBalances asks how each admitted event stands, if that is due, and acts once all its shards have answered.
func (k *Coordinator) askBalances() {
	now := k.now
	if since := now.Sub(k.watch.askedAt); max(since, -since) < watchEvery {
		return
	}
	k.askEmigrants()
	last := k.watch
	k.watch = watch{askedAt: now, changes: map[protocol.EventID]makeUpChange{}, shortSince: map[protocol.EventID]protocol.Instant{}}
	for _, e := range k.state.Committed(now.Minute()) {
		k.watch.changes[e.Order.Event], k.watch.shortSince[e.Order.Event] = last.changes[e.Order.Event], last.shortSince[e.Order.Event]
		// Until the shards have a change, they speak of another cut than the control group does.
		delivered := k.state.EventDelivered(e.Order.Event)
		sum, waiting := &owner.Balance{Unsure: !delivered}, len(e.Audience)
		for _, to := range e.Audience {
			k.send(to, owner.Request{Query: &owner.Query{Balance: e.Order.Event}}, func(reply *owner.Reply) {
				if reply.View != nil && reply.View.Balance != nil {
					sum.Add(reply.View.Balance)
				} else {
					sum.Unsure = true
				}
				if waiting--; waiting == 0 && k.watch.askedAt == now {
					if len(e.Order.Eased) > 0 {
						sum.Promised = min(sum.Promised, e.Promised.At(now.Minute()), e.Promised.At(max(now.Minute()-owner.BalanceMinutes, e.Order.Start)))
					}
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

// measuredShort returns by how much a cut is measured under its promise, if it has stayed far under for some time.
func (k *Coordinator) measuredShort(e *control.Task, b *owner.Balance) commitment.Watts {
	id, short := e.Order.Event, min(b.Promised-b.Measured, b.Promised)
	if 100*short <= gravePct*b.Promised || float64(short) <= 2*chanceWatts*math.Sqrt(float64(e.Round.Homes)) {
		delete(k.watch.shortSince, id)
		return 0
	}
	if k.watch.shortSince[id] = cmp.Or(k.watch.shortSince[id], k.now); k.now.Sub(k.watch.shortSince[id]) < staysShort {
		return 0
	}
	return short
}

// reassess has an event say what it is now expected to give, if that is news.
func (k *Coordinator) reassess(e *control.Task, balance *owner.Balance) {
	rest := commitment.Span{From: k.now.Minute() + soonest, Until: e.Order.End}
	measured := e.Promised.Share(k.measuredShort(e, balance), max(balance.Promised, 1))
	if balance.Unsure || rest.Empty() {
		return
	}
	lacks := measured.Plus(e.Promised.Over(balance.Expected.Over(balance.ExpectedDrag)).Over(measured)).Within(rest)
	missing, at := lacks.Peak()
	promised, said := e.Promised.At(at), e.Shortfall
	var told commitment.Watts
	if said != nil {
		told = e.Promised.At(said.At) - said.Expected
	}
	change := &control.Reassess{Event: e.Order.Event, Revision: e.Order.Revision}
	switch {
	case rest.Until-rest.From < nearEnd && 100*(missing-told) <= gravePct*promised:
		return
	case said == nil && 100*missing <= control.ShortPct*promised:
		return
	case 100*missing <= control.WholePct*promised:
	default:
		change.Shortfall = &control.Shortfall{At: at, Expected: promised - missing, Causes: balance.Causes, Missing: lacks}
		if len(balance.Causes) == 0 {
			change.Shortfall.Causes = owner.Blame(balance.Changes)
		}
		// That nothing is left, or that something is again, is news however small the step.
		if said != nil && (said.Expected == 0) == (missing == promised) &&
			slices.Equal(said.Causes, change.Shortfall.Causes) && 100*max(told-missing, missing-told) < newsPct*promised {
			return
		}
	}
	k.propose(change)
}
