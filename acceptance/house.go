package main

import (
	"math/rand/v2"
	"time"

	"northmere.example/rebound/device"
	"northmere.example/rebound/protocol"
)

const (
	outdoorC    = -8.0
	setpointC   = 21.0
	deadbandC   = 1.0
	lossKWPerC  = 0.1
	massKWhPerC = 5.0
	efficiency  = 2.4

	otherWatts   = protocol.Watts(800) // in each home
	meterNoiseKW = 0.2
	batteryWh    = 10000
	reserveWh    = 2000
)

var (
	heatPump = device.HeaterSpec{Rated: 3000, Deadband: deadbandC * 100, MinRun: 5 * protocol.OneMinute, MinRest: 5 * protocol.OneMinute}
	battery  = device.BatterySpec{Rated: 3000}
)

// house is one thermal mass in constant weather.
type house struct {
	indoorC float64
	heating bool
}

// newHouse starts at a random point of its thermostat's cycle.
func newHouse(random *rand.Rand) house {
	duty := lossKWPerC * (setpointC - outdoorC) / (efficiency * heatPump.Rated.KW())
	return house{indoorC: setpointC + deadbandC*(random.Float64()-0.5), heating: random.Float64() < duty}
}

func (h *house) warm(watts protocol.Watts, d time.Duration) {
	h.indoorC += (efficiency*watts.KW() - lossKWPerC*(h.indoorC-outdoorC)) * d.Hours() / massKWhPerC
}

// followThermostat runs the house with no plan, and returns what it drew.
func (h *house) followThermostat(d time.Duration) protocol.Watts {
	h.heating = h.indoorC < setpointC-deadbandC/2 || h.heating && h.indoorC < setpointC+deadbandC/2
	var watts protocol.Watts
	if h.heating {
		watts = heatPump.Rated
	}
	h.warm(watts, d)
	return watts
}
