package forecast

import "northmere.example/rebound/protocol"

// Homes in an event show the weather too, by how fast they cool.

const (
	// firstHeldLessons of a cut are left out. The planner begins with the homes that seem warmest, so their errors do not cancel.
	firstHeldLessons = 8
	// gustDrift is the degrees by which wind or cloud may change what houses feel in a lesson.
	gustDrift = 0.2
	// mostGustJitter is the degrees by which rounding may move the draught of fewestHeld homes. More homes have less noise, and spend half of that on less lag.
	mostGustJitter = 1
	// fewestHeld is the number of homes below which their own errors would pass for weather.
	fewestHeld = 100
)

// heldLessons counts the surveys of the present event.
type heldLessons struct {
	count float32         `wire:"3"`
	at    protocol.Minute `wire:"4"` // of the last
}

// correctInEvent takes a survey of the homes that plans have disturbed, where houses have no walls.
func (z *zone) correctInEvent(s survey, now protocol.Minute) {
	if s.homes < fewestHeld {
		return
	}
	if now-z.held.at > SettleMinutes {
		z.held.count = 0
	}
	if z.held.at = now; z.held.count < firstHeldLessons {
		z.held.count++
		return
	}
	z.colderVariance = min(z.colderVariance+gustDrift*gustDrift, forecastError*forecastError)
	const repeated, floor = 10, 0.05 // each house's own error comes again in every lesson; squared degrees
	noise := max(repeated*s.scatter()/(s.perDegree*s.perDegree)+floor, s.leastNoise(z.colderVariance, mostGustJitter*sqrt(sqrt(fewestHeld/s.homes))))
	trust := z.colderVariance / (z.colderVariance + noise)
	z.blow(trust * s.excess / s.perDraught)
	z.colderVariance *= 1 - trust
}

// followCrowd takes the weather from the mirrored houses while an event hides the given share of the zone's from its surveys.
// It reports whether there are enough of them for that. If not, only the sunshine is taken to fade.
func (z *zone) followCrowd(hidden float32, now protocol.Minute) bool {
	const fairShare, share = 0.1, 0.3
	all := &z.mirrors
	enough := all.crowd.Witnesses() >= fewestHeld
	if !enough {
		z.colder += hidden * z.faded(now, lessonMinutes)
	} else if hidden >= fairShare && (all.above < 0 || all.allAbove > 0) {
		// So the planner cuts from the same baseline that the report does. In deep cold, the few houses that seem to have power
		// to spare are those whose need is understated. They would always ask for colder weather, so all the rest must agree.
		const fewWatts = 10_000 // each degree, summed over a lesson's minutes: a few dozen houses
		z.blow(share * all.above / (all.perDegree + fewWatts))
	}
	// A change that undoes the forecast's error gives heat pumps back the forecast's efficiency too.
	if undone := min(max(z.draught, min(-z.colder, 0)), max(-z.colder, 0)); enough {
		z.draught, z.colder = z.draught-undone, z.colder+undone
	}
	return enough
}

// blow adds to the draught.
func (z *zone) blow(degrees float32) {
	z.draught, z.gust = min(max(z.draught+degrees, -mostColder), mostColder), z.gust+degrees
}
