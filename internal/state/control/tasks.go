package control

import (
	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// Task is an event as the coordinator needs to see it.
type Task struct {
	// Order is that of the latest revision.
	Order  shard.Order
	Shards []grid.Shard
	// Audience has those shards, and any to which its homes have taken a part of the promise.
	Audience []grid.Shard
	Round    Round
	CalledAt protocol.Instant
	// Promised is what the operator was told, and Shortfall what the event now says of that, or nil.
	Promised  commitment.Profile
	Shortfall *Shortfall
	// Most is what Promised can rise to, as sections join late.
	Most commitment.Profile
}

func (e *event) task() *Task {
	return &Task{
		Order: e.currentOrder(), Shards: e.shards, Audience: e.audience(), Round: e.round(), CalledAt: e.revision(1).at,
		Promised: e.promised(), Shortfall: e.standingShortfall(), Most: e.most(),
	}
}

// AskedAt returns what the operator wants of a minute of the cut. Once the target has moved, that is just what was admitted.
func (t *Task) AskedAt(m protocol.Minute) commitment.Watts {
	if t.Order.Target != nil {
		return t.Promised.At(m)
	}
	if len(t.Order.Shape) == 0 {
		return t.Round.Asked()
	}
	return t.Order.Shape.Share(t.Round.Asked(), shard.WholeStep).At(m)
}

// Pending returns the event that is to be decided next, or nil.
func (s *State) Pending() *Task {
	if e := s.pending(); e != nil {
		return e.task()
	}
	return nil
}

// Committed lists the admitted events whose cut is under way or still to come.
func (s *State) Committed(now protocol.Minute) (tasks []*Task) {
	for _, e := range s.events {
		if phase := e.phase(now); phase == schema.Scheduled || phase == schema.Cutting {
			tasks = append(tasks, e.task())
		}
	}
	return tasks
}
