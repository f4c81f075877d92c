package protect

import (
	"slices"

	"northmere.example/rebound/internal/decide/planner/allocate"
	"northmere.example/rebound/internal/decide/planner/measure"
	"northmere.example/rebound/internal/decide/planner/resource"
)

// A car that is left until its deadline is left short by any outage. So cars charge as early as there is room,
// ahead of homes that are warm. See journal/charging-early.md. A car's level is an hour's charging.

const (
	// spareLevels is how much sooner than it must a car is to be full.
	spareLevels = 3
	// A car that lacks anything counts as a home that lacks eager, or more as its time to spare runs out.
	eager = 0.1
	// worthCharging is the levels that new plans must bring forward, and tooLate those for which more than turns is tried.
	worthCharging, tooLate = 0.5, 0.25
	// A car that lacks less than charged is full.
	charged = 0.01
)

func isCar(u *allocate.Unit) bool { return u.Floors != nil }

// lateness returns what a car lacks in step k beyond what would leave it its time to spare.
func lateness(u *allocate.Unit, k int) float32 { return max(0, u.Lack-max(0, u.Bound(k)-spareLevels)) }

// carNeed is need for a car that would lack so much.
func carNeed(u *allocate.Unit, k int, lack float32) float32 {
	used := measure.Clamp(lack/max(u.Bound(k)-spareLevels, resource.LeastShare), 0, 1)
	return eager + (desperate-eager)*used*used
}

// leavesCarsLate reports whether an outcome does so by enough to spend batteries and the margin on them.
func (o *Outcome) leavesCarsLate() bool { return slices.Max(o.Late) > tooLate }
