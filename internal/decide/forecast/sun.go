package forecast

import (
	"math"

	"northmere.example/rebound/protocol"
)

// No forecast that is given tells of sunshine, and what the sun does by day says nothing of the night.

// sun is the daily swing of a zone's free heat. It needs no place or time zone.
type sun struct {
	noon  float32 // the hour of UTC at which there is most
	swing float32 // degrees, from the least to the most
}

// Houses feel the sun from morningHours before its height, and their walls until eveningHours after.
const morningHours, eveningHours = 5, 6.5

// sunOf takes the first harmonic of a day's free heat.
func sunOf(gains *profile) sun {
	var across, along float64
	for hour, seen := range gains {
		if seen.weight == 0 {
			return sun{}
		}
		sin, cos := math.Sincos(2 * math.Pi * (float64(hour) + 0.5) / hoursPerDay)
		across, along = across+sin*float64(seen.value), along+cos*float64(seen.value)
	}
	return sun{noon: float32(math.Atan2(across, along) / (2 * math.Pi) * hoursPerDay), swing: float32(4 * math.Hypot(across, along) / hoursPerDay)}
}

// sinceNoon returns the hours from the sun's height, counted from its morning.
func (s sun) sinceNoon(m protocol.Minute) float32 {
	hour := float32(hourOf(m)) + float32(m%60)/60
	return float32(math.Mod(float64(hour-s.noon+morningHours+hoursPerDay), hoursPerDay)) - morningHours
}

// light returns how much of the sun's warmth there is some hours from its height.
func light(sinceNoon float32) float32 {
	away := max(sinceNoon/eveningHours, -sinceNoon/morningHours)
	return max(1-away*away, 0)
}

// plain returns the share of the swing that must be the sun's, since it is more than appliances give.
func (s sun) plain() float32 {
	const appliances = 4 // degrees
	return min(max(s.swing/appliances-1, 0), 1)
}

// dark returns how far an hour of UTC counts as free of sunshine.
func (s sun) dark(hour int) float32 {
	if light(s.sinceNoon(protocol.Minute(60*hour))) > 0 {
		return 1 - s.plain()
	}
	return 1
}

// afterDark returns a profile's scatter without its sunlit hours. Whether the warm days of one week were also the
// sunny ones is chance, which a slope on the outdoor temperature would carry into the night. Its clock is some hours forward.
func (s sun) afterDark(p *profile, forward int) (sum scatter) {
	for hour := range p {
		var part scatter
		part.add(p[hour].scatter, s.dark(hour+hoursPerDay-forward))
		sum.add(part, 1)
	}
	return sum
}

// sunshine returns the degrees by which it now feels warmer than last night's forecast did, as far as a bright day explains that.
func (z *zone) sunshine(now protocol.Minute) float32 {
	const brightest = 0.75 // of the usual swing, beyond it
	return z.sun.plain() * min(max(z.nightColder-z.feltColder(), 0), brightest*z.sun.swing*light(z.sun.sinceNoon(now)))
}

// noteNight keeps the forecast's error while no sun is in it.
func (z *zone) noteNight(now protocol.Minute) {
	if light(z.sun.sinceNoon(now)) == 0 {
		z.nightColder = z.feltColder()
	}
}

// faded returns the degrees of the present sunshine that will have gone some minutes later.
func (z *zone) faded(now, minutes protocol.Minute) float32 {
	degrees, since := z.sunshine(now), z.sun.sinceNoon(now)
	if degrees == 0 {
		return 0
	}
	return degrees * max(1-light(since+float32(minutes)/60)/light(since), 0)
}
