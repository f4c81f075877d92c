package main

import (
	"math/rand/v2"
	"time"

	"northmere.example/rebound/device"
	"northmere.example/rebound/protocol"
)

const (
	setpointC   = 21.0
	deadbandC   = 1.0
	lossKWPerC  = 0.1
	massKWhPerC = 5.0
	efficiency  = 2.4

	meterNoiseKW = 0.2
	batteryWh    = 10000
	reserveWh    = 2000
	tankFloorWh  = 4800
)

var (
	heatPump = device.HeaterSpec{Rated: 3000, Deadband: deadbandC * 100, MinRun: 5 * protocol.OneMinute, MinRest: 5 * protocol.OneMinute}
	battery  = device.BatterySpec{Rated: 3000}
	tank     = device.TankSpec{Rated: 4500, Capacity: 12000, Deadband: 1500}
	charger  = device.ChargerSpec{Rated: 7200, Least: 1400}
)

// house is one thermal mass, with any tank and car. It is a value, so a copy is a twin.
type house struct {
	indoorC, tankWh, carNeedsWh   float64
	heating, tankHeating, plugged bool
}

// supply is the power that goes into each of a house's stores.
type supply struct{ heat, tank, car protocol.Watts }

func (s supply) total() protocol.Watts { return s.heat + s.tank + s.car }

// newHouse starts at a random point of the cycles that its thermostats have in the weather of the moment.
func newHouse(random *rand.Rand, habits habits, now time.Time) house {
	duty := lossKWPerC * (setpointC - habits.outdoorC(now)) / (efficiency * heatPump.Rated.KW())
	h := house{indoorC: setpointC + deadbandC*(random.Float64()-0.5), heating: random.Float64() < duty, tankWh: float64(tank.Capacity)}
	if habits.tank {
		h.tankWh -= random.Float64() * float64(tank.Deadband)
	}
	return h
}

func (h *house) take(s supply, m moment, d time.Duration) {
	h.indoorC += (efficiency*s.heat.KW() - lossKWPerC*(h.indoorC-m.outdoorC)) * d.Hours() / massKWhPerC
	h.tankWh = max(0, h.tankWh+float64(s.tank-m.hotWater)*d.Hours())
	h.carNeedsWh = max(0, h.carNeedsWh-float64(s.car)*d.Hours())
	if plugged := m.car != (visit{}); plugged != h.plugged {
		h.plugged, h.carNeedsWh = plugged, m.car.needsWh
	}
}

// runFree runs the house with no plan, and returns what it drew.
func (h *house) runFree(m moment, d time.Duration) (s supply) {
	h.heating = h.indoorC < setpointC-deadbandC/2 || h.heating && h.indoorC < setpointC+deadbandC/2
	h.tankHeating = h.tankWh < float64(tank.Capacity-tank.Deadband) || h.tankHeating && h.tankWh < float64(tank.Capacity)
	if !m.dark {
		s = supply{wattsIf(h.heating, heatPump.Rated), wattsIf(h.tankHeating, tank.Rated), wattsIf(h.carNeedsWh > 0, charger.Rated)}
	}
	h.take(s, m, d)
	return s
}

func wattsIf(on bool, watts protocol.Watts) protocol.Watts {
	if on {
		return watts
	}
	return 0
}
