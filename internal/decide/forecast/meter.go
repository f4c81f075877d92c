package forecast

import (
	"cmp"
	"slices"

	"northmere.example/rebound/internal/decide/intake"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

const (
	// drawMinutes is how long the devices' draw is kept for a reading to be compared with: an hourly meter's interval and some lag.
	drawMinutes = 80
	// A meter that gives the same value this many times running may be frozen, and teaches nothing.
	frozenRepeats = 2
)

// enrolledDraw is what a transformer's enrolled devices drew in one minute.
type enrolledDraw struct {
	minute protocol.Minute
	intake.Draw
}

// add takes one device's draw. The three figures agree if it was heard.
func (d *enrolledDraw) add(from *device, least, likely, most float32) {
	d.Least, d.Likely, d.Most = d.Least+least, d.Likely+likely, d.Most+most
	if least == most {
		d.Heard++
	}
	if from.teachesFrom != 0 && !from.undisturbed(from.At) {
		d.Protected++
	}
	if !from.plant.Heats() {
		d.Batteries += likely
	}
}

// noteSwitch adds a heater's change of power since the last sweep. One that is reported late would be laid to the wrong minute, and is left out.
func (m *meter) noteSwitch(d *device, now protocol.Instant) {
	const prompt = 40 * protocol.Second
	if d.plant.Heats() && d.timed == nil && (!d.inferred() || d.standIn.why == intake.DeviceSharedMeter) && now.Sub(d.At) <= prompt && now.Sub(d.sweptAt) <= protocol.OneMinute+prompt {
		change := float32(d.lastPower() - d.sweptPower)
		m.switched, m.crossed = m.switched+change, m.crossed+max(change, -change)
	}
	d.sweptPower = d.lastPower()
}

// reading is a meter's mean load over an interval.
type reading struct {
	end      protocol.Instant
	interval protocol.Millis
	load     protocol.Watts
}

// span returns the minutes that it covers.
func (r reading) span() (from, until protocol.Minute) {
	until = r.end.Add(30 * protocol.Second).Minute()
	return max(until-max(protocol.Minute(r.interval/protocol.OneMinute), 1), 0), until
}

// meter is a transformer's meter, and what is needed to judge its readings.
type meter struct {
	// The newest reading.
	end      protocol.Instant `wire:"1"`
	interval protocol.Millis  `wire:"2"`
	load     protocol.Watts   `wire:"3"`
	// cameAt is when it reached this owner.
	cameAt protocol.Instant `wire:"-"`
	// unread are the readings that have yet to be checked and learned from.
	unread []reading `wire:"-"`

	repeats int32 `wire:"4"`
	dark    bool  `wire:"-"`
	// trustedAt is the end of the last reading that was learned from, and trusted its value.
	trustedAt protocol.Instant `wire:"5"`
	trusted   protocol.Watts   `wire:"6"`

	draws [drawMinutes]enrolledDraw `wire:"-"`
	// The readings, for display and for correcting.
	minutes [drawMinutes]shownLoad `wire:"-"`
	day     dayOfLoad              `wire:"7,columns,delta,whole"`

	checks intake.Meter `wire:"8"`
	// use is what the checks allowed of the last reading.
	use intake.Use `wire:"9"`
	// overload is the mean of the last quarter hour's readings while that is above the limit, and else zero.
	overload protocol.Watts `wire:"10"`
	// switched sums the heaters' changes of power, and switchedBefore is what it was a minute ago.
	switched       float32 `wire:"-"`
	switchedBefore float32 `wire:"-"`
	// crossed sums the sizes of this minute's changes, and swapped is how much of the last minute's cancelled out.
	crossed, swapped float32 `wire:"-"`
	// watched is for how many minutes this owner has had devices reporting. Until it has, it cannot miss a reading.
	watched protocol.Minute `wire:"-"`
}

type shownLoad struct {
	minute  protocol.Minute
	load    protocol.Watts
	learned bool
	// parts counts the readings of under a minute that load is the mean of.
	parts uint8
}

// ObserveMeter takes one reading, as ObserveMeters does.
func (m *Models) ObserveMeter(now protocol.Instant, r grid.MeterReading) {
	m.ObserveMeters(now, []grid.MeterReading{r})
}

// ObserveMeters takes transformers' readings, in any order, and says which it will not use. One for
// a time that has been read already is a correction. It leaves the slice as it is.
func (m *Models) ObserveMeters(now protocol.Instant, readings []grid.MeterReading) (unused intake.Refusals) {
	byTime := func(a, b grid.MeterReading) int { return cmp.Compare(a.End, b.End) }
	if !slices.IsSortedFunc(readings, byTime) {
		readings = slices.SortedStableFunc(slices.Values(readings), byTime)
	}
	var corrected []*transformer
	late := map[*transformer][]reading{}
	for _, given := range readings {
		t, r := m.transformers[given.Transformer], reading{given.End, min(max(given.Interval, protocol.Second), protocol.Hour), given.Load}
		if t == nil {
			unused.Add(given.Transformer, intake.Finding{Reason: intake.MeterUnknown}, 1)
			continue
		}
		t.section.prepareSites()
		if f := t.admit(now, r); f.Reason != intake.Sound {
			unused.Add(t.id, f, 1)
			continue
		}
		if t.meter.take(now, r) {
			if t.meter.checks.Faulty() {
				unused.Add(t.id, t.meter.checks.Finding, 1)
			}
		} else if late[t] = append(late[t], r); len(late[t]) == 1 {
			corrected = append(corrected, t)
		}
	}
	for _, t := range corrected {
		t.correct(now.Minute(), late[t], &unused)
	}
	return unused
}

func (t *transformer) admit(now protocol.Instant, r reading) intake.Finding {
	was := t.meter.checks.Faulty()
	if from, until := r.span(); r.end <= 0 || until <= from {
		return intake.Finding{Reason: intake.MeterTooLate} // its time was never set
	}
	f := t.meter.checks.Admit(now, r.end, float32(r.load), t.site)
	if !was && t.meter.checks.Faulty() {
		t.distrust(now.Minute())
	}
	return f
}

// take queues a reading, unless it is too old to compare with the devices or is not the newest.
func (m *meter) take(now protocol.Instant, r reading) bool {
	if r.end <= m.end {
		return false
	}
	m.repeats++
	if r.load != m.load || m.end == 0 {
		m.repeats = 0
	}
	m.end, m.interval, m.load, m.cameAt = r.end, r.interval, r.load, now
	from, until := r.span()
	if until <= now.Minute()-drawMinutes || until-from <= BlockMinutes && from <= now.Minute()-drawMinutes {
		return false
	}
	const mostUnread = 6 * drawMinutes // a meter may read every ten seconds
	m.unread = append(m.unread[max(len(m.unread)-mostUnread, 0):], r)
	if m.checks.Faulty() {
		return true
	}
	for minute := from; minute < until; minute++ {
		if shown := &m.minutes[minute%drawMinutes]; shown.minute == minute && r.interval < protocol.OneMinute {
			shown.parts = min(shown.parts+1, 60)
			shown.load += (r.load - shown.load) / protocol.Watts(shown.parts)
		} else {
			*shown = shownLoad{minute: minute, load: r.load, parts: 1}
		}
		m.day.add(minute, float32(r.load))
	}
	return true
}

// meanUntil returns the mean of its readings in the BlockMinutes before a minute, or zero if it lacks any, or the power was off.
func (m *meter) meanUntil(until protocol.Minute) (sum protocol.Watts) {
	for minute := max(0, until-BlockMinutes); minute < until; minute++ {
		shown := &m.minutes[minute%drawMinutes]
		if shown.minute != minute || shown.load == 0 {
			return 0
		}
		sum += shown.load
	}
	return sum / protocol.Watts(BlockMinutes)
}

func (m *meter) noteDraw(minute protocol.Minute, draw enrolledDraw, devices int) {
	// A heater that switches does so, on average, in the middle of the minute.
	draw.Heaters = (m.switched + m.switchedBefore) / 2
	net := m.switched - m.switchedBefore
	swapped := (m.crossed - max(net, -net)) / 2
	draw.Swapped = max(swapped, m.swapped)
	m.switchedBefore, m.crossed, m.swapped = m.switched, 0, swapped
	draw.minute, draw.Heard = minute, draw.Heard/float32(max(devices, 1))
	draw.Protected /= float32(max(devices, 1))
	if m.watched++; draw.Heard == 0 && devices > 0 {
		m.watched = 0 // the power may be off, and the meter with it
	}
	m.draws[minute%drawMinutes] = draw
}

// drawDuring returns the devices' mean draw over some minutes, or false if they were not watched for most of them.
func (m *meter) drawDuring(from, until protocol.Minute) (intake.Draw, bool) {
	var sum intake.Draw
	var seen float32
	for minute := from; minute < until; minute++ {
		if draw := &m.draws[minute%drawMinutes]; draw.minute == minute {
			seen++
			sum.Blend(&draw.Draw, 1/seen)
		}
	}
	return sum, seen > 0 && seen >= 0.75*float32(until-from)
}

// readMeter has each new reading checked, and learns what the checks allow.
func (t *transformer) readMeter(now protocol.Instant) {
	m := &t.meter
	waiting := m.unread[:0]
	for _, r := range m.unread {
		from, until := r.span()
		if draw, known := m.drawDuring(from, until); known {
			t.read(now, r, draw)
		} else if until > now.Minute() {
			waiting = append(waiting, r)
		}
	}
	m.unread = waiting
	if age := now.Minute() - m.end.Minute(); m.end != 0 && min(age, m.watched) > m.overdue() {
		m.checks.Miss(now.Minute(), age)
	}
	t.watchOverload(now)
}

func (t *transformer) read(now protocol.Instant, r reading, draw intake.Draw) {
	m := &t.meter
	from, until := r.span()
	evidence := t.evidence(from, until, float32(r.load), draw)
	evidence.Minutes = float32(r.interval) / float32(protocol.OneMinute)
	if evidence.Covered() && m.load == 0 {
		m.repeats = 0
	}
	was, wasLow := m.checks.Faulty(), m.checks.AlwaysLow()
	m.use, m.dark = m.checks.Check(now.Minute(), &evidence), r.load == 0 && draw.Heard < 0.5
	if !was && m.checks.Faulty() {
		t.distrust(now.Minute())
	}
	if !wasLow && m.checks.AlwaysLow() {
		t.forgetMeter()
	}

	other, sure := evidence.Load-draw.Likely, draw.Most-draw.Least <= float32(t.limit)/3
	if !sure {
		other = evidence.Load - draw.Most // with so many devices silent, the meter can only prove a surge
	}
	switch {
	case m.use == intake.Heed:
		t.heeded += (max(other-t.level(), 0) - t.heeded) * evidence.Minutes / (evidence.Minutes + quickMinutes)
	case m.use == intake.Learn && (sure || other > t.otherNow(now)):
		t.learnLoad(now, r, other)
		for minute := from; minute < until; minute++ {
			m.minutes[minute%drawMinutes].learned = true
		}
	case m.use == intake.Learn || m.checks.Trust == intake.SetAside:
		t.heeded = 0
	}
}

// evidence gathers what the intake checks a load by.
func (t *transformer) evidence(from, until protocol.Minute, load float32, draw intake.Draw) intake.Reading {
	middle := (from + until) / 2
	return intake.Reading{
		Until: until, Minutes: float32(until - from), Load: load, Devices: draw, Rating: t.site.Rating,
		Usual: t.usualLoad(middle, t.zone.outdoor(middle)), Spread: t.spread(middle), OwnPast: t.knowsHour(middle), Enrolled: t.enrolledSince,
		Heaters: t.heaters, Gains: t.section.gains,
	}
}

func (m *meter) newest() reading { return reading{m.end, m.interval, m.load} }

// patience is how long the next reading may take to come.
func (m *meter) patience() protocol.Millis { return 2*m.interval + 3*protocol.OneMinute }

// overdue is the age of its newest reading beyond which the meter is silent.
func (m *meter) overdue() protocol.Minute {
	return 2*protocol.Minute(m.interval/protocol.OneMinute) + intake.LateMinutes
}

// state leaves it to the intake to say what is frozen, and calls a meter stale only if its readings have stopped coming.
func (m *meter) state(now protocol.Instant) MeterState {
	switch fresh := now.Sub(max(m.end, m.cameAt)) <= m.patience() && now.Minute()-m.end.Minute() <= m.overdue(); {
	case m.checks.Faulty() && m.checks.Finding.Reason != intake.MeterFrozen:
		return MeterFaulty
	case m.end == 0:
		return MeterMissing
	case m.dark && now.Sub(m.end) <= m.patience():
		return MeterDark
	case m.checks.Faulty():
		return MeterFrozen
	case !fresh:
		return MeterStale
	case m.checks.Odd() && m.use != intake.Learn:
		return MeterUnconfirmed
	}
	return MeterLive
}

// teaches reports whether the forecast follows the meter: it is live, and its latest readings were learned from.
func (m *meter) teaches(now protocol.Instant) bool {
	return m.state(now) == MeterLive && m.repeats < frozenRepeats && now.Sub(m.trustedAt) <= m.patience()
}

// replace takes a new figure for a reading that is the newest, or has yet to be learned from.
func (m *meter) replace(r reading) {
	if m.end == r.end {
		m.load = r.load
	}
	if m.trustedAt == r.end {
		m.trusted = r.load
	}
	if i := slices.IndexFunc(m.unread, func(waiting reading) bool { return waiting.end == r.end }); i >= 0 {
		m.unread[i].load = r.load
	}
}
