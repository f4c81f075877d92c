package allocate

import (
	"northmere.example/rebound/internal/decide/planner/constraint"
	"northmere.example/rebound/internal/decide/planner/risk"
)

// A house whose heater modulates hardly shows what it stores until it is cut. If it stores less than is supposed, it cools sooner.
// That costs a cut nothing until the home must have heat, and nothing of what batteries give.

// stored returns the flat cut that the enlisted units could keep up if their houses stored as little as they well may. Whole is that cut if they store what is supposed.
func (x *Section) stored(c *constraint.Cut, whole float32) float32 {
	share, length := risk.LeastStored(x.Outlook.Unseen), x.Remaining(c)
	var change float32
	for u := range x.units {
		if !u.Felt || !u.enlisted {
			continue
		}
		drain := x.sumOver(u, c).drain
		fall := max(u.Coasted(drain/length, length)-u.Lack, 1e-3)
		// A promise may take it past its allowance, but not so near its floor that it would run whatever the section draws.
		most := min(max(u.allowed, u.repayable), x.towardsFloor(u, floorShare/2, 0, c.Last))
		change += drain * (min(1, share*max(0, most-u.Lack)/fall) - min(1, max(0, u.allowed-u.Lack)/fall))
	}
	return whole + change/length
}
