package control

import (
	"encoding/binary"
	"slices"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/cluster/migrate/format3/record"
	"northmere.example/rebound/protocol"
)

// One import can change every home, so the record of changes to homes is not kept in the state. The host stores it
// as rows, with the log entry that made them. Keys are big-endian:
//
//	'c' | day (2) | home | 0 | index (8) | position in the entry (4)
//
// The day comes first so that retention is one range delete. Reading a home takes one seek for each day with changes.
const homeChangeTable = 'c'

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
	h.unwritten = append(h.unwritten, storedRow{key, wire.Append(nil, &change)})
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
}
