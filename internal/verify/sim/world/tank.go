package world

import (
	"math"

	"northmere.example/rebound/device"
	"northmere.example/rebound/internal/verify/judge"
	"northmere.example/rebound/internal/verify/sim/chance"
	"northmere.example/rebound/internal/verify/sim/scenario"
	"northmere.example/rebound/protocol"
)

const (
	showerMinutes = 8
	tapWh         = 200 // every other draw
	// Water from a tank that is less full than this is not hot.
	lukewarmShare = 0.15
)

// tankTraits describes a water heater: one mixed store.
type tankTraits struct {
	spec               device.TankSpec
	floor              protocol.WattHours
	lossKW             float64
	drawKW             scenario.Table // by hour
	drawX              float64
	showerWh, inShower float64
	chance             chance.Stream
}

// drawTank returns nil for a home that has none.
func drawTank(model *scenario.WaterHeater, s chance.Stream) *tankTraits {
	if model == nil || !s.Percent(model.HomesPct) {
		return nil
	}
	t := &tankTraits{drawKW: model.DrawKWByHour, chance: s.Named("use")}
	t.spec = device.TankSpec{Rated: max(watts(model.KW.Draw(&s)), 1), Capacity: wattHours(model.StoreKWh.Draw(&s))}
	t.spec.Deadband = min(max(wattHours(model.CallsAtKWhDown.Draw(&s)), 1), t.spec.Capacity)
	t.floor = protocol.WattHours(float64(t.spec.Capacity) * model.FloorPct.Draw(&s) / 100)
	t.lossKW, t.drawX = model.LossKW.Draw(&s), model.DrawX.Or(1).Draw(&s)
	t.showerWh, t.inShower = 1000*model.ShowerKWh.Or(1).Draw(&s), model.ShowersPct.Draw(&s)/100
	return t
}

func wattHours(kWh float64) protocol.WattHours { return protocol.WattHours(math.Round(kWh * 1000)) }

func (t *tankTraits) meanDrawKW(c *conditions) float64 {
	return t.drawX * t.drawKW.At((float64(modulo(c.local, minutesPerDay))+0.5)/60)
}

// meanKW returns what the heater draws on average at this time of day.
func (t *tankTraits) meanKW(c *conditions) float64 {
	if t == nil {
		return 0
	}
	return min(t.meanDrawKW(c)+t.lossKW, t.spec.Rated.KW())
}

// showers counts those that began in each of the last minutes.
type showers [showerMinutes]uint8

// drawIn returns the watt-hours of hot water that residents take in a minute.
func (t *tankTraits) drawIn(c *conditions, running *showers) float64 {
	s, meanWh := t.chance.For(int(c.minute)), t.meanDrawKW(c)*1000/60
	count := func(mean float64) float64 { return math.Floor(mean + s.Float()) }
	running[c.minute%showerMinutes] = uint8(min(count(meanWh*t.inShower/t.showerWh), math.MaxUint8))
	wh := count(meanWh*(1-t.inShower)/tapWh) * tapWh
	for _, n := range running {
		wh += float64(n) * t.showerWh / showerMinutes
	}
	return wh
}

// water is a tank's state.
type water struct {
	stored  charge
	calling bool // its plain thermostat's
	// Residents have taken so many watt-hours in all, and so many that were not hot.
	taken, lukewarm float64
}

// startWater draws one of a tank's phases.
func (t *tankTraits) startWater(phase int, c *conditions) water {
	if t == nil {
		return water{}
	}
	s := t.chance.Named("phase").For(phase)
	return water{stored: charge(float64(t.spec.Capacity) - float64(t.spec.Deadband)*s.Float()), calling: s.Float() < t.meanKW(c)/t.spec.Rated.KW()}
}

// pass lets one step go by, and returns what the element draws in it.
func (t *tankTraits) pass(p *physics, w *water, heats bool) (draw protocol.Watts) {
	if heats {
		draw = t.spec.Rated
	}
	taken, hours := p.hotWaterWh*float64(p.length)/float64(protocol.OneMinute), float64(p.length)/float64(protocol.Hour)
	if w.taken += taken; float64(w.stored) < lukewarmShare*float64(t.spec.Capacity) {
		w.lukewarm += taken
	}
	w.stored = max(w.stored+charge((float64(draw)-1000*t.lossKW)*hours-taken), 0)
	return draw
}

// stepFree runs a tank that no plan governs.
func (t *tankTraits) stepFree(p *physics, w *water, powered bool) protocol.Watts {
	if t == nil {
		return 0
	}
	w.calling = powered && t.spec.Calls(w.calling, w.stored.rounded())
	return t.pass(p, w, w.calling)
}

// tank is an enrolled one.
type tank struct {
	device.Tank
	water
	node     *node
	powered  tickSet
	breached bool
}

func (p *Partition) stepTank(h *home, position int) protocol.Watts {
	t, traits := h.tank, h.habits.tank
	var heats bool
	if p.hasPower(t.node) {
		t.powered |= 1 << position
		heats = t.Step(p.timerOf(t.node), device.Water{Stored: t.stored.rounded(), Floor: traits.floor})
		p.watchTank(h, heats)
	}
	draw := traits.pass(&h.physics, &t.water, heats)
	p.draw(t.node, draw, draw)
	return draw
}

// watchTank goes by the heat that the tank truly holds.
func (p *Partition) watchTank(h *home, heats bool) {
	t, traits := h.tank, h.habits.tank
	switch stored := t.stored.rounded(); {
	case heats:
		t.breached = false
	case stored < traits.floor && t.Mode() != protocol.ModeNormal && t.Mode() != protocol.ModeOverride:
		p.breach(t.node, &t.breached, "the tank stayed off below its floor")
	case p.now < h.overrideUntil && stored <= traits.spec.Capacity-traits.spec.Deadband:
		p.breach(t.node, &t.breached, "the tank stayed off during an override")
	}
}

func (h *home) addHotWater(truth *judge.Truth) {
	if t := h.tank; t != nil {
		truth.HotWater += protocol.WattHours(t.taken)
		truth.Lukewarm += protocol.WattHours(t.lukewarm)
		truth.TwinLukewarm += protocol.WattHours(h.twins.water[0].lukewarm)
	}
}
