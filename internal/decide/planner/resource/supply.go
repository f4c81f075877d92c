package resource

import "math"

// unsureShare is the extra refilling that is booked, as a share of the energy still to be supplied or put back.
// A home may use more than forecast, and a battery that is freed before it is full charges at full power.
const unsureShare = 0.2

// Supply describes a store that can give energy back.
type Supply struct {
	// Most is the highest power that it gives. Unless it Exports, it gives no more than its home draws.
	Most    float32
	Exports bool
	// covers means that its own programme supplies all that its home draws, whenever it supplies any.
	covers bool
	// OwnStock is the kWh that it would now have left to supply with no event.
	OwnStock float32
	// efficiency is that of a round trip. All the loss falls on refilling.
	efficiency float32
	// HomeLoad is what its home draws apart from enrolled devices, and own what it supplies with no event, by step.
	HomeLoad, own []float32
	// usual is what its own programme draws, by step. Nightly is the part that is surely from the grid, and sunny that at midday. They are nil if it has none.
	usual, nightly, sunny []float32
	// accepts is the most that its programme lets it charge at, by step. It is nil if it charges whenever it is short.
	accepts []float32
}

// Within returns what it gives under a limit in step k, while it has the charge and its home's heater is off.
func (s *Supply) Within(limit float32, k int) float32 {
	if limit = min(limit, s.Most); s.Exports {
		return limit
	}
	return min(limit, s.HomeLoad[k])
}

// OwnSupply returns what it would supply in step k with no event.
func (s *Store) OwnSupply(k int) float32 {
	if s.Supply == nil {
		return 0
	}
	return s.Supply.own[k]
}

// Covering reports whether it would be supplying all of its home's load in step k with no event.
func (s *Store) Covering(k int) bool { return s.OwnSupply(k) > 0 && s.Supply.covers }

// Covers reports whether its own programme supplies all that its home draws, whenever it supplies any.
func (s *Supply) Covers() bool { return s.covers }

// OwnCharge returns what it would draw from the grid in step k with no event.
func (s *Store) OwnCharge(k int) float32 {
	if s.Supply == nil || s.Supply.nightly == nil {
		return 0
	}
	return s.Supply.nightly[k]
}

// Programmed reports whether it is a battery with a programme of its own.
func (s *Store) Programmed() bool { return s.Supply != nil && s.Supply.usual != nil }

// SunCharge returns what it would store of the sun in step k with no event.
func (s *Store) SunCharge(k int) float32 {
	if !s.Programmed() {
		return 0
	}
	return s.Supply.sunny[k]
}

// Accepts returns the most that it would draw in the present step under a cap, and how much more than with no event under none.
func (s *Store) Accepts() (held, free float32) {
	if s.Supply == nil || s.Supply.accepts == nil {
		return math.MaxFloat32, math.MaxFloat32
	}
	most := s.Supply.accepts[s.step]
	return most, max(0, most-s.Supply.usual[s.step])
}

// showsItsPace takes the draw of one that is short and free to catch up. If it does not, it has all that its programme wants, until that
// next charges. While the sun shines, it goes on taking as much more than usual as it does now.
func (s *Supply) showsItsPace(draw float32) {
	if draw < LeastShare*s.accepts[0] {
		for k := 0; k < len(s.accepts) && s.usual[k] < LeastShare*s.accepts[k]; k++ {
			s.accepts[k] = 0
		}
	}
	for k := 0; k < len(s.accepts) && s.sunny[k] > 0; k++ {
		s.accepts[k] = min(s.accepts[k], s.usual[k]+max(0, draw-s.usual[0]))
	}
}

// Spendable returns the kWh that it can supply before it lacks so many levels, if it would have supplied own kWh anyway.
// It is negative if it lacks more already.
func (s *Store) Spendable(lack, own float32) float32 {
	return min(s.Stock, (lack-s.Lack)*s.Mass*s.Supply.efficiency+own)
}

// Supplying returns the power that it gives, within a limit, to a home that draws load.
func (s *Store) Supplying(limit, load, hours float32) float32 {
	if !s.Supply.Exports {
		limit = min(limit, load)
	}
	return max(0, min(limit, s.Supply.Most, s.Stock/hours))
}

// Give takes a step's supply out of it.
func (s *Store) Give(supply float32, k int, hours float32) {
	extra := (supply - s.Supply.own[k]) * hours
	s.Stock -= supply * hours
	s.Lack += extra / s.Supply.efficiency / s.Mass
	s.Unsure += unsureShare * max(0, extra)
}
