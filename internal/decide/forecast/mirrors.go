package forecast

import (
	"northmere.example/rebound/internal/decide/forecast/thermal"
	"northmere.example/rebound/internal/decide/intake"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

// mirrors is what the mirrored houses of a zone have shown together.
type mirrors struct {
	crowd thermal.Crowd `wire:"1"`
	sag   mean          `wire:"2"`
	// frosts is by the sort of heat pump: whether it modulates, and whether it reports strips in its defrosts.
	frosts [4]frost `wire:"3"`
	_      struct{} `wire:"5"`
	// above sums, since the last lesson, the watts that mirrors have drawn beyond their houses' normal, and perDegree what a degree adds to that.
	above, perDegree float32 `wire:"-"`
	// allAbove is above, with the houses that are near the end of their heaters' power.
	allAbove float32 `wire:"-"`
	// forecast is the last sweep's balance temperature by the forecast alone, and forecastAt its minute.
	forecast   float32         `wire:"-"`
	forecastAt protocol.Minute `wire:"-"`
}

// frost is what defrosts cost one sort of heat pump.
type frost struct {
	// given is the heat that compressors should lately have given, and lost the part that they did not, in kWh.
	given float32 `wire:"1"`
	lost  float32 `wire:"2"`
	// thaw is the share of their running time in which strips run though the house is warm.
	thaw mean `wire:"3"`
}

func (f *frost) share() float32 { return min(max(f.lost/(f.given+1), 0), 0.5) }

func (f *frost) add(o thermal.Outcome) {
	const memory = 5000 // kWh: an hour or two of a feeder
	keep := 1 - min(o.Given/memory, 1)
	f.given, f.lost = keep*f.given+o.Given, keep*f.lost+o.Lost
}

// frost returns what its defrosts cost, under a cap or with none. A cap keeps the strips out of them. The compressor's efficiency
// is only a typical one, so strips seem to give more or less than they do, and that error is in the cost of the defrosts that have them.
func (d *device) frost(capped bool) *frost {
	var sort int
	if d.steers() {
		sort = 1
	}
	if d.plant.Strips > 0 && !d.relay() && !capped {
		sort += 2
	}
	return &d.transformer.zone.mirrors.frosts[sort]
}

func (d *device) pumps() bool { return d.plant.Kind == grid.HeatPump }

// forecastAir returns the air by the forecast alone. Mirrors make their own correction to it.
func (z *zone) forecastAir(m protocol.Minute) thermal.Air {
	outdoor := z.forecastAt(m)
	return thermal.NewAir(outdoor, z.gain(m, outdoor))
}

// followMirrors takes in the minute's reports, and runs each mirror.
func (s *section) followMirrors(z *zone, now protocol.Instant, hours float32) {
	all, a := &z.mirrors, z.forecastAir(now.Minute()-1)
	if all.forecastAt != 0 { // the houses do not feel a new forecast
		all.crowd.Warmth -= z.forecastAir(all.forecastAt).Balance - all.forecast
	}
	all.forecast, all.forecastAt = a.Balance, now.Minute()-1
	var houses []*device
	s.eachHeater(z, func(d *device) {
		if d.track(now, a); d.mirror != nil {
			houses = append(houses, d)
		}
	})
	all.crowd.EndMinute()
	var rounds int
	if !all.crowd.Known {
		rounds = 3 // the first cut may be under way
	} else if now.Minute()%lessonMinutes == 0 {
		rounds = 1
	}
	if rounds > 0 {
		setPeers(houses)
	}
	for range rounds {
		for _, d := range houses {
			if !d.tooCoarse() {
				all.crowd.Fit(&d.mirror.tracker)
			}
		}
		all.crowd.Settle()
	}
	for _, d := range houses {
		d.runMirror(now, hours, a)
		d.mirror.lately.add(d.mirror.watts, latelyMinutes)
		all.compare(d, now)
	}
}

// setPeers tells the tracker of each unit that modulates the mean loss of such houses. Those that show themselves before a cut are the ones
// that need least heat, and the rest would otherwise be taken to store as much more as they lose.
func setPeers(houses []*device) {
	var loss mean
	for _, d := range houses {
		if d.steers() {
			loss.add(d.mirror.tracker.Loss, unlimited)
		}
	}
	for _, d := range houses {
		if d.mirror.tracker.Peers = 0; d.steers() {
			d.mirror.tracker.Peers = loss.value
		}
	}
}

// compare takes a minute of a mirror that shows the weather: one that its house feeds, and that no upset or weak heater keeps from its setpoint.
func (all *mirrors) compare(d *device, now protocol.Instant) {
	const mostDuty = 0.85
	if !d.mirrored() || !d.feedsMirror() || d.silent(now) || d.echoes(now.Minute()) || d.normal <= 0 {
		return
	}
	if all.allAbove += d.mirror.watts - d.normal; d.normal > mostDuty*d.plant.Rated {
		return
	}
	colder := d.transformer.zone.now
	colder.Balance--
	all.above, all.perDegree = all.above+d.mirror.watts-d.normal, all.perDegree+d.plant.Normal(d.house, d.noEventSetpoint(), colder)-d.normal
}

// mirroredReport is what a mirror keeps of the last report.
type mirroredReport struct {
	said          protocol.Instant // by the device's clock, which the link's delays do not shake
	drawn         protocol.WattHours
	power, indoor float32
	kind          grid.Kind
}

// track gives the device's newest report to its mirror, if it needs one.
func (d *device) track(now protocol.Instant, a thermal.Air) {
	if !d.needsMirror() || d.mirror == nil && d.silent(now) {
		d.mirror = nil
		return
	}
	if d.mirror == nil {
		d.mirror = &mirror{tracker: thermal.NewTracker(d.house, d.plant, d.temperature(), d.wallTemperature()), at: d.At - 1}
		if !d.needsAudit() {
			d.diary = nil // or else a few pages would start the mirror before its crowd is known
		}
	}
	m := d.mirror
	if d.At == m.at || d.At == 0 {
		return
	}
	last, next := m.last, mirroredReport{d.said, d.Drawn, max(float32(d.lastPower()), 0), celsius(d.indoor), d.plant.Kind}
	if last.kind != next.kind {
		m.top = 0
	}
	m.tracker.SetLoss(&d.transformer.zone.mirrors.crowd, d.house.Loss*d.plant.Rated/1000, a)
	const fastestRise = 30 // degrees an hour; beyond it the sensor is at fault
	during, drawn, rise := next.said.Sub(last.said), next.drawn-last.drawn, next.indoor-last.indoor
	unbroken := last.said != 0 && during > 0 && during <= longestStep && last.kind == next.kind && d.PowerBackAt < m.at.Minute()
	sound := !d.thermometer.Blind() && intake.PossibleEnergy(drawn, protocol.Watts(d.most()), during) && max(rise, -rise) <= fastestRise*hours(during)+d.step()
	switch {
	case d.tooCoarse():
		m.tracker = thermal.NewTracker(d.house, d.plant, d.temperature(), d.wallTemperature())
		if d.pumps() && !d.thermometer.Blind() {
			d.watchThaw(d.undisturbed(now), celsius(d.setpoint)-next.indoor, next.power)
		}
	case unbroken && sound:
		d.followStep(a, d.undisturbed(now), thermal.Step{
			Hours: hours(during), Watts: float32(drawn) / hours(during), First: last.power, Last: next.power, Before: last.indoor, Indoor: next.indoor, Grain: d.step(),
		})
	default:
		m.tracker.Bridge(hours(max(d.At.Sub(m.at), 0)), d.temperature())
	}
	m.at, m.last = d.At, next
}

// tooCoarse reports whether its sensor would mislead a tracker, as one in whole Fahrenheit does. Its house is then what lessons have made of it.
func (d *device) tooCoarse() bool { return d.step() > 0.3 }

// tracked reports whether a tracker can follow the house.
func (d *device) tracked() bool { return !d.thermometer.Blind() && !d.tooCoarse() }

// feedsMirror reports whether its mirror takes the weather from the house itself.
func (d *device) feedsMirror() bool { return d.tracked() && !d.audited() }

// longestStep is the most time between reports in which a heater does not switch twice.
const longestStep = 6 * protocol.OneMinute

func (d *device) followStep(a thermal.Air, alone bool, s thermal.Step) {
	m, all := d.mirror, &d.transformer.zone.mirrors
	sag, present := celsius(d.setpoint)-s.Indoor, d.frost(d.Mode == protocol.ModePlan)
	d.watchTop(s, sag)
	u := d.mirroredUnit()
	// One that is off, or at its least in a room that is too warm, answers no draught. A heat pump that has never switched may yet turn out to steer.
	const tooWarm = -0.15 // degrees
	level := max(s.First, s.Last)
	s.Cycling = alone && d.steers() && (d.off(level) || sag < tooWarm && level <= (1+sameLevel)*d.unit.least)
	if s.Steered = alone && (d.steers() || d.pumps() && !d.unit.switches) && !s.Cycling; u.Pumps {
		s.Frost = present.share()
	}
	o := m.tracker.Follow(&all.crowd, u, a, s)
	if m.surprise = o.Surprise; !u.Pumps || o.Given <= 0 {
		return
	}
	if all.crowd.Known {
		present.add(o)
	}
	d.watchThaw(alone, sag, s.Last)
	const ownMemory, zoneMemory = 100, 1000 // steps
	if alone && u.Strips > 0 && o.Sliding && sag > flatOutSag {
		m.sag.add(sag, ownMemory)
		all.sag.add(sag, zoneMemory)
	}
}

// watchTop follows the main stage's draw flat out, which changes with the weather.
func (d *device) watchTop(s thermal.Step, sag float32) {
	m, steers := d.mirror, d.steers()
	steady := max(s.Last-s.First, s.First-s.Last) < sameLevel*s.Last && !d.off(s.Last) && s.Last < (1+4*sameLevel)*d.plant.Rated
	flatOut := !steers || sag > flatOutSag && d.Mode == protocol.ModeNormal || m.top > 0 && s.Last > m.top
	if steers && !d.unit.flatOut {
		m.top = 0
	} else if steady && flatOut {
		m.top = s.Last
	}
}

func (d *device) mirroredUnit() thermal.Unit {
	const usualLeast = 0.3 // of its nameplate
	u := thermal.Unit{Top: d.plant.Rated, Strips: d.plant.Strips, Pumps: d.pumps()}
	if d.steers() {
		u.Top, u.Least = max(d.unit.most, topShare*d.nameplate.Rated), min(d.unit.least, usualLeast*d.nameplate.Rated)
	}
	if d.mirror.top > 0 {
		u.Top = d.mirror.top
	}
	u.Plate = max(u.Top, d.nameplate.Rated)
	return u
}
