package allocate

import (
	"math"

	"northmere.example/rebound/internal/decide/planner/constraint"
	"northmere.example/rebound/internal/decide/planner/measure"
	"northmere.example/rebound/internal/model/commitment"
)

// A freed home can no longer be steered. So a plan ends only with the leave of its transformer and its feeder: by winning a bid, or from letsOut.
// Only an exclusion, an opt-out, a device that no plan can help and the time by which plans must end need no leave.

const (
	// exitShare is the part of the feeder's room for recovery that warm homes may take by leaving in one step.
	// What a home draws as it leaves is the least known of its loads, and each is wrong the same way.
	exitShare = 0.25
	// unknown stands for a room that has yet to be worked out.
	unknown = math.MaxFloat32
)

// exit is what the feeder has left for the homes that leave as a step ends.
type exit struct {
	// room is under the ceiling, if no held home gets a turn. Surplus is what warm ones may draw above their normal.
	room, surplus float32
	// homes may go all the same, since so many must in each step if all are to be free in time.
	homes float32
}

// openExit works that out for step k, given the load that no bid affects.
func (x *Section) openExit(k int, firm float32) {
	if x.Local || x.Guide.Homes < constraint.FewHomes {
		x.exit = exit{room: unknown, surplus: unknown}
		return
	}
	x.exit = exit{
		room:    x.Recovery[k] + x.play(k) - firm,
		surplus: exitShare * (x.Recovery[k] - x.Feeder.Baseline[k]),
		homes:   float32(x.Feeder.Homes) * x.Steps[k].Hours / measure.Hours(commitment.LeavingTime),
	}
}

// letsOut reports whether a unit's transformer and feeder have room for it to leave as step k ends, and takes that room.
func (x *Section) letsOut(s *Site, u *Unit, k int) bool {
	if !u.Felt || u.Idle() {
		return true
	}
	draw, surplus := min(u.FreeDraw(), u.UntilFull(u.Drain[k], s.hours))-u.idle, u.FreeDraw()-u.Drain[k]
	crowded := u.readyToLeave(0) && surplus > x.exit.surplus && x.exit.homes <= 0
	if crowded || draw > max(x.exit.room, 0) || u.Surge > 0 && !s.surgeFits(u) {
		return false
	}
	x.exit.room, x.exit.surplus, x.exit.homes = x.exit.room-draw, x.exit.surplus-surplus, x.exit.homes-u.partOfHome()
	return true
}

// surgeFits reports whether the ledger has room for a unit's strips once it leaves, and takes that room. Heat pumps that
// need their strips would otherwise all leave as the cut ends, and their neighbours would find no turn while those are charged.
func (s *Site) surgeFits(u *Unit) bool {
	debt := u.debt
	debt.Release()
	charged := measure.KW(debt.Free(constraint.FineStep))
	if charged <= u.Turn-u.Passing+supplyGrain {
		return true
	}
	if s.exitRoom == unknown {
		s.exitRoom = s.underCeiling
		for i := range s.bids {
			s.exitRoom -= s.bids[i].booked
		}
	}
	if charged-u.won > s.exitRoom {
		return false
	}
	s.exitRoom -= charged - u.won
	return true
}

// end ends a unit's plan in step k, so many hours into the timeline.
func (x *Section) end(u *Unit, k int, elapsed float32) {
	x.noteRhythm(u, k, elapsed)
	u.release()
}
