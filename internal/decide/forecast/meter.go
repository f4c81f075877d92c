package forecast

import (
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

const (
	// drawMinutes is how long the devices' draw is kept for a reading to be compared with: an hourly meter's interval and some lag.
	drawMinutes = 80
	// A meter that gives the same value this many times running is frozen.
	frozenRepeats = 2
)

// enrolledDraw is what a transformer's enrolled devices drew in one minute. The
// three figures agree if every device was heard.
type enrolledDraw struct {
	minute              protocol.Minute
	least, likely, most float32
}

func (d *enrolledDraw) add(least, likely, most float32) {
	d.least, d.likely, d.most = d.least+least, d.likely+likely, d.most+most
}

// meter is a transformer's meter, and what is needed to judge its readings.
type meter struct {
	// The newest reading, and whether it has yet to be learned from.
	end      protocol.Instant `wire:"1"`
	interval protocol.Millis  `wire:"2"`
	load     protocol.Watts   `wire:"3"`
	unread   bool             `wire:"-"`

	repeats int32 `wire:"4"`
	dark    bool  `wire:"-"`
	// trustedAt is the end of the last reading that was learned from, and trusted its value.
	trustedAt protocol.Instant `wire:"5"`
	trusted   protocol.Watts   `wire:"6"`

	draws [drawMinutes]enrolledDraw `wire:"-"`
	// The readings, for display.
	minutes [drawMinutes]shownLoad `wire:"-"`
	day     dayOfLoad              `wire:"7,columns,delta,whole"`
}

type shownLoad struct {
	minute protocol.Minute
	load   protocol.Watts
}

func (m *meter) take(now protocol.Instant, r grid.MeterReading, limit protocol.Watts) {
	// A derated transformer can carry many times its limit.
	impossible := max(20*float64(limit), 1e6)
	if r.End <= m.end || r.End > now.Add(SilentAfter) || r.Interval <= 0 || max(float64(r.Load), -float64(r.Load)) > impossible {
		return
	}
	m.repeats++
	if r.Load != m.load || m.end == 0 {
		m.repeats = 0
	}
	m.end, m.interval, m.load, m.unread = r.End, min(r.Interval, protocol.Hour), r.Load, true
	if m.repeats >= frozenRepeats && r.Load != 0 {
		return
	}
	for minute, until := m.span(); minute < until; minute++ {
		m.minutes[minute%drawMinutes].minute, m.minutes[minute%drawMinutes].load = minute, r.Load
		m.day.add(minute, float32(r.Load))
	}
}

// span returns the minutes that the newest reading covers.
func (m *meter) span() (from, until protocol.Minute) {
	until = m.end.Add(30 * protocol.Second).Minute()
	return max(until-max(protocol.Minute(m.interval/protocol.OneMinute), 1), 0), until
}

func (m *meter) noteDraw(minute protocol.Minute, draw enrolledDraw) {
	draw.minute = minute
	m.draws[minute%drawMinutes] = draw
}

// drawDuring returns the devices' mean draw during the newest reading, or false if they were not watched for most of it.
func (m *meter) drawDuring() (enrolledDraw, bool) {
	from, until := m.span()
	var sum enrolledDraw
	var seen float32
	for minute := from; minute < until; minute++ {
		if draw := m.draws[minute%drawMinutes]; draw.minute == minute {
			sum.add(draw.least, draw.likely, draw.most)
			seen++
		}
	}
	if seen == 0 || seen < 0.75*float32(until-from) {
		return enrolledDraw{}, false
	}
	return enrolledDraw{least: sum.least / seen, likely: sum.likely / seen, most: sum.most / seen}, true
}

func (m *meter) state(now protocol.Instant) MeterState {
	patience := 2*m.interval + 3*protocol.OneMinute
	switch {
	case m.end == 0:
		return MeterMissing
	case m.dark && now.Sub(m.end) <= patience:
		return MeterDark
	case m.repeats >= frozenRepeats:
		return MeterFrozen
	case now.Sub(m.trustedAt) > patience:
		return MeterStale
	}
	return MeterLive
}
