// Package record lays out a shard's part of the audit record: each plan
// released, each acknowledgement, each note, and the headroom committed.
//
// The record outgrows memory, so a shard hands it to its host as rows for an
// ordered key-value store, written with the log entry that made them. A row is
// all that one entry did on one transformer. Keys are big-endian:
//
//	'h' | day (2) | transformer (4) | log index (8)    a Block
//	's' | day (2) | event (4) | section (4)            a final settlement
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
)

// Block is what one log entry did on one transformer.
type Block struct {
	// Number is the transformer's number in its shard, and Index the entry's in the log.
	Number uint32
	Index  uint64

	At          protocol.Instant
	Transformer string
	Headroom    *Headroom
	Entries     []Entry
}

// Headroom is the headroom committed with a booking, and its parts.
type Headroom struct {
	Events    []protocol.EventID
	Committed protocol.Schedule
	Forecast  ledger.Headroom
}

// Kind says what an Entry records.
type Kind uint8

// The kinds of entry.
const (
	Released     Kind = iota + 1 // Plan may now be sent
	Acknowledged                 // the device stored Version
	Declined                     // Version reached the device too late
	Noted                        // the device reported Note
	Overridden                   // an operator released the home, by Action
)

// Entry is one fact about one device.
type Entry struct {
	Kind         Kind
	Home, Device string
	Events       []protocol.EventID
	Plan         *protocol.Plan
	Version      protocol.Version
	Note         protocol.Note
	Action       *Action
}

// Action says who did something, and why.
type Action struct{ Operator, RequestID, Reason string }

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
	Blocks      []Block
	Settlements []Settlement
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
		key, value = w.Blocks[i].appendKey(key[:0]), wire.Append(value[:0], &w.Blocks[i])
		batch.Put(key, value)
	}
	for i := range w.Settlements {
		key = w.Settlements[i].appendKey(key[:0])
		batch.Put(key, w.Settlements[i].Figures)
	}
	if w.KeepFrom != 0 {
		for _, table := range []byte{historyTable, settlementTable} {
			batch.DeleteRange(appendDay(nil, table, 0), appendDay(nil, table, w.KeepFrom))
		}
	}
}

// Code implements wire.Coder. Number and Index are in the key.
func (b *Block) Code(c *wire.Codec) {
	wire.Int(c, &b.At)
	wire.String(c, &b.Transformer)
	wire.Optional(c, &b.Headroom)
	wire.Structs(c, &b.Entries)
}

// Code implements wire.Coder.
func (h *Headroom) Code(c *wire.Codec) {
	wire.Slice(c, &h.Events, wire.Int)
	// Neighbouring steps are close in both time and watts, so differences take half the bytes.
	var previous protocol.Step
	wire.Slice(c, &h.Committed, func(c *wire.Codec, step *protocol.Step) {
		minutes, watts := step.From-previous.From, step.Watts-previous.Watts
		wire.Int(c, &minutes)
		wire.Int(c, &watts)
		previous = protocol.Step{From: previous.From + minutes, Watts: previous.Watts + watts}
		if c.Reading() {
			*step = previous
		}
	})
	h.Forecast.Code(c)
}

// Code implements wire.Coder.
func (e *Entry) Code(c *wire.Codec) {
	wire.Int(c, &e.Kind)
	wire.String(c, &e.Home)
	wire.String(c, &e.Device)
	wire.Slice(c, &e.Events, wire.Int)
	switch e.Kind {
	case Released:
		wire.Plan(c, &e.Plan)
	case Acknowledged, Declined:
		wire.Int(c, &e.Version)
	case Noted:
		CodeNote(c, &e.Note)
	case Overridden:
		wire.Optional(c, &e.Action)
	}
}

// Code implements wire.Coder.
func (a *Action) Code(c *wire.Codec) {
	wire.String(c, &a.Operator)
	wire.String(c, &a.RequestID)
	wire.String(c, &a.Reason)
}

// CodeNote is the stored layout of a note.
func CodeNote(c *wire.Codec, n *protocol.Note) {
	wire.Int(c, &n.Number)
	wire.Int(c, &n.Kind)
	wire.Int(c, &n.At)
	wire.Int(c, &n.Plan)
	wire.Int(c, &n.Until)
}
