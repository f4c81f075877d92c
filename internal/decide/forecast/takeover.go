package forecast

import "northmere.example/rebound/protocol"

// RecallMeter gives restored models a minute's reading that an earlier owner had. It is shown again, but teaches nothing.
func (m *Models) RecallMeter(id string, minute protocol.Minute, load protocol.Watts) {
	t := m.transformers[id]
	if t == nil || minute < 0 {
		return
	}
	t.meter.minutes[minute%drawMinutes] = shownLoad{minute: minute, load: load, parts: 1}
	if _, saved := t.meter.newest().span(); minute >= saved {
		t.meter.day.add(minute, float32(load))
	}
}

// MeterPatience returns how long a meter's next reading may take to come.
func (m *Models) MeterPatience(id string) protocol.Millis {
	if t := m.transformers[id]; t != nil {
		return t.meter.patience()
	}
	return 0
}
