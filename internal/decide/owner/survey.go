package owner

import (
	"fmt"

	"northmere.example/rebound/internal/decide/forecast"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

const (
	surveyLife = 30 * protocol.Second
	// surveyAhead is how far a transformer is checked for passing its limit with no event.
	surveyAhead protocol.Minute = 12 * 60
)

// survey is the state of every transformer. It is made only when somebody asks, and shared by those who ask soon after.
type survey struct {
	at           protocol.Instant
	changed      bool
	transformers []schema.Transformer
	meters       []forecast.MeterState
	// unruly is the load that no plan can lower: other load, and devices under an override.
	unruly []protocol.Watts
	// bearsLifts marks the transformers in doubt that have room for the worst that lost plans and lifted homes can do.
	bearsLifts []bool
}

func (s *survey) stale() { s.changed = true }

// surveyServes returns how old the survey may be. Making one costs a fifth of planning a call, and would hold it up.
func (o *Owner) surveyServes() protocol.Millis {
	switch {
	case o.arming():
		return surveyLife + armingTime
	case o.survey.changed:
		return protocol.Second
	}
	return surveyLife
}

func (o *Owner) surveyed() *survey {
	s := &o.survey
	if len(s.transformers) == len(o.transformers) && !o.elapsed(s.at, o.surveyServes()) {
		return s
	}
	n := len(o.transformers)
	*s = survey{at: o.now, transformers: make([]schema.Transformer, n), meters: make([]forecast.MeterState, n), unruly: make([]protocol.Watts, n)}
	s.bearsLifts = make([]bool, n)
	for _, section := range o.sections {
		outlook := o.models.Survey(section.stored().Feeder, o.now)
		for i := range outlook.Transformers {
			expected := &outlook.Transformers[i]
			if t, ok := o.state.FindTransformer(expected.ID); ok {
				s.transformers[t], s.meters[t] = o.describe(t, outlook, expected), expected.Meter
				s.unruly[t] = expected.Other[outlook.Block(o.now.Minute())] + o.overridingDraw(t)
				s.bearsLifts[t] = o.bearsLifts(o.state.Transformers[t], outlook, expected)
			}
		}
	}
	return s
}

func (o *Owner) describe(index int32, outlook *forecast.Outlook, expected *forecast.Transformer) schema.Transformer {
	t, now := o.state.Transformers[index], o.now.Minute()
	view := schema.Transformer{
		ID: t.ID, Feeder: t.Feeder, Region: t.Region, WeatherZone: t.WeatherZone, Homes: o.transformers[index].enrolled,
		NameplateKW: t.Nameplate.KW(), LimitKW: t.Limit.KW(),
		LoadKW: expected.Metered.KW(), MeterStale: expected.Meter != forecast.MeterLive,
	}
	if expected.MeteredAt != 0 {
		view.MeterAt = expected.MeteredAt.Time()
	}
	if view.MeterStale {
		view.LoadKW = estimatedLoad(outlook, expected, now).KW()
	}
	var noEventPeak protocol.Watts
	for m := now; m < now+surveyAhead; m += 30 {
		load := expected.Other[outlook.Block(m)]
		for i := range expected.Heaters {
			load += expected.Heaters[i].NoEvent(m)
		}
		noEventPeak = max(noEventPeak, load)
	}
	view.PeakKW, view.OverWithoutEvent = noEventPeak.KW(), noEventPeak > t.Limit
	if end := t.Ledger.End(); end > now {
		o.describeLedger(&t.Ledger, end, &view)
	}
	return view
}

// overridingDraw returns what the devices of a transformer's overriding and released homes last drew.
func (o *Owner) overridingDraw(transformer int32) (draw protocol.Watts) {
	accounts := o.state.Transformers[transformer].Ledger.Accounts
	for i := range accounts {
		if a := &accounts[i]; !a.Departed && o.state.Devices[a.Slot].OverriddenUntil > o.now.Minute() {
			draw += o.models.Latest(a.Slot).Power
		}
	}
	return draw
}

// estimatedLoad stands in for a meter: the forecast of other load, and what the devices last reported.
func estimatedLoad(outlook *forecast.Outlook, t *forecast.Transformer, now protocol.Minute) protocol.Watts {
	load := t.Other[outlook.Block(now)]
	for i := range t.Heaters {
		if h := &t.Heaters[i]; h.Heard == 0 {
			load += h.Normal(now)
		} else {
			load += h.Power
		}
	}
	for i := range t.Batteries {
		load += t.Batteries[i].Power
	}
	return load
}

func (o *Owner) describeLedger(l *ledger.Ledger, end protocol.Minute, view *schema.Transformer) {
	d := &o.draft
	d.Open(l, l.Headroom, nil, o.now.Minute(), min(end, o.now.Minute()+ledger.Reach))
	var peak, atRisk protocol.Watts
	for m := d.From; m < d.Until(); m++ {
		other, _, _ := l.Headroom.Parts(m)
		peak = max(peak, other+d.Allowance(m)+d.Granted[m-d.From])
		if excess := d.AtRisk(m); excess > 0 {
			atRisk = max(atRisk, excess)
			view.AtRiskMin++
		}
	}
	view.PeakKW, view.AtRiskKW = peak.KW(), atRisk.KW()
}

// alarms lists the conditions that hold now. Their ids are the same on any owner.
func (o *Owner) alarms() []schema.Alarm {
	alarms := append(o.overdueAlarms(), o.qualityAlarms()...)
	s := o.surveyed()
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
			exceed("at_risk", t.AtRiskKW, "Up to %.1f kW already granted no longer fits, for %d minutes in all, and has not been withdrawn.", t.AtRiskKW, t.AtRiskMin)
		}
		if load := o.models.Overload(t.ID).KW(); load > 0 {
			exceed("overload", max(load-t.LimitKW, 0), "It has carried %.1f kW over the last quarter hour, against a limit of %.1f kW.", load, t.LimitKW)
		}
		if t.OverWithoutEvent {
			raise("over_without_event", schema.Warning, "It is forecast to pass its limit of %.1f kW in the next 12 hours, even with no event.", t.LimitKW)
		} else if load := s.unruly[i].KW(); load > t.LimitKW {
			exceed("over_by_overrides", load-t.LimitKW,
				"Overridden and released homes bring it to %.1f kW against a limit of %.1f kW, and no plan can lower that. Release no more homes here.", load, t.LimitKW)
		}
		switch s.meters[i] {
		case forecast.MeterStale, forecast.MeterFrozen:
			raise("meter_stale", schema.Warning, "Its meter is %s, so its headroom rests on the forecast alone.", s.meters[i])
		case forecast.MeterDark:
			raise("power_cut", schema.Warning, "Its meter reads nothing and its devices are silent.")
		}
		if o.state.Barred(o.state.Transformers[i], o.now.Minute()) {
			raise("restore_pending", schema.Warning, "No new cut is planned here until each device has sent back its plan, or has run it to its end. A silent device holds that up for 48 hours.")
		} else if o.state.Unsure(o.state.Transformers[i], o.now.Minute()) {
			raise("restore_pending", schema.Warning, "Some device has not said which plan it holds since the gate was forced. It is counted at its rated power and gets no new cut until it does, or for 48 hours.")
		}
	}
	for slot := range grid.Slot(len(o.contacts)) {
		if d, fault := &o.state.Devices[slot], o.contacts[slot].fault; fault != 0 && o.state.Account(slot) != nil {
			alarms = append(alarms, storageAlarm(d.ID, &o.state.Transformers[d.Transformer].Transformer, fault))
		} else if o.forgetful(slot) {
			t := o.state.Transformers[d.Transformer]
			alarms = append(alarms, schema.Alarm{
				ID: "device_forgot:" + d.ID, Code: "device_forgot", Severity: schema.Warning, Feeder: t.Feeder, Transformer: t.ID,
				Message: fmt.Sprintf("Device %s has lost a plan that it acknowledged. Record a factory reset for it, so that it is given a plan again.", d.ID),
			})
		} else if o.refusesPlans(slot) {
			t := o.state.Transformers[d.Transformer]
			alarms = append(alarms, schema.Alarm{
				ID: "device_takes_no_plan:" + d.ID, Code: "device_takes_no_plan", Severity: schema.Warning, Feeder: t.Feeder, Transformer: t.ID,
				Message: fmt.Sprintf("Device %s reports, but answers no plan, so it is not counted on. Check that it subscribes to its down topic, and holds no plan from another cluster.", d.ID),
			})
		}
	}
	if o.modelsLost != nil && len(s.transformers) > 0 {
		alarms = append(alarms, schema.Alarm{
			ID: "models_lost:" + s.transformers[0].ID, Code: "models_lost", Severity: schema.Warning, Feeder: s.transformers[0].Feeder,
			Message: fmt.Sprintf("Saved models could not be read (%v). Import the history again.", o.modelsLost),
		})
	}
	return alarms
}

func storageAlarm(device string, t *grid.Transformer, fault protocol.Fault) schema.Alarm {
	message := "Device %s cannot save anything, so it takes no new plan. It follows the one that it has. Have it serviced."
	if fault == protocol.FaultMemoryLost {
		message = "Device %s has lost its memory, so it heats normally and takes no plan. Have it reset, and record that with 'rebound credential reset'."
	}
	return schema.Alarm{
		ID: "device_storage:" + device, Code: "device_storage", Severity: schema.Warning, Feeder: t.Feeder, Transformer: t.ID, Message: fmt.Sprintf(message, device),
	}
}
