package resource

import (
	"northmere.example/rebound/internal/decide/forecast"
	"northmere.example/rebound/internal/decide/planner/measure"
	"northmere.example/rebound/protocol"
)

// appliance describes what every load that can wait has in common, and adds what it draws with no event to baseline.
// Its drain is that draw, so its lack is just what has been withheld. Nothing of that leaks away, and nobody feels it.
func appliance(model *forecast.Appliance, level float32, reading Reading, times *Times, baseline []float32) Store {
	most, least := measure.KW(model.Most), measure.KW(model.Least)
	s := Store{
		Turn: most, Full: most, Unbounded: most, Least: most, Grain: most, Mass: max(level, 0.01), Waits: true,
		Normal: model.Normal, Lottery: 0.5, Drain: times.Series(),
	}
	if s.air = s.Mass; least < (1-LeastShare)*most {
		s.Least, s.Grain = least, (most-least)/(Parts-1)
	}
	for k, m := range times.Middles {
		half := protocol.Minute(times.Hours[k] * 30)
		s.Drain[k] = measure.KW(model.Mean(m-half, m+half+1))
		baseline[k] += s.Drain[k]
	}
	if model.Disobeys {
		s.Unfit = Doubted
	}
	s.Initial = State{Lack: measure.KWh(model.Behind) / s.Mass, Unsure: measure.KWh(model.Unsure), On: reading.InTurn || !reading.Held && reading.Power > 0}
	return s
}

// Bound returns the most that a store which waits should lack as step k ends.
func (s *Store) Bound(k int) float32 {
	if s.Floors == nil {
		return s.Deepest
	}
	return s.Floors[k] - carMargin
}
