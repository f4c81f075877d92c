package coordinator

import (
	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/protocol"
)

const (
	// maxUnanswered bounds the updates that are sent down one lane without waiting for an answer.
	maxUnanswered = 4
	// Each keysPerRetry keys in an update add RetryAfter to the pause before it is made again.
	keysPerRetry = 512
)

// line is what is in flight down one lane of one shard.
type line struct {
	// until is where the last batch ended. full says that it had to leave some keys out.
	until uint64
	full  bool
	// unanswered counts the batches sent. The next is due at dueAt, or from freshAt if it has more to carry.
	unanswered     int
	freshAt, dueAt protocol.Millis
}

// deliver sends each lane's front to its shard. Every batch starts at the front,
// so an answer to any of them will do, and a lost one delays no later change.
func (k *Coordinator) deliver() {
	for i := range k.lines {
		for in := range control.Lanes {
			to, l := grid.Shard(i+1), &k.lines[i][in]
			from, until := k.state.Owed(to, in)
			if from >= l.until {
				*l = line{}
			}
			more := until > l.until && !l.full && l.unanswered < maxUnanswered && k.timer >= l.freshAt
			if from < until && (more || k.timer >= l.dueAt) {
				k.sendUpdate(l, to, in)
			}
		}
	}
}

func (k *Coordinator) sendUpdate(l *line, to grid.Shard, in control.Lane) {
	from, until := k.state.Owed(to, in)
	batch, update := k.state.Update(to, in)
	pause := RetryAfter * protocol.Millis(1+(batch.Until-from)/keysPerRetry)
	*l = line{until: batch.Until, full: batch.Until < until, unanswered: l.unanswered + 1, freshAt: k.timer + pause, dueAt: k.timer + lostAfter}
	answered := func(reply *owner.Reply) {
		l.unanswered = max(0, l.unanswered-1)
		// An update is never refused whole, so any error is the way's, and nothing is taken as done.
		if reply.Err != nil {
			l.dueAt = min(l.dueAt, k.timer+pause)
			return
		}
		k.propose(&control.Delivered{Batch: batch, Receipt: reply.Receipt})
	}
	prelude := k.state.Prelude(to, update)
	if prelude == nil {
		k.send(to, owner.Request{Change: update}, answered)
		return
	}
	k.send(to, owner.Request{Change: prelude}, func(reply *owner.Reply) {
		if reply.Err != nil {
			answered(reply)
		} else {
			k.send(to, owner.Request{Change: update}, answered)
		}
	})
}

// askYields asks what each revision gives, of the shards that have it.
func (k *Coordinator) askYields() {
	wanted, asked := k.state.YieldsWanted(), k.yields
	k.yields = make(map[control.YieldWanted]*question, len(wanted))
	for _, w := range wanted {
		if k.yields[w] = asked[w]; asked[w] == nil {
			k.yields[w] = new(question)
		}
		if !k.state.OrderAwaited(w.Event, w.Shard) {
			k.ask(k.yields[w], w.Shard, owner.Request{Revised: &owner.Revised{Event: w.Event, Revision: w.Revision, Added: k.state.Added(w)}}, func(reply *owner.Reply) {
				k.propose(&control.Yielded{YieldWanted: w, Offer: Sum(reply).Offer})
			})
		}
	}
}
