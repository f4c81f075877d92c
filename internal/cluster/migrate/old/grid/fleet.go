// Package grid is the fleet as formats 1 and 2 stored it. It is frozen.
package grid

import (
	"northmere.example/rebound/internal/cluster/migrate/old/codec"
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

// Code implements codec.Coder.
func (f *Fleet) Code(c *codec.Codec) {
	codec.Structs(c, &f.Transformers)
	codec.Structs(c, &f.Homes)
	codec.Structs(c, &f.Devices)
}

// Code implements codec.Coder.
func (t *Transformer) Code(c *codec.Codec) {
	codec.String(c, &t.ID)
	codec.String(c, &t.Feeder)
	codec.String(c, &t.Region)
	codec.String(c, &t.WeatherZone)
	codec.Int(c, &t.Nameplate)
	codec.Int(c, &t.Limit)
	codec.Int(c, &t.OtherHomes)
}

// Code implements codec.Coder.
func (h *Home) Code(c *codec.Codec) {
	codec.String(c, &h.ID)
	codec.String(c, &h.Transformer)
	codec.Int(c, &h.FloorBelow)
	codec.Bool(c, &h.Medical)
	codec.Int(c, &h.OptOutFrom)
	codec.Int(c, &h.OptOutUntil)
}

// Code implements codec.Coder.
func (d *Device) Code(c *codec.Codec) {
	codec.String(c, &d.ID)
	codec.String(c, &d.Home)
	codec.Int(c, &d.Kind)
	codec.Int(c, &d.Rated)
	codec.Int(c, &d.Strips)
	codec.Int(c, &d.MinRun)
	codec.Int(c, &d.MinRest)
	codec.Int(c, &d.Capacity)
	codec.Int(c, &d.Reserve)
	codec.Int(c, &d.RoundTripPct)
	codec.Bool(c, &d.MayExport)
}
