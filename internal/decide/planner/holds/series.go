package holds

import (
	"northmere.example/rebound/internal/decide/forecast"
	"northmere.example/rebound/protocol"
)

// Slot is the grain of holds, and of everything that is worked out for them.
const Slot protocol.Minute = 5

// Series is kW by slot, and zero outside its slots. The zero value is empty.
type Series struct {
	From protocol.Minute
	KW   []float32
}

// At returns the value in minute m.
func (s *Series) At(m protocol.Minute) float32 {
	if i := int((m - s.From) / Slot); m >= s.From && i < len(s.KW) {
		return s.KW[i]
	}
	return 0
}

// Mean returns the mean between two minutes.
func (s *Series) Mean(from, until protocol.Minute) (mean float32) {
	for m := from; m < until && len(s.KW) > 0; {
		next := min(until, (m/Slot+1)*Slot)
		mean, m = mean+s.At(m)*float32(next-m)/float32(until-from), next
	}
	return mean
}

// Add adds to the slot of minute m, unless that is before the first.
func (s *Series) Add(m protocol.Minute, kW float32) {
	if i := int((m - s.From) / Slot); m >= s.From {
		s.KW = append(s.KW, make([]float32, max(0, i+1-len(s.KW)))...)
		s.KW[i] += kW
	}
}

// NewSeries returns an empty one, whose first slot has minute m.
func NewSeries(m protocol.Minute) *Series { return &Series{From: m / Slot * Slot} }

// AddEffect adds what a house will draw beyond its draw with no event, from the first slot on. Its hold may be none, or one that has ended.
func (s *Series) AddEffect(house *forecast.Setback, hold protocol.Hold) {
	held, alone := house.Held, house.Alone
	if held == alone && hold.Until <= s.From {
		return
	}
	from := s.From
	if held == alone {
		from = max(from, hold.From/Slot*Slot)
	}
	for m := from; m < max(hold.Until, s.From)+tailSlots*Slot; m += Slot {
		s.Add(m, house.Run(&held, m, Slot, hold.At(m+Slot/2))-house.Run(&alone, m, Slot, 0))
	}
}
