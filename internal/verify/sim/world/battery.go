package world

import (
	"math"

	"northmere.example/rebound/device"
	"northmere.example/rebound/internal/verify/sim/chance"
	"northmere.example/rebound/internal/verify/sim/scenario"
	"northmere.example/rebound/protocol"
)

// Values for battery keys that a scenario's own home type leaves out.
const (
	usualStartPct     = 80
	usualReservePct   = 20
	usualRoundTripPct = 90
)

// A battery with the evening habit covers its home in these local hours, and charges at nightCharge before them.
const (
	eveningFrom, eveningUntil                = 16, 23
	nightCharge               protocol.Watts = 2000
)

type batteryTraits struct {
	spec                       device.BatterySpec
	capacity, resting, reserve protocol.WattHours // capacity is zero if the home has no battery
	roundTrip                  float64
	habit                      scenario.Habit
}

func drawBattery(kind *scenario.HomeType, s *chance.Stream) batteryTraits {
	if kind.BatteryKWh.Mean() == 0 {
		return batteryTraits{}
	}
	capacity := max(kind.BatteryKWh.Draw(s)*1000, 1)
	share := func(pct scenario.Number) protocol.WattHours {
		return protocol.WattHours(math.Round(capacity * pct.Draw(s) / 100))
	}
	return batteryTraits{
		spec:      device.BatterySpec{Rated: max(watts(kind.BatteryKW.Draw(s)), 1), MayExport: kind.BatteryMayExport, FillsTo: protocol.WattHours(math.Round(capacity))},
		capacity:  protocol.WattHours(math.Round(capacity)),
		resting:   share(kind.BatteryStartPct.Or(usualStartPct)),
		reserve:   share(kind.BatteryReservePct.Or(usualReservePct)),
		roundTrip: kind.BatteryRoundTripPct.Or(usualRoundTripPct).Draw(s) / 100,
		habit:     kind.BatteryHabit,
	}
}

// charge is the energy in a battery, in watt-hours.
type charge float64

func (c charge) rounded() protocol.WattHours { return protocol.WattHours(c + 0.5) }

// wish returns what a battery that no plan governs draws for one step. Below zero, it supplies that.
func (b *batteryTraits) wish(p *physics, stored charge, homeLoad protocol.Watts) protocol.Watts {
	// toward is the most power that moves no more than energy in the step.
	toward := func(energy protocol.WattHours) protocol.Watts {
		return protocol.Watts(min(max(int64(energy), 0)*int64(protocol.Hour)/int64(p.length), int64(b.spec.Rated)))
	}
	has, wanted := stored.rounded(), -homeLoad
	switch {
	case b.habit == scenario.Rest:
		return toward(b.resting - has)
	case b.habit == scenario.Evening && p.hour() < eveningFrom:
		wanted = p.solar + min(nightCharge, toward(b.capacity/2-has))
	case b.habit == scenario.Evening && p.hour() >= eveningUntil:
		wanted = p.solar
	}
	return min(max(wanted, -toward(has-b.reserve-1)), toward(b.capacity-has))
}

// store runs a battery at the given power for one step. Losses apply on charging.
func (b *batteryTraits) store(p *physics, stored *charge, power protocol.Watts) {
	steps := float64(protocol.Hour / p.length)
	if power > 0 {
		*stored += charge(float64(power) * b.roundTrip / steps)
	} else if power < 0 {
		*stored += charge(float64(power) / steps)
	}
}

// stepFree runs a battery that no plan ever governs, and returns its power.
func (b *batteryTraits) stepFree(p *physics, stored *charge, homeLoad protocol.Watts) protocol.Watts {
	if b.habit == scenario.Rest {
		return 0
	}
	power := b.wish(p, *stored, homeLoad)
	b.store(p, stored, power)
	return power
}

// battery is an enrolled one.
type battery struct {
	device.Battery
	batteryTraits
	node     *node
	stored   charge
	powered  tickSet // the ticks of this minute in which it worked
	breached bool
}

func (p *Partition) stepBattery(h *home, position int) protocol.Watts {
	b := h.battery
	var wish, power protocol.Watts
	if p.hasPower(b.node) {
		b.powered |= 1 << position
		wish = b.wish(&h.physics, b.stored, h.homeLoad)
		power = b.Follow(p.timerOf(b.node), device.Charge{Stored: b.stored.rounded(), Reserve: b.reserve, HomeLoad: h.homeLoad}, wish)
	}
	p.draw(b.node, power, power)
	b.store(&h.physics, &b.stored, power)
	p.watchBattery(h, power, wish)
	return power
}
