package views

import (
	"strings"

	"northmere.example/rebound/internal/decide/forecast"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// SlowToFind reports whether an alarm rests on what an owner has watched, so that a new one misses it at first.
func SlowToFind(id string) bool {
	return strings.HasPrefix(id, "device_") || strings.HasPrefix(id, "overload:")
}

// Lasting returns those of some alarms that this owner has yet to see the end of.
func (r *Reader) Lasting(ids []string) (alarms []schema.Alarm) {
	for _, id := range ids {
		code, subject, _ := strings.Cut(id, ":")
		if i, here := r.state.FindTransformer(subject); here && code == "overload" {
			if t := r.state.Transformers[i]; r.owner.Now().Minute()-r.owner.Started().Minute() <= forecast.BlockMinutes {
				alarms = append(alarms, schema.Alarm{
					ID: id, Code: code, Severity: schema.Critical, Feeder: t.Feeder, Transformer: t.ID,
					Message: "It has been over its limit. The server that has taken it over has yet to watch it for a quarter of an hour.",
				})
			}
		} else if slot, _, here := r.state.Lookup(subject); here && r.state.Account(slot) != nil {
			if alarm := r.unrefuted(code, slot); alarm.ID != "" {
				alarms = append(alarms, alarm)
			}
		}
	}
	return alarms
}

// unrefuted returns a device's alarm with some code, or nothing if the device has shown that it is over.
func (r *Reader) unrefuted(code string, slot grid.Slot) (none schema.Alarm) {
	d, unheard := &r.state.Devices[slot], !r.owner.Heard(slot)
	switch t := &r.state.Transformers[d.Transformer].Transformer; {
	case code == "device_forgot" && r.owner.MayBeForgetful(slot):
		return forgotAlarm(d.ID, t)
	case code == "device_takes_no_plan" && r.owner.MayRefusePlans(slot):
		return refusalAlarm(d.ID, t)
	case code == "device_disobeys" && unheard:
		return faultAlarm(d.ID, t, protocol.FaultDisobeys)
	case code == "device_storage" && unheard && d.Astray.Cause == shard.Forgot:
		return faultAlarm(d.ID, t, protocol.FaultMemoryLost)
	case code == "device_storage" && unheard:
		return faultAlarm(d.ID, t, protocol.FaultCannotSave)
	}
	return none
}
