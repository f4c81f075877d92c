package forecast

import (
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

// Run time says nothing of what a compressor draws. But when one stops or starts, its transformer's meter moves by that much.
// Its neighbours' switches are chance, and cancel over a section.

const (
	// usualCompressor is the share of its nameplate that a single-speed compressor draws in heating weather, by OCHRE's curves.
	usualCompressor = 0.8
	// usualWeight is the squared kW of switches that weigh as much as that guess: it is good to a tenth, and a street's load moves by 4 kW.
	usualWeight = 4 * 4 / (0.1 * 0.1)
	// mostWeight bounds them, since a compressor's draw follows the weather.
	mostWeight = 50 * usualWeight
)

// runScale regresses what meters moved by on what the switches of timed heat pumps should have moved them by, in kW.
type runScale struct {
	together float32 `wire:"1"`
	squares  float32 `wire:"2"`
}

// gain returns how many times its usual draw such a heat pump has.
func (r runScale) gain() float32 {
	return min(max((r.together+usualWeight)/(r.squares+usualWeight), 0.6), 1.5)
}

// meterMinutes is a transformer's load in its last minutes, as far as its meter shows that by five minutes or less.
type meterMinutes [64]struct {
	minute protocol.Minute
	kW     float32
}

// keepMeterMinutes takes the meter's latest reading, if any thermostat will want it.
func (t *transformer) keepMeterMinutes() {
	m := &t.meter
	if from, until := (reading{end: m.trustedAt, interval: m.interval}).span(); t.minutes != nil && m.trustedAt != 0 && until-from <= lessonMinutes {
		for minute := from; minute < until; minute++ {
			kept := &t.minutes[int(minute)%len(t.minutes)]
			kept.minute, kept.kW = minute, float32(m.trusted)/1000
		}
	}
}

// mean returns the load between two moments, and whether most of that time is known.
func (l *meterMinutes) mean(from, until protocol.Instant) (float32, bool) {
	var kWh, known float32
	for m := from.Minute(); m.Start() < until; m++ {
		if kept := l[int(m)%len(l)]; kept.minute == m {
			part := hours(min((m + 1).Start(), until).Sub(max(m.Start(), from)))
			kWh, known = kWh+kept.kW*part, known+part
		}
	}
	return kWh / known, known > 0.75*hours(until.Sub(from))
}

// weighSwitch sets the change between two lessons, of which the first ended at a moment, against the transformer's meter.
func (d *device) weighSwitch(was, is lesson, at protocol.Instant) {
	t := d.transformer
	if t.minutes == nil {
		t.minutes = new(meterMinutes)
	}
	length := func(l lesson) protocol.Millis { return protocol.Millis(l.hours * float32(protocol.Hour)) }
	if d.plant.Kind != grid.HeatPump || was.hours == 0 || max(was.watts, is.watts) > d.plant.Rated {
		return
	}
	before, knew := t.minutes.mean(at.Add(-length(was)), at)
	after, knows := t.minutes.mean(at, at.Add(length(is)))
	if r := &t.section.runScale; knew && knows {
		moved := d.usualTimedScale() * (is.watts - was.watts) / 1000
		keep := 1 - moved*moved/mostWeight
		r.together, r.squares = keep*r.together+moved*(after-before), keep*r.squares+moved*moved
	}
}

func (d *device) usualTimedScale() float32 {
	return usualCompressor + usualDefrost*d.plant.Strips/d.plant.Rated
}

// timedScale is scale for a timed thermostat, whose watts are its run time and its nameplate.
func (d *device) timedScale() float32 {
	if d.plant.Kind != grid.HeatPump || d.varies() {
		return 1
	}
	return d.transformer.section.runScale.gain() * d.usualTimedScale()
}
