package steward

import (
	"northmere.example/rebound/device"
	"northmere.example/rebound/internal/hub/driver"
	"northmere.example/rebound/protocol"
)

const setpointSlack = device.SetpointSlack

// thermostat is held by lowering its setpoint.
type thermostat struct {
	setBack device.SetBack
	hand    hand
	// model stands in for one that does not say when it heats.
	model device.Thermostat
}

func newThermostat(spec Spec, boot device.Boot, k *keeper) (equipment, *device.Follower, error) {
	heater := device.HeaterSpec{Rated: spec.Rated, Strips: spec.Strips, Deadband: spec.Deadband, StripsBelow: protocol.StripsLoss, MinRun: spec.MinRun}
	setBack, err := device.NewSetBack(heater, boot)
	t := &thermostat{setBack: setBack, hand: hand{keeper: k, slack: setpointSlack}, model: device.Thermostat{Spec: heater}}
	return t, &t.setBack.Follower, err
}

func governed(r *driver.Reading) bool {
	return r.Setpoint.Known && r.Temperature.Known && !r.Ungoverned
}

func restrained(f *device.Follower) bool {
	return f.Mode() != protocol.ModeNormal && f.Mode() != protocol.ModeOverride
}

func (t *thermostat) observe(timer protocol.Millis, r *driver.Reading) (power protocol.Watts, turned bool) {
	if t.hand.visible, t.hand.converted, t.hand.polled = false, r.Scale.Converted, r.Polled; r.Setpoint.Known {
		t.hand.seePreset(timer, r.Preset, int32(r.Setpoint.Value))
		turned = t.hand.see(timer, int32(r.Setpoint.Value), restrained(&t.setBack.Follower))
	}
	spec := &t.model.Spec
	var stages device.Stages
	if governed(r) {
		// Inside its deadband it may have started unseen, and no reduction is claimed on a guess.
		t.model.Calling = t.model.Calling || t.hand.keeper.unwatched > 0 && t.hand.keeper.Altered()
		stages = t.model.Step(timer, device.Room{Indoor: r.Temperature.Value, Setpoint: r.Setpoint.Value})
	} else if r.Setpoint.Known && !r.Ungoverned {
		stages = device.Stages{Main: true, Strips: true} // nothing tells how cold its room is
	}
	k := t.hand.keeper
	if !k.RunsStrips && spec.Strips > 0 && r.Power.Known && t.showsStrips(r.Power.Value, stages) {
		k.RunsStrips = true
		k.save()
	}
	if k.RunsStrips {
		t.setBack.CountStrips()
	}
	return drawOf(r, spec.Draw(device.Stages{Main: true, Strips: stages.Strips}), stages.Main), turned
}

// showsStrips reports whether a reading of power will count strips that the thermostat has not called for. A true meter does so in
// every defrost. A figure that only repeats the nameplate does not, unless it is seen to pass a turn by their power.
func (t *thermostat) showsStrips(power protocol.Watts, called device.Stages) bool {
	spec, limit := &t.model.Spec, t.setBack.Limit()
	measured := power > spec.Rated/standbyShare && power != spec.Rated && power != spec.Strips && power != spec.Rated+spec.Strips
	return measured || !called.Strips && limit >= spec.Rated && power-spec.Strips/2 > limit
}

func (t *thermostat) step(timer protocol.Millis, r *driver.Reading, power protocol.Watts) protocol.Watts {
	own := protocol.CentiC(t.hand.own())
	room := device.Room{Indoor: own, Setpoint: own}
	if governed(r) {
		room.Indoor = r.Temperature.Value
	}
	if !governed(r) || power <= t.model.Spec.Rated/standbyShare {
		power = 0
	}
	aim := t.setBack.Aim(timer, room, r.Scale, power)
	if t.hand.wanted = int32(own); governed(r) && !t.hand.keeper.Dial.Lost {
		t.hand.wanted = int32(aim)
	}
	return t.setBack.Limit()
}

func (t *thermostat) order(timer protocol.Millis, leaving bool) (driver.Order, bool) {
	setting, send := t.hand.turn(timer, leaving)
	if !send && (leaving || !restrained(&t.setBack.Follower)) { // in a turn, the schedule's setpoint would pass for an override
		if preset := t.hand.resumeSchedule(timer, leaving); preset != "" {
			return driver.Order{Preset: preset}, true
		}
	}
	return driver.Order{Setpoint: protocol.CentiC(setting)}, send
}

func (t *thermostat) holding() bool { return t.hand.holding() }

func (t *thermostat) waiting() bool { return t.hand.waiting() }

func (t *thermostat) doubting() bool { return t.hand.foreignAt != 0 }

func (t *thermostat) fill(timer protocol.Millis, r *driver.Reading, report *protocol.Report) {
	t.setBack.FillReport(timer, report)
	report.Indoor, report.Setpoint = r.Temperature.Value, protocol.CentiC(t.hand.own())
}
