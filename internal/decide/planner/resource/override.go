package resource

// overriders is what a store may be doing if its resident has overridden. It first runs to the top of its
// swing, and then rests. So one that was overridden early in a cut draws less than usual late in it.
type overriders struct {
	// catching is the chance that it is still on its way up, and owed the kWh that this is expected to take.
	catching, owed float32
	// ahead is the kWh that it is expected to go without, as it comes down again.
	ahead float32
}

// Override advances the chance of an override, at the given rate an hour, and returns the
// expected draw of that possibility. Any other draw counts for 1 - Overridden.
func (s *Store) Override(rate float32, k int, hours float32) float32 {
	drain, fresh := s.Drain[k], (1-s.Overridden)*rate*hours
	if rate == 0 && s.catching+s.ahead == 0 {
		return s.Overridden * (drain - s.OwnSupply(k))
	}
	surplus, swing := max(0, s.Unbounded-drain)*hours, s.Band*s.air
	// The runs that are under way have anything up to twice their mean still to go.
	done := s.catching * min(1, s.catching*surplus/(2*s.owed+1e-9))
	repaid := min(s.owed, (s.catching-done/2)*surplus)
	s.ahead += done * swing
	given := min(s.ahead, (s.Overridden-s.catching+done/2)*drain*hours)
	// Those who override in this step do so half way through, on average.
	switch need := s.Lack*s.Mass + swing; {
	case rate == 0:
	case need > 0:
		repaid, s.catching, s.owed = repaid+fresh*min(need, surplus/2), s.catching+fresh, s.owed+fresh*need
	default:
		given, s.ahead = given+fresh*min(swing-need, drain*hours/2), s.ahead+fresh*(swing-need)
	}
	s.Overridden, s.catching, s.owed, s.ahead = s.Overridden+fresh, s.catching-done, max(0, s.owed-repaid), s.ahead-given
	return s.Overridden*(drain-s.OwnSupply(k)) + (repaid-given)/hours
}

// EndOverride ends the chance that it has been overridden so far.
func (s *Store) EndOverride() { s.Overridden, s.overriders = 0, overriders{} }
