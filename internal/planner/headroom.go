package planner

import (
	"math"

	"northmere.example/rebound/internal/ledger"
	"northmere.example/rebound/protocol"
)

var (
	// reserveSigmas is how many standard deviations of unbooked load the reserve covers.
	reserveSigmas = tune("reserveSigmas", 2.5)
	// overrideHours is how long an overriding home goes on drawing more than its turns.
	overrideHours = tune("overrideHours", 4)
)

const (
	// briefShare is the part of a short burst, such as strips or a battery's
	// refill after an override, that is present in any one quarter of an hour.
	briefShare = 0.25
)

// setHeadroom works out a site's headroom, and what it leaves available in each step.
//
// The reserve covers error in the forecast of other load, and the overrides that are
// expected; those that have happened are simulated. Below that, plans keep a margin for
// a run of bad luck in overrides, which is also the slack in which replans move.
// With first plans, the allowances of the homes that are off stand in for the overrides.
func (r *round) setHeadroom(s *site) {
	var surge, surgeSquared float32 // what overrides would add, if every home made one
	for i := range s.heaters {
		h := &s.heaters[i]
		extra := most(0, h.rated-h.allowance) + briefShare*h.strips
		if h.battery != nil {
			extra += briefShare * h.battery.rated
		}
		surge, surgeSquared = surge+extra, surgeSquared+extra*extra
	}
	room := &s.headroom
	room.Limit, room.From = s.Limit, r.steps[0].from/ledger.Block*ledger.Block
	room.Other, room.Reserve, r.margins = room.Other[:0], room.Reserve[:0], r.margins[:0]
	for i, share := range r.overriding {
		block := r.forecast.block(room.From + protocol.Minute(i)*ledger.Block)
		forecastError := kW(s.outlook.Error[block])
		whole := share*surge + reserveSigmas*sqrt(forecastError*forecastError+share*(1-share)*surgeSquared)
		reserve := reserveSigmas * forecastError
		if !r.first {
			reserve += share * surge
		}
		room.Other, room.Reserve = append(room.Other, s.outlook.Other[block]), append(room.Reserve, watts(reserve))
		r.margins = append(r.margins, whole-reserve)
	}
	for k := range r.steps {
		s.available[k], s.grantable[k] = math.MaxFloat32, math.MaxFloat32
		for m, until := r.boundary(k, s.phase), r.boundary(k+1, s.phase); m < until; m += ledger.Block - m%ledger.Block {
			grantable := kW(room.Available(m))
			s.grantable[k] = least(s.grantable[k], grantable)
			s.available[k] = least(s.available[k], grantable-r.margins[min(int((m-room.From)/ledger.Block), len(r.margins)-1)])
		}
	}
}

// overridingShares returns, for each block of headroom, the share of homes that
// will have overridden from now on and still be making up their heat.
func (r *round) overridingShares() []float32 {
	var shares []float32
	var share, peak float32
	for m := r.steps[0].from / ledger.Block * ledger.Block; m <= r.end() && len(shares) <= int(ledger.Reach/ledger.Block); m += ledger.Block {
		var cutting protocol.Minute
		for _, c := range r.cuts {
			cutting += max(0, min(c.end, m+ledger.Block)-max(c.start, m, r.steps[0].from))
		}
		if cutting > 0 {
			share += (1 - share) * r.forecast.overrideRate() * hours(cutting)
			peak = share
		} else {
			share = most(0, share-peak*hours(ledger.Block)/overrideHours)
		}
		shares = append(shares, share)
	}
	return shares
}

// headroomFell reports whether a site with plans in force has much less room, in the next hour, than was last committed.
func (s *site) headroomFell(now protocol.Minute) bool {
	committed := &s.Ledger.Headroom
	if s.Ledger.End() <= now {
		return false
	}
	for m := now; m < now+60; m += ledger.Block {
		if committed.Available(m)-s.headroom.Available(m) > s.Limit/20 {
			return true
		}
	}
	return s.Limit != committed.Limit
}

func sqrt(x float32) float32 { return float32(math.Sqrt(float64(x))) }
