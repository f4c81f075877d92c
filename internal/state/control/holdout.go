package control

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// takeSalt keeps the first that a command brings.
func (s *State) takeSalt(c *Command) {
	if s.salt == 0 && s.Level.Has(wire.Format7) { //oracle:alike older commands have no salt
		s.salt = c.Salt
	}
}

// holdoutSeed returns the seed for a call on so many homes, or zero if it has no holdout. A preview
// gets the seed that its call will, and the peaks of a series all get the same. Without the salt, none can be foreseen.
func (s *State) holdoutSeed(call Call, homes int) uint64 {
	const fewestHomes = 10 * schema.FewestLeftOut // a tenth at most is left out
	if !s.Level.Has(wire.Format7) || call.NoHoldout || call.Shed != "" || homes <= fewestHomes {
		return 0
	}
	var text []byte
	for _, part := range []uint64{s.salt, uint64(s.generation), uint64(s.NextEvent())} {
		text = binary.BigEndian.AppendUint64(text, part)
	}
	sum := sha256.Sum256(text)
	return binary.BigEndian.Uint64(sum[:]) | 1
}

// MayHaveHoldout reports whether an event's sections were free to draw one.
func (s *State) MayHaveHoldout(id protocol.EventID) bool {
	e := s.event(id)
	return e != nil && e.order.Seed != 0
}

// HoldoutSecret reports whether nobody may yet be told which homes an event has left out. Whoever knew them could make it seem to give more.
func (s *State) HoldoutSecret(id protocol.EventID, now protocol.Instant) bool {
	return slices.Contains(s.HoldingOut(now), id)
}

// HoldingOut returns the events whose holdouts are secret, in order. One is until its cut has ended, and that of every event
// which may keep the same homes out. A holdout passes from each event to the next, so a chain of them is secret until its last has ended.
func (s *State) HoldingOut(now protocol.Instant) (ids []protocol.EventID) {
	var secret, past []*event
	for _, e := range s.events {
		if _, holds := e.holdsOutUntil(now); holds {
			secret = append(secret, e)
		} else if e.order.Seed != 0 && e.decision != schema.Refused {
			past = append(past, e)
		}
	}
	for i := 0; i < len(secret); i++ {
		later := secret[i]
		ids = append(ids, later.order.Event)
		past = slices.DeleteFunc(past, func(e *event) bool {
			shares := e.mayShareHoldout(later, now)
			if shares {
				secret = append(secret, e)
			}
			return shares
		})
	}
	slices.Sort(ids)
	return ids
}

func (e *event) mayShareHoldout(other *event, now protocol.Instant) bool {
	span := func(e *event) commitment.Span {
		end, _ := e.holdsOutUntil(now)
		return commitment.Span{From: e.order.Start, Until: max(end, e.lastEnd())}
	}
	return e.series != 0 && e.series == other.series || e.order.Seed == other.order.Seed || e.successor == other.order.Event ||
		commitment.Touch(span(e), span(other))
}

// holdsOutUntil returns the end of its cut, and reports whether it may be leaving homes out until then.
func (e *event) holdsOutUntil(now protocol.Instant) (end protocol.Minute, holds bool) {
	end = max(e.latest().end, e.suspendedEnd())
	return end, e.order.Seed != 0 && e.decision != schema.Refused && end > max(e.order.Start, now.Minute())
}
