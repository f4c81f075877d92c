package world

import (
	"math"

	"northmere.example/rebound/internal/verify/sim/chance"
	"northmere.example/rebound/internal/verify/sim/scenario"
	"northmere.example/rebound/protocol"
)

// routine is how a home's residents live.
type routine struct {
	away bool
	// The setpoint is lower by setback for setbackFor minutes from the local minute setbackFrom.
	setback                 protocol.CentiC
	setbackFrom, setbackFor int
	// Base load has a new factor every burstMinutes, counted from burstPhase.
	burstMinutes, burstPhase int
	burstSigma               float64
}

func (t *traits) drawRoutine(model *scenario.HomeModel) {
	if away := model.Away; away != nil {
		if s := t.chance.Named("away"); s.Percent(away.HomesPct) {
			t.away, t.setpoint = true, centiC(away.SetpointC.Draw(&s))
		}
	}
	if night := model.Setback; night != nil && !t.away {
		if s := t.chance.Named("setback"); s.Percent(night.HomesPct) {
			t.setback, t.setbackFrom = centiC(night.C.Draw(&s)), localMinute(night.From)
			t.setbackFor = modulo(localMinute(night.Until)-t.setbackFrom, minutesPerDay)
		}
	}
	if bursts := model.Bursts; bursts != nil {
		s := t.chance.Named("bursts")
		t.burstMinutes, t.burstSigma = int(math.Round(bursts.Minutes.Draw(&s))), bursts.Sigma.Draw(&s)
		t.burstPhase = s.Below(t.burstMinutes)
	}
}

// setpointIn returns the setpoint that the residents' routine gives.
func (t *traits) setpointIn(c *conditions) protocol.CentiC {
	if t.setback != 0 && modulo(c.local-t.setbackFrom, minutesPerDay) < t.setbackFor {
		return t.setpoint - t.setback
	}
	return t.setpoint
}

// adjustment is a change that residents have made to their setpoint for a while.
type adjustment struct {
	by    protocol.CentiC
	until protocol.Instant
}

// habits is the part of a home that sets its physics each minute.
type habits struct {
	*traits
	noiseChance, carChance, burstChance chance.Stream
	adjustments                         []adjustment
	showers                             showers
	// An uncontrolled car starts each day within carWindow minutes of the local minute carFrom.
	carFrom, carWindow int
}

func (w *World) newHabits(t *traits) habits {
	h := habits{traits: t, noiseChance: t.chance.Named("noise"), carChance: t.chance.Named("charging"), burstChance: t.chance.Named("burst")}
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
	if h.burstMinutes > 0 {
		burst := h.burstChance.For((int(c.minute) + h.burstPhase) / h.burstMinutes)
		base *= math.Exp(h.burstSigma * (burst.Normal() - h.burstSigma/2))
	}
	p.outdoor, p.local, p.setpoint = c.felt, c.local, h.setpointIn(c)
	for _, a := range h.adjustments {
		if c.minute.Start() < a.until {
			p.setpoint += a.by
		}
	}
	p.gainRise, p.mainRise = p.perKW*base*h.heatsHome, p.perKW*h.mainHeatKW(c)
	p.sunRise, p.solar = p.perKW*c.sun*h.windowM2, watts(c.sun*h.solarKW)
	if p.heatPump != nil {
		*p.heatPump = h.heatPumpIn(c)
	}
	if h.carKW > 0 {
		base += h.chargingKW(c)
	}
	if h.car != nil {
		p.visit = h.car.visitIn(c)
	}
	if h.tank != nil {
		p.hotWaterWh = h.tank.drawIn(c, &h.showers)
	}
	p.other = watts(base) - p.solar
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
