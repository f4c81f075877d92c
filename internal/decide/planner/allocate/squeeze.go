package allocate

import (
	"northmere.example/rebound/internal/decide/planner/measure"
	"northmere.example/rebound/internal/decide/planner/resource"
	"northmere.example/rebound/internal/model/commitment"
)

// The evening's cars may be about to take all of a site's room, with no event too. Turns would then not even keep its homes as warm as they
// are, and those still held would come out of that peak owing far more than the cut took. So they leave while there is room.
// A peak of heating alone is too shallow for that to pay: see journal/loads-that-wait.md.

// squeezed reports whether a site is recovering in step k, and has room that will be gone before its homes would usually have left.
func (x *Section) squeezed(s *Site, k int) bool {
	step := &x.Steps[k]
	if s.cars == 0 || step.Cut == nil || step.Ahead() || s.Spare[k] <= 0 {
		return false
	}
	for j := k + 1; j < len(x.Steps) && x.Steps[j].Elapsed < step.Elapsed+measure.Hours(commitment.LeavingTime); j++ {
		if s.Spare[j] <= 0 {
			for u := range s.units {
				if u.Floors != nil && u.Drain[j] > resource.LeastShare*u.Full {
					return true
				}
			}
			return false
		}
	}
	return false
}

// bidToEscape enters the claim of a unit to leave a site that is squeezed, and reports whether it is one that should.
// One with a choice of caps is better off with those.
func (x *Section) bidToEscape(s *Site, i, k int) bool {
	u := &s.Units[i]
	if u.Divisible() || u.Protected || u.Settles > 0 || u.Debt(k) > recovered {
		return false
	}
	draw := min(u.FreeDraw(), u.UntilFull(u.Drain[k], s.hours))
	if u.Idle() {
		draw = 0
	}
	s.bids = append(s.bids, bid{
		claim: recovered + max(0, u.Lack), unit: int32(i), mayLeave: true, leaves: true,
		cap: u.Turn, booked: max(u.Turn, u.FreeDraw()), expected: draw, drawn: u.FreeDraw(),
	})
	return true
}
