package coordinator

import (
	"slices"

	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

const (
	watchEvery = 30 * protocol.Second
	// soonest is how far off a minute must be for the shards to expect anything else of it than they promised.
	soonest protocol.Minute = 3
	// An event falls short when shortPct of its promise is missing in some minute, and is whole again under
	// wholePct. In between, and for changes under newsPct, it goes on saying what it said.
	shortPct, wholePct, newsPct = 3, 1, 5
)

// watch is the coordinator's part in holding events to their promises.
type watch struct {
	askedAt protocol.Instant
	changes map[protocol.EventID]makeUpChange
}

// askBalances asks how each admitted event stands, if that is due, and acts once all its shards have answered.
func (k *Coordinator) askBalances() {
	now := k.now
	if since := now.Sub(k.watch.askedAt); max(since, -since) < watchEvery {
		return
	}
	k.askEmigrants()
	changes := k.watch.changes
	k.watch = watch{askedAt: now, changes: map[protocol.EventID]makeUpChange{}}
	for _, e := range k.state.Committed(now.Minute()) {
		k.watch.changes[e.Order.Event] = changes[e.Order.Event]
		// Until the shards have a change, they speak of another cut than the control group does.
		sum, waiting := &owner.Balance{Unsure: !k.state.EventDelivered(e.Order.Event)}, len(e.Shards)
		for _, to := range e.Shards {
			k.send(to, owner.Request{Query: &owner.Query{Balance: e.Order.Event}}, func(reply *owner.Reply) {
				if reply.View != nil && reply.View.Balance != nil {
					sum.Add(reply.View.Balance)
				} else {
					sum.Unsure = true
				}
				if waiting--; waiting == 0 && k.watch.askedAt == now {
					k.makeUp(e, sum)
					k.reassess(e, sum)
				}
			})
		}
	}
}

// reassess has an event say what it is now expected to give, if that is news.
func (k *Coordinator) reassess(e *control.Task, balance *owner.Balance) {
	// Near its end, an event keeps what it last said.
	rest := commitment.Span{From: k.now.Minute() + soonest, Until: e.Order.End}
	if balance.Unsure || rest.Until-rest.From < 5*soonest {
		return
	}
	missing, at := e.Promised.Over(balance.Expected).Within(rest).Peak()
	promised, said := e.Promised.At(at), e.Shortfall
	change := &control.Reassess{Event: e.Order.Event, Revision: e.Order.Revision}
	switch {
	case said == nil && 100*missing <= shortPct*promised:
		return
	case 100*missing <= wholePct*promised:
	default:
		change.Shortfall = &control.Shortfall{At: at, Expected: promised - missing, Causes: balance.Causes}
		if len(balance.Causes) == 0 {
			change.Shortfall.Causes = []string{schema.CauseForecast}
		}
		if said != nil && slices.Equal(said.Causes, change.Shortfall.Causes) {
			if moved := e.Promised.At(said.At) - said.Expected - missing; 100*max(moved, -moved) < newsPct*promised {
				return
			}
		}
	}
	k.propose(change)
}
