package forecast

import (
	"math"
	"slices"

	"northmere.example/rebound/internal/decide/intake"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

const (
	// An unenrolled home may have electric heat, and so counts as this many enrolled ones.
	unenrolledSize = 3
	// commonError is the share by which a whole neighbourhood's day may differ from the usual.
	commonError = 0.03

	// dayError is how far one transformer's day may truly be from the usual.
	dayError = 0.1

	// The meter's departure from the usual is averaged over two spans of minutes.
	quickMinutes, slowMinutes = 8, 120
	// How long each part of a departure takes to fade.
	passingMinutes, surgeMinutes, lastingMinutes = 60, 180, 720

	// lullSpreads is how far below the usual a meter can bring the forecast. A doubted one
	// raises it by doubtSpreads, but by no more than mostAllowance of the rating.
	lullSpreads, doubtSpreads, mostAllowance = 1.5, 3.5, 0.2
)

// transformer learns the load that its meter shows and no enrolled device explains.
type transformer struct {
	transformerMemory
	id                string
	limit             protocol.Watts
	homes, otherHomes int32
	heaters           int32
	section           *section
	zone              *zone
	slots             []grid.Slot
	splits            [][]grid.Slot // the heat pumps of homes that have several
	site              intake.Site
	rated             float32 // of all its devices
	noEvent           float32 // what they would have drawn in the last minute
	// overstated is what its heaters now report and do not draw, with no event.
	overstated float32
	// unseen is the variance of its timed thermostats' draw about their simulations.
	unseen     float32
	switches   switchLog
	unreported unreported
	switchers  switchers
	// unreportedStep is how far that moves in a few quiet minutes.
	unreportedStep float32
	savedAt        protocol.Instant // of the save that it was restored from

	// What has been fitted to it.
	usual    curve // at 0 °C
	slope    float32
	dayToDay float32 // the variance of an hour's mean, over all hours
	variance [hoursPerDay]float32
	// ownPast says that enough is kept to judge the meter by. enrolledSince is the most of usual that can be devices which it lacks.
	ownPast       bool
	enrolledSince float32
	pastShort     float32 // the share by which its load was above its history
	duties        dutyCurve
	unrecorded    [hoursPerDay]unrecorded
	// waitingDay is the share of their ratings that its appliances with no history draw.
	waitingDay [hoursPerDay]float32
}

// transformerMemory is the part of a transformer that is saved for the next owner.
type transformerMemory struct {
	meter         meter           `wire:"1"`
	other         profile         `wire:"2,columns"`
	importedUntil protocol.Minute `wire:"3"` // the end of the history that it holds
	hour          readHour        `wire:"4"` // the hour that is being read
	anchor        anchor          `wire:"5"`
	quick         float32         `wire:"6"` // watts above the usual
	slow          float32         `wire:"7"`
	swing         mean            `wire:"8"` // of the square of quick
	departed      float32         `wire:"9"` // the draw of heaters that have left the programme
	// heeded is the watts above its level that a meter shows while it is not learned from.
	heeded   float32         `wire:"10"`
	sound    soundState      `wire:"11"`
	kept     kept            `wire:"12"`
	history  intake.Source   `wire:"13"`
	tallied  bool            `wire:"400"` // its devices' tallies have all that it has imported
	imported []importedDraws `wire:"401"`
	cuts     []pastCut       `wire:"541"`
	// gains is the free heat that its histories have shown its zone, or nil.
	gains *gainsPart `wire:"530"`
	// leavers is in the order in which they left.
	leavers []leaver `wire:"670"`
	// billing is nil until its homes' meters are read.
	billing   *billing  `wire:"1240,since5"`
	protected protected `wire:"1360,since6"`
}

// soundState is what had been learned when the meter's level was last ordinary.
type soundState struct {
	minute protocol.Minute `wire:"1"`
	quick  float32         `wire:"2"`
	slow   float32         `wire:"3"`
	swing  mean            `wire:"4"`
}

type readHour struct {
	start   protocol.Minute `wire:"1"`
	minutes float32         `wire:"2"`
	load    float32         `wire:"3"`
}

// anchor is the usual load at the last reading, from which quick and slow depart.
type anchor struct {
	minute  protocol.Minute `wire:"1"`
	outdoor float32         `wire:"2"`
	usual   float32         `wire:"3"`
}

func (t *transformer) leaveSection() {
	if s := t.section; s != nil {
		s.transformers = slices.DeleteFunc(s.transformers, func(other *transformer) bool { return other == t })
		s.prepared, s.sited = false, false
	}
}

// size is the number of enrolled homes that would have as much other load.
func (t *transformer) size() float32 { return float32(t.homes + unenrolledSize*t.otherHomes) }

// level is the load at the last few readings.
func (t *transformer) level() float32 { return t.anchor.usual + t.quick }

func (t *transformer) usualLoad(m protocol.Minute, outdoor float32) float32 {
	wall := t.wall(m)
	return (t.usual.at(protocol.Minute(wall)) + t.slope*outdoor) * t.section.weekdays.scale(wall)
}

// learnLoad takes the other load over a reading's interval.
func (t *transformer) learnLoad(now protocol.Instant, r reading, other float32) {
	m := &t.meter
	minutes := float32(min(r.end.Sub(m.trustedAt), max(r.interval, protocol.OneMinute))) / float32(protocol.OneMinute)
	middle := r.end.Add(-r.interval / 2).Minute()
	usual := t.usualLoad(middle, t.zone.outdoorNow)
	first := m.trustedAt == 0
	m.trustedAt, m.trusted = min(r.end, now), r.load
	t.anchor.minute, t.anchor.outdoor, t.anchor.usual = middle, t.zone.outdoorNow, usual
	if first && (t.other[t.hourOf(middle)].weight == 0 || t.unrecorded[t.hourOf(middle)].watts > usual/2) {
		t.quick, t.slow, t.section.prepared = other-usual, other-usual, false // what was usual was only a guess
		return
	}

	// What was heeded has either lasted, and is now learned, or gone.
	t.quick, t.heeded = t.quick+min(t.heeded, max(other-usual-t.quick, 0)), 0
	t.quick += (other - usual - t.quick) * minutes / (minutes + quickMinutes)
	t.slow += (other - usual - t.slow) * minutes / (minutes + slowMinutes)
	surprise := t.quick - t.slow
	t.swing.add(surprise*surprise, 3*hoursPerDay*60/max(minutes, 1))
	t.addToHour(middle, other, minutes)
	if !m.checks.Odd() {
		t.sound = soundState{middle, t.quick, t.slow, t.swing}
	}
}

// addToHour averages readings into hours, and hands each finished hour to the profile.
func (t *transformer) addToHour(m protocol.Minute, other, minutes float32) {
	h := &t.hour
	if start := m - m%60; start != h.start {
		if h.minutes >= 30 {
			outdoor, load := t.zone.outdoor(h.start+30), h.load/h.minutes
			t.other.add(t.hourOf(h.start), outdoor, load, 1, profileDays)
			t.keepOther(h.start, load, outdoor)
			t.section.weekdays.add(t, h.start, outdoor, t.slope, load, 0)
			t.section.prepared = false
		}
		h.start, h.minutes, h.load = start, 0, 0
	}
	h.minutes, h.load = h.minutes+minutes, h.load+other*minutes
}

// departure is the load above the usual, in parts that are expected to fade at different speeds.
type departure struct {
	lasting float32 // today is different
	surge   float32 // something large has been switched on
	passing float32 // this street's ordinary coming and going
}

func (d departure) total() float32 { return d.lasting + d.surge + d.passing }

// departure splits what the meter has lately shown. The noisier a street usually is,
// the less of it is expected to last. Without a live meter, only what adds load is kept.
func (t *transformer) departure(now protocol.Instant) (d departure) {
	noise, shift := t.variance[t.hourOf(t.anchor.minute)], dayError*t.anchor.usual
	ordinary := 2 * float32(math.Sqrt(float64(noise)))
	if t.other[t.hourOf(t.anchor.minute)].weight == 0 {
		noise, ordinary = 0, 0 // the curve is borrowed, so the meter knows better
	}
	d.lasting = max(t.slow*(shift*shift+1)/(shift*shift+1+noise/2), t.slow-ordinary)
	live := t.meter.teaches(now)
	if !live {
		d.lasting = max(d.lasting, 0)
	}
	if t.unseen > 0 {
		ordinary = sqrt(ordinary*ordinary + 4*t.unseen)
	}
	d.surge = max(t.quick-d.lasting-ordinary, 0)
	if d.passing = t.quick - d.lasting - d.surge; !live {
		d.passing = max(d.passing, 0)
	}
	if t.unseen > 0 { // that much of it is the cycles of timed thermostats, which are over in minutes
		d.passing *= noise / (noise + t.unseen)
	}
	d.surge += t.heeded
	// A meter that reads a little low cannot be told from a quiet evening, so a lull earns only part of the reserve.
	if floor := -lullSpreads*t.spread(t.anchor.minute) - t.enrolledSince; t.knowsHour(t.anchor.minute) {
		d.lasting = max(d.lasting, floor)
		d.passing = max(d.passing, floor-d.lasting-d.surge)
	}
	return d
}

// spread returns the standard deviation of the load about the usual, in minute m.
func (t *transformer) spread(m protocol.Minute) float32 {
	swing := t.swing.value
	if t.meter.checks.Odd() {
		swing = t.sound.swing.value // or an odd level would excuse itself
	}
	return float32(math.Sqrt(float64(t.variance[t.hourOf(m)] + max(swing-t.dayToDay, swing/4))))
}

// knowsHour reports whether the usual load in minute m is the meter's own, from enough days to judge it by.
func (t *transformer) knowsHour(m protocol.Minute) bool {
	return t.ownPast && t.other[t.hourOf(m)].weight >= 2
}

// meterAllowance is the headroom that a doubted meter costs, given the error of the forecast. One that reads low may be hiding
// load. One that reads high makes its transformer seem to pass its limit anyway, and such a one keeps less in reserve.
func (t *transformer) meterAllowance(spread float32) float32 {
	if !t.meterDoubted() {
		return 0
	}
	return min(doubtSpreads*spread, mostAllowance*t.site.Rating)
}

func (t *transformer) meterDoubted() bool {
	return t.meter.checks.Blind() || t.meter.checks.Trust != intake.Trusted
}

// unproven is the load that a meter may be hiding, while the signs that it is going wrong are too weak to name it.
func (t *transformer) unproven(d departure) float32 {
	if feared, strength := t.meter.checks.Feared(t.spread(t.anchor.minute)); strength > 0 && !t.meter.checks.Faulty() {
		// A sound meter shows such signs a tenth of the time, so only strong ones may cost much.
		return min(max(feared-d.total(), 0), strength*mostAllowance*t.site.Rating)
	}
	return 0
}

// weatherAllowance is the load, its heaters' too, that would come in minute m of a doubted forecast being too warm.
func (t *transformer) weatherAllowance(m protocol.Minute) float32 {
	const leastLift = 15 // degrees
	perDegree := max(-t.slope, 0) + max(t.noEvent, 0)/max(celsius(usualSetpoint)-usualGain-t.zone.outdoorNow, leastLift)
	return (t.zone.checks.Doubt(t.zone.weather, m) - t.section.models.feared(t.zone, m)) * perDegree
}

func (t *transformer) otherNow(now protocol.Instant) float32 {
	return t.usualLoad(now.Minute()-1, t.zone.outdoorNow) + t.departure(now).total()
}

// forecast fills in all of a transformer's outlook but its devices.
func (t *transformer) forecast(view *Transformer, now protocol.Instant, c *climate) {
	view.ID, view.Limit, view.Meter = t.id, t.limit, t.meter.state(now)
	if view.Metered, view.MeteredAt = t.meter.trusted, t.meter.trustedAt; view.Meter == MeterLive {
		view.Metered, view.MeteredAt = t.meter.load, min(t.meter.end, now)
		view.Lately = t.meter.meanUntil(view.MeteredAt.Minute())
	}
	view.Heating = protocol.Watts(max(-t.slope, 0) * max(celsius(usualSetpoint)-usualGain-t.zone.outdoorNow, 0))
	// Swings that last an hour are already in the variance from day to day.
	d, swing := t.departure(now), max(t.swing.value-t.dayToDay, t.swing.value/4)
	surge := d.surge
	if !t.meter.teaches(now) {
		swing *= 2 // it is not known where in its swing the load is now
	}
	unproven, lag := t.unproven(d), t.lag()
	doubted := t.meterDoubted() || t.zone.checks.Trust != intake.Trusted
	for block := range view.Other {
		middle := middleOf(c.start, block)
		usual := t.usualLoad(middle, c.outdoor[block])
		view.Other[block], view.Hidden[block] = protocol.Watts(usual+lag.risen+d.total()), protocol.Watts(unproven)
		// A surge may not end as expected, and a lull may end at once.
		doubt := (surge - d.surge - min(d.passing, 0)) / 2
		variance := t.variance[t.hourOf(middle)] + swing + commonError*commonError*usual*usual + doubt*doubt + lag.variance(t, middle, usual)
		view.Error[block] = protocol.Watts(math.Sqrt(float64(variance)))
		if doubted {
			view.Allowance[block] = protocol.Watts(t.meterAllowance(sqrt(variance-doubt*doubt)) + t.weatherAllowance(middle))
		}
		unproven *= 1 - float32(BlockMinutes)/surgeMinutes
		d.lasting *= 1 - float32(BlockMinutes)/lastingMinutes
		d.surge *= 1 - float32(BlockMinutes)/surgeMinutes
		d.passing *= 1 - float32(BlockMinutes)/passingMinutes
	}
}
