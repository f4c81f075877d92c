// Package driver says what the hub asks of each protocol that it speaks in the home. Drivers know nothing of plans.
package driver

import (
	"context"
	"math"
	"time"

	"northmere.example/rebound/device"
	"northmere.example/rebound/protocol"
)

// Patience is how long a device has to answer.
const Patience = 5 * time.Second

// Lease is how long a battery keeps to a Range that is not given again.
const Lease = protocol.OneMinute

// Kind is what a device is to the hub.
type Kind string

// The kinds.
const (
	Thermostat Kind = "thermostat"
	Tank       Kind = "water heater"
	Charger    Kind = "car charger"
	Battery    Kind = "battery"
)

// Driver reaches the devices of one protocol. It connects in the background, and again as often as needed.
type Driver interface {
	List(ctx context.Context) ([]Found, error)
	// Open does not wait for the device, which may be off.
	Open(target Target) Port
	Close()
}

// Found is a device that a driver can see.
type Found struct {
	// Address is how its driver finds it. Name is what people call the device.
	Address, Name, Model string
	Kind                 Kind
	// Unfit says why the hub cannot drive it, if it cannot.
	Unfit string
	// Needs names the flags that pairing it takes, beyond the usual ones.
	Needs []string
}

// Target is what a driver needs to know of a paired device.
type Target struct {
	Address string `json:"address"`
	// Secret is what a device that connects to the hub signs in with.
	Secret string `json:"secret,omitempty"`
	Supply Supply `json:"supply,omitzero"`
	Access
	// Learned is what the last Reading had.
	Learned Learned `json:"-"`
	// Settable is what the last Reading's scale had, if there has been one.
	Settable Settable `json:"-"`
	// The sensors that go with a device which has none of its own.
	TemperatureSensor string `json:"temperature_sensor,omitempty"`
	PowerSensor       string `json:"power_sensor,omitempty"`
}

// Access says who may use a charger. The zero value, which older pairings have, lets everyone.
type Access struct {
	// Locked says that only Cards start a charge. They have commas between, and if there are none, the first that it is shown is the one.
	Locked bool   `json:"locked,omitempty"`
	Cards  string `json:"cards,omitempty"`
	// SecureOnly says that it may not sign in without TLS.
	SecureOnly bool `json:"secure_only,omitempty"`
}

// Learned is what a charger has shown of itself since it was paired.
type Learned struct {
	// Card is the first that it was shown.
	Card string `json:"card,omitempty"`
	// Secure says that it has signed in by TLS, and so never needs to do without.
	Secure bool `json:"secure,omitempty"`
}

// Entry says what a car needs before the hub may begin a session for it.
type Entry uint8

// The entries.
const (
	Unguarded  Entry = iota // the charger begins sessions by itself, for anyone
	AwaitsHub               // it is not known to begin any
	NeedsCard               // none has been shown in this stay, as far as the driver knows
	Admitted                // one has been accepted
	TurnedAway              // its last session began with one that was refused
)

// Supply is a charger's wiring. Volts and Amps are for each phase.
type Supply struct {
	Volts  protocol.Watts `json:"volts"`
	Amps   protocol.Watts `json:"amps"`
	Phases int            `json:"phases"`
}

// PerAmp returns the power that each ampere gives.
func (s Supply) PerAmp() protocol.Watts { return s.Volts * protocol.Watts(s.Phases) }

// Car is what a charger knows of a car.
type Car uint8

// The states.
const (
	NoCar  Car = iota
	Parked     // it is plugged in, and its session has yet to begin
	Charging
	Waiting        // for the charger
	Declining      // what it is offered
	Finished       // it is plugged in, and its session has ended
	Untold         // the charger has yet to say, or is out of order and cannot
	Stopped        // as Finished, but the charger says that somebody ended the session
	PerhapsStopped // it only implies so, as some do of every session
)

// Departure is what a charger has told of a car's leaving since it was last read. Another may have come by now.
type Departure uint8

// The departures, from the one that says least.
const (
	NoDeparture     Departure = iota
	PerhapsDeparted           // a session ended while the charger was cut off
	Departed
)

// Port is one device. Calls come one at a time.
type Port interface {
	// Read returns the device's state, as it was after the last Write reached it. An error means that it is out of reach.
	Read(ctx context.Context) (Reading, error)
	// Write gives an order. Only a later Read shows whether it was obeyed.
	Write(ctx context.Context, order Order) error
}

