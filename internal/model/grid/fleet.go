// Package grid describes what a utility knows before any event: its
// transformers, the homes behind them, their devices, and their readings.
package grid

import (
	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/protocol"
)

// Fleet is a set of enrolment rows, as imported.
type Fleet struct {
	Transformers []Transformer
	Homes        []Home
	Devices      []Device
}

// Transformer is one service transformer.
type Transformer struct {
	ID          string
	Feeder      string
	Region      string
	WeatherZone string
	// Nameplate is kVA times power factor. Limit equals it unless the utility gave a winter rating.
	Nameplate protocol.Watts
	Limit     protocol.Watts
	// OtherHomes counts the homes it serves that are not enrolled.
	OtherHomes int32
}

// Home is one enrolled home.
type Home struct {
	ID          string
	Transformer string
	// FloorBelow is the comfort floor, as a distance below the resident's setpoint.
	FloorBelow protocol.CentiC
	// Medical homes are never given a plan.
	Medical bool
	// The resident has opted out of events that overlap these minutes.
	OptOutFrom, OptOutUntil protocol.Minute
}

// Kind is a type of device.
type Kind uint8

// The kinds of device.
const (
	HeatPump   Kind = iota + 1
	Resistance      // a thermostat on baseboard or other electric heat
	Furnace         // a thermostat on a fuel furnace; only the blower is electric
	Battery
)

// Device is one device's nameplate. A home has at most one heating device and one battery.
type Device struct {
	ID   string
	Home string
	Kind Kind
	// Rated is the draw of the compressor, heater or blower, or a battery's power in either direction.
	Rated  protocol.Watts
	Strips protocol.Watts // backup heat, on top of Rated
	// MinRun and MinRest protect a compressor.
	MinRun, MinRest protocol.Millis
	// The rest describe a battery.
	Capacity     protocol.WattHours
	Reserve      protocol.WattHours
	RoundTripPct uint8
	MayExport    bool
}

// Shard numbers a shard, from 1.
type Shard uint16

// Slot numbers a device within its shard. A slot is never reused.
type Slot uint32

// Route says where a device's state lives.
type Route struct {
	Shard Shard
	Slot  Slot
}

// Code implements wire.Coder.
func (f *Fleet) Code(c *wire.Codec) {
	wire.Structs(c, &f.Transformers)
	wire.Structs(c, &f.Homes)
	wire.Structs(c, &f.Devices)
}

// Code implements wire.Coder.
func (t *Transformer) Code(c *wire.Codec) {
	wire.String(c, &t.ID)
	wire.String(c, &t.Feeder)
	wire.String(c, &t.Region)
	wire.String(c, &t.WeatherZone)
	wire.Int(c, &t.Nameplate)
	wire.Int(c, &t.Limit)
	wire.Int(c, &t.OtherHomes)
}

// Code implements wire.Coder.
func (h *Home) Code(c *wire.Codec) {
	wire.String(c, &h.ID)
	wire.String(c, &h.Transformer)
	wire.Int(c, &h.FloorBelow)
	wire.Bool(c, &h.Medical)
	wire.Int(c, &h.OptOutFrom)
	wire.Int(c, &h.OptOutUntil)
}

// Code implements wire.Coder.
func (d *Device) Code(c *wire.Codec) {
	wire.String(c, &d.ID)
	wire.String(c, &d.Home)
	wire.Int(c, &d.Kind)
	wire.Int(c, &d.Rated)
	wire.Int(c, &d.Strips)
	wire.Int(c, &d.MinRun)
	wire.Int(c, &d.MinRest)
	wire.Int(c, &d.Capacity)
	wire.Int(c, &d.Reserve)
	wire.Int(c, &d.RoundTripPct)
	wire.Bool(c, &d.MayExport)
}
