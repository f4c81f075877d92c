package control

import (
	"encoding/binary"
	"slices"
	"strings"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/record"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// One import can change every home, so the record of changes to homes is not kept in the state. The host stores it
// as rows, with the log entry that made them. Keys are big-endian:
//
//	'c' | day (2) | home | 0 | index (8) | position in the entry (4)
//
// A transformer's own changes are kept as those of a home whose name is transformerMark and its id.
// The day comes first so that retention is one range delete. Reading a home takes one seek for each day with changes.
const (
	homeChangeTable  = 'c'
	transformerMark  = "\x01" // no name has it
	keyHead, keyTail = 3, 13
)

// homeChange is what one command did to a home, or to one of its devices.
type homeChange struct {
	action  action       `wire:"1"`
	device  string       `wire:"2"`
	changes fieldChanges `wire:"3"`
}

// homeHistory says where those rows are, and holds what the last command has added to them.
type homeHistory struct {
	days []record.Day `wire:"1"` // in order

	unwritten []storedRow `wire:"-"`
	// keepFrom, if not zero, drops every earlier day.
	keepFrom record.Day `wire:"-"`
}

type storedRow struct{ key, value []byte }

func homeChangePrefix(day record.Day, home string) []byte {
	return append(binary.BigEndian.AppendUint16([]byte{homeChangeTable}, uint16(day)), home...)
}

// file adds a change to a home's record.
func (s *State) file(c *Command, home string, change homeChange) {
	h, day := &s.history, record.DayOf(c.At)
	if at, found := slices.BinarySearch(h.days, day); !found {
		h.days = slices.Insert(h.days, at, day)
	}
	change.action.at, change.action.by, change.action.requestID = c.At, c.By, c.RequestID
	key := binary.BigEndian.AppendUint64(append(homeChangePrefix(day, home), 0), s.Index())
	key = binary.BigEndian.AppendUint32(key, uint32(len(h.unwritten)))
	h.unwritten = append(h.unwritten, storedRow{key, wire.AppendAt(s.Level, nil, &change)})
}

// fileTransformer records what an import does to a transformer, which is nil if it is new.
func (s *State) fileTransformer(c *Command, old *transformerRow, imported, inForce grid.Transformer) {
	changes := transformerChanges(grid.Transformer{}, inForce).asFirst()
	if old != nil {
		if changes = transformerChanges(old.Transformer, inForce); imported.Limit != inForce.Limit {
			compare(&changes, "imported_limit_kw", old.importedLimit, imported.Limit)
		}
	}
	if len(changes) > 0 {
		s.file(c, transformerMark+inForce.ID, homeChange{action: action{verb: schema.VerbImport, transformer: inForce.ID}, changes: changes})
	}
}

// forget drops the days that ended by a time.
func (h *homeHistory) forget(before protocol.Instant) {
	day := record.DayOf(max(before, 0))
	if old, _ := slices.BinarySearch(h.days, day); old > 0 {
		h.days, h.keepFrom = h.days[old:], day
	}
}

// WriteRows hands over what the last command did to the record of changes to homes.
func (s *State) WriteRows(rows record.Writer) {
	h := &s.history
	for _, row := range h.unwritten {
		rows.Put(row.key, row.value)
	}
	if h.keepFrom != 0 {
		rows.DeleteRange(homeChangePrefix(0, ""), homeChangePrefix(h.keepFrom, ""))
	}
	h.unwritten, h.keepFrom = nil, 0
	s.books.writeRows(rows)
}

// HomeChanges returns a function that reads a home's changes from the stored rows, oldest first. It does not need the state.
func (s *State) HomeChanges(home string) func(record.Scanner) ([]schema.Entry, error) {
	days := slices.Clone(s.history.days)
	return func(scan record.Scanner) (entries []schema.Entry, err error) {
		visit := func(_, value []byte) error {
			var change homeChange
			err := wire.Decode(value, &change)
			entries = append(entries, change.entry(home))
			return err
		}
		err = scanDays(scan, days, home, visit)
		return entries, err
	}
}

// Imported returns a function that reads from the stored rows what imports have changed in a transformer, and in some
// homes while they were behind it. With no transformer it reads all that they have changed. It does not need the state.
func (s *State) Imported(transformer string, homes []string) func(record.Scanner, func(schema.Entry) error) error {
	days := slices.Clone(s.history.days)
	return func(scan record.Scanner, yield func(schema.Entry) error) error {
		visit := func(key, value []byte) error {
			var change homeChange
			if err := wire.Decode(value, &change); err != nil || change.action.verb != schema.VerbImport || !change.concerns(transformer) {
				return err
			}
			home := string(key[keyHead : len(key)-keyTail])
			if strings.HasPrefix(home, transformerMark) {
				home = ""
			}
			return yield(change.entry(home))
		}
		if transformer == "" {
			return scan([]byte{homeChangeTable}, []byte{homeChangeTable + 1}, visit)
		}
		for _, name := range slices.Concat([]string{transformerMark + transformer}, homes) {
			if err := scanDays(scan, days, name, visit); err != nil {
				return err
			}
		}
		return nil
	}
}

// concerns reports whether a change was made behind a transformer, or took a home away from it. With no name it is true.
func (h *homeChange) concerns(transformer string) bool {
	return transformer == "" || h.action.transformer == transformer ||
		slices.ContainsFunc(h.changes, func(c fieldChange) bool { return c.field == "transformer" && c.old == transformer })
}

func scanDays(scan record.Scanner, days []record.Day, home string, visit func(key, value []byte) error) (err error) {
	for i := 0; err == nil && i < len(days); i++ {
		err = scan(append(homeChangePrefix(days[i], home), 0), append(homeChangePrefix(days[i], home), 1), visit)
	}
	return err
}

func (h *homeChange) entry(home string) schema.Entry {
	entry := h.action.entry()
	entry.Home, entry.Device = home, h.device
	for _, change := range h.changes {
		entry.Action.Changes = append(entry.Action.Changes, schema.FieldChange{Field: change.field, Old: change.old, New: change.new})
	}
	return entry
}
