package record

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// Scanner calls visit for each row of a store from start up to, but not
// including, end, in key order, and stops at the first error. Key and value
// are valid only during the call.
type Scanner func(start, end []byte, visit func(key, value []byte) error) error

// Selection is the part of one shard's record that answers a query. It holds no
// reference to the shard, so the scan can run on any goroutine. The zero value selects nothing.
type Selection struct {
	First, Last Day
	// FirstEvent is the lowest id that retention has kept. What is only about earlier events
	// is left out, although it stays in the store until its whole day can go.
	FirstEvent protocol.EventID
	// Event, if not zero, selects only the entries that belong to it.
	Event protocol.EventID
	// Home, if not empty, selects only its entries.
	Home string
	// Transformers, if not nil, selects only the blocks with these numbers.
	Transformers []uint32
	// OverridesFrom, if not zero, says that only overrides are wanted, and is the first day that has all of them apart. Other entries may still come.
	OverridesFrom Day
	// Corrections date the releases that were made on wrong clocks.
	Corrections []Correction
}

// Correction gives the true time of a release whose rows were written with another.
type Correction struct {
	Written protocol.Instant `wire:"1"`
	True    protocol.Instant `wire:"2"`
}

// Read streams the selected entries to yield, holding one block in memory at a time.
func (s *Selection) Read(scan Scanner, yield func(schema.Entry) error) error {
	return s.rows(scan, func(key, value []byte) error {
		var block Block
		if err := wire.Decode(value, &block); err != nil {
			return fmt.Errorf("record row %x: %w", key, err)
		}
		return s.Expand(&block, yield)
	})
}

// rows visits the stored blocks that may hold selected entries.
func (s *Selection) rows(scan Scanner, visit func(key, value []byte) error) error {
	if s.Last == 0 {
		return nil
	}
	if s.Transformers == nil {
		return s.scanDays(scan, visit)
	}
	for day := s.First; day <= s.Last; day++ {
		for _, transformer := range s.Transformers {
			if err := scan(s.runStart(day, transformer), s.runStart(day, transformer+1), visit); err != nil {
				return err
			}
		}
	}
	return nil
}

// Expand passes to yield those of a block's entries that match the selection's event and home.
func (s *Selection) Expand(b *Block, yield func(schema.Entry) error) error {
	base := schema.Entry{At: b.At.Time(), Transformer: b.Transformer}
	if h := b.Headroom; h != nil && s.Home == "" && s.matches(h.Events) {
		entry := base
		entry.Kind, entry.Events, entry.Headroom = schema.EntryHeadroom, h.Events, h.Committed
		if s.Event == 0 && len(h.Accounts) > 0 {
			entry.Figures = h.figures()
		}
		if err := yield(entry); err != nil {
			return err
		}
	}
	for i := range b.Entries {
		if e := &b.Entries[i]; (s.Home == "" || s.Home == e.Home) && s.matches(e.Events) {
			if err := yield(e.public(base, s.dateOf(e, b))); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *Selection) matches(events []protocol.EventID) bool {
	if s.Event != 0 {
		return slices.Contains(events, s.Event)
	}
	return len(events) == 0 || slices.Max(events) >= s.FirstEvent
}

func (s *Selection) dateOf(e *Entry, b *Block) protocol.Instant {
	at := cmp.Or(e.At, b.At)
	for _, c := range s.Corrections {
		if e.Kind == Overridden && c.Written == at {
			return c.True
		}
	}
	return at
}

func (e *Entry) public(entry schema.Entry, at protocol.Instant) schema.Entry {
	entry.Home, entry.Device, entry.Events, entry.At = e.Home, e.Device, e.Events, at.Time()
	switch e.Kind {
	case Issued:
		entry.Kind, entry.Plan, entry.Version = schema.EntryPlan, e.Plan, e.Plan.Version
	case Acknowledged:
		entry.Kind, entry.Version = schema.EntryAck, e.Version
	case Declined:
		entry.Kind, entry.Version = schema.EntryDecline, e.Version
	case Noted:
		entry.Kind, entry.Note = schema.EntryNote, &e.Note
	case Overridden:
		entry.Kind = schema.EntryAction
		entry.Action = &schema.Action{Operator: e.Action.Operator, Verb: schema.VerbRelease, RequestID: e.Action.RequestID, Detail: e.Action.Reason}
		if e.Action.Force {
			entry.Action.Detail = strings.TrimSpace(e.Action.Reason + " (forced)")
		}
	}
	return entry
}

// ReadSettlements passes to yield the final figures of each section for the selection's event.
func (s *Selection) ReadSettlements(scan Scanner, yield func(figures []byte) error) error {
	first := Settlement{Day: s.First, Event: s.Event}
	last := Settlement{Day: s.First, Event: s.Event, Section: math.MaxUint32}
	return scan(first.appendKey(nil), last.appendKey(nil), func(_, value []byte) error { return yield(value) })
}

func (h *Headroom) figures() *schema.BookingFigures {
	f := &schema.BookingFigures{Limit: h.Forecast.Limit, OtherFrom: h.Forecast.From, Other: h.Forecast.Other, Devices: make([]schema.DeviceFigures, len(h.Accounts))}
	for i, account := range h.Accounts {
		f.Devices[i] = schema.DeviceFigures(account)
	}
	return f
}
