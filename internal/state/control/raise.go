package control

import (
	"math"

	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// MostAsked is more than any home can give.
const MostAsked protocol.Watts = 100_000

// Raise asks more of each home where there is room, to make up for those that fall short. An owner does
// that only within a section, so this is how whole feeders are made up for. Only the coordinator makes one.
//
//wire:kind 25
type Raise struct {
	Event protocol.EventID `wire:"1"`
	// Round counts the raises before this one. A raise that another has overtaken is void.
	Round      int            `wire:"2"`
	AskPerHome protocol.Watts `wire:"3"`
	// Admitted says that it is for a cut under way, whose promise stays as it is. Otherwise the event is reserved again.
	Admitted bool `wire:"4"`
	// KeepsPct is as in an order.
	KeepsPct int32 `wire:"1200,since6"`
}

func (r *Raise) apply(s *State, _ *Command) (Outcome, error) {
	switch e := s.event(r.Event); {
	case e == nil || e.raises != r.Round || e.decision == schema.Refused || r.Admitted == (e.decision == schema.Pending):
	case r.Admitted:
		e.raises, e.order.MakeUp = e.raises+1, max(0, r.AskPerHome-e.order.AskPerHome)
		s.orderChanged(e)
	default:
		e.raises, e.order.AskPerHome, e.order.OwnAsk = e.raises+1, r.AskPerHome, e.order.Asked()
		e.order.KeepsPct = r.KeepsPct
		s.orderChanged(e)
	}
	return Outcome{}, nil
}

// mostSparedPct leaves a feeder that was made up for some part in the event, so that its homes are armed when they return.
const mostSparedPct = 75

// spare says how much of what some sections lacked has been promised by others. Were they still to aim at it, the homes would be cut twice over.
func (e *event) spare(offer *commitment.Offer) {
	if e.order.OwnAsk != 0 && offer.Lacking > 0 {
		wanted := max(0, e.round().Asked()-offer.Firm)
		e.order.SparedPct = int32(min(max(100-100*wanted/offer.Lacking, 0), mostSparedPct))
	}
}

// Round is one round of offers to a call, or to a preview of one.
type Round struct {
	Call  schema.Call
	Homes int // in scope
	// Raises counts the rounds before this one, and AskPerHome is what the shards are asked for in it.
	Raises     int
	AskPerHome protocol.Watts
	// KeepsPct is as in an order. PeerMinimums has the minimum of each of its peers, or zero for one that has another scope.
	KeepsPct     int32
	PeerMinimums []commitment.Watts
}

func (e *event) round() Round {
	return Round{e.call.Call, e.homes, e.raises, e.order.AskPerHome, e.order.KeepsPct, e.peerMinimums()}
}

// Asked returns what the operator asked of the whole scope, in the deepest step if there is a shape.
func (r Round) Asked() commitment.Watts {
	if deepest, _ := r.Shape().Peak(); deepest > 0 {
		return deepest
	}
	return r.ofAll(r.Call.AskKW, r.Call.AskKWPerHome)
}

// Minimum returns the least that the operator will take.
func (r Round) Minimum() commitment.Watts { return r.ofAll(r.Call.MinKW, r.Call.MinKWPerHome) }

func (r Round) each(all commitment.Watts) float64 { return all.KW() / float64(max(r.Homes, 1)) }

func (r Round) ofAll(kW, kWPerHome float64) commitment.Watts {
	if kW > 0 {
		return commitment.Watts(math.Round(1000 * kW))
	}
	return commitment.Watts(protocol.WattsOf(kWPerHome)) * commitment.Watts(r.Homes)
}
