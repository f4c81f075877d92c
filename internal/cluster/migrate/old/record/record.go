// Package record is the audit record's rows in formats 1 and 2. It is frozen. Keys are big-endian:
//
//	'h' | day (2) | transformer (4) | log index (8)    a Block
//	's' | day (2) | event (4) | section (4)            a final settlement
package record

import (
	"encoding/binary"

	"northmere.example/rebound/internal/cluster/migrate/old/codec"
	"northmere.example/rebound/internal/cluster/migrate/old/ledger"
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
		key, value = w.Blocks[i].appendKey(key[:0]), codec.Append(value[:0], &w.Blocks[i])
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

// Code implements codec.Coder. Number and Index are in the key.
func (b *Block) Code(c *codec.Codec) {
	codec.Int(c, &b.At)
	codec.String(c, &b.Transformer)
	codec.Optional(c, &b.Headroom)
	codec.Structs(c, &b.Entries)
}

// Code implements codec.Coder.
func (h *Headroom) Code(c *codec.Codec) {
	codec.Slice(c, &h.Events, codec.Int)
	// Neighbouring steps are close in both time and watts, so differences take half the bytes.
	var previous protocol.Step
	codec.Slice(c, &h.Committed, func(c *codec.Codec, step *protocol.Step) {
		minutes, watts := step.From-previous.From, step.Watts-previous.Watts
		codec.Int(c, &minutes)
		codec.Int(c, &watts)
		previous = protocol.Step{From: previous.From + minutes, Watts: previous.Watts + watts}
		if c.Reading() {
			*step = previous
		}
	})
	h.Forecast.Code(c)
}

// Code implements codec.Coder.
func (e *Entry) Code(c *codec.Codec) {
	codec.Int(c, &e.Kind)
	codec.String(c, &e.Home)
	codec.String(c, &e.Device)
	codec.Slice(c, &e.Events, codec.Int)
	switch e.Kind {
	case Released:
		codec.Plan(c, &e.Plan)
	case Acknowledged, Declined:
		codec.Int(c, &e.Version)
	case Noted:
		CodeNote(c, &e.Note)
	case Overridden:
		codec.Optional(c, &e.Action)
	}
}

// Code implements codec.Coder.
func (a *Action) Code(c *codec.Codec) {
	codec.String(c, &a.Operator)
	codec.String(c, &a.RequestID)
	codec.String(c, &a.Reason)
}

// CodeNote is the stored layout of a note.
func CodeNote(c *codec.Codec, n *protocol.Note) {
	codec.Int(c, &n.Number)
	codec.Int(c, &n.Kind)
	codec.Int(c, &n.At)
	codec.Int(c, &n.Plan)
	codec.Int(c, &n.Until)
}

// IsSettlement reports whether a row is a settlement's, and not a block's.
func IsSettlement(key []byte) bool { return len(key) > 0 && key[0] == settlementTable }
