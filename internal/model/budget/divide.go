package budget

import (
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

// A lower share costs its section new plans, and a forecast will change. So one is lowered only if another section is short
// by the share worthMoving, and by that much more for each hour ahead. Watts that nobody has are handed out from worthGiving.
const worthMoving, eachHour, worthGiving = 0.02, 0.005, 0.005

// Need is what a section says of its load.
type Need struct {
	Section
	// Wanted is its load with no turns and a margin, and Flexible is what turns could take off that.
	Wanted, Flexible Profile
	// Rated is its part of its own feeder's rating, if it has one. More than that is of no use to it.
	Rated Profile
	// Promised has the minutes in which an event counts on its share.
	Promised grid.Spans
	// Booked and Version are as in a Move.
	Booked  Profile
	Version uint64
}

// claim is one section's in one quarter.
type claim struct{ wanted, flexible, least, given float64 }

// Moves returns the moves that some needs call for, or nil if they are not worth making, or cannot be made yet.
// A section that has said nothing keeps its share.
func (b Budget) Moves(needs map[Section]*Need, now protocol.Minute) []Move {
	moves := make([]Move, len(b.Shares))
	for n, s := range b.Shares {
		if moves[n] = (Move{Section: s.Section, Wish: s.Allowed.since(now)}); needs[s.Section] != nil {
			moves[n].Booked, moves[n].Version = needs[s.Section].Booked, needs[s.Section].Version
		}
	}
	limits := b.limits(now)
	for i, limit := range limits.Watts {
		if limit == protocol.Free {
			continue
		}
		m, claims := limits.Start(i), b.claims(needs, limits.span(i), int64(limit))
		divide(float64(limit), claims)
		allowed, _ := b.totals(m)
		afresh, spare := allowed > int64(limit), float64(int64(limit)-allowed) > worthGiving*float64(limit)
		for n, c := range claims {
			// No plan can reach the present quarter.
			afresh = afresh || i > 0 && min(c.given, c.wanted) > float64(b.Shares[n].Allowed.At(m))*(1+worthMoving+eachHour*float64(m-now)/60)
		}
		for n, c := range claims {
			if wish := &moves[n].Wish.Watts[i]; afresh || spare && protocol.Watts(c.given) > *wish {
				*wish = protocol.Watts(c.given)
			}
		}
	}
	if !b.Divided(now) || b.differsFrom(b.After(moves, now, 0), limits) {
		return moves
	}
	return nil
}

// differsFrom reports whether, in some quarter, enough changes hands to matter to the smallest section.
func (b Budget) differsFrom(next Budget, quarters Profile) bool {
	for i := range quarters.Watts {
		moved, smallest := 0.0, Ample
		for n, s := range b.Shares {
			was, is := s.Allowed.At(quarters.Start(i)), next.Shares[n].Allowed.At(quarters.Start(i))
			moved, smallest = moved+float64(max(was-is, is-was)), min(smallest, was)
		}
		if moved > worthGiving*float64(smallest) {
			return true
		}
	}
	return false
}

func (b Budget) claims(needs map[Section]*Need, quarter grid.Span, limit int64) []claim {
	m, claims := quarter.From, make([]claim, len(b.Shares))
	allowed, kept := b.totals(m)
	var size int64
	for _, s := range b.Shares {
		size += s.Size
	}
	for n, s := range b.Shares {
		need, c := needs[s.Section], &claims[n]
		switch {
		case need == nil && allowed > limit:
			c.least = float64(limit * s.Size / max(size, 1))
		case allowed > limit || need != nil && !need.Promised.Overlaps(m, quarter.Until):
		case need != nil && kept <= limit: // the event may have been admitted as its share was being lowered
			c.least = float64(s.Kept.At(m))
		default:
			c.least = float64(s.Allowed.At(m))
		}
		if need == nil {
			continue
		}
		if c.wanted, c.flexible = float64(max(need.Wanted.At(m), 1)), float64(need.Flexible.At(m)); b.Key.Feeder == "" && len(need.Rated.Watts) > 0 {
			anyway := min(max(c.wanted-float64(need.Rated.At(m)), 0), c.flexible)
			c.wanted, c.flexible = c.wanted-anyway, c.flexible-anyway
		}
		c.flexible = min(c.flexible, c.wanted)
	}
	return claims
}

// divide shares out a lack by what each claim could give, and what is then still lacking or left over by their loads. None gets less than its least.
func divide(limit float64, claims []claim) {
	settled := make([]bool, len(claims))
	for again := true; again; {
		left, wanted, flexible := limit, 0.0, 0.0
		for n, c := range claims {
			if settled[n] {
				left -= c.least
			} else {
				wanted, flexible = wanted+c.wanted, flexible+c.flexible
			}
		}
		taken := min(max(wanted-left, 0), flexible)
		again = false
		for n := range claims {
			if c := &claims[n]; !settled[n] {
				if c.given = (c.wanted - c.flexible*taken/max(flexible, 1)) * left / max(wanted-taken, 1); c.given < c.least {
					c.given, settled[n], again = c.least, true, true
				}
			}
		}
	}
}
