package owner_test

import (
	"fmt"

	"northmere.example/rebound/device"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
)

const (
	tankWatts, carWatts  protocol.Watts     = 4500, 7200
	tankHolds, tankFloor protocol.WattHours = 9000, 3000
)

// appliance is a tank or a car charger in a home of the rig. It shares that home's link.
type appliance struct {
	*device.Follower
	tank    device.Tank
	charger device.Charger
	kind    grid.Kind
	slot    grid.Slot
	home    *home
	store   device.RAMStore
	power   protocol.Watts
	// lack is the watt-hours that it has yet to take. A car is due 14 hours after it came.
	lack, drawn float64
	came        protocol.Instant
}

// addAppliances must follow any batteries.
func (r *rig) addAppliances(kind grid.Kind, homes []*home) {
	var fleet grid.Fleet
	for _, h := range homes {
		a := &appliance{kind: kind, slot: grid.Slot(len(r.homes) + len(r.batteries) + len(r.appliances)), home: h}
		a.boot(r, device.Boot{Clock: r.now, ClockError: protocol.Second})
		row := grid.Device{ID: fmt.Sprint("appliance", a.slot), Home: h.id, Kind: kind, Rated: carWatts}
		if kind == grid.WaterHeater {
			row.Rated, row.Capacity, row.Reserve, a.lack = tankWatts, tankHolds, tankFloor, 800*r.random.Float64()
		}
		r.appliances, fleet.Devices = append(r.appliances, a), append(fleet.Devices, row)
	}
	r.change(&shard.Enrol{Fleet: fleet})
}

func (a *appliance) boot(r *rig, boot device.Boot) {
	boot.Timer, boot.Tick, boot.Store, boot.Memory, boot.Without = r.timer(), tick, &a.store, a.store.Memory, protocol.AllAbilities&^a.home.abilities
	var err error
	if a.kind == grid.WaterHeater {
		a.tank, err = device.NewTank(device.TankSpec{Rated: tankWatts, Capacity: tankHolds, Deadband: 800}, boot)
		a.Follower = &a.tank.Follower
	} else {
		a.charger, err = device.NewCharger(device.ChargerSpec{Rated: carWatts, Least: 1400}, boot)
		a.Follower = &a.charger.Follower
	}
	if err != nil {
		r.Fatal(err)
	}
}

// plugIn has every car come, needing so many watt-hours.
func (r *rig) plugIn(needs float64) {
	for _, a := range r.appliances {
		if a.kind == grid.CarCharger {
			a.lack, a.came = needs, r.now
		}
	}
}

func (a *appliance) live(r *rig) {
	const hours, hotWater = float64(tick) / float64(protocol.Hour), 500
	var report protocol.Report
	switch {
	case a.home.offAtUnit: // the power is out
		a.power = 0
		return
	case a.kind == grid.WaterHeater:
		if a.lack, a.power = a.lack+hotWater*hours, 0; a.tank.Step(r.timer(), device.Water{Stored: tankHolds - protocol.WattHours(a.lack-2), Floor: tankFloor}) {
			a.power = tankWatts
		}
		a.tank.FillReport(r.timer(), &report)
	default:
		stayed := r.now.Sub(a.came)
		car := device.Car{Plugged: a.came != 0, Full: a.lack < 1, Needs: protocol.WattHours(a.lack), HasDue: true, DueIn: 14*protocol.Hour - stayed, Stayed: stayed, Power: a.power}
		if a.power = a.charger.Step(r.timer(), car); car.Full {
			a.power = 0
		}
		a.charger.FillReport(r.timer(), &report)
	}
	a.lack, a.drawn = max(0, a.lack-float64(a.power)*hours), a.drawn+float64(a.power)*hours
	if report.Power, report.Drawn = a.power, protocol.WattHours(a.drawn); !a.home.mute {
		r.owner.Report(r.now, a.slot, &report)
	}
}
