package forecast

import (
	"slices"

	"northmere.example/rebound/internal/decide/intake"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

// section is the transformers of one feeder in this shard.
type section struct {
	sectionMemory
	feeder       string
	models       *Models
	transformers []*transformer
	zones        []*zone
	cuts         []Span // its own, as of the last sweep

	unsaved    unsaved
	forward    int // the hours by which the clocks were, at the last fit
	batteries  int
	appliances []grid.Slot
	gains      intake.Gains // of its sound meters
	scheduled  bool         // some heater has had a schedule
	callsShown bool         // some thermostat has just shown whether it keeps its call
	// underPanels counts the batteries whose homes were lately seen to give power back: in the last sweep, and in this one.
	underPanels [2]int
	// seenHomes is likewise for both sweeps.
	seenHomes [2]seenHomes
	// roughness is the variance of the bursts in an hour's mean of one home's load, as a share of its square.
	roughness float32
	// runExcess is the share by which timed heat pumps of one speed draw more than is usual.
	runExcess float32
	// newRunTimes says that some have histories to be read again.
	newRunTimes bool
	// prepared is false if the fits must be made again before they are used.
	prepared bool
	// sited is false if the transformers' homes and devices must be counted again.
	sited bool
	// regrouped means that they have been counted again since the last fit.
	regrouped bool
}

// sectionMemory is the part of a section that is saved for the next owner.
type sectionMemory struct {
	passed    dayOfLoad        `wire:"1,columns,delta,whole"` // with no event
	overrides overrides        `wire:"2"`
	sweptAt   protocol.Instant `wire:"3"`
	// households is the load that the section's batteries see in their homes, heaters aside.
	households  profile     `wire:"4,columns"`
	weekdays    weekdays    `wire:"5"`
	perHome     float32     `wire:"6"` // other load now, for each unit of size
	calibration calibration `wire:"7"`
	// covered is the mean load that a battery sees, and bursts the mean of what lies above its own home's. Both are shares of perHome.
	covered mean `wire:"121"`
	bursts  mean `wire:"122"`
	// checks is in order of event, and never changed in place.
	checks    []HouseCheck `wire:"1240,since5"`
	rosters   []roster     `wire:"1361,since6"`
	protected protected    `wire:"1360,since6"`
	misfit    misfit       `wire:"3100,since7"`
}

func (s *section) zone(name string) *zone {
	for _, z := range s.zones {
		if z.weather.Zone == name {
			return z
		}
	}
	s.zones = append(s.zones, newZone(s.models.weatherOf(name), len(s.zones)))
	return s.zones[len(s.zones)-1]
}

func (s *section) eachHeater(z *zone, visit func(*device)) {
	for _, t := range s.transformers {
		if t.zone != z {
			continue
		}
		for _, slot := range t.slots {
			if d := &s.models.devices[slot]; d.plant.Heats() {
				visit(d)
			}
		}
	}
}

func (s *section) deviceCount() (n int) {
	for _, t := range s.transformers {
		n += len(t.slots)
	}
	return n
}

func (s *section) size() (size float32) {
	for _, t := range s.transformers {
		size += t.size()
	}
	return size
}

// prepare fits everything again after a change to the fleet, its history or the weather.
func (s *section) prepare(now protocol.Instant) {
	if s.prepared {
		return
	}
	s.prepared = true
	s.prepareSites()
	s.fitAppliances()
	var gains []float32
	for _, t := range s.transformers {
		t.surveyKept()
		if gain, known := t.meter.checks.LastingGain(); known {
			gains = append(gains, gain)
		}
	}
	s.gains = intake.SoundGains(gains)
	s.compareHistories()
	s.fitRunScale()
	for _, z := range s.zones {
		z.checkWeather(now.Minute())
		z.sun = sunOf(&z.gains)
	}
	s.forward = int(protocol.Minute(s.models.wall(now.Minute()))-now.Minute()) / 60
	n := s.fitNeighbourhood()
	s.weekdays.fit()
	for _, z := range s.zones {
		z.fitGains(turned(n.day(), s.forward))
		z.rebaseAudit()
		z.outdoorNow = z.outdoor(now.Minute())
		// Houses and their mean depend on each other, and settle in a few rounds.
		for range 3 {
			s.fitHouses(z, now)
		}
	}
	for _, t := range s.transformers {
		t.estimateUnrecorded()
	}
	if !s.prepared { // some usual load has been learned again
		n, s.prepared = s.fitNeighbourhood(), true
	}
	s.fitRoughness(n)
	s.fitNameplates()
	if s.fitOtherLoad(n); s.regrouped {
		s.rebaseHouseholds(now)
	}
}

// prepareSites counts each transformer's homes and devices again after a change to the fleet.
func (s *section) prepareSites() {
	if s.sited {
		return
	}
	homes := map[string]*household{}
	s.sited, s.regrouped, s.batteries, s.appliances = true, true, 0, nil
	for _, t := range s.transformers {
		s.groupHomes(t, homes)
		t.findSplits(s.models.devices)
		t.site.Homes, t.site.OtherHomes, t.site.Devices, t.rated, t.heaters = t.homes, t.otherHomes, 0, 0, 0
		t.site.Batteries = nil
		for _, slot := range t.slots {
			plant := s.models.devices[slot].nameplate
			if plant.Kind == grid.Battery {
				t.site.Batteries = append(t.site.Batteries, intake.Mark(s.models.devices[slot].home))
			}
			t.site.Devices, t.rated = t.site.Devices+plant.Most(), t.rated+plant.Rated
			if plant.Heats() && plant.Kind != grid.Furnace {
				t.heaters++
			}
		}
	}
}

// sweep takes in the minute's reports and meter readings.
func (s *section) sweep(now protocol.Instant, held Held) {
	s.rereadRunTimes(now.Minute())
	s.prepare(now)
	elapsed := hours(min(max(now.Sub(s.sweptAt), protocol.Second), protocol.Hour))
	if s.sweptAt == 0 {
		elapsed = hours(protocol.OneMinute)
	} else {
		s.fillUnwatched(s.sweptAt.Minute(), now.Minute()-1, now)
	}
	s.sweptAt = now
	for _, z := range s.zones {
		z.checkWeather(now.Minute())
		z.rebaseAudit()
		z.takeAir(now.Minute())
		z.minuteAgo.Balance, z.gust, z.swept = z.minuteAgo.Balance+z.gust, 0, true
	}
	s.judgeRestarts()
	s.underPanels, s.seenHomes = [2]int{s.underPanels[1], 0}, [2]seenHomes{s.seenHomes[1]}
	s.cuts = slices.DeleteFunc(append(s.cuts[:0], s.models.cuts...), func(cut Span) bool { return cut.Feeder != s.feeder })
	cutting := slices.ContainsFunc(s.cuts, func(cut Span) bool { return cut.From <= now.Minute() && now.Minute() <= cut.Until })
	var other, heating float32
	var whole withholding
	for _, t := range s.transformers {
		var load withholding
		t.noEvent, load = s.sweepDevices(t, now, elapsed, held)
		heating += t.noEvent
		t.keepDraw(now.Minute())
		t.readMeter(now)
		t.noteUnreported(now, held)
		s.calibration.compare(t)
		rest := t.otherNow(now)
		other, load.usual, load.actual = other+rest, load.usual+rest, t.noEvent-load.withheld+rest
		t.protected.follow(load, now.Minute(), cutting)
		t.noteSpared(now, load)
		whole.add(load)
	}
	s.protected.follow(whole, now.Minute(), cutting)
	s.guessCalls(now.Minute())
	s.doubtCalls()
	for _, z := range s.zones {
		s.auditZone(z, now)
		s.followMirrors(z, now, elapsed)
	}
	s.calibration.solve()
	s.perHome = other / max(s.size(), 1)
	s.passed.add(now.Minute()-1, other+heating-s.unprovenNow(now))
}

// sweepDevices notes what a transformer's devices drew, and returns what they would have drawn with no event.
func (s *section) sweepDevices(t *transformer, now protocol.Instant, elapsed float32, held Held) (noEvent float32, load withholding) {
	var draw enrolledDraw
	t.overstated = 0
	for _, split := range t.splits {
		s.models.shareMeters(split, now, held)
	}
	for _, slot := range t.slots {
		d, plan := &s.models.devices[slot], held(slot)
		if d.learnedFrom == 0 {
			d.learnedFrom = now.Minute()
		}
		if d.watchTurns(plan); d.Mode != protocol.ModeNormal || d.silent(now) && plan != nil && plan.Caps.At(now.Minute()) != protocol.Free {
			d.disturbed = now
		}
		switch {
		case d.timed != nil:
			d.shadowed = d.sweepTimed(slot, now, elapsed, plan)
		case d.plant.Heats():
			d.shadowed = s.sweepHeater(d, now, elapsed, plan)
		case d.appliance != nil:
			d.shadowed = d.sweepAppliance(now, plan)
		default:
			d.shadowed = s.sweepBattery(d, now, elapsed, plan)
		}
		d.watchHub(now, plan)
		// What it usually reports and does not draw is left out of other load, until the outlook is made.
		scale := d.scale()
		overstated := (1 - scale) * d.normal
		t.overstated += overstated
		var power float32
		if noEvent += d.shadowed; d.timed != nil { // its cycle is never known in time, so that is learned as the street's error
			power, draw.Unseen = float32(d.Power), draw.Unseen+d.unseenVariance()
			draw.add(d, scale*power+overstated, scale*power+overstated, scale*power+overstated)
			if !d.silent(now) {
				s.watchOverride(d, plan)
			}
		} else if d.silent(now) || d.energy.Unmeasured() {
			power = d.likelyPower(now, plan, d.shadowed)
			if metered := scale*power + overstated; d.silent(now) {
				draw.add(d, d.plant.Least(), metered, d.most())
			} else { // it will stay unknown, so its error is learned as the street's
				draw.add(d, metered, metered, metered)
			}
			d.coast(power, elapsed, plan)
		} else {
			power = d.recentPower()
			metered := scale*power + overstated
			if draw.add(d, metered, metered, metered); d.plant.Heats() {
				s.watchOverride(d, plan)
				d.reckon(now, power, elapsed, plan)
			} else if d.appliance == nil {
				d.watchHousehold(now, s)
			}
		}
		if d.At != d.sweptAt {
			d.judgeDevice(now.Minute())
		}
		if t.protected.limit != 0 && len(t.protected.foreseen) > 0 {
			load.measure(d, now, power)
		}
		if load.withheld += scale * (d.shadowed - power); d.plant.Heats() {
			t.switches.note(d, now)
			load.usual += d.normal
		} else {
			load.usual += d.shadowed
		}
		t.meter.noteSwitch(d, now)
		d.sweptAt, d.sweptEnergy = d.At, d.Drawn-d.Supplied
	}
	t.switches.endMinute(now.Minute() - 1)
	t.unseen = draw.Unseen
	t.meter.noteDraw(now.Minute()-1, draw, len(t.slots))
	return noEvent, load
}

// sweepHeater returns what the heater would have drawn since the last sweep with no event.
func (s *section) sweepHeater(d *device, now protocol.Instant, elapsed float32, plan *protocol.Plan) float32 {
	z := d.transformer.zone
	if d.At != d.sweptAt && !d.energy.Unmeasured() {
		d.watchTrend()
		d.watchLateness(now.Minute(), plan)
		d.watchBearing(now)
		d.followStandIn(now, plan)
		d.watchResting(now)
		d.watchCall(plan)
		if d.watchInterruption() {
			s.unsaved.outages++
		}
		if d.watchReturn(now) {
			s.callsShown = true
			s.unsaved.outages++
		}
		if d.watchConduct(now, plan); !d.energy.Estimated() && !d.inferred() && !d.conduct.cooling {
			d.watchUnit(now)
		}
	}
	if d.sweptAt == 0 && d.quietFrom != 0 { // a new owner may not last for two lessons
		d.beginLesson()
	}
	d.followTwin()
	if d.followSetpoint(now, elapsed, plan); d.raised() {
		d.disturbed = now // what it draws is no longer what it would have with no event
	}
	if d.conduct.leftAlone() {
		d.normal = 0
		return d.recentPower()
	}
	d.normal = d.plant.Normal(d.house, d.noEventSetpoint(), z.now)
	duty := d.normal / d.plant.Rated
	rise := (duty - d.plant.Normal(d.house, d.noEventSetpoint(), z.minuteAgo)/d.plant.Rated) * 60 * elapsed
	d.inertia.run(elapsed, duty, rise, d.house.Warming*d.plant.Output(z.now)/z.deadband())
	d.followFlatOut(now, elapsed)
	s.scheduled = s.scheduled || d.habit != nil
	if d.followOutage(now.Minute() - 1) {
		s.unsaved.outages++
	}
	if d.At == d.sweptAt || !d.undisturbed(now) || d.energy.Unmeasured() {
		if d.mirrored() {
			return d.mirror.watts
		}
		return d.noEventDraw(&d.shadow, elapsed, z.now, z.deadband())
	}
	d.rejoinTwin(now)
	before := d.shadow
	d.copyIntoShadow()
	d.watchCrest(now, before.on && before.slip == 0)
	if offset := d.shadow.offset; d.ownSwitch(now) && d.seesFinely() && before.known && before.slip == 0 && before.on != d.shadow.on && d.rests.offset == 0 && d.shadow.atEdge(before) {
		// It turned between the two readings, and so a little beyond the further of them.
		moved := offset - before.offset
		if d.rests.straddles(offset) {
			z.noteSwitch(max(offset, -offset, before.offset, -before.offset) + max(moved, -moved)/4)
		}
	}
	return d.recentPower()
}

// ownSwitch reports whether a switch now would be at the edge of the deadband, and not forced by an upset.
func (d *device) ownSwitch(now protocol.Instant) bool {
	return d.twin == nil || now.Minute() > d.twin.settledAt+BlockMinutes
}
