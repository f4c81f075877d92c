package grid

import (
	"slices"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/protocol"
)

// Kind is a type of device. Code elsewhere asks a kind for its traits, and names one only where it models it.
type Kind uint8

// The kinds of device.
const (
	HeatPump   Kind = iota + 1
	Resistance      // a thermostat on baseboard or other electric heat
	Furnace         // a thermostat on a fuel furnace; only the blower is electric
	Battery
	WaterHeater
	CarCharger

	// Kinds is one more than the last kind.
	Kinds
	// HeatingKinds is one more than the last kind that warms a home.
	HeatingKinds = Furnace + 1
)

// Traits is what sets one kind apart from the others.
type Traits struct {
	// Name is its name in files and in the API.
	Name string
	// Role is what it is to its home, in plain words. No device changes its role, or replaces one that has another.
	Role string
	// Warms means that it heats the home. It reports a temperature, and has a comfort floor.
	Warms bool
	// Stores means that its nameplate has a capacity and a reserve, and that it reports what it holds.
	Stores bool
	// Supplies means that it can give energy back, and that nobody waits for it to be full.
	Supplies bool
	// Visits means that what it fills comes and goes, and arrives with a whole day's need.
	Visits bool
	// Arrived is the first format that can hold it, or zero if all can.
	Arrived wire.Level
	// ReservePct is the share of its capacity that is its reserve, if its first row gives none.
	ReservePct protocol.WattHours
	// Largest is the most that a home's is rated at. A furnace's is its blower's, and not its burner's.
	Largest protocol.Watts
}

var traits = [Kinds]Traits{
	0:           {Role: "heater", Warms: true},
	HeatPump:    {Name: "heat_pump", Role: "heater", Warms: true, Largest: 20_000},
	Resistance:  {Name: "resistance", Role: "heater", Warms: true, Largest: 50_000},
	Furnace:     {Name: "furnace", Role: "heater", Warms: true, Largest: 3000},
	Battery:     {Name: "battery", Role: "battery", Stores: true, Supplies: true, Largest: 50_000},
	WaterHeater: {Name: "water_heater", Role: "water heater", Stores: true, Arrived: wire.Format5, ReservePct: 40, Largest: 12_000},
	CarCharger:  {Name: "car_charger", Role: "car charger", Visits: true, Arrived: wire.Format5, Largest: 22_000},
}

// Traits returns the kind's traits, which must not be changed. An unknown kind is a heater with no name.
func (k Kind) Traits() *Traits {
	if k >= Kinds {
		k = 0
	}
	return &traits[k]
}

// String returns the kind's name, or nothing if it has none.
func (k Kind) String() string { return k.Traits().Name }

// Role returns that trait.
func (k Kind) Role() string { return k.Traits().Role }

// Warms returns that trait.
func (k Kind) Warms() bool { return k.Traits().Warms }

// Stores returns that trait.
func (k Kind) Stores() bool { return k.Traits().Stores }

// Supplies returns that trait.
func (k Kind) Supplies() bool { return k.Traits().Supplies }

// Visits returns that trait.
func (k Kind) Visits() bool { return k.Traits().Visits }

// Arrived returns that trait. The encoder asks it, and refuses the kind at a lower level.
func (k Kind) Arrived() wire.Level { return k.Traits().Arrived }

// KindNames returns every kind's name.
func KindNames() (names []string) {
	for k := Kind(1); k < Kinds; k++ {
		names = append(names, k.String())
	}
	return names
}

// KindNamed returns the kind that has a name, or zero.
func KindNamed(name string) Kind { return Kind(slices.Index(KindNames(), name) + 1) }
