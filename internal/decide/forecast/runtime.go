package forecast

import (
	"northmere.example/rebound/internal/decide/forecast/thermal"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

// A thermostat that takes timed holds tells its run time up to a quarter of an hour late, and never its watts. Its readings are
// the house's lessons. Its present draw is simulated (setback.go), and everything else reads that as the device's report.

const (
	// usualDefrost is the share of a heat pump's run time in which strips temper a defrost. No thermostat counts that.
	usualDefrost = 0.05
	// timedNoise leaves a lesson to show the house's loss. How it stores heat is for studyChange to show.
	timedNoise = 0.1
	// mostReadings bounds those that wait to be taken in, or to teach.
	mostReadings = 6
	// fewestChanges between readings show how a house stores heat.
	fewestChanges = 6
)

// timed is what is kept of such a thermostat.
type timed struct {
	// read is its last reading that has been taken in, with the room's temperature then.
	readAt    protocol.Instant `wire:"1"`
	main      protocol.Millis  `wire:"2"`
	strips    protocol.Millis  `wire:"3"`
	room      float32          `wire:"4"`
	simulated simulated        `wire:"5"`
	// sinks is the most degrees by which its room has lately been under its setpoint before it started.
	sinks float32 `wire:"6"`

	// Of a unit that varies: the loss that it has shown while flat out, and the most that it can have if it keeps up.
	loss     mean `wire:"8"`
	mostLoss mean `wire:"9"`

	// studied counts the changes that it has been learned from, up to fewestChanges.
	studied int32 `wire:"10"`

	// unread says that its history has yet to be read as one of run time.
	unread bool `wire:"-"`
	// running says that its heat was probably on at its last reading.
	running bool `wire:"-"`
	// before is what it did until that reading, if that was short enough to teach.
	before  lesson       `wire:"-"`
	arrived []runReading `wire:"-"`
	// lessons are in order. One is studied in each lesson's time, which is as fast as they come.
	lessons []lesson `wire:"-"`
}

// runReading is one of its readings.
type runReading struct {
	protocol.RunTime
	room float32
}

// varies reports whether it is such a thermostat, and its run time says little about its draw.
func (d *device) varies() bool {
	return d.timed != nil && d.abilities.Has(protocol.Varies) && d.plant.Kind == grid.HeatPump
}

// observeTimed is Observe for a report that has a run time. Its bridge repeats the last reading for as long as the route works.
func (d *device) observeTimed(slot grid.Slot, now protocol.Instant, r *protocol.Report) {
	if d.timed == nil {
		d.timed, d.mirror, d.diary = new(timed), nil, nil
		d.abilities, d.unit = r.Abilities, unit{}
		d.rerate()
		d.transformer.section.prepared = false
		if d.timed.unread = d.heard == 0 && d.plant.Watts == thermal.RunTime; d.timed.unread {
			d.transformer.section.newRunTimes = true
		}
	}
	if r.Fault.InCloud() { // only its bridge has been heard
		d.takeNotes(r, slot, now, false)
		return
	}
	if d.silent(now) {
		d.quietFrom, d.quietUntil = d.heard.Minute(), now.Minute()
	}
	d.sequence, d.heard, d.said, d.abilities, d.Mode = r.Sequence, now, r.At, r.Abilities, r.Mode
	t := d.timed
	last := t.readAt
	if n := len(t.arrived); n > 0 {
		last = t.arrived[n-1].At
	}
	if at := r.RunTime.At; at > last && at <= now.Add(oldestReport) {
		d.readRoom(r, min(at.Sub(last), oldestReport))
		t.arrived = append(t.arrived[max(0, len(t.arrived)+1-mostReadings):], runReading{r.RunTime, celsius(d.indoor)})
	}
	d.takeNotes(r, slot, now, false)
}

// takeReadings learns from those that have arrived since the last sweep.
func (d *device) takeReadings(now protocol.Instant, plan *protocol.Plan) {
	t := d.timed
	for _, r := range t.arrived {
		during, main, strips := r.At.Sub(t.readAt), r.Main-t.main, r.Strips-t.strips
		const slack = 30 * protocol.Second
		if t.readAt != 0 && min(main, strips) >= 0 && max(main, strips) <= during+slack {
			l := lesson{hours: hours(during), indoor: (r.room + t.room) / 2, rise: r.room - t.room}
			duty, stripsDuty := min(hours(main)/l.hours, 1), min(hours(strips)/l.hours, 1)
			d.watchStages(duty, stripsDuty)
			if l.watts = duty*d.plant.Rated + stripsDuty*d.plant.Strips; d.unit.stripsOnly {
				l.watts = stripsDuty * d.plant.Rated
			}
			if !d.varies() {
				t.simulated.correct(t.readAt, r.At, l.watts)
				l.indoor += d.bulge(l)
			}
			if during <= longestStep && !d.thermometer.Blind() {
				d.learnFromReading(l, duty+stripsDuty, d.undisturbed(now) && d.twin == nil)
			} else {
				l = lesson{}
			}
			t.before = l
			d.watchHold(now.Minute(), plan, r.At.Minute(), duty+stripsDuty, r.room)
		}
		t.readAt, t.main, t.strips, t.room = r.At, r.Main, r.Strips, r.room
	}
	t.arrived = t.arrived[:0]
}

// bulge returns the degrees by which a room's mean passed that of its two readings, because its heat stopped or started between them.
// Left out, that would pass for stronger walls.
func (d *device) bulge(l lesson) (degrees float32) {
	const whole = 0.98
	t, duty := d.timed, l.watts/d.plant.Rated
	if duty <= 1-whole || duty >= whole {
		t.running = duty >= whole
		return 0
	}
	degrees = d.house.Warming * d.plant.Output(d.transformer.zone.now) * l.hours * duty * (1 - duty) / 2
	if t.running = !t.running; t.running {
		return -degrees
	}
	return degrees
}

// watchStages finds a lockout or emergency heat, in which only the strips run.
func (d *device) watchStages(duty, stripsDuty float32) {
	u := &d.unit
	if stripsOnly := duty == 0 && stripsDuty > 0; duty+stripsDuty > 0 && stripsOnly != u.stripsOnly && d.nameplate.Strips > 0 {
		u.stripsOnly = stripsOnly
		d.rerate()
		d.timed.lessons, d.timed.before, d.timed.simulated.past = nil, lesson{}, nil
	}
}

// watchHold finds a thermostat that goes on heating a room which is well above the setpoint of its hold.
func (d *device) watchHold(now protocol.Minute, plan *protocol.Plan, at protocol.Minute, duty, room float32) {
	const settled = 2 * lessonMinutes
	if plan == nil || d.Mode != protocol.ModePlan || plan.Hold.At(at-settled) == 0 || plan.Hold.At(at+protocol.EarlyRise) == 0 || d.thermometer.Blind() {
		return
	}
	above := room - celsius(d.setpoint-plan.Hold.Offset)
	// A resident's override looks the same, until the readings that came with these have told of it.
	if count(&d.conduct.defiantFor, duty > 0.5 && above > d.transformer.zone.deadband()/2+0.3) > mostReadings {
		d.conduct.defy(now, duty*d.plant.Rated, 0)
	}
}

// learnFromReading takes what a house did between two readings. Alone says that nothing has lately upset it.
func (d *device) learnFromReading(l lesson, duty float32, alone bool) {
	t, z := d.timed, d.transformer.zone
	under := celsius(d.setpoint) - l.indoor - l.rise/2
	if !d.varies() {
		const forgets = 0.999
		d.studyChange(t.before, l)
		if t.lessons = append(t.lessons[max(0, len(t.lessons)+1-mostReadings):], l); alone && duty == 0 {
			t.sinks = max(forgets*t.sinks, under)
		}
		return
	}
	lift, thaw := l.indoor-z.now.Balance, d.plant.Thawing(z.now)
	// Its loop holds nothing back once the room is this far under the setpoint.
	const flatOutUnder, keepsUpUnder, leastLift = 0.5, 0.2, 5
	const lossMemory, boundMemory = 36, 6 // readings
	switch {
	case !alone || lift < leastLift:
	case duty >= 1 && under > flatOutUnder:
		t.loss.add(d.plant.Heat(l.watts+thaw, z.now)/lift, lossMemory)
		t.mostLoss = mean{}
	case under < keepsUpUnder:
		t.mostLoss.add(d.plant.Heat(d.plant.Rated+thaw, z.now)/lift, boundMemory)
	}
}

// studyChange learns from how one lesson differs from the one before. Sun and weather cancel in that, while in each lesson
// by itself the thermostat answers them, which makes the air seem heavier than it is.
func (d *device) studyChange(was, is lesson) {
	const noise = 0.03 // degrees: two roundings, and the household's appliances
	if was.hours == 0 || !d.housed() {
		return
	}
	if d.timed.studied = min(d.timed.studied+1, fewestChanges); !d.seesFinely() {
		return
	}
	z := d.transformer.zone
	warmer := is.indoor - was.indoor
	heat := d.plant.Heat(is.watts, z.now) - d.plant.Heat(was.watts, z.now)
	if d.plant.Watts == thermal.RunTime {
		const shown = 0.9 // the same houses seem to store a tenth more by their compressors than by their strips, whose heat is known
		heat *= shown
	}
	heat -= d.house.Loss * warmer
	gap := warmer - (was.indoor-d.wallTemperature())*is.hours/z.walls.hours()
	d.evidence.Add(heat*is.hours, 0, gap*is.hours, is.rise-was.rise*is.hours/was.hours, noise)
}

// nextLesson is sinceCheckpoint for such a thermostat.
func (d *device) nextLesson() (lesson, bool) {
	if len(d.timed.lessons) == 0 {
		return lesson{}, false
	}
	l := d.timed.lessons[0]
	l.aboveWalls = l.indoor - d.wallTemperature()
	return l, true
}

// likeness sums what a zone's heaters have shown of their houses, in true watts.
type likeness struct {
	// loss is of the houses that have heat pumps, and rated of those units' nameplates.
	rated          mean
	loss, exchange variety
	warming        mean
}

// variety is the mean of some figures, and of their squares.
type variety struct{ figures, squares mean }

func (s *variety) add(x float32) {
	s.figures.add(x, unlimited)
	s.squares.add(x*x, unlimited)
}

// at returns the figure at a place from 0 to 1, if they lay evenly about their mean.
func (s *variety) at(place float32) float32 {
	mean := s.figures.value
	return mean + (place-0.5)*min(sqrt(12*max(s.squares.value-mean*mean, 0)), mean)
}

// modelVarying gives each unit that varies the house of its neighbours, since run time cannot show its own.
// Only while it runs flat out is its draw known, and so its loss.
func (s *section) modelVarying(z *zone) {
	var like likeness
	var varying []*device
	s.eachHeater(z, func(d *device) {
		if d.varies() {
			varying = append(varying, d)
		}
	})
	if len(varying) == 0 {
		return
	}
	s.eachHeater(z, func(d *device) {
		if d.varies() || d.plant.Kind == grid.Furnace || d.evidence.Empty() {
			return
		}
		b, watts := d.build(), d.plant.Rated
		if d.pumps() && d.relay() {
			if watts *= 1 + s.runExcess; d.plant.Watts != thermal.RunTime {
				watts *= usualCompressor
			}
		}
		if d.timed != nil {
			b.Warming = d.timedWarming()
		}
		like.warming.add(b.Warming/watts, unlimited)
		like.exchange.add(b.Exchange)
		if d.nameplate.Kind == grid.HeatPump {
			like.loss.add(b.Loss * watts)
			like.rated.add(d.nameplate.Rated, unlimited)
		}
	})
	// With no neighbour to go by, a house has light air and walls, as most do. The first is in watt-hours a degree.
	const usualAir, usualExchange = 1000, 2.5
	const borrowedError, shownError, sameSize = 0.2, 0.08, 1.15
	// Houses that were all alike would all start again in one minute of a hold, and all need their strips in one hour of the night.
	// So they are spread as their neighbours are.
	for i, d := range varying {
		t := d.timed
		d.house = thermal.House{Warming: d.plant.Rated / usualAir, Loss: thermal.TypicalHouse(grid.HeatPump).Loss, Exchange: usualExchange}
		if like.warming.count >= fewestHomes {
			d.house.Warming, d.house.Exchange = like.warming.value*d.plant.Rated, like.exchange.at(lot(grid.Slot(i)))
		}
		if like.rated.count >= fewestHomes {
			// Units come in a few sizes, so only a nameplate that is far from the usual one tells of another size of house.
			size := d.nameplate.Rated / like.rated.value
			d.house.Loss, d.normalError = like.loss.at(lot(grid.Slot(i*i)))*min(max(1, size/sameSize), size*sameSize)/d.plant.Rated, borrowedError
		}
		if t.loss.count >= mostReadings {
			d.house.Loss, d.normalError = t.loss.value, shownError
		}
		d.house.Loss = min(d.house.Loss, t.mostLoss.or(unlimited))
	}
}
