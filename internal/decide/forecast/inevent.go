package forecast

import "northmere.example/rebound/protocol"

// Homes in an event show the weather too, by how fast they cool. But a common error in their capacities
// would look just the same. So that error is measured as the cut begins, while the weather is still
// known, and only later changes count as weather.

const (
	// swifterLessons is how many lessons that takes, and swifterError how large the error may be.
	swifterLessons, swifterError = 8, 0.3
	// gustDrift is the degrees by which wind or cloud may change what houses feel in a lesson.
	gustDrift = 0.2
	// fewestHeld is the number of homes below which their own errors would pass for weather.
	fewestHeld = 100
	// mostSunshine is the degrees that a sunny day leaves in heavy walls by the evening.
	mostSunshine = 2
)

// swifter is how much faster a zone's houses cool than their models, from the first lessons of an event. Its sums are in degrees outdoors.
type swifter struct {
	excess  float32         `wire:"1"`
	cooling float32         `wire:"2"`
	lessons float32         `wire:"3"`
	at      protocol.Minute `wire:"4"` // of its last survey
}

func (f *swifter) share() float32 {
	const noise = 3 // degrees, in the sum
	return f.excess * f.cooling / (f.cooling*f.cooling + noise*noise/(swifterError*swifterError))
}

// correctInEvent takes a survey of the homes that plans have disturbed.
func (z *zone) correctInEvent(s survey, now protocol.Minute) {
	f := &z.swifter
	if s.homes < fewestHeld {
		return
	}
	if now-f.at > SettleMinutes {
		*f = swifter{}
	}
	if f.at = now; f.lessons < swifterLessons {
		f.excess, f.cooling, f.lessons = f.excess+s.excess/s.perDegree, f.cooling+s.cooling/s.perDegree, f.lessons+1
		return
	}
	z.colderVariance = min(z.colderVariance+gustDrift*gustDrift, forecastError*forecastError)
	const repeated, floor = 10, 0.05 // each house's own error comes again in every lesson; squared degrees
	noise := max(repeated*s.scatter()/(s.perDegree*s.perDegree)+floor, s.leastNoise(z.colderVariance, 3*gustDrift))
	trust := z.colderVariance / (z.colderVariance + noise)
	z.colder = min(max(z.colder+trust*(s.excess-f.share()*s.cooling)/s.perDegree, -mostColder), mostColder)
	z.colderVariance *= 1 - trust
}

// forgetSunshine lets a little unforecast warmth fade as the walls do, while an event hides the given share of heavy houses from view.
func (z *zone) forgetSunshine(hidden float32) {
	if z.colder < 0 && z.colder > -mostSunshine {
		z.colder *= exp(-hidden * float32(lessonMinutes) / 60 / guessedWallHours)
	}
}
