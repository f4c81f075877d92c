package planner

import (
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/protocol"
)

// A device that leaves its plan owing heat or charge runs flat out until it has caught up: its resident
// has overridden, an operator has released it, or the plan ended early. It has no cap to be charged for,
// and its allowance is only its normal draw. So the rest is taken from the headroom, as part of the reserve.

// reserveCatchUp adds what an outcome expects of devices that are catching up to a site's committed reserve.
// A block that two steps share gets the lesser figure, since each step's turns were fitted beside its own.
func (r *round) reserveCatchUp(s *site, expected *outcome) {
	room, k := &s.headroom, 0
	for i := range room.Reserve {
		from := room.From + protocol.Minute(i)*ledger.Block
		for k+1 < len(r.steps) && r.boundary(k+1, s.phase) <= from {
			k++
		}
		extra := expected.catchUp[k]
		for j := k + 1; j < len(r.steps) && r.boundary(j, s.phase) < from+ledger.Block; j++ {
			extra = least(extra, expected.catchUp[j])
		}
		room.Reserve[i] += watts(extra)
	}
}
