package main

import (
	"math"
	"math/rand/v2"
	"time"

	"northmere.example/rebound/acceptance/audit"
	"northmere.example/rebound/protocol"
)

// Outside a winter run, nothing varies.
const (
	steadyOutdoorC = -8.0
	steadyOther    = protocol.Watts(800) // in each home
)

const day = 24 * time.Hour

// habits is all that no plan changes in a home. It is a function of time, so twins and the history share it.
type habits struct {
	winter    bool
	seed      uint64
	tank, car bool
}

// moment is what a home's weather and residents are doing.
type moment struct {
	outdoorC        float64
	other, hotWater protocol.Watts
	car             visit // zero while it is away
	dark            bool
}

// visit is a car's night at its charger.
type visit struct {
	from, due time.Time
	needsWh   float64
}

func (r *run) habitsOf(home *audit.Home) habits {
	return habits{r.winter, r.random(home.ID + "-habits").Uint64(), home.Has(audit.Tank), home.Has(audit.Charger)}
}

// outdoorC is coldest at five in the morning, and no two days of a week are alike.
func (h habits) outdoorC(t time.Time) float64 {
	if !h.winter {
		return steadyOutdoorC
	}
	hours := t.Sub(firstDay).Hours()
	return -10 - 2*math.Cos(2*math.Pi*(hours-5)/24) - 1.5*math.Sin(2*math.Pi*hours/130)
}

func (h habits) at(t time.Time) moment {
	m := moment{outdoorC: h.outdoorC(t), other: steadyOther}
	if !h.winter {
		return m
	}
	hour := t.Sub(t.Truncate(day)).Hours()
	morning, evening := bump(hour, 7.5, 1.2), bump(hour, 18.5, 1.7)
	slot := t.Truncate(10 * time.Minute)
	m.other = protocol.WattsOf((0.6 + 0.4*morning + 0.8*evening) * (0.6 + 0.8*h.luck(slot, 0)))
	if h.tank && h.luck(slot, 1) < 0.03+0.15*morning+0.1*evening {
		m.hotWater = 6000
	}
	if h.car {
		night := t.Add(-day / 2).Truncate(day)
		v := visit{night.Add(hoursOf(16 + 5*h.luck(night, 2))), night.Add(hoursOf(30 + 2*h.luck(firstDay, 3))), 6000 + 10000*h.luck(night, 4)}
		if !t.Before(v.from) && t.Before(v.due) {
			m.car = v
		}
	}
	return m
}

// luck is uniform from 0 to 1, and is the same whenever one question is asked of one time.
func (h habits) luck(t time.Time, question uint64) float64 {
	const spread = 0x9e3779b97f4a7c15
	return float64(rand.NewPCG(h.seed, (uint64(t.Unix())+question)*spread).Uint64()>>11) / (1 << 53)
}

func bump(x, centre, width float64) float64 {
	return math.Exp(-(x - centre) * (x - centre) / (2 * width * width))
}

func hoursOf(hours float64) time.Duration { return time.Duration(hours * float64(time.Hour)) }
