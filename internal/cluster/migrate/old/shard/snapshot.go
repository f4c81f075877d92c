package shard

import (
	"northmere.example/rebound/internal/cluster/migrate/old/codec"
)

// Code implements codec.Coder. It is the shard's snapshot.
func (s *State) Code(c *codec.Codec) {
	codec.Format(c, &s.Format, Format)
	codec.Int(c, &s.Generation)
	codec.Bool(c, &s.Frozen)
	codec.Int(c, &s.Clock)
	codec.Int(c, &s.Sequence)
	codec.Int(c, &s.ReportGap)
	codec.Int(c, &s.FirstDay)
	codec.Int(c, &s.LastDay)
	codec.Int(c, &s.RetentionDays)
	codec.Slice(c, &s.Sections, codePointer)
	codec.Slice(c, &s.Transformers, codePointer)
	codec.Structs(c, &s.Homes)
	codec.Structs(c, &s.Devices)
	codec.Structs(c, &s.Weather)
	codec.Slice(c, &s.Events, codePointer)
	if c.Reading() {
		s.index()
	}
}

// codePointer codes a pointer that is never nil.
func codePointer[T any, P interface {
	*T
	codec.Coder
}](c *codec.Codec, v **T) {
	if c.Reading() {
		*v = new(T)
	}
	P(*v).Code(c)
}

// Code implements codec.Coder.
func (s *Section) Code(c *codec.Codec) {
	codec.String(c, &s.Feeder)
	codec.Slice(c, &s.Transformers, codec.Int)
	codec.Int(c, &s.Basis)
	codec.Bytes(c, &s.Models)
	codec.Bytes(c, &s.Totals)
}

// Code implements codec.Coder.
func (t *Transformer) Code(c *codec.Codec) {
	t.Transformer.Code(c)
	codec.Int(c, &t.Section)
	t.Ledger.Code(c)
	codec.Int(c, &t.ReservedFor)
	if c.Since(formatBegunMinutes) {
		codec.Int(c, &t.Ledger.Begun.From)
		codec.Int(c, &t.Ledger.Begun.Watts)
	}
}

// Code implements codec.Coder.
func (h *Home) Code(c *codec.Codec) {
	h.Home.Code(c)
	codec.Int(c, &h.Standing)
	codec.Slice(c, &h.Transformers, codec.Int)
	codec.Int(c, &h.Devices[Heating])
	codec.Int(c, &h.Devices[Battery])
	codec.Bytes(c, &h.Handover)
}

// Code implements codec.Coder.
func (d *Device) Code(c *codec.Codec) {
	d.Device.Code(c)
	codec.Int(c, &d.Standing)
	codec.Int(c, &d.Transformer)
	codec.Int(c, &d.Account)
	d.Papers.Code(c)
}

// Code implements codec.Coder.
func (p *Papers) Code(c *codec.Codec) {
	codec.Int(c, &p.Serial)
	codec.Int(c, &p.Recorded)
	codec.Int(c, &p.OverriddenUntil)
	codec.Int(c, &p.UnsureUntil)
	codec.Int(c, &p.Known)
	codec.Int(c, &p.Issued)
	codec.Slice(c, &p.Served, func(c *codec.Codec, s *Service) {
		codec.Int(c, &s.From)
		codec.Slice(c, &s.Events, codec.Int)
	})
	if c.Since(formatNoteMarks) {
		codec.Int(c, &p.Latest)
		codec.Int(c, &p.Highest)
		codec.Int(c, &p.Former)
	}
}
