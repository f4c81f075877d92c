// Package grid describes what a utility knows before any event: its
// transformers, the homes behind them, their devices, and their readings.
package grid

import (
	"math"
	"slices"

	"northmere.example/rebound/protocol"
)

// Fleet is a set of enrolment rows, as imported.
type Fleet struct {
	Transformers []Transformer `wire:"1"`
	Homes        []Home        `wire:"2"`
	Devices      []Device      `wire:"3"`
}

// Transformer is one service transformer.
type Transformer struct {
	ID          string `wire:"1"`
	Feeder      string `wire:"2"`
	Region      string `wire:"3"`
	WeatherZone string `wire:"4"`
	// Nameplate is kVA times power factor. Limit equals it unless the utility gave a winter rating.
	Nameplate protocol.Watts `wire:"5"`
	Limit     protocol.Watts `wire:"6"`
	// OtherHomes counts the homes it serves that are not enrolled.
	OtherHomes int32 `wire:"7"`
}

// Home is one enrolled home.
type Home struct {
	ID          string `wire:"1"`
	Transformer string `wire:"2"`
	// FloorBelow is the comfort floor, as a distance below the resident's setpoint.
	FloorBelow protocol.CentiC `wire:"3"`
	// Medical homes are never given a plan.
	Medical bool `wire:"4"`
	// The resident has opted out of events that overlap these minutes.
	OptOuts Spans `wire:"7"`
	// Account is the customer's number with the utility. Shards are not told it.
	Account string `wire:"1060,needs5"`
}

// NoOptOuts, in a row to import, ends the opt-outs of earlier imports. A row that merely lists none ends none.
var NoOptOuts = Spans{{}}

// Equal reports whether two rows are the same.
func (h Home) Equal(other Home) bool {
	return h.ID == other.ID && h.Transformer == other.Transformer && h.FloorBelow == other.FloorBelow &&
		h.Medical == other.Medical && h.Account == other.Account && slices.Equal(h.OptOuts, other.OptOuts)
}

// MaxHomeDevices is how many devices a home may have in all: a thermostat in every room of a mansion.
// It bounds the work of changing or moving one home, and stops a file that puts every device in the same one.
const MaxHomeDevices = 64

// Device is one device's nameplate.
type Device struct {
	ID   string `wire:"1"`
	Home string `wire:"2"`
	Kind Kind   `wire:"3"`
	// Rated is the draw of the compressor, heater, blower or charger, or a battery's power in either direction.
	Rated  protocol.Watts `wire:"4"`
	Strips protocol.Watts `wire:"5"` // backup heat, on top of Rated
	// MinRun and MinRest protect a compressor.
	MinRun  protocol.Millis `wire:"6"`
	MinRest protocol.Millis `wire:"7"`
	// Capacity and Reserve describe a battery or a tank, whose reserve is its floor. The rest describe a battery.
	Capacity     protocol.WattHours `wire:"8"`
	Reserve      protocol.WattHours `wire:"9"`
	RoundTripPct uint8              `wire:"10"`
	MayExport    bool               `wire:"11"`
}

// Shard numbers a shard, from 1.
type Shard uint16

// Slot numbers a device within its shard. A slot is never reused.
type Slot uint32

// Route says where a device's state lives.
type Route struct {
	Shard Shard `wire:"1"`
	Slot  Slot  `wire:"2"`
}

// StandsByUntil returns the minute from which a power cut must not start a pickup schedule in the home.
// Nobody knows when the power would return, so that is a day before its next opt-out.
func (h *Home) StandsByUntil(now protocol.Minute) protocol.Minute {
	if h.Medical || h.OptOuts.Overlaps(now, now+1) {
		return 0
	}
	if next, found := h.OptOuts.Next(now); found {
		return next.From - protocol.Horizon
	}
	return math.MaxInt32
}
