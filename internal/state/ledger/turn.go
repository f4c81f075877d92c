package ledger

import "northmere.example/rebound/protocol"

// ShortestTurn is the least that is worth giving or leaving of any device's turn.
const ShortestTurn protocol.Minute = 10

// ShortestTurn returns the least that is worth giving or leaving of the device's turn.
func (n Nameplate) ShortestTurn() protocol.Minute { return max(ShortestTurn, n.Run) }

// RunningOf returns the Running of a device that needs a cap of turn, and is expected to draw flatOut under it.
// A heater runs under no cap that is a watt short, so the turn counts exactly. In the estimate of its draw, small differences are noise.
func RunningOf(n Nameplate, turn, flatOut protocol.Watts) protocol.Watts {
	const grain = 100
	if flatOut > max(turn, n.Rated+n.Rated/10) {
		turn = (flatOut + grain - 1) / grain * grain
	}
	if n.Kind.Supplies() || turn <= n.Rated {
		return 0
	}
	return min(turn, maxCap)
}

// HasShortTurn reports whether some caps, from minute m on, have a turn of less than a heater needs.
func HasShortTurn(caps protocol.Schedule, m protocol.Minute, needs protocol.Watts) bool {
	for _, step := range caps[max(caps.Index(m), 0):] {
		if 0 < step.Watts && step.Watts < needs {
			return true
		}
	}
	return false
}
