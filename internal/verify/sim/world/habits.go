package world

import (
	"northmere.example/rebound/internal/verify/sim/chance"
)

// habits is the part of a home that sets its physics each minute.
type habits struct {
	*traits
	noiseChance, carChance chance.Stream
	// A car starts each day within carWindow minutes of the local minute carFrom.
	carFrom, carWindow int
}

func (w *World) newHabits(t *traits) habits {
	h := habits{traits: t, noiseChance: t.chance.Named("noise"), carChance: t.chance.Named("charging")}
	if cars := w.HomeModel.Cars; cars != nil {
		h.carFrom = localMinute(cars.StartsBetween[0])
		if h.carWindow = localMinute(cars.StartsBetween[1]) - h.carFrom; h.carWindow < 0 {
			h.carWindow = modulo(h.carWindow, minutesPerDay)
		}
	}
	return h
}

func (h *habits) beginMinute(p *physics, c *conditions) {
	noise := h.noiseChance.For(int(c.minute))
	base := max(h.meanBaseKW(c)*(1+h.noise*noise.Normal()), 0)
	p.outdoor = c.outdoor
	p.gainRise, p.mainRise = p.perKW*base*h.heatsHome, p.perKW*h.mainHeatKW(c)
	if h.carKW > 0 {
		base += h.chargingKW(c)
	}
	p.other = watts(base)
}

func (h *habits) chargingKW(c *conditions) float64 {
	sinceWindow := modulo(c.local-h.carFrom, minutesPerDay)
	today := (c.local - h.carFrom - sinceWindow) / minutesPerDay
	for daysAgo := range 2 {
		stream := h.carChance.For(today - daysAgo)
		if minutes := sinceWindow + daysAgo*minutesPerDay - stream.Below(h.carWindow+1); minutes >= 0 {
			return min(max(h.carKWh*60-h.carKW*float64(minutes), 0), h.carKW)
		}
	}
	return 0
}

func modulo(n, by int) int { return (n%by + by) % by }

func (t *traits) meanBaseKW(c *conditions) float64 {
	if t.profile != nil {
		return float64(t.profile[modulo(c.local, len(t.profile))])
	}
	return t.baseKW * c.baseShape
}
