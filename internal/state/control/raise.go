package control

import (
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

const (
	maxRaises = 2
	// tolerableShortfallPct is how much of an ask may be missing before it is worth
	// another round of planning, which every home's plan has to wait for.
	tolerableShortfallPct = 5
	// MostAsked is more than any home can give.
	MostAsked protocol.Watts = 100_000
)

// Raise has a pending event reserved again, with a higher ask of each home. An
// owner makes up for tight transformers only within their section. This lets
// sections with room make up for whole feeders. Only the coordinator makes one.
//
//wire:kind 25
type Raise struct {
	Event protocol.EventID `wire:"1"`
	// Round counts the raises before this one.
	Round      int            `wire:"2"`
	AskPerHome protocol.Watts `wire:"3"`
}

// Round is one round of offers to a call, or to a preview of one.
type Round struct {
	Call  schema.Call
	Homes int // in scope
	// Raises counts the rounds before this one, and AskPerHome is what the shards are asked for in it.
	Raises     int
	AskPerHome protocol.Watts
}

func (e *event) round() Round { return Round{e.call.Call, e.homes, e.raises, e.order.AskPerHome} }

func (r Round) askedWatts() int64 {
	return int64(protocol.WattsOf(r.Call.AskKWPerHome)) * int64(r.Homes)
}

func (r Round) minimumWatts() int64 {
	return int64(protocol.WattsOf(r.Call.MinKWPerHome)) * int64(r.Homes)
}

// Next returns the round that would spread the shortfall of these offers over the
// homes of the sections that gave all they were asked. It reports false if this round should be the last.
func (r Round) Next(offers Yield) (Round, bool) {
	shortfall, roomy := r.askedWatts()-offers.FirmWatts, int64(offers.RoomyHomes)
	tolerable := shortfall*100 <= r.askedWatts()*tolerableShortfallPct && offers.FirmWatts >= r.minimumWatts()
	if tolerable || roomy == 0 || r.Raises == maxRaises {
		return r, false
	}
	r.Raises++
	r.AskPerHome = protocol.Watts(min(int64(r.AskPerHome)+(shortfall+roomy-1)/roomy, int64(MostAsked)))
	return r, true
}

// Restate gives this round's limits against what the operator asked, and drops those that meet it.
func (r Round) Restate(limits Limits) Limits {
	if r.Raises == 0 {
		return limits
	}
	var short Limits
	for _, l := range limits {
		l.AskedKW *= r.Call.AskKWPerHome / r.AskPerHome.KW()
		if l.OfferedKW < l.AskedKW {
			short = append(short, l)
		}
	}
	return short
}

func (r *Raise) apply(s *State, _ *Command) (Outcome, error) {
	if e := s.pending(); e != nil && e.order.Event == r.Event && e.raises == r.Round {
		e.raises++
		e.order.AskPerHome = r.AskPerHome
		s.orderChanged(e)
	}
	return Outcome{}, nil
}
