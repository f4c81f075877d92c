package forecast

import (
	"cmp"
	"slices"

	"northmere.example/rebound/protocol"
)

const (
	// A heater's habit is its setpoint, in steps of this many degrees from usualSetpoint.
	setpointStep = 0.2
	// leastChange is the degrees by which a setpoint must move to upset a thermostat's cycle.
	leastChange = 0.5
	// leastSetback is the degrees that can be told, in hourly means, from a thermostat's own swing.
	leastSetback = 1.5
)

func setpointLevel(setpoint float32) float32 {
	return (setpoint - celsius(usualSetpoint)) / setpointStep
}

// scheduled returns the setpoint that the heater usually has in minute m, or otherwise if that is not known.
func (d *device) scheduled(m protocol.Minute, otherwise float32) float32 {
	if level, known := d.habit.at(d.wall(m)); known {
		return celsius(usualSetpoint) + level*setpointStep
	}
	return otherwise
}

// noEventSetpoint is the setpoint that baselines go by. One that was raised for an event lifts none.
func (d *device) noEventSetpoint() float32 {
	return celsius(min(d.setpoint, cmp.Or(d.called, d.setpoint)))
}

// noteCall remembers the setpoint from before an event, for as long as a change may be an answer to it.
func (d *device) noteCall(now protocol.Minute, plan *protocol.Plan) {
	const turnsBackIn = 120 // minutes after the cut
	if plan == nil || len(plan.Caps) == 0 || now >= plan.CutEnd+turnsBackIn {
		d.called = 0
		return
	}
	d.called = cmp.Or(d.called, d.sweptSetpoint, d.setpoint)
	if changed := d.setpoint != d.sweptSetpoint; d.setpoint != d.called && (changed && now >= plan.CutEnd || d.usuallySet(now)) {
		d.called = d.setpoint
	}
}

// usuallySet reports whether its setpoint is the one that it usually has at about this time.
func (d *device) usuallySet(now protocol.Minute) bool {
	const about = 60
	for m := now - about; d.habit != nil && m <= now+about; m += slotMinutes {
		usual, setpoint := d.scheduled(m, unlimited), celsius(d.setpoint)
		if max(usual-setpoint, setpoint-usual) < leastSetback/2 {
			return true
		}
	}
	return false
}

// followSetpoint learns the resident's schedule, and gives any change to the shadow, the twin and the mirror.
func (d *device) followSetpoint(now protocol.Instant, elapsed float32, plan *protocol.Plan) {
	if d.silent(now) {
		return
	}
	before := celsius(min(d.sweptSetpoint, cmp.Or(d.called, d.sweptSetpoint)))
	turnedDown := d.sweptSetpoint < d.called
	d.noteCall(now.Minute(), plan)
	setpoint, ordinary := d.noEventSetpoint(), cmp.Or(d.called, d.setpoint) == d.setpoint
	if d.sweptSetpoint = d.setpoint; before != 0 && max(setpoint-before, before-setpoint) >= leastChange {
		changed := d.changedAt(before, setpoint)
		if turnedDown && setpoint > before && plan != nil { // whoever turns down for a cut waits for its end
			changed = max(changed, min(plan.CutEnd, d.At.Minute()))
		}
		d.twin = new(d.twinAt(changed, before))
		d.twin.retarget(setpoint)
		d.upsetIfKept(changed, func(t *twin) { t.retarget(setpoint) })
		d.mirrorChange(now.Minute(), hours(min(now, d.At).Sub(changed.Start()))-elapsed)
		d.noteUnsavedSetpoint()
		if d.shadow.offset += before - setpoint; d.habit == nil && ordinary {
			d.habit = new(week)
		}
	}
	// What a resident sets in answer to an event is no habit.
	if m := now.Minute(); d.habit != nil && m%slotMinutes <= slotMinutes/2 && d.Mode != protocol.ModeOverride && ordinary {
		d.seeHabit(d.wall(m), setpointLevel(setpoint))
	}
}

// prospect is a heater's day ahead with no event, by block, if that is not simply its normal draw at its present setpoint.
// It never changes, so outlooks share it.
type prospect struct {
	from           protocol.Minute // when it was made for
	setpoint, draw [BlockCount]float32
}

// foresee makes the prospects that scheduled heaters lack. Each costs several times the rest of a home's outlook, which a call has to wait for.
func (s *section) foresee(now protocol.Minute) {
	for _, z := range s.zones {
		c := z.climate(now, now-now%BlockMinutes)
		s.eachHeater(z, func(d *device) {
			if d.habit != nil {
				d.foreseen = d.prospect(&c, now)
			}
		})
	}
}

// prospect runs the heater's twin through its schedule. It returns nil if the heater has neither.
func (d *device) prospect(c *climate, now protocol.Minute) *prospect {
	if d.twin == nil && d.habit == nil {
		return nil
	}
	if p := d.foreseen; p != nil && p.from <= now && p.from/lessonMinutes == now/lessonMinutes && p.setpoint[0] == celsius(d.setpoint) {
		return p
	}
	return d.prospectOf(d.twin, c, now)
}

