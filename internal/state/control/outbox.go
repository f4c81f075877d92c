package control

import (
	"fmt"
	"slices"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/schema"
)

// outboxes holds what each shard has yet to commit. A shard gets its changes one
// at a time, in order and at least once. Numbers rise across all shards, and a
// shard ignores one below the last that it applied, so a late repeat undoes nothing.
type outboxes struct {
	queues []queue `wire:"1"` // by shard, less one
	last   uint64  `wire:"2"`
}

type delivery struct {
	number uint64       `wire:"1"`
	by     string       `wire:"2"`
	change shard.Change `wire:"3"`
	// to, for a MoveOut, is the shard in which the next number is the matching MoveIn.
	to grid.Shard `wire:"4"`
	// waiting marks a MoveIn that lacks its handover. It holds its place, so that
	// later changes to the home find it moved. It waits only for a lower number, so never for ever.
	waiting bool `wire:"5"`
}

func (s *State) send(c *Command, to grid.Shard, change shard.Change) *delivery {
	s.outboxes.last++
	queue := &s.outboxes.queues[to-1]
	*queue = append(*queue, delivery{number: s.outboxes.last, by: c.By, change: change})
	return &(*queue)[len(*queue)-1]
}

func (s *State) broadcast(c *Command, change shard.Change) {
	for _, to := range s.Directory.Shards() {
		s.send(c, to, change)
	}
}

// maxBacklog is how far a shard may be behind before bulk data is refused. Events and emergency controls always get in.
const maxBacklog = 1000

func (s *State) checkBacklog() error {
	if i := slices.IndexFunc(s.outboxes.queues, func(q queue) bool { return len(q) >= maxBacklog }); i >= 0 {
		return schema.Errorf(schema.Unavailable, "shard %d has yet to take %d earlier changes; try again shortly", i+1, len(s.outboxes.queues[i]))
	}
	return nil
}

// head returns a shard's next delivery, or nil.
func (s *State) head(of grid.Shard) *delivery {
	if queue := s.outboxes.queues[of-1]; len(queue) > 0 {
		return &queue[0]
	}
	return nil
}

// Queued returns a mark for all that has been queued for the shards so far.
func (s *State) Queued() uint64 { return s.outboxes.last }

// DeliveredThrough reports whether the shards have committed everything up to a mark from Queued.
func (s *State) DeliveredThrough(mark uint64) bool {
	return !slices.ContainsFunc(s.outboxes.queues, func(q queue) bool { return owes(q, mark) })
}

// DeliveredTo is DeliveredThrough for one shard.
func (s *State) DeliveredTo(to grid.Shard, mark uint64) bool {
	return !owes(s.outboxes.queues[to-1], mark)
}

func owes(queue []delivery, mark uint64) bool { return len(queue) > 0 && queue[0].number <= mark }

// Delivered says that a shard has committed the head of its outbox. Only the coordinator makes one.
//
//wire:kind 5
type Delivered struct {
	Shard  grid.Shard `wire:"1"`
	Number uint64     `wire:"2"`
	// Refusal is why the shard would not make the change. Repeating it would not help.
	Refusal  string `wire:"3"`
	Handover []byte `wire:"4"`
	Yield    Yield  `wire:"5"`
}

func (d *Delivered) apply(s *State, c *Command) (Outcome, error) {
	head := s.head(d.Shard)
	if head == nil || head.number != d.Number {
		return Outcome{}, nil
	}
	if d.Refusal != "" {
		detail := fmt.Sprintf("shard %d did not make this operator's change: %s", d.Shard, d.Refusal)
		s.note(&Command{At: c.At, By: head.by}, action{verb: schema.VerbAdmin, detail: detail})
	}
	switch change := head.change.(type) {
	case *shard.MoveOut:
		s.handOver(head.to, head.number+1, d.Handover)
	case *shard.Revise:
		if e := s.event(change.Order.Event); e != nil {
			e.revision(change.Order.Revision).yield.add(d.Yield)
		}
	}
	*head = delivery{}
	s.outboxes.queues[d.Shard-1] = s.outboxes.queues[d.Shard-1][1:]
	return Outcome{}, nil
}

// move hands a home from one shard to another.
func (s *State) move(c *Command, home grid.Home, from, to grid.Shard) {
	s.send(c, from, &shard.MoveOut{Home: home.ID}).to = to
	s.send(c, to, &shard.MoveIn{Home: home}).waiting = true
}

func (s *State) handOver(to grid.Shard, number uint64, handover []byte) {
	queue := s.outboxes.queues[to-1]
	arrival := &queue[slices.IndexFunc(queue, func(d delivery) bool { return d.number == number })]
	arrival.change = &shard.MoveIn{Home: arrival.change.(*shard.MoveIn).Home, Handover: handover}
	arrival.waiting = false
}

// queue is what one shard has still to be sent, oldest first.
//
//wire:message
type queue []delivery
