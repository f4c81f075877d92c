package shard

import (
	"northmere.example/rebound/internal/base/wire"
)

// Code implements wire.Coder. It is the shard's snapshot.
func (s *State) Code(c *wire.Codec) {
	wire.Format(c, &s.Format, Format)
	wire.Int(c, &s.Generation)
	wire.Bool(c, &s.Frozen)
	wire.Int(c, &s.Clock)
	wire.Int(c, &s.Sequence)
	wire.Int(c, &s.ReportGap)
	wire.Int(c, &s.FirstDay)
	wire.Int(c, &s.LastDay)
	wire.Int(c, &s.RetentionDays)
	wire.Slice(c, &s.Sections, codePointer)
	wire.Slice(c, &s.Transformers, codePointer)
	wire.Structs(c, &s.Homes)
	wire.Structs(c, &s.Devices)
	wire.Structs(c, &s.Weather)
	wire.Slice(c, &s.Events, codePointer)
	if c.Reading() {
		s.index()
	}
}

// codePointer codes a pointer that is never nil.
func codePointer[T any, P interface {
	*T
	wire.Coder
}](c *wire.Codec, v **T) {
	if c.Reading() {
		*v = new(T)
	}
	P(*v).Code(c)
}

// Code implements wire.Coder.
func (s *Section) Code(c *wire.Codec) {
	wire.String(c, &s.Feeder)
	wire.Slice(c, &s.Transformers, wire.Int)
	wire.Int(c, &s.Basis)
	wire.Bytes(c, &s.Models)
	wire.Bytes(c, &s.Totals)
}

// Code implements wire.Coder.
func (t *Transformer) Code(c *wire.Codec) {
	t.Transformer.Code(c)
	wire.Int(c, &t.Section)
	t.Ledger.Code(c)
	wire.Int(c, &t.ReservedFor)
	if c.Since(formatBegunMinutes) {
		wire.Int(c, &t.Ledger.Begun.From)
		wire.Int(c, &t.Ledger.Begun.Watts)
	}
}

// Code implements wire.Coder.
func (h *Home) Code(c *wire.Codec) {
	h.Home.Code(c)
	wire.Int(c, &h.Standing)
	wire.Slice(c, &h.Transformers, wire.Int)
	wire.Int(c, &h.Devices[Heating])
	wire.Int(c, &h.Devices[Battery])
	wire.Bytes(c, &h.Handover)
}

// Code implements wire.Coder.
func (d *Device) Code(c *wire.Codec) {
	d.Device.Code(c)
	wire.Int(c, &d.Standing)
	wire.Int(c, &d.Transformer)
	wire.Int(c, &d.Account)
	d.Papers.Code(c)
}

// Code implements wire.Coder.
func (p *Papers) Code(c *wire.Codec) {
	wire.Int(c, &p.Serial)
	wire.Int(c, &p.Recorded)
	wire.Int(c, &p.OverriddenUntil)
	wire.Int(c, &p.UnsureUntil)
	wire.Int(c, &p.Known)
	wire.Int(c, &p.Issued)
	wire.Slice(c, &p.Served, func(c *wire.Codec, s *Service) {
		wire.Int(c, &s.From)
		wire.Slice(c, &s.Events, wire.Int)
	})
	if c.Since(formatNoteMarks) {
		wire.Int(c, &p.Latest)
		wire.Int(c, &p.Highest)
		wire.Int(c, &p.Former)
	}
}
