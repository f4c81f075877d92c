package control

import (
	"cmp"
	"slices"

	"northmere.example/rebound/internal/cluster/migrate/old/codec"
	"northmere.example/rebound/internal/cluster/migrate/old/grid"
	"northmere.example/rebound/internal/cluster/migrate/old/shard"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// Event is a call, its answer and its changes.
type Event struct {
	// Order is the call as the shards get it, with the ask of the last of its raises. Later revisions differ only in their end.
	Order  shard.Order
	Raises int
	Call   Call
	// Shards and homes are what the scope held when the event was called.
	Shards []grid.Shard
	Homes  int

	Decision schema.Decision
	Reason   string
	// Revisions starts with the call itself.
	Revisions []Revision
}

// Revision is one acknowledged version of an event's order.
type Revision struct {
	RequestID, By string
	At            protocol.Instant
	ByMin         protocol.Minute
	Cancel        bool
	End           protocol.Minute
	Yield         Yield
}

// Yield sums shards' offers to one order. A fleet's watts can pass the range of protocol.Watts.
type Yield struct {
	FirmWatts, MovingWatts   int64
	PlannedHomes, RoomyHomes int
	RecoveredBy              protocol.Minute
}

func (y *Yield) add(other Yield) {
	y.FirmWatts += other.FirmWatts
	y.MovingWatts += other.MovingWatts
	y.PlannedHomes += other.PlannedHomes
	y.RoomyHomes += other.RoomyHomes
	y.RecoveredBy = max(y.RecoveredBy, other.RecoveredBy)
}

func kilowatts(watts int64) float64 { return float64(watts) / 1000 }

func (s *State) event(id protocol.EventID) *Event {
	if i, found := slices.BinarySearchFunc(s.Events, id, func(e *Event, id protocol.EventID) int { return cmp.Compare(e.Order.Event, id) }); found {
		return s.Events[i]
	}
	return nil
}

func (s *State) findEvent(id protocol.EventID) (*Event, error) {
	if e := s.event(id); e != nil {
		return e, nil
	}
	return nil, schema.Errorf(schema.NotFound, "there is no event %d", id)
}

func (e *Event) revision(number int32) *Revision { return &e.Revisions[number-1] }

func (e *Event) latest() *Revision { return &e.Revisions[len(e.Revisions)-1] }

func (e *Event) cancelled() bool { return e.latest().Cancel }

// lastEnd returns the latest end of the cut that any revision had.
func (e *Event) lastEnd() protocol.Minute {
	return slices.MaxFunc(e.Revisions, func(a, b Revision) int { return cmp.Compare(a.End, b.End) }).End
}

// currentOrder returns the order of the latest revision.
func (e *Event) currentOrder() shard.Order {
	order := e.Order
	order.Revision, order.End = int32(len(e.Revisions)), e.latest().End
	return order
}

// OldestEvent returns the lowest id that retention has not dropped.
func (s *State) OldestEvent() protocol.EventID {
	if len(s.Events) == 0 {
		return s.LastEvent + 1
	}
	return s.Events[0].Order.Event
}

// Code implements codec.Coder.
func (y *Yield) Code(c *codec.Codec) {
	codec.Int(c, &y.FirmWatts)
	codec.Int(c, &y.MovingWatts)
	codec.Int(c, &y.PlannedHomes)
	codec.Int(c, &y.RoomyHomes)
	codec.Int(c, &y.RecoveredBy)
}

func (e *Event) Code(c *codec.Codec) {
	e.Order.Code(c)
	codec.Int(c, &e.Raises)
	e.Call.Code(c)
	codec.Slice(c, &e.Shards, codec.Int)
	codec.Int(c, &e.Homes)
	codec.String(c, &e.Decision)
	codec.String(c, &e.Reason)
	codec.Structs(c, &e.Revisions)
}

func (r *Revision) Code(c *codec.Codec) {
	codec.String(c, &r.RequestID)
	codec.String(c, &r.By)
	codec.Int(c, &r.At)
	codec.Int(c, &r.ByMin)
	codec.Bool(c, &r.Cancel)
	codec.Int(c, &r.End)
	r.Yield.Code(c)
}
