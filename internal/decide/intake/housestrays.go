package intake

import "math/bits"

// A sum can hold minutes that do not belong in it: those of a meter that is behind another transformer, and exports that a net
// reading has taken off already. Where their readings were not kept, they go only when a request has all the rest of the hour.

// Meters yields the marks of the meters that it takes to be its own, and of their homes.
func (h *Billing) Meters(yield func(meter, home uint32) bool) {
	for _, m := range h.meters {
		if !m.left && !yield(m.id, m.home) {
			return
		}
	}
}

// misplaced returns the minutes in which a meter should not count.
func (h *Billing) misplaced(m *houseMeter) (minutes minuteSet) {
	if m.left {
		minutes.fill(m.counted, h.Start())
	} else if m.exported {
		minutes.fill(h.drawingOf(m).net, h.Start())
	}
	return minutes
}

// eachSuspect visits the meters that may have been counted where they are misplaced.
func (h *Billing) eachSuspect(visit func(m *houseMeter, counted, misplaced *minuteSet)) {
	var counted, misplaced minuteSet
	for i := range h.meters {
		if m := &h.meters[i]; m.left || m.exported {
			counted.fill(m.counted, h.Start())
			misplaced = h.misplaced(m)
			visit(m, &counted, &misplaced)
		}
	}
}

// surplus counts each hour's misplaced minutes.
func (h *Billing) surplus() (minutes [HouseHours]int32) {
	h.eachSuspect(func(_ *houseMeter, counted, misplaced *minuteSet) {
		for hour := range minutes {
			minutes[hour] += int32(bits.OnesCount64(counted[hour] & misplaced[hour]))
		}
	})
	return minutes
}

// dropSurplus forgets those of the hours that have been corrected.
func (h *Billing) dropSurplus(corrected *[HouseHours]bool) {
	h.eachSuspect(func(m *houseMeter, counted, misplaced *minuteSet) {
		for hour := range counted {
			if corrected[hour] {
				counted[hour] &^= misplaced[hour]
			}
		}
		m.counted = counted.spans(h.Start())
	})
}

// straySizes returns the usual watts, in each hour, of the meters that have left, and of the exports that have been taken off twice.
func (h *Billing) straySizes() (left, twice [HouseHours]float32) {
	h.eachSuspect(func(m *houseMeter, counted, misplaced *minuteSet) {
		for hour := range left {
			if size := m.size * float32(bits.OnesCount64(counted[hour]&misplaced[hour])) / 60; !m.exported {
				left[hour] += size
			} else if !m.left {
				twice[hour] += size
			}
		}
	})
	return left, twice
}
