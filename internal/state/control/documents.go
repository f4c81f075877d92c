package control

import (
	"bytes"
	"cmp"
	"slices"
	"strings"
	"time"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/internal/model/protection"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// Documents are what OpenADR's clients have sent. This package does not read them, so their writer checks its own
// rules, and says which documents it went by. If one has changed since, the command is void, and the writer reads again.

const (
	maxDocuments     = 10_000
	maxDocumentBytes = 64 << 10
	// EventDocuments, followed by the request id of a call, is the key of a document that lasts only as long as that event.
	EventDocuments = "openadr/events/"
	// LimitDocuments, followed by the LimitName of a protection order, is the key of one that lasts as long as any such order.
	LimitDocuments = EventDocuments + "limit/"
)

// LimitName returns what the request ids of an order and its replacements have in common.
func LimitName(requestID string) string {
	name, _, _ := strings.Cut(requestID, "/")
	return name
}

// ReadAgain is the code of a refusal because documents have changed since they were read. It is not for operators to see.
const ReadAgain schema.Code = "read_again"

type document struct {
	name  string `wire:"1"`
	value []byte `wire:"2"`
	// index is that of the last command that wrote it, and modified the time of the last that altered it.
	index    uint64           `wire:"240"`
	modified protocol.Instant `wire:"241"`
}

func (d *document) key() string { return d.name }

// DocumentWrite stores a value as part of a command. An empty value deletes the key.
type DocumentWrite struct {
	Key   string `wire:"1"`
	Value []byte `wire:"2"`
	// Read is the Index of the Shelf that the writer went by.
	Read uint64 `wire:"3"`
	// Needs are the keys of documents that must still be as they were then.
	Needs []string `wire:"4"`
	// Beside, unless empty, is a prefix under which nothing may have been written since.
	Beside string `wire:"5"`
	// Replaces, unless zero, is an event that the command calls again. It is late if that has changed since its stamp.
	Replaces protocol.EventID `wire:"6"`
	// ReplacesOrder is the same for a protection order.
	ReplacesOrder protection.ID `wire:"7,since6"`
}

// OnlyDocument is the change of a command that does nothing but write its Document.
//
//wire:kind 240
type OnlyDocument struct{}

func (*OnlyDocument) apply(*State, *Command) (Outcome, error) { return Outcome{}, nil }

func (s *State) checkDocument(c *Command) error {
	w := c.Document
	if w == nil {
		return nil
	}
	altered := func(key string) bool { d := s.documents.get(key); return d == nil || d.index > w.Read }
	added := func(d document) bool { return d.index > w.Read && strings.HasPrefix(d.name, w.Beside) }
	_, alone := c.Change.(*OnlyDocument)
	switch old := s.superseded(w); {
	case slices.ContainsFunc(w.Needs, altered) || w.Beside != "" && slices.ContainsFunc(s.documents.rows, added):
		return schema.Errorf(ReadAgain, "other requests were carried out meanwhile")
	case len(w.Value) > maxDocumentBytes:
		return schema.Errorf(schema.TooLarge, "the document has %d bytes; the limit is %d", len(w.Value), maxDocumentBytes)
	case s.documents.get(w.Key) == nil && len(s.documents.rows) >= maxDocuments:
		return schema.Errorf(schema.TooLarge, "%d documents are stored, which is the limit; delete some first", maxDocuments)
	case old != nil && c.Stamp != 0 && old.index > c.Stamp && (!alone || !bytes.Equal(old.value, w.Value)):
		return c.overtakenAt(old.index, "it was updated while this request was on its way; nothing was changed")
	case w.Replaces != 0:
		return s.checkStamp(c, subjectOfEvent(w.Replaces))
	case w.ReplacesOrder != 0:
		if row, err := s.findProtection(w.ReplacesOrder); err == nil && c.Stamp != 0 && row.endedAt > c.Stamp {
			return c.overtakenAt(row.endedAt, "%s ended this limit while the request was on its way; nothing was changed", row.endedBy)
		}
	}
	return nil
}

// superseded returns the document whose place a write takes, if any. An amendment's has a key of its own, and needs its event's.
func (s *State) superseded(w *DocumentWrite) *document {
	if len(w.Needs) == 1 && strings.HasPrefix(w.Needs[0], EventDocuments) && s.Level.Has(wire.Format6) {
		return s.documents.get(w.Needs[0])
	}
	return s.documents.get(w.Key)
}

func (s *State) writeDocument(c *Command) {
	w := c.Document
	if w == nil {
		return
	}
	switch old := s.documents.get(w.Key); {
	case len(w.Value) == 0:
		s.documents.remove(w.Key)
	case old != nil && bytes.Equal(old.value, w.Value):
		old.index = s.Index()
	default:
		s.documents.put(document{w.Key, w.Value, s.Index(), c.At})
	}
	s.dropStrayDocuments()
}

// dropStrayDocuments removes those of events that were refused, or that retention has dropped.
func (s *State) dropStrayDocuments() {
	kept := map[string]bool{}
	for _, e := range s.events {
		if e.decision != schema.Refused {
			kept[e.call.RequestID] = true
		}
	}
	for i := range s.protections {
		kept[LimitDocuments[len(EventDocuments):]+LimitName(s.protections[i].requestID)] = true
	}
	for i := len(s.documents.rows) - 1; i >= 0; i-- {
		if id, ofEvent := strings.CutPrefix(s.documents.rows[i].name, EventDocuments); ofEvent && !kept[id] {
			s.documents.remove(s.documents.rows[i].name)
		}
	}
}

// Shelf is all documents and events at one moment.
type Shelf struct {
	Index     uint64
	Documents map[string]Document
	// Events are oldest first.
	Events []ScopedEvent
	// Protections are newest first, and have neither steps nor shares.
	Protections []schema.Protection
}

// Document is a stored value, which must not be modified. Modified is zero if it is not known.
type Document struct {
	Value    []byte
	Modified time.Time
}

// ScopedEvent is an event, and the feeders that its transformers are on now. None means the whole fleet.
type ScopedEvent struct {
	schema.Event
	Feeders []string
	// Named lists the transformers that its scope names, and partly those of Feeders on which it has only them.
	Named, partly []string
	// UnderWay is from when homes may be warmed for it until their recovery was foreseen to end. It is empty unless it was admitted.
	UnderWay commitment.Span
}

// Shelf returns the documents and events.
func (s *State) Shelf(now protocol.Instant) Shelf {
	shelf := Shelf{Index: s.Index(), Documents: make(map[string]Document, len(s.documents.rows))}
	for _, d := range s.documents.rows {
		view := Document{Value: d.value}
		if d.modified != 0 {
			view.Modified = d.modified.Time()
		}
		shelf.Documents[d.name] = view
	}
	for i := range slices.Backward(s.protections) {
		shelf.Protections = append(shelf.Protections, s.protections[i].outline(now.Minute()))
	}
	shelf.Events = s.ScopedEvents(now)
	return shelf
}

// ScopedEvents returns every event, oldest first.
func (s *State) ScopedEvents(now protocol.Instant) (events []ScopedEvent) {
	for _, e := range s.events {
		scoped := ScopedEvent{Event: s.describe(e, now), Feeders: e.feeders(), Named: e.order.Transformers}
		for _, id := range scoped.Named {
			if t := s.Directory.transformers.get(id); t != nil && !slices.Contains(scoped.Feeders, t.Feeder) {
				scoped.Feeders, scoped.partly = append(scoped.Feeders, t.Feeder), append(scoped.partly, t.Feeder)
			}
		}
		if e.verdict().Stage == shard.Admitted {
			scoped.UnderWay = commitment.Span{From: e.order.Start - commitment.Preheat, Until: e.latest().end}
			if e.latest().end > e.order.Start {
				scoped.UnderWay.Until = max(e.latest().end, cmp.Or(e.latest().offer.RecoveredBy, e.revision(1).offer.RecoveredBy))
			}
		}
		events = append(events, scoped)
	}
	return events
}

// Covers reports whether an event was admitted with a transformer in its scope.
func (e *ScopedEvent) Covers(transformer, feeder string) bool {
	switch {
	case e.Decision == schema.Refused || e.Decision == schema.Pending:
		return false
	case e.Shed != "":
		return e.Shed == transformer
	case slices.Contains(e.partly, feeder):
		return slices.Contains(e.Named, transformer)
	}
	return len(e.Feeders) == 0 || slices.Contains(e.Feeders, feeder)
}
