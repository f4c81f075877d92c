package conform

import (
	"slices"
	"strings"
	"testing"

	"northmere.example/rebound/device"
	"northmere.example/rebound/protocol"
)

// fault is a bug planted around the real device logic.
type fault struct {
	downlink func(*thermostat, *protocol.Downlink)
	report   func(*protocol.Report)
	reboot   func(*device.Memory)
	without  protocol.Abilities
}

// thermostat is a Subject in virtual time.
type thermostat struct {
	fault
	heater     device.Heater
	store      device.RAMStore
	timer, due protocol.Millis
	power      protocol.Watts
	turnedDown protocol.Millis // when, or zero
}

// room is well under its setpoint, until that is turned down and then set just under the room.
func (d *thermostat) room() device.Room {
	switch {
	case d.turnedDown == 0:
		return device.Room{Indoor: 1900, Setpoint: 2100}
	case d.timer < d.turnedDown+protocol.OneMinute:
		return device.Room{Indoor: 1900, Setpoint: 1600}
	}
	return device.Room{Indoor: 1900, Setpoint: 1880}
}

var spec = device.HeaterSpec{Rated: 3000, Deadband: 100}

func (d *thermostat) boot() {
	boot := device.Boot{Timer: d.timer, Tick: protocol.Second, Store: &d.store, Memory: d.store.Memory, Without: d.without}
	if d.timer > 0 {
		boot.PowerLost = d.Now()
	}
	d.heater, _ = device.NewHeater(spec, boot)
}

func (d *thermostat) byHand(action string) {
	if strings.Contains(action, "override") {
		d.heater.Override(d.timer, 0)
		return
	}
	if strings.Contains(action, "down") {
		d.turnedDown = d.timer
		return
	}
	if d.reboot != nil {
		d.reboot(&d.store.Memory)
	}
	d.boot()
}

func (d *thermostat) Now() protocol.Instant                   { return protocol.Instant(1_800_000_007_000).Add(d.timer) }
func (d *thermostat) AwaitSubscription(protocol.Instant) bool { return true }
func (d *thermostat) Disconnect()                             {}

func (d *thermostat) Next(by protocol.Instant) *protocol.Report {
	for d.Now() < by {
		d.timer += protocol.Second
		room := d.room()
		d.power = spec.Draw(d.heater.Step(d.timer, room))
		if d.timer >= d.due {
			d.due = d.timer + 10*protocol.Second
			r := &protocol.Report{Power: d.power, Indoor: room.Indoor, Setpoint: room.Setpoint}
			d.heater.FillReport(d.timer, r)
			r.Notes = slices.Clone(r.Notes)
			if d.report != nil {
				d.report(r)
			}
			return r
		}
	}
	return nil
}

func (d *thermostat) Send(sent *protocol.Downlink) {
	downlink, err := protocol.DecodeDownlink(protocol.AppendDownlink(nil, sent))
	if err != nil {
		return
	}
	if d.downlink != nil {
		d.downlink(d, &downlink)
	}
	if d.heater.Receive(d.timer, &downlink) {
		d.due = d.timer
	}
}

func examine(f fault) (passed bool, first Result) {
	d := &thermostat{fault: f}
	d.boot()
	passed = Run(d, Options{Ask: d.byHand, Progress: func(r Result) {
		if r.Outcome != Passed && first.Check == "" {
			first = r
		}
	}})
	return passed, first
}

func TestTheReferenceDevicePassesEveryCheck(t *testing.T) {
	if passed, first := examine(fault{}); !passed || first.Check != "" {
		t.Errorf("%+v", first)
	}
}

func onPlan(change func(*thermostat, *protocol.Plan)) fault {
	return fault{downlink: func(d *thermostat, downlink *protocol.Downlink) {
		if downlink.Plan != nil {
			change(d, downlink.Plan)
		}
	}}
}

func TestEachPlantedBugFailsItsCheck(t *testing.T) {
	for check, f := range map[string]fault{
		"decides nothing until it is told the time": {downlink: func(d *thermostat, downlink *protocol.Downlink) {
			downlink.Time, downlink.TimeEcho = d.Now(), 1<<40|uint64(d.timer)
		}},
		"keeps the dispatcher's time":                  {report: func(r *protocol.Report) { r.At += 60_000 }},
		"draws nothing under a cap of zero":            {report: func(r *protocol.Report) { r.Power = 3000 }},
		"reports its temperatures, or its charge":      {report: func(r *protocol.Report) { r.Indoor, r.Setpoint = 6620, 6980 }},
		"heats at the comfort floor, whatever the cap": onPlan(func(_ *thermostat, p *protocol.Plan) { p.FloorBelow = 3000 }),
		"repeats a note until it is recorded":          {downlink: func(_ *thermostat, downlink *protocol.Downlink) { downlink.Recorded = 0 }},
		"ignores an older plan":                        onPlan(func(d *thermostat, p *protocol.Plan) { p.Version = max(p.Version, d.heater.Held()+1) }),
		"declines a late plan and keeps its own":       onPlan(func(d *thermostat, p *protocol.Plan) { p.AdoptBy = d.Now().Minute() + 5 }),
		"keeps its plan through a power cut":           {reboot: func(m *device.Memory) { m.Plan = nil }},
		"ends a hold on its own timer, and not early": onPlan(func(_ *thermostat, p *protocol.Plan) {
			if len(p.Caps) == 2 {
				p.Caps[1].From--
			}
		}),
		"resumes its own call for heat, if it says so": {without: protocol.Resumes, report: func(r *protocol.Report) { r.Abilities = protocol.Resumes }},
		"makes notes for each episode, if it says so":  {without: protocol.Episodes, report: func(r *protocol.Report) { r.Abilities |= protocol.Episodes }},
		"waits its turn after each power cut, if it says so": {
			without: protocol.PicksUp, report: func(r *protocol.Report) { r.Abilities |= protocol.PicksUp },
		},
		"keeps the turns that a power cut began, if it says so": onPlan(func(d *thermostat, p *protocol.Plan) {
			if d.heater.PickingUp() {
				p.Pickup = nil
			}
		}),
		"keeps an override through a power cut and a newer plan": {reboot: func(m *device.Memory) { m.OverrideUntil = 0 }},
		"obeys and reports an override": {report: func(r *protocol.Report) {
			if r.Mode == protocol.ModeOverride {
				r.Mode = protocol.ModePlan
			}
		}},
	} {
		if passed, first := examine(f); passed || first.Check != check {
			t.Errorf("the bug for %q gave %+v", check, first)
		}
	}
}

func TestADeviceWhoseOwnClockIsFarOffPasses(t *testing.T) {
	d := new(thermostat)
	d.heater, _ = device.NewHeater(spec, device.Boot{Tick: protocol.Second, Store: &d.store, Clock: d.Now().Add(-2 * protocol.Hour)})
	Run(d, Options{Ask: d.byHand, Progress: func(r Result) {
		if r.Outcome != Passed {
			t.Errorf("%+v", r)
		}
	}})
}

func TestADeviceThatLeavesOutAllThatIsOptionalPasses(t *testing.T) {
	if passed, first := examine(fault{report: func(r *protocol.Report) { r.At, r.Uptime, r.Plan = 0, 0, nil }}); !passed {
		t.Errorf("%+v", first)
	}
}
