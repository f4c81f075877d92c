package forecast

import (
	"slices"

	"northmere.example/rebound/internal/decide/forecast/thermal"
	"northmere.example/rebound/protocol"
)

// A history is mostly imported before its thermostat has said that it takes timed holds. Only then is it known to be of run time,
// so what is kept of it is read again. See journal/timed-holds.md.

// rereadRunTimes does that for the heat pumps that have said so since the last sweep.
func (s *section) rereadRunTimes(now protocol.Minute) {
	if !s.newRunTimes {
		return
	}
	s.newRunTimes = false
	for _, t := range s.transformers {
		t.rereadRunTimes(s.models.devices, now)
	}
	for _, z := range s.zones {
		s.sumGains(z, now)
	}
	s.prepared = false
}

func (t *transformer) rereadRunTimes(devices []device, now protocol.Minute) {
	var fresh []int
	for i, slot := range t.slots {
		if timed := devices[slot].timed; timed != nil && timed.unread {
			fresh, timed.unread = append(fresh, i), false
		}
	}
	if len(fresh) == 0 || len(t.imported) == 0 {
		return
	}
	p := &past{transformer: t, start: t.imported[0].from, power: make([]series, len(t.slots)), indoor: make([]series, len(t.slots))}
	p.joinEarlier(devices)
	l := p.latest
	l.markDisturbed(p.recallCuts(nil, nil))
	if !slices.ContainsFunc(fresh, func(i int) bool { return l.power[i].count() > 0 }) {
		return
	}
	gains := make([]survey, len(l.air))
	for i, slot := range t.slots {
		if d := &devices[slot]; d.plant.Heats() && l.power[i].count() > 0 {
			fit := d.fitHistory(l, l.power[i], l.indoor[i])
			if fit.addGains(gains); slices.Contains(fresh, i) {
				d.evidence, d.upkeep = thermal.Evidence{}, upkeep{}
				d.addHours(fit, fit, false)
			}
		}
	}
	t.replaceGains(l, gains, devices, now)
}

// compressorHours returns the hours of a history of run time in which it was probably too mild for strips. An hour of strips
// alone has the watts of a compressor and some strips, which would give a quarter more heat, and all in the coldest hours.
func (p *past) compressorHours(power series, rated float32) series {
	const slack, margin = 1.05, 2 // degrees
	var outdoor mean
	for hour := range power.hours {
		if power.value[hour] > slack*rated {
			outdoor.add(p.outdoor[hour], unlimited)
		}
	}
	mild := series{power.value, slices.Clone(power.known)}
	for hour := range power.hours {
		mild.known[hour] = outdoor.count == 0 || p.outdoor[hour] > outdoor.value+margin
	}
	if mild.count() < hoursPerDay {
		return power
	}
	return mild
}
