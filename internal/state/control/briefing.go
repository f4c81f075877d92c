package control

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// Briefing is what has been told of one event.
type Briefing struct {
	Event protocol.EventID `wire:"1"`
	// End is the last that any home has been told.
	End protocol.Minute `wire:"2"`
	// Told have been told that they are in it, and not since that they are free. Those that are Stale may have another End.
	Told  RowSet `wire:"3"`
	Stale RowSet `wire:"4"`
	// round rises whenever a home may be told afresh what it was told before, so that the post gets another id.
	// Below format 6 that is whenever the type differs from lastType.
	round    int               `wire:"5"`
	lastType schema.NoticeType `wire:"6"`
	// Unsure may or may not have had a post that books or frees them, and the last such post of freed was one that frees.
	Unsure RowSet `wire:"1360,since6"`
	freed  RowSet `wire:"1361,since6"`
	// wasFreed have at some time been told that they are free.
	wasFreed RowSet `wire:"1363,since6"`
	// latest is the latest end that any home may have been told.
	latest protocol.Minute `wire:"1362,since6"`
	// outgoing is in order of home.
	outgoing []outgoing `wire:"1364,since6"`
	// fate goes with End.
	fate fate `wire:"1365,since6"`
}

// fate is what a notice says has become of an event. It can change while the end stays.
type fate struct {
	cancelled   bool             `wire:"1"`
	continuedAs protocol.EventID `wire:"2"`
}

func (s *State) fateOf(event protocol.EventID) fate {
	if e := s.event(event); e != nil && s.Level.Has(wire.Format6) {
		return fate{e.cancelled(), e.successor}
	}
	return fate{}
}

// audience returns the homes that may think that they are in the event.
func (b *Briefing) audience() RowSet {
	homes := slices.Clone(b.Told)
	for home := range int32(8 * len(b.Unsure)) {
		homes.Set(home, b.Told.Has(home) || b.Unsure.Has(home))
	}
	return homes
}

func (b *Briefing) roundOf(kind schema.NoticeType) int {
	if kind == b.lastType {
		return b.round
	}
	return b.round + 1
}

func (b *Briefing) open() bool {
	some := func(bits byte) bool { return bits != 0 }
	return slices.ContainsFunc(b.Told, some) || slices.ContainsFunc(b.Unsure, some)
}

func (b *Briefing) settle(home int32) {
	if b.Unsure.Has(home) {
		b.Unsure.Set(home, false)
	}
}

func (s *State) briefing(event protocol.EventID) *Briefing {
	if i := slices.IndexFunc(s.notices.events, func(b *Briefing) bool { return b.Event == event }); i >= 0 {
		return s.notices.events[i]
	}
	return &Briefing{Event: event}
}

// Briefing returns a copy of what has been told of an event, as it stands against an end.
func (s *State) Briefing(event protocol.EventID, end protocol.Minute) *Briefing {
	b := *s.briefing(event)
	b.Told, b.Stale, b.Unsure, b.freed = slices.Clone(b.Told), slices.Clone(b.Stale), slices.Clone(b.Unsure), slices.Clone(b.freed)
	b.outgoing = slices.Clone(b.outgoing)
	if present := s.fateOf(event); b.End != end || b.fate != present {
		b.Stale, b.fate = b.audience(), present
		if s.Level.Has(wire.Format6) {
			b.round, b.latest = b.round+1, max(b.latest, b.End)
		}
	}
	b.End = end
	return &b
}

func (s *State) keepBriefing(b *Briefing, now protocol.Minute) {
	if s.Level.Has(wire.Format6) {
		now -= protocol.Horizon // its recovery may yet take a home back
	}
	b.outgoing = slices.DeleteFunc(b.outgoing, func(o outgoing) bool { return !b.Told.Has(o.home) && !b.Unsure.Has(o.home) })
	s.notices.events = append(slices.DeleteFunc(s.notices.events, func(old *Briefing) bool {
		return old.Event == b.Event || s.event(old.Event) == nil || old.End <= now && !old.open()
	}), b)
}

// PostID returns the same for every attempt to tell the same thing.
func (s *State) PostID(t Telling) string {
	b := s.Briefing(t.Event, t.End)
	return fmt.Sprintf("msg_%.12x", sha256.Sum256(fmt.Appendf(nil, "%v %v {%v %v %v %v }", s.generation, b.round, t.Event, t.End, t.Type, t.Homes)))
}

// Due returns the homes that lack each type of notice of an event, given those that it touched as of some move.
func (s *State) Due(event protocol.EventID, cut grid.Span, touched RowSet, lastMove shard.Version, now protocol.Minute) map[schema.NoticeType][]int32 {
	due, b := map[schema.NoticeType][]int32{}, s.Briefing(event, cut.Until)
	// Another end is no news once every end that a home may know of has passed.
	awaited := max(b.latest, b.End, s.briefing(event).End) > now
	// The homes of a suspended event stay in it until they can be told what has become of it.
	undecided := s.event(event) != nil && s.event(event).unconfirmed(now)
	for home := range int32(8 * max(len(touched), len(b.Told), len(b.Unsure))) {
		told, unsure, in := b.Told.Has(home), b.Unsure.Has(home), touched.Has(home) && !b.ChangedHands(home)
		if in && (!told || unsure) && (cut.Until > max(now, cut.From) || s.toldFree(home, cut.From, now)) {
			due[schema.NoticeBooked] = append(due[schema.NoticeBooked], home)
			continue
		}
		if !told && !unsure {
			continue
		}
		if b.Stale.Has(home) && awaited {
			due[schema.NoticeChanged] = append(due[schema.NoticeChanged], home)
		}
		if in || undecided && !b.ChangedHands(home) {
			continue
		}
		// A home that is between two shards is in neither.
		if moving, last := s.Moves(s.Directory.Resident(home, 0).Home); !moving && last == lastMove {
			due[schema.NoticeFree] = append(due[schema.NoticeFree], home)
		}
	}
	return due
}

// toldFree reports whether a home has been told that it is free of an event that ended after some minute. It must then hear of a recovery that takes it.
func (s *State) toldFree(home int32, after, now protocol.Minute) bool {
	return slices.ContainsFunc(s.notices.events, func(b *Briefing) bool {
		e := s.event(b.Event)
		return b.End > after && b.wasFreed.Has(home) && (e == nil || e.order.Start <= now)
	})
}
