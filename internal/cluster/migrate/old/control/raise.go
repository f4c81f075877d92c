package control

import (
	"northmere.example/rebound/internal/cluster/migrate/old/codec"
	"northmere.example/rebound/internal/cluster/migrate/old/shard"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

const (

	// MostAsked is more than any home can give.
	MostAsked protocol.Watts = 100_000
)

// Raise has a pending event reserved again, with a higher ask of each home. An
// owner makes up for tight transformers only within their section. This lets
// sections with room make up for whole feeders. Only the coordinator makes one.
type Raise struct {
	Event protocol.EventID
	// Round counts the raises before this one.
	Round      int
	AskPerHome protocol.Watts
}

// Round is one round of offers to a call, or to a preview of one.
type Round struct {
	Call  schema.Call
	Homes int // in scope
	// Raises counts the rounds before this one, and AskPerHome is what the shards are asked for in it.
	Raises     int
	AskPerHome protocol.Watts
}

func (e *Event) round() Round { return Round{e.Call.Call, e.Homes, e.Raises, e.Order.AskPerHome} }

func (r Round) askedWatts() int64 {
	return int64(protocol.WattsOf(r.Call.AskKWPerHome)) * int64(r.Homes)
}

func (r Round) minimumWatts() int64 {
	return int64(protocol.WattsOf(r.Call.MinKWPerHome)) * int64(r.Homes)
}

func (r *Raise) apply(s *State, c *Command) (Outcome, error) {
	if e := s.pending(); e != nil && e.Order.Event == r.Event && e.Raises == r.Round {
		e.Raises++
		e.Order.AskPerHome = r.AskPerHome
		for _, to := range e.Shards {
			s.send(c, to, &shard.Unreserve{Event: r.Event, AskPerHome: r.AskPerHome})
		}
	}
	return Outcome{}, nil
}

// Code implements codec.Coder.
func (r *Raise) Code(c *codec.Codec) {
	codec.Int(c, &r.Event)
	codec.Int(c, &r.Round)
	codec.Int(c, &r.AskPerHome)
}
