package control

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"maps"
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
	return s.secrets(now)[id] != nil
}

// KeepsSecret returns the event until whose end another's holdout is secret, or the zero value.
func (s *State) KeepsSecret(id protocol.EventID, now protocol.Instant) schema.Event {
	if last := s.secrets(now)[id]; last != nil {
		return s.describe(last, now)
	}
	return schema.Event{}
}

// HoldingOut returns the events whose holdouts are secret, in order.
func (s *State) HoldingOut(now protocol.Instant) []protocol.EventID {
	return slices.Sorted(maps.Keys(s.secrets(now)))
}

// secrets maps each event whose holdout is secret to the last that may keep the same homes out, which can be itself.
// A holdout passes from each event to the next, so a chain of them is secret until its last has ended.
func (s *State) secrets(now protocol.Instant) map[protocol.EventID]*event {
	secrets := map[protocol.EventID]*event{}
	var coming []*event
	for _, e := range s.events {
		if _, holds := e.holdsOutUntil(now); holds {
			coming = append(coming, e)
		}
	}
	slices.SortStableFunc(coming, func(a, b *event) int { return cmp.Compare(b.latest().end, a.latest().end) })
	for _, last := range coming {
		for chain := []*event{last}; len(chain) > 0; chain = chain[1:] {
			if secrets[chain[0].order.Event] != nil {
				continue
			}
			secrets[chain[0].order.Event] = last
			for _, e := range s.events {
				if e.order.Seed != 0 && e.decision != schema.Refused && e.mayShareHoldout(chain[0], now) && !s.shareNoFeeder(e, chain[0]) {
					chain = append(chain, e)
				}
			}
		}
	}
	return secrets
}

// shareNoFeeder reports whether two events surely do not. A feeder that is gone may be one of the other's under a new name.
func (s *State) shareNoFeeder(a, b *event) bool {
	if len(a.order.Transformers)+len(b.order.Transformers) > 0 || slices.ContainsFunc(a.feeders(), func(f string) bool { return slices.Contains(b.feeders(), f) }) {
		return false
	}
	_, err := s.Directory.Resolve(slices.Concat(a.feeders(), b.feeders()))
	return err == nil && len(a.order.Feeders) > 0 && len(b.order.Feeders) > 0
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
