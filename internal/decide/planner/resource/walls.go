package resource

// lateInStep is how far through a step the exchange with the walls is reckoned. Past the middle, a long step cannot overshoot.
const lateInStep = 0.6

// walls describes a store whose sensed part fills and drains much faster than the rest, as a room's
// air does over heavy walls. Turns planned by its whole mass would be too long: the air would
// reach the top of its swing early in each, and grow cold between them.
type walls struct {
	// excusedLead, unless it is nil, is how much more the air would lack than the walls with no event, by step.
	excusedLead []float32
	air         float32 // kWh that raise the sensed part alone by one level
	// exchange and wallRate are as in forecast.Walls, and zero for a store that fills as one.
	exchange, wallRate float32
}

// keptGap returns the share of the gap between air and walls that is left once the walls have followed for part of a step.
func (w *walls) keptGap(hours float32) float32 { return 1 / (1 + lateInStep*w.wallRate*hours) }

// felt returns the draw that would hold the sensed part steady in a step, and the kWh that would raise it by one level.
func (s *Store) felt(drain, hours float32) (need, mass float32) {
	if s.exchange == 0 {
		return drain, s.air
	}
	coupling := s.air * s.exchange * s.keptGap(hours)
	return drain + coupling*(s.wallLack-s.Lack), s.air + lateInStep*coupling*hours
}

// WholeDebt is Debt for all of its mass, and not only the part that is sensed.
func (s *Store) WholeDebt(k int) float32 {
	debt := s.Debt(k)
	if s.exchange != 0 {
		lead := s.Lack - s.wallLack
		if s.excusedLead != nil {
			lead -= s.excusedLead[k]
		}
		debt -= lead * (1 - s.air/s.Mass)
	}
	return debt
}

// excuseWithWalls works out what a heavy house would lack with no event, as its resident's changes come. It would now lack so many levels.
// Its walls take hours longer than its air to follow, and that would otherwise pass for a debt.
func (s *Store) excuseWithWalls(lack float32, times *Times) {
	free := *s
	free.State, free.Band = State{Lack: lack, wallLack: min(lack, s.Initial.wallLack)}, 0
	s.excusedLead = times.Series()
	for k, hours := range times.Hours {
		free.Begin(k)
		s.Excused[k], s.excusedLead[k] = free.Lack, free.Lack-free.wallLack
		free.RunFree(s.Drain[k], hours)
	}
}

// Lead returns the levels that its sensed part lacks as a cut ends, for each that it will lack once the walls have evened that out.
func (s *Store) Lead() float32 {
	if s.exchange == 0 {
		return 1
	}
	return s.air * (1 + s.exchange/s.wallRate) / s.Mass
}

// Steadying returns the draw that would hold its lack steady in a step.
func (s *Store) Steadying(drain, hours float32) float32 {
	need, _ := s.felt(drain, hours)
	return need
}

// Dip returns how much further than a store without walls it would fall in a step with no turn.
func (s *Store) Dip(drain, hours float32) float32 {
	if s.exchange == 0 {
		return 0
	}
	need, mass := s.felt(drain, hours)
	return max(0, need/mass-drain/s.Mass) * hours
}

// coastedWithWalls is Coasted for a heavy house. The whole cools steadily, while the air's lead over the walls settles.
func (s *Store) coastedWithWalls(short, hours float32) float32 {
	rate, lead := s.exchange+s.wallRate, s.Lack-s.wallLack
	speed := (short - s.Leak*s.Mass*s.Lack) * (1 - s.Leak*hours/2) / s.air
	x := rate * hours
	settled := 1 - 1/(1+x+x*x/2+x*x*x/6) // about 1 - exp(-x), and much quicker
	return s.Lack + (speed*hours*s.wallRate+(speed/rate-lead)*settled*s.exchange)/rate
}
