package planner

import (
	"northmere.example/rebound/internal/ledger"
	"northmere.example/rebound/protocol"
)

// A device that leaves its plan owing heat or charge runs flat out until it has caught up: its resident
// has overridden, an operator has released it, or the plan ended early. It has no cap to be charged for,
// and its allowance is only its normal draw. So the rest is taken from the headroom, as part of the reserve.

const (
	// Released homes take turns only if there is room for pacedGain times their normal draw, so that all grow warmer.
	pacedGain = 1.1
	// pacedClaim puts a released home that is below its setpoint ahead of every other bid.
	// It rises so steeply with the cold that no bonus keeps a warmer one running.
	pacedClaim, pacedSteepness = mustRun + 1, 5
)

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

// paceReleased has a site's released homes take turns from step k on, if they would overload it even with
// every neighbour's turn withdrawn. A home that was released alone is left alone, and none is ever made colder.
func (r *round) paceReleased(s *site, k int) {
	if !s.anyReleased {
		return
	}
	var homes int
	var normal float32
	var paced bool
	for i := range s.heaters {
		switch h := &s.heaters[i]; {
		case h.paceable():
			homes, normal, paced = homes+1, normal+h.normal[k], paced || h.held
		case h.released && h.movable && h.held:
			h.release() // it has become a medical home
		}
	}
	if !paced && (homes < 2 || k > 1) {
		return
	}
	load := r.loadWithoutTurns(s, k)
	room := s.inTurns(s.available[k] - s.fixedTurns(k) - s.heatingWithoutTurns(k, func(h *heater) bool { return !h.paceable() }))
	// Otherwise those that are held stay so, and leave like any other home once they have caught up.
	switch {
	case room < pacedGain*normal:
		s.holdReleased(false)
	case k == 1 && homes >= 2 && load > most(kW(s.Limit), r.harmless(s, k)):
		s.holdReleased(true)
	}
}

func (m *member) paceable() bool { return m.released && m.movable && !m.enrolment.Medical }

// fixedTurns returns the turns in step k that no new plan can withdraw.
func (s *site) fixedTurns(k int) (sum float32) {
	for i := range s.heaters {
		if h := &s.heaters[i]; h.held && !h.movable {
			sum += h.capIn(k, h.rated)
		}
	}
	for i := range s.batteries {
		if b := &s.batteries[i]; b.held && !b.movable {
			sum += b.capIn(k, b.charging)
		}
	}
	return sum
}

// holdReleased puts a site's released devices under caps, or frees those that are.
func (s *site) holdReleased(hold bool) {
	for i := range s.heaters {
		switch h := &s.heaters[i]; {
		case !h.paceable():
		case hold:
			h.held = true
		case h.held:
			h.release()
		}
	}
	for i := range s.batteries {
		if b := &s.batteries[i]; b.paceable() {
			b.held = hold
		}
	}
}
