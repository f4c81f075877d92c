package record

import (
	"encoding/binary"
	"slices"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/protocol"
)

// Overrides are a thousandth of the record, and the part that people list. So from format 5 a block that has any is written again with those alone:
//
//	'o' | day (2) | transformer (4) | log index (8)
const overrideTable = 'o'

func (e Entry) isOverride() bool {
	return e.Kind == Overridden || e.Kind == Noted && e.Note.Kind == protocol.NoteOverride
}

func (w *Writes) writeOverrides(batch Writer) {
	if !w.Level.Has(wire.Format5) {
		return
	}
	if w.KeepFrom != 0 {
		defer batch.DeleteRange(appendDay(nil, overrideTable, 0), appendDay(nil, overrideTable, w.KeepFrom))
	}
	for _, b := range w.Blocks {
		if !slices.ContainsFunc(b.Entries, Entry.isOverride) {
			continue
		}
		b.Headroom, b.Entries = nil, slices.DeleteFunc(slices.Clone(b.Entries), func(e Entry) bool { return !e.isOverride() })
		key := binary.BigEndian.AppendUint32(appendDay(nil, overrideTable, DayOf(b.At)), b.Number)
		batch.Put(binary.BigEndian.AppendUint64(key, b.Index), wire.AppendAt(w.Level, nil, &b))
	}
}

// runStart returns the first key of a transformer's day, in the table of overrides if that will do.
func (s *Selection) runStart(day Day, transformer uint32) []byte {
	if s.OverridesFrom != 0 && day >= s.OverridesFrom {
		return binary.BigEndian.AppendUint32(appendDay(nil, overrideTable, day), transformer)
	}
	return appendHistoryPrefix(nil, day, transformer)
}

// scanDays visits every block of the selection's days, or where they will do, just their overrides.
func (s *Selection) scanDays(scan Scanner, visit func(key, value []byte) error) error {
	whole := s.Last + 1
	if s.OverridesFrom != 0 {
		whole = min(whole, max(s.First, s.OverridesFrom))
	}
	if whole > s.First {
		if err := scan(appendDay(nil, historyTable, s.First), appendDay(nil, historyTable, whole), visit); err != nil {
			return err
		}
	}
	if whole > s.Last {
		return nil
	}
	return scan(appendDay(nil, overrideTable, whole), appendDay(nil, overrideTable, s.Last+1), visit)
}
