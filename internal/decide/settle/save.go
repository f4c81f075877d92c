package settle

import (
	"fmt"
	"slices"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/protocol"
)

// Save encodes a section's totals together with how far each device is booked,
// so that whoever restores them counts every watt-hour once. It returns nil if the section has no events.
func (b *Book) Save(feeder string) []byte {
	s := b.sheet(feeder)
	if s == nil {
		return nil
	}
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
		if s.account(id).covers(e.transformer) {
			rows := slices.DeleteFunc(slices.Clone(e.rows), func(r row) bool { return r.event != id })
			part.entries = append(part.entries, &entry{home: e.home, transformer: e.transformer, first: e.first, rows: rows})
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

// pointers codes a list of pointers, none of them nil.
func pointers[T any](c *wire.Codec, list *[]*T, each func(*T, *wire.Codec)) {
	wire.Slice(c, list, func(c *wire.Codec, element **T) {
		if c.Reading() {
			*element = new(T)
		}
		each(*element, c)
	})
}

// Code implements wire.Coder.
func (s *sheet) Code(c *wire.Codec) {
	wire.String(c, &s.feeder)
	wire.Int(c, &s.through)
	pointers(c, &s.accounts, (*account).code)
	pointers(c, &s.entries, (*entry).code)
}

func (a *account) code(c *wire.Codec) {
	wire.Int(c, &a.ID)
	wire.String(c, &a.Feeder)
	wire.Int(c, &a.Start)
	wire.Int(c, &a.End)
	wire.Int(c, &a.Admitted)
	wire.Slice(c, &a.Only, wire.String)
	wire.Bool(c, &a.final)
	wire.Slice(c, &a.minutes, codeTotals)
	pointers(c, &a.transformers, (*transformerTotals).code)
	if c.Reading() {
		a.byName = make(map[string]*transformerTotals, len(a.transformers))
		for _, t := range a.transformers {
			a.byName[t.name] = t
		}
	}
}

func (t *transformerTotals) code(c *wire.Codec) {
	wire.String(c, &t.name)
	wire.Slice(c, &t.blocks, codeTotals)
	wire.Float64(c, &t.cut)
	wire.Float64(c, &t.rebound)
}

// codeTotals keeps seven digits, which is half the size and more than any meter has.
func codeTotals(c *wire.Codec, t *totals) {
	for _, sum := range [...]*float64{&t.baseline, &t.actual, &t.unconfirmed, &t.variance} {
		short := float32(*sum)
		wire.Float32(c, &short)
		if c.Reading() {
			*sum = float64(short)
		}
	}
}

func (e *entry) code(c *wire.Codec) {
	wire.Int(c, &e.slot)
	wire.String(c, &e.home)
	wire.String(c, &e.transformer)
	wire.Bool(c, &e.first)
	wire.Int(c, &e.at)
	wire.Bool(c, &e.counted)
	wire.Int(c, &e.drawn)
	wire.Int(c, &e.supplied)
	wire.Float32(c, &e.normal)
	wire.Int(c, &e.darkFrom)
	wire.Int(c, &e.darkUntil)
	wire.Unused(c, 31) // once a thermostat
	wire.Slice(c, &e.rows, func(c *wire.Codec, r *row) {
		wire.Int(c, &r.event)
		wire.Float32(c, &r.baseline)
		wire.Float32(c, &r.actual)
		wire.Float32(c, &r.rebound)
		wire.Bool(c, &r.served)
		wire.Bool(c, &r.overrode)
		wire.Bool(c, &r.estimated)
	})
}
