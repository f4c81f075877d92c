// Package record lays out a shard's part of the audit record: each plan
// issued, each acknowledgement, each note, and the headroom committed.
//
// The record outgrows memory, so a shard hands it to its host as rows for an
// ordered key-value store, written with the log entry that made them. A row is
// all that one entry did on one transformer. Keys are big-endian:
//
//	'h' | day (2) | transformer (4) | log index (8)        a Block
//	's' | day (2) | event (4) | section (4)                a final settlement
//	'p' | day (2) | run (4) | until (4) | log index (8)    a Page of past ledgers
//	'm' | section (4) | chain (4) | link (4)               a patch to learned models, which retention leaves alone
//
// The day comes first so that retention is one range delete. The transformer
// comes next so that a home's story is one short scan for each day. Keys depend
// only on the log, so every replica writes the same rows, and a replay rewrites them.
package record

import (
	"encoding/binary"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/protocol"
)

// Day counts days from 1970 UTC.
type Day uint16

// DayOf returns the day that contains t.
func DayOf(t protocol.Instant) Day { return Day(t.Minute() / protocol.Horizon) }

const (
	historyTable    = 'h'
	settlementTable = 's'
	pageTable       = 'p'
	modelTable      = 'm'
)

// Block is what one log entry did on one transformer.
type Block struct {
	// Number is the transformer's number in its shard, and Index the entry's in the log. They are in the key.
	Number uint32 `wire:"-"`
	Index  uint64 `wire:"-"`

	At          protocol.Instant `wire:"1"`
	Transformer string           `wire:"2"`
	Headroom    *Headroom        `wire:"3"`
	Entries     []Entry          `wire:"4"`
}

// Headroom is the headroom committed with a booking, and its parts.
type Headroom struct {
	Events []protocol.EventID `wire:"1"`
	// Neighbouring steps are close in both time and watts, so differences take half the bytes.
	Committed protocol.Schedule `wire:"2,columns,delta"`
	Forecast  ledger.Headroom   `wire:"3"`
	// Accounts is empty unless the headroom came with a booking.
	Accounts []Account `wire:"4"`
}

// Account is one device as a booking left it. It has the fields of schema.DeviceFigures.
type Account struct {
	Device  string             `wire:"1"`
	Rated   protocol.Watts     `wire:"2"`
	Strips  protocol.Watts     `wire:"3"`
	Battery bool               `wire:"4"`
	Usable  protocol.WattHours `wire:"5"`
	Normal  protocol.Watts     `wire:"6"`
	Owed    protocol.WattHours `wire:"7"`
	Held    protocol.Version   `wire:"8"`
	Issued  protocol.Version   `wire:"9"`
	Booked  bool               `wire:"10"`
	Running protocol.Watts     `wire:"140"`
	Kind    string             `wire:"930,since5"`
}

// Kind says what an Entry records.
type Kind uint8

// The kinds of entry.
const (
	Issued       Kind = iota + 1 // Plan may now be sent
	Acknowledged                 // the device stored Version
	Declined                     // Version reached the device too late
	Noted                        // the device reported Note
	Overridden                   // an operator released the home, by Action
)

// Entry is one fact about one device.
type Entry struct {
	Kind    Kind               `wire:"1"`
	Home    string             `wire:"2"`
	Device  string             `wire:"3"`
	Events  []protocol.EventID `wire:"4"`
	Plan    *protocol.Plan     `wire:"5"`
	Version protocol.Version   `wire:"6"`
	Note    protocol.Note      `wire:"7"`
	Action  *Action            `wire:"8"`
	// At, unless zero, dates it in place of its block's time, which was only the earliest possible.
	At protocol.Instant `wire:"570"`
}

// Action says who did something, and why.
type Action struct {
	Operator  string `wire:"1"`
	RequestID string `wire:"2"`
	Reason    string `wire:"3"`
	// Force says that it was to be done whether or not there was room.
	Force bool `wire:"200"`
}

// appendKey appends the block's key to key.
func (b *Block) appendKey(key []byte) []byte {
	return binary.BigEndian.AppendUint64(appendHistoryPrefix(key, DayOf(b.At), b.Number), b.Index)
}

func appendHistoryPrefix(key []byte, day Day, transformer uint32) []byte {
	return binary.BigEndian.AppendUint32(appendDay(key, historyTable, day), transformer)
}

func appendDay(key []byte, table byte, day Day) []byte {
	return binary.BigEndian.AppendUint16(append(key, table), uint16(day))
}

// Settlement is the final reckoning of one event in one section, as package settle coded it.
type Settlement struct {
	Day     Day // on which the event was called
	Event   protocol.EventID
	Section uint32
	Figures []byte
}

// appendKey appends the settlement's key to key.
func (s *Settlement) appendKey(key []byte) []byte {
	key = binary.BigEndian.AppendUint32(appendDay(key, settlementTable, s.Day), uint32(s.Event))
	return binary.BigEndian.AppendUint32(key, s.Section)
}

// Writes is what one log entry does to the record.
type Writes struct {
	// Level is the shard's. Replicas of every release must write the same rows.
	Level       wire.Level
	Blocks      []Block
	Settlements []Settlement
	Pages       []Page
	// Link, if not nil, saves a section's models, and Spent drops older ones.
	Link  *Link
	Spent []SpentChain
	// KeepFrom, if not zero, drops every earlier day.
	KeepFrom Day
}

// Writer is a batch of changes to an ordered store. It must copy what it keeps.
type Writer interface {
	Put(key, value []byte)
	// DeleteRange deletes the keys from start up to, but not including, end.
	DeleteRange(start, end []byte)
}

// WriteTo encodes w into a batch.
func (w *Writes) WriteTo(batch Writer) {
	var key, value []byte
	for i := range w.Blocks {
		key, value = w.Blocks[i].appendKey(key[:0]), wire.AppendAt(w.Level, value[:0], &w.Blocks[i])
		batch.Put(key, value)
	}
	for i := range w.Settlements {
		key = w.Settlements[i].appendKey(key[:0])
		batch.Put(key, w.Settlements[i].Figures)
	}
	for i := range w.Pages {
		key, value = w.Pages[i].appendKey(key[:0]), wire.AppendAt(w.Level, value[:0], &w.Pages[i])
		batch.Put(key, value)
	}
	w.writeModels(batch)
	w.writeOverrides(batch)
	if w.KeepFrom != 0 {
		for _, table := range []byte{historyTable, settlementTable, pageTable} {
			batch.DeleteRange(appendDay(nil, table, 0), appendDay(nil, table, w.KeepFrom))
		}
	}
}
