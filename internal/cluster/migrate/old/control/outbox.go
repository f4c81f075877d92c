package control

import (
	"fmt"
	"slices"

	"northmere.example/rebound/internal/cluster/migrate/old/codec"
	"northmere.example/rebound/internal/cluster/migrate/old/grid"
	"northmere.example/rebound/internal/cluster/migrate/old/shard"
	"northmere.example/rebound/schema"
)

// Outboxes holds what each shard has yet to commit. A shard gets its changes one
// at a time, in order and at least once. Numbers rise across all shards, and a
// shard ignores one below the last that it applied, so a late repeat undoes nothing.
type Outboxes struct {
	Queues [][]Delivery // by shard, less one
	Last   uint64
}

type Delivery struct {
	Number uint64
	By     string
	Change shard.Change
	// To, for a MoveOut, is the shard in which the next number is the matching MoveIn.
	To grid.Shard
	// Waiting marks a MoveIn that lacks its handover. It holds its place, so that
	// later changes to the home find it moved. It waits only for a lower number, so never for ever.
	Waiting bool
}

func (s *State) send(c *Command, to grid.Shard, change shard.Change) *Delivery {
	s.Outboxes.Last++
	queue := &s.Outboxes.Queues[to-1]
	*queue = append(*queue, Delivery{Number: s.Outboxes.Last, By: c.By, Change: change})
	return &(*queue)[len(*queue)-1]
}

func (s *State) broadcast(c *Command, change shard.Change) {
	for _, to := range s.Directory.allShards() {
		s.send(c, to, change)
	}
}

// maxBacklog is how far a shard may be behind before bulk data is refused. Events and emergency controls always get in.
const maxBacklog = 1000

func (s *State) checkBacklog() error {
	if i := slices.IndexFunc(s.Outboxes.Queues, func(queue []Delivery) bool { return len(queue) >= maxBacklog }); i >= 0 {
		return schema.Errorf(schema.Unavailable, "shard %d has yet to take %d earlier changes; try again shortly", i+1, len(s.Outboxes.Queues[i]))
	}
	return nil
}

// head returns a shard's next delivery, or nil.
func (s *State) head(of grid.Shard) *Delivery {
	if queue := s.Outboxes.Queues[of-1]; len(queue) > 0 {
		return &queue[0]
	}
	return nil
}

// Delivered says that a shard has committed the head of its outbox. Only the coordinator makes one.
type Delivered struct {
	Shard  grid.Shard
	Number uint64
	// Refusal is why the shard would not make the change. Repeating it would not help.
	Refusal  string
	Handover []byte
	Yield    Yield
}

func (d *Delivered) apply(s *State, c *Command) (Outcome, error) {
	head := s.head(d.Shard)
	if head == nil || head.Number != d.Number {
		return Outcome{}, nil
	}
	if d.Refusal != "" {
		detail := fmt.Sprintf("shard %d did not make this operator's change: %s", d.Shard, d.Refusal)
		s.note(&Command{At: c.At, By: head.By}, Action{Verb: schema.VerbAdmin, Detail: detail})
	}
	switch change := head.Change.(type) {
	case *shard.MoveOut:
		s.handOver(head.To, head.Number+1, d.Handover)
	case *shard.Revise:
		if e := s.event(change.Order.Event); e != nil {
			e.revision(change.Order.Revision).Yield.add(d.Yield)
		}
	}
	*head = Delivery{}
	s.Outboxes.Queues[d.Shard-1] = s.Outboxes.Queues[d.Shard-1][1:]
	return Outcome{}, nil
}

// move hands a home from one shard to another.
func (s *State) move(c *Command, home grid.Home, from, to grid.Shard) {
	s.send(c, from, &shard.MoveOut{Home: home.ID}).To = to
	s.send(c, to, &shard.MoveIn{Home: home}).Waiting = true
}

func (s *State) handOver(to grid.Shard, number uint64, handover []byte) {
	queue := s.Outboxes.Queues[to-1]
	arrival := &queue[slices.IndexFunc(queue, func(d Delivery) bool { return d.Number == number })]
	arrival.Change = &shard.MoveIn{Home: arrival.Change.(*shard.MoveIn).Home, Handover: handover}
	arrival.Waiting = false
}

// UpgradeHandovers brings the handovers of homes on their way to the newest of the shards' formats.
// This group does not know when each was made, so it allows a day after the last thing it does know of.
func (s *State) UpgradeHandovers() {
	latest := s.Swept
	for i := range s.Actions {
		latest = max(latest, s.Actions[i].At)
	}
	for _, queue := range s.Outboxes.Queues {
		for i := range queue {
			if arrival, ok := queue[i].Change.(*shard.MoveIn); ok {
				arrival.Handover = shard.UpgradeHandover(arrival.Handover, latest.Add(day))
			}
		}
	}
}

// Code implements codec.Coder.
func (d *Delivered) Code(c *codec.Codec) {
	codec.Int(c, &d.Shard)
	codec.Int(c, &d.Number)
	codec.String(c, &d.Refusal)
	codec.Bytes(c, &d.Handover)
	d.Yield.Code(c)
}

func (o *Outboxes) Code(c *codec.Codec) {
	codec.Slice(c, &o.Queues, codec.Structs)
	codec.Int(c, &o.Last)
}

func (d *Delivery) Code(c *codec.Codec) {
	codec.Int(c, &d.Number)
	codec.String(c, &d.By)
	shard.CodeChange(c, &d.Change)
	codec.Int(c, &d.To)
	codec.Bool(c, &d.Waiting)
}
