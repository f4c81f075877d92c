package planner

import (
	"northmere.example/rebound/internal/decide/forecast"
	"northmere.example/rebound/internal/decide/planner/holds"
	"northmere.example/rebound/internal/decide/planner/measure"
	"northmere.example/rebound/internal/decide/planner/risk"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/protocol"
)

// streetSlots is how far ahead a TimedStreet looks.
const streetSlots = int(ledger.LongestCatchUp / holds.Slot)

// TimedStreet is the simulated load of one transformer, for ending timed holds sooner between rounds.
// Where most of its load is on such holds, its ledger keeps too small a reserve to judge that alone.
type TimedStreet struct {
	now    protocol.Minute
	houses map[grid.Slot]*heldHouse
	// spare is the kW that may be added in each slot.
	spare [streetSlots]float32
}

// heldHouse has the kW of each slot, under its hold and with no event.
type heldHouse struct {
	*forecast.Setback
	hold        protocol.Hold
	held, alone [streetSlots]float32
}

// NewTimedStreet simulates a transformer. HoldOf returns the hold that a thermostat is expected to follow, which may be none.
func NewTimedStreet(outlook *forecast.Outlook, t *forecast.Transformer, now protocol.Minute, holdOf func(grid.Slot) protocol.Hold) *TimedStreet {
	s := &TimedStreet{now: now, houses: map[grid.Slot]*heldHouse{}}
	var timed, others, variance float32
	for i := range t.Heaters {
		h := &t.Heaters[i]
		normal := measure.KW(h.Normal(now))
		if h.Setback == nil {
			others += normal
			continue
		}
		house := &heldHouse{Setback: h.Setback, hold: holdOf(h.Slot)}
		house.held, house.alone = s.run(house, house.Held, house.hold), s.run(house, house.Alone, protocol.Hold{})
		if s.houses[h.Slot], timed = house, timed+normal; !house.Modulates() {
			variance += ofCycles * normal * max(0, measure.KW(h.Running(now))-normal)
		}
	}
	if !mostlyTimed(timed, others) {
		return new(TimedStreet)
	}
	var peak float32
	for m := now; m < s.minute(streetSlots); m += forecast.BlockMinutes {
		peak = max(peak, noEventLoad(outlook, t, m))
	}
	for k := range s.spare {
		m := s.minute(k)
		block := outlook.Block(m)
		l := risk.Load{Limit: measure.KW(t.Limit), Timed: peak, Withheld: measure.KW(t.Allowance[block]), Error: errorWithCycles(t, block, variance)}
		s.spare[k] = l.FreeingBound() - noEventLoad(outlook, t, m)
		for i := range t.Heaters {
			if house := s.houses[t.Heaters[i].Slot]; house != nil {
				s.spare[k] -= house.held[k] - house.alone[k]
			}
		}
	}
	return s
}

func noEventLoad(outlook *forecast.Outlook, t *forecast.Transformer, m protocol.Minute) float32 {
	load := t.Other[outlook.Block(m)]
	for i := range t.Heaters {
		load += t.Heaters[i].NoEvent(m)
	}
	for i := range t.Appliances {
		load += t.Appliances[i].NoEvent(m)
	}
	return measure.KW(load)
}

func (s *TimedStreet) minute(k int) protocol.Minute { return s.now + protocol.Minute(k)*holds.Slot }

func (s *TimedStreet) run(house *heldHouse, from forecast.Phases, hold protocol.Hold) (kW [streetSlots]float32) {
	for k := range kW {
		kW[k] = house.Run(&from, s.minute(k), holds.Slot, hold.At(s.minute(k)+holds.Slot/2))
	}
	return kW
}

// End ends a thermostat's hold in some minute, if its catching up then has room in every half hour, and reports whether it has.
// Its normal draw needs none, since the ledger has kept that for it throughout.
func (s *TimedStreet) End(slot grid.Slot, until protocol.Minute) bool {
	const span, slight = 6, 0.25 // slots, and kW
	house := s.houses[slot]
	if house == nil {
		return true
	}
	hold := house.hold
	hold.Until = until
	freed := s.run(house, house.Held, hold)
	for from := range streetSlots - span {
		var added, beyond, spare float32
		for k := from; k < from+span; k++ {
			added, beyond, spare = added+freed[k]-house.held[k], beyond+freed[k]-house.alone[k], spare+s.spare[k]
		}
		if min(added, beyond) > max(span*slight, spare) {
			return false
		}
	}
	for k := range s.spare {
		s.spare[k] -= freed[k] - house.held[k]
	}
	house.hold, house.held = hold, freed
	return true
}
