package allocate

import (
	"northmere.example/rebound/internal/decide/planner/measure"
	"northmere.example/rebound/internal/model/commitment"
)

// A cap can only limit a battery's charging. One that charges from its panels takes nothing once the sun has gone,
// whatever turns it gets, so what it misses under a cap is lost until the next day.

// bidForSun enters the claim of such a battery to leave, from some hours before it would store sunshine. It reports whether a Programmed unit is one.
// It comes after cold homes until the sun shines, and is then due. The forecast has its usual charging already, so only the rest takes room.
func (x *Section) bidForSun(s *Site, i, k int) bool {
	u, step := &s.Units[i], &x.Steps[k]
	if step.Cutting || u.Lift > 0 || !x.sunIsNear(u, k) {
		return false
	}
	claim := float32(recovered)
	if u.SunCharge(k) > u.Least/2 {
		claim = measure.Clamp(u.Lack, recovered, strongest)
	}
	extra := min(u.addedDraw(), u.UntilFull(u.Drain[k], step.Hours))
	s.bids = append(s.bids, bid{
		claim: claim, unit: int32(i), mayLeave: true, leaves: true, cap: u.Turn, booked: u.FreeDraw(), expected: extra, drawn: extra,
	})
	return true
}

// sunIsNear reports whether a battery would store sunshine within the time that its neighbours need to leave in turn from step k.
// Once it shines, their usual charging has taken the room that the ledger wants for their catching up.
func (x *Section) sunIsNear(u *Unit, k int) bool {
	for j := k; j < len(x.Steps) && x.Steps[j].From < x.Steps[k].From+commitment.LeavingTime/2; j++ {
		if u.SunCharge(j) > u.Least/2 {
			return true
		}
	}
	return false
}

// addedDraw returns what a unit would draw under no cap, beyond what other load has of it already.
func (u *Unit) addedDraw() float32 {
	_, accepted := u.Accepts()
	return min(u.FreeDraw(), accepted)
}

// leavesWithin reports whether so many kW are room enough for a unit to leave. A battery that would only charge as it usually does needs none.
func (u *Unit) leavesWithin(room float32) bool {
	_, accepted := u.Accepts()
	return u.addedDraw()-u.idle <= room || accepted < u.Least
}
