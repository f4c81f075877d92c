package views

import (
	"fmt"
	"math"
	"slices"

	"northmere.example/rebound/internal/decide/forecast"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// Alarms returns the conditions that hold now, and apart from them those that count only if they had begun before.
func (r *Reader) Alarms() (sure, unsure []schema.Alarm) { return r.splitUnsure(r.alarms()) }

// alarms lists the conditions that hold now. Their ids are the same on any owner.
func (r *Reader) alarms() []schema.Alarm {
	alarms := slices.Concat(r.owner.OverdueAlarms(), r.qualityAlarms(), r.hubAlarms(), r.cloudAlarms(), r.owner.FeederAlarms())
	s := r.surveyed()
	for i, t := range s.transformers {
		raise := func(code string, severity schema.Severity, format string, args ...any) {
			alarms = append(alarms, schema.Alarm{
				ID: code + ":" + t.ID, Code: code, Severity: severity, Feeder: t.Feeder, Transformer: t.ID, Message: fmt.Sprintf(format, args...),
			})
		}
		exceed := func(code string, byKW float64, format string, args ...any) {
			raise(code, schema.Critical, format, args...)
			alarms[len(alarms)-1].KW = byKW
		}
		if t.AtRiskKW > 0 {
			exceed("at_risk", t.AtRiskKW, "Up to %.1f kW already granted no longer fits, for %s in all, and has not been withdrawn.", t.AtRiskKW, schema.Count(t.AtRiskMin, "minute"))
		}
		if load := r.models.Overload(t.ID).KW(); load > 0 {
			exceed("overload", max(load-t.LimitKW, 0), "%s", overloadMessage(load, t.LimitKW))
		}
		minutes, protected := r.owner.Unkept(int32(i))
		if minutes > 0 {
			raise("beyond_protection", schema.Warning, "Protection cannot keep it under its limit of %.1f kW and keep its homes warm. It is expected to pass it for %s in the next nine hours.",
				t.LimitKW, schema.Count(int(minutes), "minute"))
		}
		if t.OverWithoutEvent && !protected {
			raise("over_without_event", schema.Warning, "It is forecast to pass its limit of %.1f kW in the next 12 hours, even with no event.", t.LimitKW)
		} else if load := s.unruly[i].KW(); load > t.LimitKW && !t.OverWithoutEvent {
			exceed("over_by_overrides", load-t.LimitKW,
				"Overridden and released homes bring it to %.1f kW against a limit of %.1f kW, and no plan can lower that. Release no more homes here.", load, t.LimitKW)
		}
		switch s.meters[i] {
		case forecast.MeterStale, forecast.MeterFrozen:
			raise("meter_stale", schema.Warning, "Its meter is %s, so its headroom rests on the forecast alone.", s.meters[i])
		case forecast.MeterDark:
			raise("power_cut", schema.Warning, "Its meter reads nothing and its devices are silent. Once its houses are cold, it may pick up %.0f kW as the power returns, against a limit of %.1f kW.", t.PeakKW, t.LimitKW)
		}
		switch now := r.owner.Now().Minute(); {
		case r.state.Barred(r.state.Transformers[i], now):
			raise("restore_pending", schema.Warning, "No new cut is planned here until each device has sent back its plan, or has run it to its end. A silent device holds that up for 48 hours.")
		case r.state.Unsure(r.state.Transformers[i], now):
			raise("restore_pending", schema.Warning, "Some device has not said which plan it holds since the gate was forced. It is counted at its rated power and gets no new cut until it does, or for 48 hours.")
		case r.state.DoubtUndated:
			raise("restore_pending", schema.Warning, "Its devices have sent back their plans, but no new cut is planned here until the servers are sure of the time.")
		}
	}
	for slot := range grid.Slot(len(r.state.Devices)) {
		d := &r.state.Devices[slot]
		switch t, fault := &r.state.Transformers[d.Transformer].Transformer, r.owner.Fault(slot); {
		case fault.InCloud():
		case fault != 0 && r.state.Account(slot) != nil:
			alarms = append(alarms, faultAlarm(d.ID, t, fault))
		case r.owner.Forgetful(slot):
			alarms = append(alarms, forgotAlarm(d.ID, t))
		case r.owner.RefusesPlans(slot):
			alarms = append(alarms, refusalAlarm(d.ID, t))
		}
	}
	if r.owner.ModelsLost() != nil && len(s.transformers) > 0 {
		alarms = append(alarms, schema.Alarm{
			ID: "models_lost:" + s.transformers[0].ID, Code: "models_lost", Severity: schema.Warning, Feeder: s.transformers[0].Feeder,
			Message: fmt.Sprintf("Saved models could not be read (%v). If they are damaged on every server, import the history again. Otherwise they return once a server can read them.", r.owner.ModelsLost()),
		})
	}
	return alarms
}

// overloadMessage allows for an alarm that outlasts the excess, so that a load near the limit does not raise it again and again.
func overloadMessage(loadKW, limitKW float64) string {
	if math.Round(10*loadKW) > math.Round(10*limitKW) {
		return fmt.Sprintf("It has carried %.1f kW over the last quarter hour, against a limit of %.1f kW.", loadKW, limitKW)
	}
	return fmt.Sprintf("It has been over its limit of %.1f kW, and still carried %.1f kW over the last quarter hour. This alarm ends below %.1f kW.",
		limitKW, loadKW, forecast.OverloadClearsAt*limitKW)
}

func faultAlarm(device string, t *grid.Transformer, fault protocol.Fault) schema.Alarm {
	code, message := "device_storage", "Device %s cannot save anything, so it takes no new plan. It follows the one that it has. Have it serviced."
	switch fault {
	case protocol.FaultMemoryLost:
		message = "Device %s has lost its memory, so it heats normally and takes no plan. Have it reset, and record that with 'rebound credential reset'."
	case protocol.FaultDisobeys:
		code, message = "device_disobeys", "Device %s does not do as its hub tells it. Its whole draw is reserved until its plan ends, and it gets no new one meanwhile. Have it looked at."
	}
	return deviceAlarm(code, device, t, message)
}

func forgotAlarm(device string, t *grid.Transformer) schema.Alarm {
	return deviceAlarm("device_forgot", device, t, "Device %s has lost a plan that it acknowledged. Record a factory reset for it, so that it is given a plan again.")
}

func refusalAlarm(device string, t *grid.Transformer) schema.Alarm {
	return deviceAlarm("device_takes_no_plan", device, t,
		"Device %s reports, but answers no plan, so it is not counted on. Check that it subscribes to its down topic, and holds no plan from another cluster.")
}

func deviceAlarm(code, device string, t *grid.Transformer, message string) schema.Alarm {
	return schema.Alarm{
		ID: code + ":" + device, Code: code, Severity: schema.Warning, Feeder: t.Feeder, Transformer: t.ID, Message: fmt.Sprintf(message, device),
	}
}

// splitUnsure sets apart the alarms about meters that have had no time to reach this owner. They last if they had begun, and do not begin.
func (r *Reader) splitUnsure(alarms []schema.Alarm) (sure, unsure []schema.Alarm) {
	sure = slices.DeleteFunc(alarms, func(alarm schema.Alarm) bool {
		early := alarm.Code == "meter_stale" && r.survey.at.Sub(r.owner.Started()) <= r.models.MeterPatience(alarm.Transformer)
		if early {
			unsure = append(unsure, alarm)
		}
		return early
	})
	return sure, unsure
}
