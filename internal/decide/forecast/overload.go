package forecast

import (
	"northmere.example/rebound/internal/decide/intake"
	"northmere.example/rebound/protocol"
)

const (
	// fewestWatched is the minutes of a quarter hour over which readings must be spread, to stand for it.
	fewestWatched = 10
	// OverloadClearsAt is the share of the limit under which an overload ends.
	OverloadClearsAt = 0.95
)

// watchOverload goes by the meter's readings, whether or not anything can be learned from them. Without
// them it goes by what the devices alone report. Only a lower load ends an overload, and not a lack of news.
func (t *transformer) watchOverload(now protocol.Instant) {
	m := &t.meter
	load, known := t.meteredQuarter(now)
	if known && t.leaping() {
		return
	}
	// A meter that repeats itself may be frozen, and not yet named.
	if draw, watched := m.drawDuring(now.Minute()-BlockMinutes, now.Minute()); watched && (!known || m.repeats >= frozenRepeats && m.load != 0) {
		if !known && m.overload != 0 && m.state(now) != MeterFaulty {
			load = draw.Likely + t.otherNow(now)
		}
		load, known = max(load, draw.Least), true
	}
	switch limit := float32(t.limit); {
	case !known && m.watched < BlockMinutes: // a new owner goes by what the last one saw
	case known && (load > limit || m.overload != 0 && load > OverloadClearsAt*limit):
		m.overload = protocol.Watts(load)
	default:
		m.overload = 0
	}
}

// lastQuarter yields the readings of the quarter hour that ends with the newest, oldest first.
func (m *meter) lastQuarter(yield func(shownLoad) bool) {
	_, until := m.newest().span()
	for minute := max(until-BlockMinutes, 0); minute < until; minute++ {
		if shown := m.minutes[minute%drawMinutes]; shown.minute == minute && !yield(shown) {
			return
		}
	}
}

// meteredQuarter returns the mean of the meter's last quarter hour, unless the meter is faulty or silent.
func (t *transformer) meteredQuarter(now protocol.Instant) (float32, bool) {
	m := &t.meter
	var load mean
	var first, last protocol.Minute
	for shown := range m.lastQuarter {
		if load.add(float32(shown.load), unlimited); load.count == 1 {
			first = shown.minute
		}
		last = shown.minute
	}
	if m.checks.Faulty() || now.Minute()-m.end.Minute() > m.overdue() || last+1-first < fewestWatched {
		return 0, false
	}
	return load.value, true
}

// leaping reports whether the load has leapt past the limit. That is believed only once it has lasted.
func (t *transformer) leaping() bool {
	for shown := range t.meter.lastQuarter {
		if !shown.learned && shown.load > t.limit && t.meter.use == intake.Heed {
			return true
		}
	}
	return false
}
