package settle

import (
	"fmt"
	"slices"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/protocol"
)

// Saved is the message that Save and Archive write.
type Saved = sheet

// Save encodes a section's totals together with how far each device is booked,
// so that whoever restores them counts every watt-hour once. It returns nil if the section has no events.
func (b *Book) Save(feeder string) []byte {
	s := b.sheet(feeder)
	if s == nil {
		return nil
	}
	s.unsaved = false
	return wire.Append(nil, s)
}

// Restore replaces a section with what Save gave. Events that have since been called or changed must be set again.
func (b *Book) Restore(encoded []byte) error {
	if len(encoded) == 0 {
		return nil
	}
	restored := new(sheet)
	if err := wire.Decode(encoded, restored); err != nil {
		return fmt.Errorf("restore measurements: %w", err)
	}
	b.sheets = append(slices.DeleteFunc(b.sheets, func(s *sheet) bool { return s.feeder == restored.feeder }), restored)
	restored.opened = len(restored.entries) > 0
	for _, e := range restored.entries {
		b.index(restored, e)
	}
	return nil
}

// Archive encodes one section's part of a final event, for Open. It returns nil if there is no such part.
func (b *Book) Archive(id protocol.EventID, feeder string) []byte {
	s := b.sheet(feeder)
	if s == nil || s.account(id) == nil || !s.account(id).final {
		return nil
	}
	part := sheet{feeder: feeder, through: s.through, accounts: []*account{s.account(id)}}
	for _, e := range s.entries {
		if s.account(id).measures(e) {
			rows := slices.DeleteFunc(slices.Clone(e.rows), func(r row) bool { return r.event != id })
			traces := slices.DeleteFunc(slices.Clone(e.traces), func(t trace) bool { return t.event != id })
			for i := range traces {
				traces[i].withheld = nil
			}
			part.entries = append(part.entries, &entry{
				device: e.device, home: e.home, transformer: e.transformer, first: e.first, kind: e.kind,
				since: e.since, from: e.from, left: e.left, roams: e.roams, passedOn: e.passedOn, guestIn: e.guestIn, rows: rows,
				traces: traces,
			})
		}
	}
	return wire.Append(nil, &part)
}

// Open returns a book of archived parts of one event. Its Reduction and Settlements need no plans, so held may be nil.
func Open(archives ...[]byte) (*Book, error) {
	b := New(nil, nil)
	for _, archive := range archives {
		if err := b.Restore(archive); err != nil {
			return nil, err
		}
	}
	return b, nil
}

func (a *account) afterDecode() {
	a.byName = make(map[string]*transformerTotals, len(a.transformers))
	for _, t := range a.transformers {
		a.byName[t.name] = t
	}
}
