package shard

import (
	"math/bits"

	"northmere.example/rebound/internal/model/grid"
)

// SlotSet is a set of devices. The zero value is empty.
type SlotSet []uint64

// Has reports whether slot is in the set.
func (s SlotSet) Has(slot grid.Slot) bool {
	return int(slot/64) < len(s) && s[slot/64]&(1<<(slot%64)) != 0
}

// Len returns the number of devices in the set.
func (s SlotSet) Len() int {
	n := 0
	for _, word := range s {
		n += bits.OnesCount64(word)
	}
	return n
}

func (s *SlotSet) add(slot grid.Slot) {
	for int(slot/64) >= len(*s) {
		*s = append(*s, 0)
	}
	(*s)[slot/64] |= 1 << (slot % 64)
}

// remove reports whether slot was in the set.
func (s SlotSet) remove(slot grid.Slot) bool {
	had := s.Has(slot)
	if had {
		s[slot/64] &^= 1 << (slot % 64)
	}
	return had
}
