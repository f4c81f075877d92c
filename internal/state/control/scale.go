package control

import (
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// Scale keeps what an event's holdout does to its rows, once all its sections have stored theirs. The first for an event stands.
//
//wire:kind 8700 needs8
type Scale struct {
	Event protocol.EventID `wire:"1"`
	// By is the factor for its credits.
	By float64 `wire:"2"`
	// Strata has the credits before that, and before any ruling.
	Strata []Stratum `wire:"3"`
}

// Stratum adds up the homes of one section that had the same equipment, and were not left out.
type Stratum struct {
	Section   string  `wire:"1"`
	Equipment string  `wire:"2"`
	Homes     int     `wire:"3"`
	KWh       float64 `wire:"4"`
}

func (k *Scale) apply(s *State, _ *Command) (Outcome, error) {
	e, err := s.findEvent(k.Event)
	if err == nil && !(k.By > 0) {
		err = schema.Errorf(schema.Invalid, "credits cannot be scaled by %v", k.By)
	}
	if err == nil && e.scale == nil {
		e.scale = new(*k)
	}
	return Outcome{}, err
}

// Scale returns an event's, or nil. It is never changed in place.
func (s *State) Scale(id protocol.EventID) *Scale {
	if e := s.event(id); e != nil {
		return e.scale
	}
	return nil
}

// Unscaled returns the events that may have a holdout, whose cuts ended before some minute, and that have no Scale yet.
func (s *State) Unscaled(before protocol.Minute) (ids []protocol.EventID) {
	for _, e := range s.events {
		if end := e.latest().end; e.order.Seed != 0 && e.scale == nil && e.order.Start < end && end <= before {
			ids = append(ids, e.order.Event)
		}
	}
	return ids
}