// prospectOf runs one of the heater's twins, which may be nil.
func (d *device) prospectOf(upset *twin, c *climate, now protocol.Minute) *prospect {
	p, setpoint := &prospect{from: now}, celsius(d.setpoint)
	d.foreseeSetpoints(&p.setpoint, c.start, now)
	var t twin
	if upset != nil {
		t = d.copyAt(upset, now, setpoint)
	}
	for block := 0; block < BlockCount; {
		until := p.stride(block)
		from, a := c.start+protocol.Minute(block)*BlockMinutes, c.air[(block+until-1)/2]
		if next := p.setpoint[block]; next != setpoint {
			if !t.alive() {
				t = d.newTwin(from, setpoint, a)
			}
			t.retarget(next)
			setpoint = next
		}
		draw := t.draw(d, c.start+protocol.Minute(until)*BlockMinutes, a, d.plant.Normal(d.house, setpoint, a))
		for ; block < until; block++ {
			p.draw[block] = draw
		}
	}
	return p
}

// stride returns the end of the blocks that are run as one. Far ahead, that saves time and loses little.
func (p *prospect) stride(block int) (until int) {
	const near, farStride = 24, 4 // blocks
	until = block + 1
	for block >= near && until < min(block+farStride, BlockCount) && p.setpoint[until] == p.setpoint[block] {
		until++
	}
	return until
}

// foreseeSetpoints holds the present setpoint until the schedule's next change, as thermostats do.
func (d *device) foreseeSetpoints(setpoints *[BlockCount]float32, start, now protocol.Minute) {
	setpoint := celsius(d.setpoint)
	for block := range setpoints {
		setpoints[block] = setpoint
	}
	if d.habit == nil {
		return
	}
	apart := func(a, b float32) float32 { return max(a-b, b-a) }
	last := d.scheduled(now, setpoint)
	if earlier := d.scheduled(now-60, last); apart(earlier, setpoint) < apart(last, setpoint) {
		last = earlier // a change that was due in the last hour is still to come
	}
	for block := 1; block < BlockCount; block++ {
		m, usual := middleOf(start, block), last
		if block == 1 || m%slotMinutes < BlockMinutes {
			usual = d.scheduled(m, last)
		}
		if apart(usual, last) >= leastChange {
			if last = usual; apart(usual, setpoint) >= leastChange {
				setpoint = usual
			}
		}
		setpoints[block] = setpoint
	}
}

// learnSchedule looks in a history for a setback that comes at the same hours on most days.
// It finds two levels, to about an hour. Reports of the setpoint replace them as the days go by.
func (d *device) learnSchedule(p *past, power, indoor series) {
	aims := d.aims(p, power, indoor)
	if aims.count() < 4*hoursPerDay {
		return
	}
	taught := d.taughtSlots != nil
	for hour := range wallTime(daysPerWeek * hoursPerDay) {
		d.unteachHabit(60 * hour)
	}
	d.foreseen = nil
	low, high, found := twoLevels(aims)
	if !found || !keepsHours(aims, (low+high)/2) {
		if taught {
			if least, most := d.habit.extremes(); (most-least)*setpointStep < leastChange {
				d.dropHabit()
			}
		}
		return
	}
	if d.habit == nil {
		d.habit = new(week)
	}
	for hour := range aims.hours {
		level := setpointLevel(high)
		if aims.value[hour] < (low+high)/2 {
			level = setpointLevel(low)
		}
		d.teachHabit(d.wall(p.minute(hour)), level, level)
	}
}

// keepsHours reports whether temperatures cross a line only a few times a day, and at about
// the same hours as the day before. A wide deadband also gives two levels, but does not do that.
func keepsHours(s series, line float32) bool {
	unlike := func(hoursBefore int) float32 {
		var differing, pairs float32
		for hour := range s.hours {
			if before := hour - hoursBefore; before >= 0 && s.known[before] {
				if pairs++; (s.value[hour] < line) != (s.value[before] < line) {
					differing++
				}
			}
		}
		return differing / pairs
	}
	const mostCrossings, mostUnlike = 5, 0.22
	return unlike(1)*hoursPerDay <= mostCrossings && unlike(hoursPerDay) <= mostUnlike
}

// aims returns the temperature that the thermostat was making for in each ordinary hour: where
// the house got to, if the heater was off or flat out, and otherwise where it was.
func (d *device) aims(p *past, power, indoor series) series {
	const off, flatOut = 0.15, 0.85
	aims := series{value: slices.Clone(indoor.value), known: make([]bool, len(indoor.known))}
	for hour := len(aims.value) - 1; hour >= 0; hour-- {
		aims.known[hour] = indoor.known[hour] && power.known[hour] && !p.disturbed[hour]
		if hour+1 == len(aims.value) || !aims.known[hour+1] {
			continue
		}
		if share := power.value[hour] / d.plant.Rated; share < off {
			aims.value[hour] = min(aims.value[hour], aims.value[hour+1])
		} else if share > flatOut {
			aims.value[hour] = max(aims.value[hour], aims.value[hour+1])
		}
	}
	return aims
}

// twoLevels splits some days of temperatures into a low and a high group, and returns their means if they are far apart.
func twoLevels(s series) (low, high float32, found bool) {
	var sorted []float32
	for hour := range s.hours {
		sorted = append(sorted, s.value[hour])
	}
	slices.Sort(sorted)
	split := (sorted[len(sorted)/8] + sorted[len(sorted)*7/8]) / 2
	var lows, highs mean
	for _, value := range sorted {
		if value < split {
			lows.add(value, unlimited)
		} else {
			highs.add(value, unlimited)
		}
	}
	return lows.value, highs.value, lows.count > 0 && highs.value-lows.value >= leastSetback
}
