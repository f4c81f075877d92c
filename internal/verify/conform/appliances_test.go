package conform

import (
	"slices"
	"strings"
	"testing"

	"northmere.example/rebound/device"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

// appliance is a tank or a charger in virtual time, with a bug planted in what it senses or is sent.
type appliance struct {
	thermostat         // for its time and its store
	kind               grid.Kind
	tank               device.Tank
	charger            device.Charger
	deadline, bootedAt protocol.Millis
	away, returned     bool
	plan               func(*protocol.Plan)
	car                func(*device.Car)
}

func (a *appliance) boot() {
	boot := device.Boot{Timer: a.timer, Tick: protocol.Second, Store: &a.store, Memory: a.store.Memory}
	if a.bootedAt = a.timer; a.timer > 0 {
		boot.PowerLost = a.Now()
	}
	if a.kind == grid.WaterHeater {
		a.tank, _ = device.NewTank(device.TankSpec{Rated: 4500, Capacity: 10_000, Deadband: 800}, boot)
	} else {
		a.charger, _ = device.NewCharger(device.ChargerSpec{Rated: 7200, Least: 1400}, boot)
	}
}

func (a *appliance) follower() *device.Follower {
	if a.kind == grid.WaterHeater {
		return &a.tank.Follower
	}
	return &a.charger.Follower
}

func (a *appliance) byHand(action string) {
	switch {
	case strings.Contains(action, "override"):
		a.follower().Override(a.timer, 0)
	case strings.Contains(action, "deadline"):
		a.deadline = a.timer + 5*protocol.OneMinute
	case strings.Contains(action, "plug"):
		a.away, a.returned = !a.away, a.away
	default:
		a.boot()
	}
}

func (a *appliance) Next(by protocol.Instant) *protocol.Report {
	for a.Now() < by {
		a.timer += protocol.Second
		fill := a.tank.FillReport
		if a.kind == grid.CarCharger {
			car := device.Car{Plugged: !a.away, Needs: 12_000, HasDue: true, DueIn: a.deadline - a.timer, Power: a.power, Stayed: a.timer}
			if a.car != nil {
				a.car(&car)
			}
			a.power, fill = a.charger.Step(a.timer, car), a.charger.FillReport
		} else if a.power = 0; a.tank.Step(a.timer, device.Water{Stored: 7000, Floor: 4000}) {
			a.power = 4500
		}
		if a.timer >= a.due {
			a.due = a.timer + 10*protocol.Second
			r := &protocol.Report{Power: a.power}
			fill(a.timer, r)
			if r.Notes = slices.Clone(r.Notes); a.report != nil {
				a.report(r)
			}
			return r
		}
	}
	return nil
}

func (a *appliance) Send(sent *protocol.Downlink) {
	downlink, err := protocol.DecodeDownlink(protocol.AppendDownlink(nil, sent))
	if err != nil {
		return
	}
	if downlink.Plan != nil && a.plan != nil {
		a.plan(downlink.Plan)
	}
	if a.follower().Receive(a.timer, &downlink) {
		a.due = a.timer
	}
}

func (a *appliance) examine(named grid.Kind) map[string]Outcome {
	outcomes := map[string]Outcome{}
	a.deadline = 10 * protocol.Hour
	a.boot()
	Run(a, Options{Kind: named, Ask: a.byHand, Progress: func(r Result) { outcomes[r.Check] = r.Outcome }})
	return outcomes
}

const (
	tankFloor = "heats at its tank's floor, whatever the cap"
	carSlows  = "charges within a low cap, and pauses under a lower one"
	carComes  = "holds a car that comes in a cut, and knows its need"
	carStays  = "keeps a car's deadline through a power cut"
	carDue    = "charges for a deadline, whatever the cap"
)

func TestTheReferenceTankAndChargerPassTheirChecks(t *testing.T) {
	tank, charger := (&appliance{kind: grid.WaterHeater}).examine(grid.WaterHeater), (&appliance{kind: grid.CarCharger}).examine(0)
	for _, outcomes := range []map[string]Outcome{tank, charger} {
		for check, outcome := range outcomes {
			if outcome == Failed {
				t.Errorf("%q failed", check)
			}
		}
	}
	if tank[tankFloor] != Passed || charger[carSlows] != Passed || charger[carDue] != Passed || charger[carComes] != Passed || charger[carStays] != Passed {
		t.Errorf("the tank got %v, and the charger %v", tank, charger)
	}
}

func TestEachBugPlantedInATankOrChargerFailsItsCheck(t *testing.T) {
	inKW := appliance{kind: grid.CarCharger}
	inKW.report = func(r *protocol.Report) { r.Car.Needs /= 1000 }
	sated, forgetful := appliance{kind: grid.CarCharger}, appliance{kind: grid.CarCharger}
	sated.car = func(c *device.Car) { c.Full = sated.returned }
	forgetful.car = func(c *device.Car) { c.DueIn += forgetful.bootedAt }
	for check, a := range map[string]*appliance{
		carComes: &sated,
		carStays: &forgetful,
		"reports its temperatures, or its charge": &inKW,
		tankFloor: {kind: grid.WaterHeater, plan: func(p *protocol.Plan) { p.Reserve = 0 }},
		carSlows: {kind: grid.CarCharger, plan: func(p *protocol.Plan) {
			if p.Caps.Peak() > 0 {
				p.Caps[0].Watts = 7200
			}
		}},
		carDue: {kind: grid.CarCharger, car: func(c *device.Car) { c.HasDue = false }},
	} {
		if outcomes := a.examine(a.kind); outcomes[check] != Failed {
			t.Errorf("the bug for %q gave %v", check, outcomes)
		}
	}
}
