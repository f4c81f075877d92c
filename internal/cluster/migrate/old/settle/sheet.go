// Package settle reads the running totals and final settlements that the owners of formats 1 and 2 saved.
package settle

import (
	"northmere.example/rebound/internal/cluster/migrate/old/codec"
	"northmere.example/rebound/internal/cluster/migrate/old/grid"
	"northmere.example/rebound/protocol"
)

// Sheet is one section's measurements: of all its open events, or of one that is final.
type Sheet struct {
	Feeder   string
	Through  protocol.Minute
	Accounts []Account
	Entries  []Entry
}

// Account is one event's totals.
type Account struct {
	ID           protocol.EventID
	Feeder       string
	Start, End   protocol.Minute
	Admitted     protocol.Watts
	Only         []string
	Final        bool
	Minutes      []Totals
	Transformers []TransformerTotals
}

// TransformerTotals is one transformer's part of an account.
type TransformerTotals struct {
	Name         string
	Blocks       []Totals
	Cut, Rebound float64
}

// Totals are the sums of one minute or one block.
type Totals struct{ Baseline, Actual, Unconfirmed, Variance float32 }

// Entry says how far one device is booked.
type Entry struct {
	Slot                grid.Slot
	Home, Transformer   string
	First, Counted      bool
	At                  protocol.Instant
	Drawn, Supplied     protocol.WattHours
	Normal              float32
	DarkFrom, DarkUntil protocol.Minute
	Rows                []Row
}

// Row is one device's part in one event.
type Row struct {
	Event                       protocol.EventID
	Baseline, Actual, Rebound   float32
	Served, Overrode, Estimated bool
}

// Code implements codec.Coder.
func (s *Sheet) Code(c *codec.Codec) {
	codec.String(c, &s.Feeder)
	codec.Int(c, &s.Through)
	codec.Structs(c, &s.Accounts)
	codec.Structs(c, &s.Entries)
}

// Code implements codec.Coder.
func (a *Account) Code(c *codec.Codec) {
	codec.Int(c, &a.ID)
	codec.String(c, &a.Feeder)
	codec.Int(c, &a.Start)
	codec.Int(c, &a.End)
	codec.Int(c, &a.Admitted)
	codec.Slice(c, &a.Only, codec.String)
	codec.Bool(c, &a.Final)
	codec.Structs(c, &a.Minutes)
	codec.Structs(c, &a.Transformers)
}

// Code implements codec.Coder.
func (t *TransformerTotals) Code(c *codec.Codec) {
	codec.String(c, &t.Name)
	codec.Structs(c, &t.Blocks)
	codec.Float64(c, &t.Cut)
	codec.Float64(c, &t.Rebound)
}

// Code implements codec.Coder.
func (t *Totals) Code(c *codec.Codec) {
	for _, sum := range [...]*float32{&t.Baseline, &t.Actual, &t.Unconfirmed, &t.Variance} {
		codec.Float32(c, sum)
	}
}

// Code implements codec.Coder.
func (e *Entry) Code(c *codec.Codec) {
	codec.Int(c, &e.Slot)
	codec.String(c, &e.Home)
	codec.String(c, &e.Transformer)
	codec.Bool(c, &e.First)
	codec.Int(c, &e.At)
	codec.Bool(c, &e.Counted)
	codec.Int(c, &e.Drawn)
	codec.Int(c, &e.Supplied)
	codec.Float32(c, &e.Normal)
	codec.Int(c, &e.DarkFrom)
	codec.Int(c, &e.DarkUntil)
	codec.Unused(c, 31)
	codec.Structs(c, &e.Rows)
}

// Code implements codec.Coder.
func (r *Row) Code(c *codec.Codec) {
	codec.Int(c, &r.Event)
	codec.Float32(c, &r.Baseline)
	codec.Float32(c, &r.Actual)
	codec.Float32(c, &r.Rebound)
	codec.Bool(c, &r.Served)
	codec.Bool(c, &r.Overrode)
	codec.Bool(c, &r.Estimated)
}
