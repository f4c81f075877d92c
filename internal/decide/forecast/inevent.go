package forecast

import "northmere.example/rebound/protocol"

// Homes in an event show the weather too, by how fast they cool.

const (
	// firstHeldLessons of a cut are left out. The planner begins with the homes that seem warmest, so their errors do not cancel.
	firstHeldLessons = 8
	// gustDrift is the degrees by which wind or cloud may change what houses feel in a lesson.
	gustDrift = 0.2
	// fewestHeld is the number of homes below which their own errors would pass for weather.
	fewestHeld = 100
	// mostSunshine is the degrees that a sunny day leaves in heavy walls by the evening, and sunshineHours how long they last.
	mostSunshine, sunshineHours = 2, 1.25
	// A front is a change of at least leastFront degrees. Heavy houses are followed for frontMinutes after they have shown one.
	leastFront, frontMinutes = 2, 45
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
	noise := max(repeated*s.scatter()/(s.perDegree*s.perDegree)+floor, s.leastNoise(z.colderVariance, 3*gustDrift))
	trust := z.colderVariance / (z.colderVariance + noise)
	z.blow(trust * s.excess / s.perDraught)
	z.colderVariance *= 1 - trust
}

// correctOverWalls takes a survey of heavy houses, whether or not plans have disturbed them. The heat that their
// walls give or take is known only roughly, so it follows a miss only once that is plainly more than they explain.
func (z *zone) correctOverWalls(s survey, now protocol.Minute) {
	// The shares of the stored heat by which it may be out, at worst and usually, and of a miss that one lesson takes.
	const worstError, usualError, share = 0.5, 0.3, 0.5
	if s.homes < fewestHeld {
		return
	}
	miss, stored := s.excess/s.perDraught, max(s.stored, -s.stored)/s.perDraught
	noise := (s.scatter() + s.rounding) / (s.perDraught * s.perDraught)
	if max(miss, -miss) > leastFront+worstError*stored+2*sqrt(noise) {
		z.frontAt = now
	}
	if now-z.frontAt <= frontMinutes {
		explained := min(max(miss, -usualError*stored), usualError*stored)
		z.blow(share * (miss - explained) / (1 + noise))
	}
}

// blow adds to the draught.
func (z *zone) blow(degrees float32) {
	z.draught, z.gust = min(max(z.draught+degrees, -mostColder), mostColder), z.gust+degrees
}

// forgetSunshine lets a little unforecast warmth fade, while an event hides the given share of heavy houses from view.
func (z *zone) forgetSunshine(hidden float32) {
	if z.colder < 0 && z.colder > -mostSunshine {
		z.colder *= exp(-hidden * float32(lessonMinutes) / 60 / sunshineHours)
	}
}
