package ledger

import (
	"fmt"
	"slices"

	"northmere.example/rebound/protocol"
)

// Block is the length of one interval of a headroom forecast.
const Block protocol.Minute = 15

// maxWatts bounds every figure in a forecast, and maxCap every cap, so that sums cannot overflow.
const (
	maxWatts protocol.Watts = 100_000_000
	maxCap   protocol.Watts = 200_000
)

// Headroom is a transformer's limit and the forecast of what else must fit
// under it, in blocks from From. Outside its blocks nothing can be granted.
// Once booked, its slices are never changed.
type Headroom struct {
	Limit protocol.Watts  `wire:"1"`
	From  protocol.Minute `wire:"2"`
	// Other is all load but that of enrolled devices. Solar panels can make it negative.
	// It then counts as zero, since a cloud can take that room away.
	Other []protocol.Watts `wire:"3"`
	// Reserve covers forecast error, overrides and floor runs. It is as long as Other.
	Reserve []protocol.Watts `wire:"4"`
	// Supplied is what has been taken off Other for batteries' supply. It is empty, or as long as Other.
	Supplied []protocol.Watts `wire:"1570,since6"`
}

// Until returns the minute after the last block.
func (h *Headroom) Until() protocol.Minute { return h.From + Block*protocol.Minute(len(h.Other)) }

// Parts returns the other load and the reserve in minute m, and whether the forecast covers m.
func (h *Headroom) Parts(m protocol.Minute) (other, reserve protocol.Watts, covered bool) {
	if m < h.From || m >= h.Until() {
		return 0, 0, false
	}
	block := (m - h.From) / Block
	return max(0, h.Other[block]), h.Reserve[block], true
}

// Available returns what enrolled devices may draw together in minute m. It can be negative.
func (h *Headroom) Available(m protocol.Minute) protocol.Watts {
	other, reserve, covered := h.Parts(m)
	if !covered {
		return 0
	}
	return h.Limit - other - reserve
}

// nearest returns the minute that the forecast covers which is nearest to m.
func (h *Headroom) nearest(m protocol.Minute) protocol.Minute {
	return min(max(m, h.From), h.Until()-1)
}

func (h *Headroom) validate() error {
	switch {
	case len(h.Other) != len(h.Reserve) || len(h.Other) > int(Reach/Block)+1:
		return fmt.Errorf("headroom has %d blocks of load and %d of reserve; they must match, and span at most 48 hours", len(h.Other), len(h.Reserve))
	case len(h.Supplied) > 0 && len(h.Supplied) != len(h.Other) || slices.ContainsFunc(h.Supplied, outOfRange):
		return fmt.Errorf("headroom needs a supply from 0 to %d W for each block, or for none", maxWatts)
	case outOfRange(h.Limit) || slices.ContainsFunc(h.Reserve, outOfRange):
		return fmt.Errorf("headroom's limit and reserve must be from 0 to %d W", maxWatts)
	case slices.ContainsFunc(h.Other, func(w protocol.Watts) bool { return w < -maxWatts || w > maxWatts }):
		return fmt.Errorf("headroom's other load must be within %d W of zero", maxWatts)
	}
	return nil
}

func outOfRange(w protocol.Watts) bool { return w < 0 || w > maxWatts }
