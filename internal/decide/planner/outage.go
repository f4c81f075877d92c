package planner

import (
	"cmp"
	"slices"

	"northmere.example/rebound/internal/decide/forecast"
	"northmere.example/rebound/internal/decide/planner/measure"
	"northmere.example/rebound/internal/decide/planner/protect"
	"northmere.example/rebound/internal/decide/planner/resource"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

// ReturnSteps is the number of quarter-hours that ForeseeReturn covers.
const ReturnSteps = protect.ReturnSteps

// Outage is a time without power. Lost is zero where each transformer's is to be found out.
type Outage = protect.Outage

// Return is what is expected of one transformer when power returns.
type Return struct {
	protect.Return
	ID    string
	Limit protocol.Watts
	// Lost is when its power went, or zero if it has power.
	Lost                 protocol.Minute
	Devices, TakingTurns int

	// heating is the kW of its other load that heats homes.
	heating float32
}

// ForeseeReturn forecasts the load after an outage, for the transformers at some positions, if no new plan reaches their devices.
func ForeseeReturn(p Problem, positions []int, outage Outage) (returns []Return) {
	p.Limits = nil
	now := p.Now.Minute()
	r := newProtectingRound(p, p.Section.Outlook(), outage.Step(ReturnSteps)-now)
	defer r.close()
	lost := r.powerLost()
	var heaters protect.Heaters
	for _, position := range positions {
		st := r.protectedSite(position)
		if st == nil {
			continue
		}
		t := &st.site.view
		one := Return{ID: t.ID, Limit: t.Limit, Lost: cmp.Or(outage.Lost, lost[position]), Devices: len(st.Units), heating: measure.KW(r.outlookOf(t, position).Heating)}
		devices := make([]protect.Unpowered, len(st.Units))
		for _, d := range t.devices {
			if i := st.site.unitOf[d.Account]; i < len(devices) && st.site.members[i].account == d.Account {
				if devices[i] = d.unpowered(t, one.Lost); devices[i].Turns != nil {
					one.TakingTurns++
				}
			}
		}
		one.Return = st.AfterOutage(Outage{Lost: one.Lost, Back: outage.Back}, devices, &heaters)
		returns = append(returns, one)
	}
	for i := range returns {
		if one := &returns[i]; one.Lost != 0 {
			one.AddUnenrolled(one.heating, &heaters)
		}
	}
	return returns
}

// applianceHeat is about the kW by which lights and appliances warm a home. An outage takes that away too.
const applianceHeat = 0.7

func (d *Device) unpowered(t *Transformer, lost protocol.Minute) protect.Unpowered {
	u := protect.Unpowered{Capacity: measure.KWh(d.Nameplate.Capacity)}
	switch d.Nameplate.Kind {
	case grid.HeatPump:
		u.Gains = applianceHeat * resource.SurgeEfficiency
	case grid.Resistance:
		u.Gains = applianceHeat
	default:
	}
	if u.Read = d.Heard != 0 && d.Setpoint != 0; u.Read {
		u.Lack = measure.Degrees(d.Setpoint - d.Indoor)
	}
	if plan := t.Ledger.Accounts[d.Account].Acknowledged(); plan != nil && d.OverriddenUntil <= lost {
		if u.Caps = plan.Caps; lost < plan.Standby() && d.picksUp(&t.Ledger.Accounts[d.Account]) {
			u.Turns = &plan.Pickup.Turns
		}
	}
	return u
}

func (r *round) outlookOf(t *Transformer, position int) *forecast.Transformer {
	return find(r.Outlook.Transformers, position, func(other *forecast.Transformer) bool { return other.ID == t.ID })
}

// powerLost returns, by position, when each transformer lost its power, or zero. That is when its last device fell silent,
// unless its meter still shows load. One with no device to go by lost it with its neighbours, if its meter shows none.
func (r *round) powerLost() []protocol.Minute {
	lost := make([]protocol.Minute, r.section.Len())
	var known []protocol.Minute
	var undated, unmetered []int
	var t Transformer
	for position := range lost {
		r.section.Read(position, &t)
		var last protocol.Instant
		silent, outlook := true, r.outlookOf(&t, position)
		for _, d := range t.devices {
			if d.Silent || d.Heard == 0 {
				last = max(last, d.Heard)
			} else {
				silent = false
			}
		}
		switch {
		case outlook == nil || !silent && outlook.Meter != forecast.MeterDark: // a battery can keep its home's devices in touch
		case outlook.Meter == forecast.MeterLive && outlook.MeteredAt > last.Add(meterInterval):
		case last != 0:
			lost[position], known = last.Minute(), append(known, last.Minute())
		case outlook.Meter == forecast.MeterDark:
			undated = append(undated, position)
		default:
			unmetered = append(unmetered, position)
		}
	}
	usual := r.now.Minute()
	if slices.Sort(known); len(known) > 0 {
		usual = known[len(known)/2]
	}
	if 2*(len(known)+len(undated)) > len(lost)-len(unmetered) {
		undated = append(undated, unmetered...)
	}
	for _, position := range undated {
		lost[position] = usual
	}
	return lost
}

// meterInterval is how long after a power cut a reading may end and still show load from before it.
const meterInterval = 15 * protocol.OneMinute
