package allocate

import (
	"northmere.example/rebound/internal/decide/planner/constraint"
)

// The ceiling comes before the time in which homes should recover. It keeps a margin under the no-event peak,
// and homes that are due may use that. Only a floor, an exclusion or the end of a plan takes the feeder further.

// The play is a share of the ceiling. A small feeder's ceiling has its play in it, and a cut is sized with less, which leaves room for error.
const (
	largePlay, smallPlay = 0.035, 0.015
	unsizedPlay          = 0.015
	// leastPlay is in heaters. With less, a few free thermostats that happen to be on would keep a home that is due from its turn.
	leastPlay = 2
)

// play returns how far homes that are due may take the section past its ceiling in step k.
func (x *Section) play(k int) float32 {
	share := float32(smallPlay)
	switch {
	case x.Steps[k].Cutting:
		return 0
	case x.Guide.Homes < constraint.FewHomes:
		return x.Feeder.Baseline[k] + float32(x.Feeder.Homes)*x.Feeder.LargestTurn // so few have no peak to keep under
	case x.large():
		share = largePlay
	}
	least := leastPlay * x.Feeder.LargestTurn
	if x.mode == Sizing {
		return max(least, (share-unsizedPlay)*x.Ceiling[k])
	}
	return max(least, share*x.Ceiling[k]) + max(0, x.Feeder.Lift[k]-max(0, x.Ceiling[k]-x.Recovery[k]))
}

// Undrawn is the share by which heaters draw less in their turns than is expected, as meters have shown. It applies before step Until.
type Undrawn struct {
	Share float32
	Until int
}

// HeldHeat returns what the heaters that are about to be held would draw with no event.
func (x *Section) HeldHeat() (kW float32) {
	for u := range x.units {
		if u.Felt && u.Following.Holds(1) {
			kW += u.Drain[1]
		}
	}
	return kW
}
