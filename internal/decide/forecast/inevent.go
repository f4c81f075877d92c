package forecast

// Homes in an event show the weather too, by how fast they cool. But a common error in their
// capacities would look just the same. That error shows as soon as the cut begins, while the
// weather is still known, so the two are estimated together, and only later changes count as weather.

const (
	// swifterError is the share by which a zone's houses may all cool faster than their models, and
	// swifterDrift how much that changes in a lesson, as different homes are held.
	swifterError, swifterDrift = 0.15, 0.002
	// gustDrift is the degrees by which wind or cloud may change what houses feel in a lesson.
	gustDrift = 0.15
	// fewestHeld is the number of homes below which their own errors would pass for weather.
	fewestHeld = 100
)

// swifter is that share, with its variance and its covariance with the zone's colder. It is zero outside events.
type swifter struct {
	share      float32 `wire:"1"`
	variance   float32 `wire:"2"`
	covariance float32 `wire:"3"`
}

// correctInEvent takes a survey of the homes that plans have disturbed, by a Kalman filter on both.
func (z *zone) correctInEvent(s survey) {
	f := &z.swifter
	if s.homes < fewestHeld {
		*f = swifter{}
		return
	}
	if f.variance == 0 {
		f.variance = swifterError * swifterError
	}
	f.variance += swifterDrift * swifterDrift
	z.colderVariance = min(z.colderVariance+gustDrift*gustDrift, forecastError*forecastError)
	const repeated, floor = 10, 0.05 // each house's own error comes again in every lesson; squared degrees
	noise := repeated*s.scatter()/(s.perDegree*s.perDegree) + floor
	perShare := s.cooling / s.perDegree
	f.covariance = min(max(f.covariance, -sqrt(f.variance*z.colderVariance)), sqrt(f.variance*z.colderVariance))
	withColder, withShare := z.colderVariance+perShare*f.covariance, f.covariance+perShare*f.variance
	doubt := withColder + perShare*withShare
	total := doubt + max(noise, s.leastNoise(withColder))
	miss := (s.excess/s.perDegree - perShare*f.share) / total
	z.colder = min(max(z.colder+withColder*miss, -mostColder), mostColder)
	f.share += withShare * miss
	z.colderVariance -= withColder * withColder / total
	f.variance -= withShare * withShare / total
	f.covariance -= withColder * withShare / total
}
