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

// HoldoutSecret reports whether nobody may yet be told which homes an event has left out. That is until its cut has ended, and
// that of every event which may keep the same homes out. Whoever knew them could make the event seem to give more.
func (s *State) HoldoutSecret(id protocol.EventID, now protocol.Instant) bool {
	own := s.event(id)
	if own == nil || own.order.Seed == 0 {
		return false
	}
	return slices.ContainsFunc(s.events, func(e *event) bool {
		end, holds := e.holdsOutUntil(now)
		if !holds {
			return false
		}
		return e == own || e.series != 0 && e.series == own.series || e.order.Seed == own.order.Seed ||
			commitment.Touch(commitment.Span{From: e.order.Start, Until: end}, commitment.Span{From: own.order.Start, Until: own.lastEnd()})
	})
}

// HoldingOut returns the events that may have a holdout, and whose cuts have yet to end.
func (s *State) HoldingOut(now protocol.Instant) (ids []protocol.EventID) {
	for _, e := range s.events {
		if _, holds := e.holdsOutUntil(now); holds {
			ids = append(ids, e.order.Event)
		}
	}
	return ids
}

// holdsOutUntil returns the end of its cut, and reports whether it may be leaving homes out until then.
func (e *event) holdsOutUntil(now protocol.Instant) (end protocol.Minute, holds bool) {
	end = max(e.latest().end, e.suspendedEnd())
	return end, e.order.Seed != 0 && e.decision != schema.Refused && end > max(e.order.Start, now.Minute())
}