// Maybe is a value that not every device gives.
type Maybe[T any] struct {
	Value T
	Known bool
}

// Just returns a known value.
func Just[T any](value T) Maybe[T] { return Maybe[T]{value, true} }

// Scaled returns a number times a factor, to the nearest whole unit. One that is absent or past all reason is unknown.
func Scaled[T ~int32 | ~int64](number Maybe[float64], factor float64) Maybe[T] {
	if scaled := math.Round(number.Value * factor); number.Known && math.Abs(scaled) < 1e15 && float64(T(scaled)) == scaled {
		return Just(T(scaled))
	}
	return Maybe[T]{}
}

// Number returns a value that was decoded from JSON, if it is a number.
func Number(value any) Maybe[float64] {
	number, ok := value.(float64)
	return Maybe[float64]{number, ok}
}

// Reading is a device's state.
type Reading struct {
	// Early says that the device has been asked for its state, and still has time to answer. The rest means nothing.
	Early bool

	Power Maybe[protocol.Watts]
	// Duty is the share of its rating that it draws, from one with no meter.
	Duty Maybe[float64]
	// Energy is its own count of what it has drawn.
	Energy Maybe[protocol.WattHours]

	Temperature, Setpoint Maybe[protocol.CentiC]
	Scale                 device.Scale
	// Ungoverned says that Setpoint does not govern its heating at present, as when it is turned off.
	Ungoverned bool
	// Polled says that a setting may be only the bridge's echo of an order, until it next asks the device.
	Polled bool
	// Preset names the set of settings that it is using, if it has several. Each of its modes may have its own.
	Preset string

	// On is a switch's state, and RestartsAt the temperature at which it turns itself on, if it says.
	On         Maybe[bool]
	RestartsAt Maybe[protocol.CentiC]

	// Taken is the Serial of the order that a charger or a battery has, or zero if it may have lost that.
	Taken     uint32
	Car       Car
	Departure Departure
	// CatchingUp says that a charger may have yet to tell why its session ended while it was cut off.
	CatchingUp bool
	// Unwanted says that the hub began its last session, and that somebody is said to have ended the one before.
	Unwanted bool
	// Interrupted says that a reboot, a loss of power or a fault ended its last session.
	Interrupted bool
	Entry       Entry
	Learned     Learned
	// RefusedCard is the last that was turned away since the hub took up its settings.
	RefusedCard string

	// Charged and Reserved are shares of a battery's capacity. HomeLoad is all else that its home draws.
	Charged, Reserved float64
	HomeLoad          protocol.Watts
	// Output, if above zero, is what a battery and its panels give together, where the inverter does not tell them apart.
	// Power is then the most that the battery can be supplying, and Forced the least.
	Output, Forced protocol.Watts
	// Barred says that its owner lets a battery supply nothing. Until a Port has had an order, it takes every limit for the owner's.
	Barred bool
	// SupplyLimit, if not zero, is the most that they let it supply.
	SupplyLimit protocol.Watts
	// Limits are those that a battery has now. Own replaces that of the last order, if its owner has changed them since.
	Limits, Own Maybe[Limits]
	// Renewed says that its owner has just written over an order, and so started their timer again.
	Renewed bool
}

// Settable is the lowest and highest setting of a dial. Each is zero if the device does not tell it.
type Settable struct {
	Least protocol.CentiC `json:"least_centi_c"`
	Most  protocol.CentiC `json:"most_centi_c"`
}

// Limits are the settings of a battery that an order changes, in its driver's own form.
type Limits [4]uint16

// Order is what a device is to do.
type Order struct {
	Setpoint protocol.CentiC
	On       bool
	// Preset, if not empty, is one that a thermostat showed before. It returns to that, and is sent no setpoint.
	Preset string

	Serial uint32
	// Offers is the most that a charger may offer, from the minute of Now on. Unless it is Dated, Now is not the true time.
	Offers protocol.Schedule
	Now    protocol.Instant
	Dated  bool
	// Start has a charger begin a session, and Stop end one.
	Start, Stop bool

	Range Range
	// Own are the limits that a battery had before any order. It keeps within them, and gets them back with an empty Range.
	Own Maybe[Limits]
	// OwnAge is the least time since its owner gave those.
	OwnAge protocol.Millis
}

// Range bounds what a battery draws. Below zero it supplies.
type Range struct{ Least, Most Maybe[protocol.Watts] }
