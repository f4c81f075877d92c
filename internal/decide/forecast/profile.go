package forecast

import (
	"math"

	"northmere.example/rebound/protocol"
)

const (
	hoursPerDay = 24
	// profileDays is about how many days a profile remembers.
	profileDays = 14
)

// hourOf returns the hour of the day, in UTC, that holds m.
func hourOf(m protocol.Minute) int { return int(m/60%hoursPerDay+hoursPerDay) % hoursPerDay }

// profile learns a quantity that follows the hour of the day and the outdoor
// temperature: a mean for each hour, and one slope for them all.
type profile [hoursPerDay]profileHour

type profileHour struct {
	weight  float32 `wire:"1"` // the last two are means
	outdoor float32 `wire:"2"`
	value   float32 `wire:"3"`
	scatter `wire:"4"`
}

// scatter holds sums of products of departures from the means, and their degrees of freedom.
type scatter struct {
	outdoorOutdoor float32 `wire:"1"`
	outdoorValue   float32 `wire:"2"`
	valueValue     float32 `wire:"3"`
	freedom        float32 `wire:"4"`
}

func (s *scatter) add(other scatter, keep float32) {
	s.outdoorOutdoor = keep * (s.outdoorOutdoor + other.outdoorOutdoor)
	s.outdoorValue = keep * (s.outdoorValue + other.outdoorValue)
	s.valueValue = keep * (s.valueValue + other.valueValue)
	s.freedom = keep * (s.freedom + other.freedom)
}

// slope returns the change for each degree warmer. It leans to prior as much as
// the given sum of squared temperature departures would.
func (s scatter) slope(prior, strength float32) float32 {
	return (s.outdoorValue + prior*strength) / (s.outdoorOutdoor + strength)
}

// variance returns the variance about the fit, or zero if no hour has been seen twice.
func (s scatter) variance(slope float32) float32 {
	return max(s.valueValue-2*slope*s.outdoorValue+slope*slope*s.outdoorOutdoor, 0) / max(s.freedom, 1)
}

// add takes one hour's mean, keeping at most the given weight for each hour of the day.
func (p *profile) add(hour int, outdoor, value, weight, memory float32) {
	h := &p[hour]
	if h.weight > 0 {
		share := h.weight * weight / (h.weight + weight)
		dx, dy := outdoor-h.outdoor, value-h.value
		h.add(scatter{share * dx * dx, share * dx * dy, share * dy * dy, weight}, min(1, memory/(h.freedom+weight)))
	}
	h.weight = max(min(h.weight+weight, memory), weight)
	h.outdoor += (outdoor - h.outdoor) * weight / h.weight
	h.value += (value - h.value) * weight / h.weight
}

// pooled returns the scatter of all the hours together.
func (p *profile) pooled() (sum scatter) {
	for i := range p {
		sum.add(p[i].scatter, 1)
	}
	return sum
}

// atFreezing returns an hour's value at 0 °C, and whether that hour has been seen.
func (p *profile) atFreezing(hour int, slope float32) (float32, bool) {
	h := p[hour]
	return h.value - slope*h.outdoor, h.weight > 0
}

// curve is a smooth day: a value at the middle of each hour, and straight lines between.
type curve [hoursPerDay]float32

// curveThrough returns the curve that has about the given mean in each hour.
// Joining the means themselves would shave the evening peak.
func curveThrough(means *[hoursPerDay]float32) (c curve) {
	for h, value := range means {
		bend := means[(h+hoursPerDay-1)%hoursPerDay] - 2*value + means[(h+1)%hoursPerDay]
		c[h] = value - bend/6
	}
	return c
}

// slowCurve returns the means without any swing faster than six hours, which is where the cycles of heaters lie.
func slowCurve(means *[hoursPerDay]float32) (c curve) {
	const harmonics = 4
	for apart := range hoursPerDay {
		weight := 1.0
		for k := 1; k <= harmonics; k++ {
			weight += 2 * math.Cos(2*math.Pi*float64(k*apart)/hoursPerDay)
		}
		for h := range c {
			c[h] += float32(weight/hoursPerDay) * means[(h+apart)%hoursPerDay]
		}
	}
	return c
}

// at returns the value in minute m.
func (c *curve) at(m protocol.Minute) float32 {
	m += hoursPerDay*60 - 30
	hour := hourOf(m)
	return c[hour] + (c[(hour+1)%hoursPerDay]-c[hour])*(float32(m%60)+0.5)/60
}

// mean is a running mean that, once full, slowly forgets.
type mean struct {
	value float32 `wire:"1"`
	count float32 `wire:"2"`
}

func (m *mean) add(x, memory float32) {
	m.count = min(m.count+1, memory)
	m.value += (x - m.value) / m.count
}

// or returns the mean, or a default if there is none.
func (m mean) or(otherwise float32) float32 {
	if m.count == 0 {
		return otherwise
	}
	return m.value
}
