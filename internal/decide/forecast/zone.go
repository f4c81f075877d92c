package forecast

import (
	"northmere.example/rebound/internal/decide/forecast/thermal"
	"northmere.example/rebound/internal/decide/intake"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

const (
	// usualGain is the degrees that people and appliances add, by the degree-day convention.
	usualGain = 3
	// unknownOutdoor stands in for missing weather, until the homes correct it.
	unknownOutdoor = -5
	// A weather forecast is wrong by about forecastError degrees, which changes by about forecastDrift in an hour.
	forecastError = 2.5
	forecastDrift = 0.5
	mostColder    = 40 // enough to undo Fahrenheit
	// fewestHomes is the size below which a survey says nothing of a zone.
	fewestHomes = 10
	// earlySurveys is how many it takes for lessons to have shown the walls.
	earlySurveys = 3
)

// zone is the part of a section that shares a weather forecast.
type zone struct {
	zoneMemory
	weather *grid.Weather
	index   int // in the section

	gainCurve curve
	gainSlope float32
	sun       sun

	// heavy means that most houses have walls.
	heavy bool

	// gainsTakenBack means that its gains must be summed again from their parts.
	gainsTakenBack bool

	// gust is how much colder houses have come to feel since the last sweep. Thermostats trail it as they do any other change.
	gust float32

	swept bool
	// As of the last Tick, even if the zone is newer:
	now, minuteAgo thermal.Air
	outdoorNow     float32
	taughtNow      float32 // the balance temperature of taughtAir
	ahead          ahead
}

// zoneMemory is the part of a zone that is saved for the next owner.
type zoneMemory struct {
	// colder is how far the outdoor temperature, as the homes feel it, is below the forecast.
	colder         float32 `wire:"1"`
	colderVariance float32 `wire:"2"`
	surveys        int32   `wire:"3"` // counted until they are no longer early
	usualColder    mean    `wire:"4"` // over the last day or so
	// gains holds the degrees of free heat above usualGain.
	gains profile `wire:"5,columns"`
	// restOfGains is the part of them that no transformer keeps. It is nil while that is all.
	restOfGains *gainsPart `wire:"530"`
	// switches is how far from their setpoints thermostats switch.
	switches mean `wire:"6"`
	// typical is the mean house of each kind of heater.
	typical [grid.HeatingKinds]thermal.House `wire:"7"`
	walls   wallFit                          `wire:"8"`
	checks  intake.Weather                   `wire:"9"`
	held    heldLessons                      `wire:"10"`
	_       struct{}                         `wire:"340"`
	paces   [grid.HeatingKinds]pace          `wire:"341"`
	_       struct{}                         `wire:"343"`
	// draught is the degrees by which held homes have shown that they lose heat faster. Wind does that, and leaves heat pumps as they were.
	draught float32 `wire:"342"`
	lag     mean    `wire:"11"` // the last few surveys' misses
	mirrors mirrors `wire:"840,since5"`
	// nightColder is what colder and draught came to when it was last dark.
	nightColder float32 `wire:"841,since5"`
	audit       audit   `wire:"1460,since6"`
}

func newZone(weather *grid.Weather, index int) *zone {
	z := &zone{weather: weather, index: index}
	z.zoneMemory = zoneMemory{colderVariance: forecastError * forecastError, walls: wallFit{variance: wallDoubt}}
	for kind := range z.typical {
		z.typical[kind] = thermal.TypicalHouse(grid.Kind(kind))
	}
	return z
}

func (z *zone) takeAir(now protocol.Minute) {
	z.taughtNow = z.taughtAir(now).Balance
	z.now, z.minuteAgo, z.outdoorNow = z.air(now), z.air(now-1), z.outdoor(now)
}

// airNewZones gives weather to the zones that no Tick has reached, since their homes may be heard and measured before one does.
func (s *section) airNewZones() {
	for _, z := range s.zones {
		if !z.swept {
			z.takeAir(s.models.swept)
		}
	}
}

// checkWeather has the forecast judged. The houses feel the same whichever forecast is believed.
func (z *zone) checkWeather(now protocol.Minute) {
	rise := z.checks.Check(now, z.weather, intake.Houses{Heard: z.surveys > earlySurveys, Colder: z.colder})
	z.colder, z.usualColder.value = z.colder+rise, z.usualColder.value+rise
}

// forecastAt returns the temperature of the forecast that the intake believes.
func (z *zone) forecastAt(m protocol.Minute) float32 {
	if outdoor, known := z.checks.At(z.weather, m); known {
		return outdoor
	}
	return unknownOutdoor
}

func (z *zone) outdoor(m protocol.Minute) float32 { return z.forecastAt(m) - z.colder }

func (z *zone) air(m protocol.Minute) thermal.Air {
	a := z.taughtAir(m)
	a.Balance += z.audit.warmer
	return a
}

// taughtAir returns the air by the lessons alone. Houses learn in that, or else they and the audit could drift away together.
func (z *zone) taughtAir(m protocol.Minute) thermal.Air {
	outdoor := z.outdoor(m)
	return thermal.NewAir(outdoor, z.gain(m, outdoor)-z.draught)
}

// feltColder returns the degrees by which houses feel colder than the forecast, for any cause.
func (z *zone) feltColder() float32 { return z.colder + z.draught - z.audit.lasting() }

func (z *zone) gain(m protocol.Minute, outdoor float32) float32 {
	return usualGain + z.gainCurve.at(m) + z.gainSlope*outdoor
}

func (z *zone) climate(now, start protocol.Minute) climate {
	c := climate{start: start}
	for block := range c.air {
		middle := middleOf(start, block)
		outdoor := z.outdoor(middle) - z.faded(now, middle-now)
		c.air[block], c.outdoor[block] = thermal.NewAir(outdoor, z.gain(middle, outdoor)-z.draught+z.audit.lasting()), outdoor
		if c.air[block].Balance < c.air[c.coldest].Balance {
			c.coldest = block
		}
	}
	return c
}

func middleOf(start protocol.Minute, block int) protocol.Minute {
	return start + protocol.Minute(block)*BlockMinutes + BlockMinutes/2
}

// deadband returns the whole swing of the zone's thermostats.
func (z *zone) deadband() float32 { return max(2*z.switches.or(0.5), 0.1) }

// noteSwitch takes how far from its setpoint a thermostat switched. One well inside the usual edge had some other cause.
func (z *zone) noteSwitch(offset float32) {
	const few, inside, memory = 20, 0.8, 1000
	if z.switches.count < few || offset > inside*z.switches.value {
		z.switches.add(offset, memory)
	}
}

// fitGains turns the gains seen so far into a curve. They are noisy, as heaters
// cycle, so only their slow swings are kept. The detail comes from the section's
// other load by the hour, much of which is the appliances that give the heat.
func (z *zone) fitGains(other *[hoursPerDay]float32) {
	// Weights are in homes. It takes a few thousand home-hours a few degrees apart to move the slope.
	const slopeStrength = 20_000
	z.gainSlope = min(max(z.sun.afterDark(&z.gains, 0).slope(0, slopeStrength), -0.5), 0.5)
	var means [hoursPerDay]float32
	for hour, seen := range z.gains {
		// An hour seen in few homes says little, as each home is either on or off.
		const doubt = 50
		means[hour] = seen.value*seen.weight/(seen.weight+doubt) - z.gainSlope*seen.outdoor
	}
	// The sun gives most while the load is low, and would hide what appliances give. So that is fitted after dark.
	var mean, hours, together, alone float32
	var blurred [hoursPerDay]float32 // as history's gains are
	for hour := range other {
		blurred[hour] = blur(other[(hour+hoursPerDay-1)%hoursPerDay], other[hour], other[(hour+1)%hoursPerDay])
		mean, hours = mean+z.sun.dark(hour)*blurred[hour], hours+z.sun.dark(hour)
	}
	mean /= hours
	for hour, load := range blurred {
		weighed := z.sun.dark(hour) * (load - mean)
		together, alone = together+weighed*means[hour], alone+weighed*(load-mean)
	}
	// A load that hardly varies explains nothing.
	perWatt := max(together, 0) / (alone + 0.05*mean*mean + 1)
	for hour, load := range blurred {
		means[hour] -= perWatt * load
	}
	z.gainCurve = slowCurve(&means)
	for hour, load := range curveThrough(other) {
		z.gainCurve[hour] += perWatt * load
	}
}

// survey sums, over homes, the heat that each needed beyond its model, and how
// much more each would need if it were one degree colder. Both are in duty.
type survey struct {
	homes, excess, excessSquared, perDegree float32
	// shared is the error in excess that the homes may have in common.
	shared float32
	// anchored counts the houses whose losses do not follow their lessons.
	anchored float32
	// rounding is the part of excessSquared that comes from coarse sensors.
	rounding float32
	// perDraught is perDegree if heat pumps lose no efficiency.
	perDraught float32
}

func (s *survey) add(excess, perDegree float32) {
	s.homes++
	s.excess += excess
	s.excessSquared += excess * excess
	s.perDegree += perDegree
}

func (s *survey) join(other survey) {
	s.homes, s.excess, s.excessSquared = s.homes+other.homes, s.excess+other.excess, s.excessSquared+other.excessSquared
	s.perDegree, s.rounding = s.perDegree+other.perDegree, s.rounding+other.rounding
	s.perDraught += other.perDraught
}

// scatter returns the variance of excess. Most of a coarse sensor's miss is rounding, which the next lessons undo.
func (s *survey) scatter() float32 {
	const undone = 0.99
	return max(s.excessSquared-s.excess*s.excess/s.homes, 0) * (1 - undone*s.rounding/(s.excessSquared+1e-9))
}

// leastNoise returns the variance to suppose of a survey, so that rounding moves an estimate of that variance by no more than mostJitter degrees.
func (s *survey) leastNoise(variance, mostJitter float32) float32 {
	return variance * (sqrt(s.rounding)/s.perDegree/mostJitter - 1)
}

// findingWalls reports whether the first lessons are showing heavy houses. History
// cannot, and until they are known well their misses would pass for weather.
func (z *zone) findingWalls() bool {
	return 0 < z.surveys && z.surveys <= earlySurveys && z.heavy
}

// correct moves the zone's temperature toward what a survey shows, by a Kalman filter.
// inEvent counts the homes that could not be surveyed for being in an event.
func (z *zone) correct(s survey, inEvent float32, now protocol.Minute) {
	const perLesson = float32(lessonMinutes) / 60
	// The homes that an event leaves alone are no fair sample: mostly their heaters can hardly keep up.
	// They are unfair in the same way at every lesson, so they must not wear down what was known before.
	missing := inEvent / max(inEvent+s.homes, 1)
	fair := (1 - missing) * (1 - missing) * (1 - missing)
	z.colderVariance = min(z.colderVariance+fair*forecastDrift*forecastDrift*perLesson, forecastError*forecastError)
	// Homes that are left alone show the two as one, so a draught passes into the temperature.
	passed := z.draught * fair * perLesson
	z.draught, z.colder = z.draught-passed, z.colder+passed
	if s.homes < fewestHomes {
		return
	}
	if z.surveys = min(z.surveys+1, earlySurveys+1); z.findingWalls() {
		z.colder, z.colderVariance, z.usualColder = 0, forecastError*forecastError, mean{}
		return
	}
	if s.excessSquared-s.rounding > s.homes {
		return // the houses miss by more than their heaters can give, so it is their models that are wrong
	}
	// One lesson's errors are mostly the models', and come again in the next.
	const repeated = 3
	variance := (repeated*s.scatter()+s.shared*s.shared)/(s.perDegree*s.perDegree) + 0.001
	const unfairness = 3 // degrees, if they were the last few
	unfair := unfairness * missing
	if z.heavy {
		unfair *= 4 // their walls make them slow to show the weather, and correctOverWalls finds what is plain
	} else if z.surveys <= earlySurveys {
		unfair *= 4 // they are mostly off together, and how fast they cool is still a guess
	}
	variance += unfair * unfair
	// A miss this large is no drift: the feed is wrong, and houses must not learn it as their own.
	const grossMiss = 3 * forecastError
	if miss := s.excess / s.perDegree; miss*miss > max(grossMiss*grossMiss, 16*(variance+s.rounding/(s.perDegree*s.perDegree))) {
		z.colderVariance = miss * miss
	}
	// Misses that keep one sign show that it is changing faster than weather does, as at the end of a sunny day.
	const lagMemory, lagShare = 3, 0.25 // surveys
	if 2*s.anchored > s.homes && s.rounding < s.excessSquared/2 && z.surveys > earlySurveys {
		z.lag.add(fair*s.excess/s.perDegree, lagMemory)
		z.colderVariance += lagShare * max(z.lag.value*z.lag.value-variance/(repeated*lagMemory), 0)
	}
	trust := z.colderVariance / (z.colderVariance + max(variance, s.leastNoise(z.colderVariance, forecastDrift/2)))
	z.colder = min(max(z.colder+trust*s.excess/s.perDegree, -mostColder), mostColder)
	z.colderVariance *= 1 - trust

	if max(z.colder, -z.colder) > grossMiss {
		z.usualColder.value = z.colder
		return
	}
	// Once the forecast's first error has been found, a correction is a change in the weather.
	if z.usualColder.count > 2*earlySurveys && s.homes >= fewestHeld && !z.audit.speaks {
		z.gust += trust * s.excess / s.perDraught
	}
	// What departs from the day's usual error is put down to the hour.
	z.usualColder.add(z.colder, hoursPerDay/perLesson)
	outdoor := z.outdoor(now)
	gain := z.gain(now, outdoor) - usualGain - (z.colder - z.usualColder.value)
	z.gains.add(hourOf(now), outdoor, gain, s.homes*perLesson, s.homes*profileDays)
	if z.restOfGains != nil {
		z.restOfGains.hours.add(hourOf(now), outdoor, gain, s.homes*perLesson, s.homes*profileDays)
	}
}
