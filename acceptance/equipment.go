package main

import (
	"fmt"

	"northmere.example/rebound/acceptance/audit"
	"northmere.example/rebound/device"
	"northmere.example/rebound/protocol"
)

// equipment wires one of package device's controllers to a home.
type equipment interface {
	boot(boot device.Boot) (*device.Follower, error)
	step(u *unit) protocol.Watts
	fill(u *unit, r *protocol.Report)
}

// nameplates has the columns kind, rated_kw, capacity_kwh and reserve_kwh.
var nameplates = map[audit.Kind]struct {
	kind  string
	rated protocol.Watts
	store string // its capacity and reserve
}{
	audit.Heater:     {"heat_pump", heatPump.Rated, ","},
	audit.HubHeater:  {"heat_pump", heatPump.Rated, ","},
	audit.Ecobee:     {"heat_pump", heatPump.Rated, ","},
	audit.OpenADR:    {"heat_pump", heatPump.Rated, ","},
	audit.WallHeater: {"resistance", heatPump.Rated, ","},
	audit.Battery:    {"battery", battery.Rated, fmt.Sprintf("%d,%d", batteryWh/1000, reserveWh/1000)},
	audit.Tank:       {"water_heater", tank.Rated, fmt.Sprintf("%d,%g", tank.Capacity/1000, tankFloorWh/1000.0)},
	audit.Charger:    {"car_charger", charger.Rated, ","},
}

func newEquipment(kind audit.Kind) equipment {
	switch kind {
	case audit.Battery:
		return &storage{}
	case audit.Tank:
		return &waterHeater{}
	case audit.Charger:
		return &carCharger{}
	case audit.HubHeater:
		return &hubHeater{wall: device.Thermostat{Spec: heatPump}}
	default:
		return &heater{}
	}
}

type heater struct{ device.Heater }

func (e *heater) boot(boot device.Boot) (_ *device.Follower, err error) {
	e.Heater, err = device.NewHeater(heatPump, boot)
	return &e.Follower, err
}

func (e *heater) step(u *unit) protocol.Watts {
	return heatPump.Draw(e.Step(u.home.timer(), u.home.room()))
}

func (e *heater) fill(u *unit, r *protocol.Report) {
	e.FillReport(u.home.timer(), r)
	r.Indoor, r.Setpoint = u.home.room().Indoor, u.home.room().Setpoint
}

// hubHeater is a thermostat that knows nothing of plans, and the hub's logic, which moves its setpoint.
type hubHeater struct {
	hub      device.SetBack
	wall     device.Thermostat
	setpoint protocol.CentiC
}

func (e *hubHeater) boot(boot device.Boot) (_ *device.Follower, err error) {
	e.hub, err = device.NewSetBack(heatPump, boot)
	return &e.hub.Follower, err
}

func (e *hubHeater) step(u *unit) protocol.Watts {
	h := u.home
	aim := func(watts protocol.Watts) {
		if !h.hubDead() {
			e.setpoint = e.hub.Aim(h.timer(), h.room(), device.Scale{Step: 0.5}, watts)
		}
	}
	aim(u.watts)
	watts := heatPump.Draw(e.wall.Step(h.timer(), device.Room{Indoor: h.room().Indoor, Setpoint: e.setpoint}))
	if watts != u.watts {
		aim(watts)
	}
	return watts
}

func (e *hubHeater) fill(u *unit, r *protocol.Report) {
	e.hub.FillReport(u.home.timer(), r)
	r.Indoor, r.Setpoint, r.Abilities = u.home.room().Indoor, u.home.room().Setpoint, r.Abilities|protocol.Tethered
}

type storage struct{ device.Battery }

func (e *storage) boot(boot device.Boot) (_ *device.Follower, err error) {
	e.Battery, err = device.NewBattery(battery, boot)
	return &e.Follower, err
}

func (e *storage) step(u *unit) protocol.Watts { return e.Step(u.home.timer(), e.charge(u)) }

func (e *storage) fill(u *unit, r *protocol.Report) {
	e.FillReport(u.home.timer(), r)
	r.Stored, r.Reserve, r.HomeLoad = e.charge(u).Stored, reserveWh, e.charge(u).HomeLoad
}

func (*storage) charge(u *unit) device.Charge {
	const restingWh = batteryWh * 0.9
	stored := protocol.WattHours(restingWh + 0.9*u.drawnWh - u.suppliedWh)
	return device.Charge{Stored: stored, Resting: restingWh, Reserve: reserveWh, HomeLoad: u.home.moment.other + u.home.supply().total()}
}

type waterHeater struct{ device.Tank }

func (e *waterHeater) boot(boot device.Boot) (_ *device.Follower, err error) {
	e.Tank, err = device.NewTank(tank, boot)
	return &e.Follower, err
}

func (e *waterHeater) step(u *unit) protocol.Watts {
	return wattsIf(e.Step(u.home.timer(), device.Water{Stored: protocol.WattHours(u.home.house.tankWh), Floor: tankFloorWh}), tank.Rated)
}

func (e *waterHeater) fill(u *unit, r *protocol.Report) { e.FillReport(u.home.timer(), r) }

type carCharger struct{ device.Charger }

func (e *carCharger) boot(boot device.Boot) (_ *device.Follower, err error) {
	e.Charger, err = device.NewCharger(charger, boot)
	return &e.Follower, err
}

func (e *carCharger) step(u *unit) protocol.Watts {
	h, car := u.home, device.Car{}
	if visit, needs := h.moment.car, h.house.carNeedsWh; h.house.plugged {
		car = device.Car{
			Plugged: true, Full: needs == 0, Needs: protocol.WattHours(needs + 0.999), Given: protocol.WattHours(visit.needsWh - needs), Power: u.watts,
			HasDue: true, DueIn: protocol.Millis(visit.due.Sub(h.now).Milliseconds()), Stayed: protocol.Millis(h.now.Sub(visit.from).Milliseconds()),
		}
	}
	return wattsIf(h.house.carNeedsWh > 0, e.Step(h.timer(), car))
}

func (e *carCharger) fill(u *unit, r *protocol.Report) { e.FillReport(u.home.timer(), r) }
