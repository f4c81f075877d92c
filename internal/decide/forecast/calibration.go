package forecast

import (
	"math"

	"northmere.example/rebound/internal/decide/forecast/thermal"
	"northmere.example/rebound/internal/decide/intake"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

// Many thermostats only estimate their watts: a relay knows just its nameplate. When a heater
// switches, its transformer's meter shows the truth. One switch is lost in the street's noise,
// so the meters' changes are regressed on those of three kinds of report, over a whole section.
const (
	byRelay     = iota // the watts of heat pumps that report just their nameplate
	byOthers           // those of all other heaters
	byNameplate        // the nameplate less the report, for those others that are on or off
	terms
	// Changes within a run follow the sun and the household, as the meter does, so they are taken as reported.
	withinRuns = terms
)

const (
	// compareMinutes is how far apart two readings are. Nearer ones would see only the ends of runs, which have more than their share of defrosts.
	compareMinutes = 10
	// calibrationKeep fades what each minute has shown over about a day, since draws change with the weather.
	calibrationKeep = 1 - 1.0/(24*60)
	// scaleFloor is the error that timing leaves in a scale, however many switches are seen.
	scaleFloor = 0.01
)

// termSpread is how far each term may be out, before any meter has been heard.
var termSpread = [terms]float64{byRelay: 0.2, byOthers: 0.1, byNameplate: 0.6}

// switching is the running total of a transformer's heaters' changes of power, in each term.
type switching [terms + 1]float32

// switchLog is a transformer's switching in each of the last few minutes, and its last reading that was compared.
type switchLog struct {
	total, before switching
	minutes       [switchMinutes]switching
	made          [switchMinutes][byNameplate]float32 // in each, and not so far
	// The minutes from since are whole, and free of plans and power cuts. Under plans, silent heaters switch along with those that are heard.
	since, until protocol.Minute
	comparedAt   protocol.Instant
	earlier      [compareMinutes]comparison // by minute
	steps        steps
}

// switchMinutes covers a quarter-hour reading and its lag. Longer ones blur the switches away.
const switchMinutes = 20

// comparison is a reading less what the devices reported, and their switching over its interval.
type comparison struct {
	until     protocol.Minute
	rest      float32
	switching switching
}

// note takes a heater's change of power since the last sweep. One that is reported late would be laid to the wrong minute.
func (l *switchLog) note(d *device, now protocol.Instant) {
	const prompt = 40 * protocol.Second
	if d.Mode != protocol.ModeNormal || d.comingBack(now.Minute()) {
		l.since = now.Minute() + 1
	}
	if d.timed != nil { // its switches are only simulated
		return
	}
	change, said := float32(d.lastPower()-d.sweptPower), float32(d.energy.Power-d.sweptClaim)
	d.sweptClaim = d.energy.Power
	l.steps.report(l.until, change)
	if change == 0 && said == 0 || now.Sub(d.At) > prompt || now.Sub(d.sweptAt) > protocol.OneMinute+prompt || d.energy.Estimated() {
		return
	}
	// A switch that two units report may be one or two, and so says nothing of a scale. It is counted once if they have been alike.
	if echoes := d.sharing.suspected() && d.hasSibling(); echoes || d.mayBeEchoed() {
		if (!echoes || d.sharing.alike == 0) && (!d.inferred() || d.standIn.why == intake.DeviceSharedMeter) {
			l.total[withinRuns] += said
		}
		return
	}
	if change == 0 || d.inferred() {
		return
	}
	level, rated := float32(max(d.lastPower(), d.sweptPower)), d.nameplate.Rated
	switch whole := d.off(float32(min(d.lastPower(), d.sweptPower))); {
	case !whole:
		l.total[withinRuns] += change
	case d.nameplate.Kind == grid.HeatPump && level == rated:
		l.total[byRelay] += change
	case !d.modulates() && level < rated+max(d.nameplate.Strips, rated)/2:
		l.total[byNameplate] += change * (rated/level - 1)
		fallthrough
	default:
		l.total[byOthers] += change
	}
}

// comingBack reports whether a heater has just had a power cut. Its stop went unheard, and all the street's load starts again with it.
func (d *device) comingBack(now protocol.Minute) bool {
	back := d.PowerBackAt
	if back >= d.quietFrom {
		back = max(back, d.quietUntil) // its link may take longer than its power
	}
	return d.PowerBackAt != 0 && now >= d.PowerCutAt && now <= d.restedBy(back)
}

func (l *switchLog) endMinute(m protocol.Minute) {
	if m != l.until {
		l.since = max(l.since, m+1)
	}
	for i := range l.total { // a heater that switches does so, on average, in the middle of the minute
		l.minutes[m%switchMinutes][i] = (l.total[i] + l.before[i]) / 2
	}
	l.made[m%switchMinutes] = [...]float32{l.total[byRelay] - l.before[byRelay], l.total[byOthers] - l.before[byOthers]}
	l.before, l.until = l.total, m+1
}

// calibration is a section's normal equations for the error in each term, and what they come to.
type calibration struct {
	products [terms * terms]float64 `wire:"1"`
	misses   [terms]float64         `wire:"2"`
	squares  float64                `wire:"3"`
	pairs    float64                `wire:"4"`
	errors   [terms]float32         `wire:"5"`
	// usual is the mean error of the heaters that have been seen to run, by kind.
	usual [grid.HeatingKinds]float32 `wire:"6"`
	// unproven is the further error that relays probably have. It is not paid for, but raises no headroom.
	unproven float32             `wire:"7,since6"`
	unmade   [byNameplate]unmade `wire:"8,since6"`
	// doubts is how far each error may be out, once it seems to be more than chance. Until then watts are taken as reported.
	doubts [terms]float32 `wire:"-"`

	// meters is the error that the meters are known to have themselves.
	meters float32 `wire:"-"`

	past nameplateFit `wire:"-"`

	// together sums the present minute's pairs.
	together pairSum `wire:"-"`
}

type pairSum struct {
	changes           [terms]float64
	miss, size, pairs float64
}

// compare takes a transformer's newest believed reading, if it has a new one.
func (c *calibration) compare(t *transformer) {
	m, l := &t.meter, &t.switches
	if m.trustedAt == l.comparedAt {
		return
	}
	l.comparedAt = m.trustedAt
	from, until := reading{end: m.trustedAt, interval: m.interval}.span()
	draw, known := m.drawDuring(from, until)
	if !known || from < max(l.since, l.until-switchMinutes) || until > l.until {
		return
	}
	now := comparison{until: until, rest: float32(m.trusted) - draw.Batteries}
	for minute := from; minute < until; minute++ {
		for i, watts := range l.minutes[minute%switchMinutes] {
			now.switching[i] += watts / float32(until-from)
		}
	}
	now.rest -= now.switching[byRelay] + now.switching[byOthers] + now.switching[withinRuns]
	if until-from == 1 {
		c.askAbout(l, &now)
	}
	back := until - max(until-from, compareMinutes)
	for _, then := range l.earlier {
		if then.until <= back && then.until > back-(until-from) && then.until > l.since {
			// Noise grows with the number of homes, and each switch comes into several pairs.
			c.add(&now, &then, float64(until-from)/float64(until-back), float64(max(t.size(), 1)))
		}
	}
	l.earlier[until/(until-from)%compareMinutes] = now
}

func (c *calibration) add(now, then *comparison, share, size float64) {
	miss, weight, sum := float64(now.rest-then.rest), share/size, &c.together
	sum.miss, sum.size, sum.pairs = sum.miss+share*miss, sum.size+share*size, sum.pairs+1
	for i := range terms {
		sum.changes[i] += share * float64(now.switching[i]-then.switching[i])
		change := float64(now.switching[i]-then.switching[i]) * weight
		c.misses[i] += change * miss
		for j := range terms {
			c.products[i*terms+j] += change * float64(now.switching[j]-then.switching[j])
		}
	}
	c.squares, c.pairs = c.squares+miss*miss*weight, c.pairs+1
}

// dropCommon takes out what all the minute's pairs did together. Unenrolled neighbours follow the same weather and clock.
func (c *calibration) dropCommon() {
	const fewestMeters = 5
	sum := c.together
	if c.together = (pairSum{}); sum.pairs < fewestMeters {
		return
	}
	for i, change := range sum.changes {
		c.misses[i] -= change * sum.miss / sum.size
		for j, other := range sum.changes {
			c.products[i*terms+j] -= change * other / sum.size
		}
	}
	c.squares -= sum.miss * sum.miss / sum.size
}

// solve fades the evidence by a minute, and finds each term's error. One that could be chance counts for nothing.
func (c *calibration) solve() {
	const fewestPairs, rounds = 30, 8
	keep := 1.0
	if c.together.pairs > 0 { // an event, which brings no new evidence, takes none away
		keep = calibrationKeep
	}
	if c.dropCommon(); c.pairs < fewestPairs {
		if c.past.precision > 0 {
			c.errors[byNameplate] = float32(min(max(c.past.weighted/(c.past.precision+1/(termSpread[byNameplate]*termSpread[byNameplate])), 0), 1))
		}
		return
	}
	for i := range c.products {
		c.products[i] *= keep
	}
	for i := range c.misses {
		c.misses[i] *= keep
	}
	c.squares, c.pairs = c.squares*keep, c.pairs*keep
	misses := c.misses
	var unsure [terms]float64
	for i := range c.unmade {
		c.unmade[i].fade(keep)
		var share float64
		share, unsure[i] = c.unmade[i].share()
		// It can excuse a heater, but never says that one draws more than it reports.
		misses[i] = min(misses[i]+share*c.products[i*terms+i], max(misses[i], 0))
	}
	noise := compareMinutes*c.squares/c.pairs + 1
	var errors, precision [terms]float64
	for range rounds {
		for i := range terms {
			left := misses[i]
			for j := range terms {
				if j != i {
					left -= c.products[i*terms+j] * errors[j]
				}
			}
			precision[i] = c.products[i*terms+i]/noise + 1/(termSpread[i]*termSpread[i])
			if i == byNameplate {
				left, precision[i] = left+noise*c.past.weighted, precision[i]+c.past.precision
			}
			errors[i] = left / noise / precision[i]
		}
	}
	for i, e := range errors {
		// The surer a relay's figure, the less a correction can cost, and few compressors draw just their nameplate.
		sigmas := 2.0
		if i == byRelay {
			const sure = 0.02
			sigmas = min(max(1/math.Sqrt(precision[i])/sure, 1), sigmas)
		}
		chance := sigmas * sigmas * (1/precision[i] + unsure[i] + scaleFloor*scaleFloor)
		beyond := func(chance float64) float32 { return float32(e * min(max(2*(1-chance/(e*e+1e-12)), 0), 1)) }
		c.errors[i] = beyond(chance)
		left := e - float64(c.errors[i])
		if i == byRelay {
			const gross = -0.1
			if c.unproven = 0; e < gross {
				c.unproven = beyond(chance/(sigmas*sigmas)) - c.errors[i]
			}
			left -= float64(c.unproven)
		}
		c.doubts[i] = sqrt(float32((left*left + 1/precision[i]) * min(max(2*e*e/chance-1, 0), 1)))
	}
	// Where report and nameplate disagree, neither has the benefit of the doubt.
	// It takes up what has been left out of the others, which are much like it.
	left := errors[byNameplate]
	for i := range byNameplate {
		left += c.products[byNameplate*terms+i] * (errors[i] - float64(c.errors[i])) / noise / precision[byNameplate]
	}
	c.errors[byNameplate] = float32(min(max(left, 0), 1))
}

// scale returns a heater's true watts for each that it reports.
func (d *device) scale() float32 {
	c, u := &d.transformer.section.calibration, &d.unit
	var off float32
	switch {
	case !d.plant.Heats():
	case d.timed != nil:
		return d.timedScale()
	case u.running.count == 0 && !u.stripsOnly:
		return 1 + c.usual[d.nameplate.Kind]
	case d.nameplate.Kind == grid.HeatPump && d.relay() && !u.stripsOnly:
		off = c.errors[byRelay]
	case u.stripsOnly || d.modulates():
		off = c.errors[byOthers]
	default:
		off = c.errors[byOthers] + c.errors[byNameplate]*d.nameplateGap()
	}
	if c.meters != 0 { // it can excuse a device, but never accuses one
		off = min(max((1+off)/(1+c.meters)-1, min(off, 0)), max(off, 0))
	}
	return 1 + min(max(off, -0.5), 0.5)
}

// paidScale is scale, for measuring a reduction.
func (d *device) paidScale() float32 {
	if d.timed == nil && d.nameplate.Kind == grid.HeatPump && d.relay() && !d.unit.stripsOnly {
		return max(d.scale()+d.transformer.section.calibration.unproven, 0.5)
	}
	return d.scale()
}

// scaleDoubt returns one standard deviation of scale.
func (d *device) scaleDoubt() float32 {
	c := &d.transformer.section.calibration
	if d.nameplate.Kind == grid.HeatPump && d.relay() && !d.unit.stripsOnly {
		return c.doubts[byRelay]
	}
	const nameplateDoubt = 0.06 // of the correction that it gives
	off := d.scale() - 1
	return max(c.doubts[byOthers], nameplateDoubt*max(off, -off))
}

// calibrate brings the section's scales up to date.
func (s *section) calibrate() {
	s.calibration.meters = s.meterError()
	var seen [grid.HeatingKinds]mean
	for _, z := range s.zones {
		s.eachHeater(z, func(d *device) {
			if d.unit.running.count > 0 {
				seen[d.nameplate.Kind].add(d.scale()-1, unlimited)
			}
		})
	}
	for kind := range seen {
		s.calibration.usual[kind] = seen[kind].value
	}
}

// addOverstated puts back into other load what the heaters usually report and do not draw.
// Other load is learned without it, so that a change of scale leaves its past right.
func (t *transformer) addOverstated(view *Transformer, c *climate) {
	need := func(a thermal.Air) float32 { return max(celsius(usualSetpoint)-a.Balance, 0) * a.PerCOP }
	if now := need(t.zone.now); t.overstated != 0 && now > 0 {
		for block := range view.Other {
			view.Other[block] += protocol.Watts(t.overstated * min(need(c.air[block])/now, 2))
		}
	}
}
