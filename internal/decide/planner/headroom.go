package planner

import (
	"math"

	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/protocol"
)

const (
	// reserveSigmas is how many standard deviations of unbooked load the reserve covers.
	// Where it is let shrink, it still covers leastSigmas.
	reserveSigmas, leastSigmas = 2.8, 0.5
	// With no event, a transformer's load would very likely reach peakSigmas above the
	// peak of its mean, and its thermostats often draw normalSigmas above theirs.
	peakSigmas, normalSigmas = 1.7, 1.4
	// leastMargin is the share of the limit that plans never use, however good the forecast.
	leastMargin = 0.015
	// sizingSigmas is taken off the room that a cut counts on, since the forecast may yet turn for the worse.
	// No turn is granted past the limit, so limitSigmas is taken off the room under that.
	sizingSigmas, limitSigmas = 0.3, 0.8
	// Error beyond usualError of the other load means surges, as of cars. They take room and never give it, so surgeSigmas more is taken off.
	usualError, surgeSigmas = 0.1, 1.2
	// slackTurns is the number of slots that can move in one wave on a full transformer.
	slackTurns = 2
	// overrideHours is how long an overriding home goes on drawing more than its turns.
	// First plans reckon with less, since they are replaced long before, unless links fail and every turn is needed.
	overrideHours, firstOverrideHours = 4, 2.5
	// Of the homes that have overridden, the shares in which strips are still on, and a battery still refilling.
	stripsShare, refillShare = 0.1, 0.35
)

// exposure is how a site's load can stray from its forecast, in kW.
type exposure struct {
	// surge is what overrides would add if every home made one, and surgeSquared the sum of each home's square.
	surge, surgeSquared float32
	// swing is one standard deviation of its thermostats' load with no event.
	swing float32
}

func (r *round) exposure(s *site) (e exposure) {
	for i := range s.heaters {
		h := &s.heaters[i]
		// An override adds the whole rating if the home has no turn then, and at first a burst too.
		idle := most(0, 1-h.allowance/h.rated)
		burst, share := h.strips, float32(stripsShare)
		if h.battery != nil {
			burst, share = burst+h.battery.rated, refillShare
		}
		e.surge += idle*h.rated + share*burst
		e.surgeSquared += idle*h.rated*h.rated + share*burst*(burst+2*idle*h.rated)
		e.swing += h.variance(h.allowance)
	}
	e.swing = sqrt(e.swing)
	return e
}

// usualPeak returns a load that a site would very likely reach with no event, from the first cut until recovery is due.
func (r *round) usualPeak(s *site) (peak float32) {
	if len(r.cuts) == 0 {
		return peakSigmas * s.swing
	}
	for k := range r.steps {
		if step := &r.steps[k]; step.until > r.cuts[0].start && step.from < r.cuts[len(r.cuts)-1].due {
			peak = most(peak, s.baseline[k]+peakSigmas*s.swingIn(k))
		}
	}
	// A peak that has passed is known only for the section. The smaller that is, the more of the swing it already holds.
	return most(peak, s.baseline[0]*r.guide.rise+peakSigmas*s.swingIn(0)*(1-1/sqrt(float32(r.section.Len()))))
}

// swingIn returns the swing of a site's thermostats in step k. It vanishes
// as they all come to run at once, as in deep cold or after a power cut.
func (s *site) swingIn(k int) float32 {
	rated, load := s.meanTurn*float32(len(s.heaters)), s.baseline[k]-s.other[k]
	return least(s.swing, sqrt(most(0, load*(rated-load))/most(float32(len(s.heaters)), 1)))
}

// passedRise returns the section's no-event peak since the first cut began, against its load now.
// That is taken as no less than its mean, since in a small section most thermostats can be off at once.
func (r *round) passedRise() float32 {
	now := r.steps[0].from
	if len(r.cuts) == 0 || r.cuts[0].start >= now {
		return 0
	}
	load := kW(r.forecast.Other[r.forecast.block(now)])
	for i := range r.forecast.Transformers {
		for j := range r.forecast.Transformers[i].Heaters {
			load += kW(r.forecast.Transformers[i].Heaters[j].Normal(now))
		}
	}
	const mostRise = 1.5 // in case the present load is a poor measure, as in a power cut
	return least(kW(r.forecast.Peak(r.cuts[0].start, now))/max(load, kW(r.forecast.Load[0]), 1), mostRise)
}

// room returns what enrolled devices may draw together, and the reserve to commit, given
// the forecast of other load and its error, their normal draw, and the share that overrides.
//
// The aim is to add no overload. Any one of three things is enough for that: the load stays
// under the limit; it stays under the peak that the transformer would reach anyway; or the
// devices draw little more than they would anyway, whatever the other load does. The last two
// only ever shrink the reserve. Nothing is granted that is expected to pass the limit.
func (e *exposure) room(s *site, other, otherError, normal, overriding float32) (available, reserve float32) {
	limit := kW(s.Limit)
	expected, variance := overriding*e.surge, overriding*(1-overriding)*e.surgeSquared
	doubt := sqrt(otherError*otherError + variance)
	underPeak := least(most(limit, s.usualPeak)-reserveSigmas*doubt, limit-leastSigmas*doubt) - other
	asUsual := least(normal+normalSigmas*e.swing-reserveSigmas*sqrt(variance), limit-other)
	available = most(underPeak, asUsual) - expected - leastMargin*limit
	return available, least(expected+reserveSigmas*otherError, limit-other-available)
}

// setHeadroom works out a site's headroom, and what it leaves available in each step.
//
// The reserve covers error in the forecast of other load, and the overrides that are
// expected; those that have happened are simulated. Below that, plans keep a margin for
// a run of bad luck in overrides, which is also the slack in which replans move.
func (r *round) setHeadroom(s *site) {
	e, room := r.exposure(s), &s.headroom
	s.swing = e.swing
	s.usualPeak = r.usualPeak(s)
	room.Limit, room.From = s.Limit, r.steps[0].from/ledger.Block*ledger.Block
	room.Other, room.Reserve, r.margins = room.Other[:0], room.Reserve[:0], r.margins[:0]
	k := 0
	for i, share := range r.overriding {
		from := room.From + protocol.Minute(i)*ledger.Block
		for k+1 < len(r.steps) && r.steps[k].until <= from {
			k++
		}
		block := r.forecast.block(from)
		other := s.outlook.Other[block]
		if r.first {
			share *= likelyOverrides // the margin for bad luck covers the forecast's own caution
		}
		available, reserve := e.room(s, kW(other), kW(s.outlook.Error[block]), s.baseline[k]-s.other[k], share)
		if r.first {
			reserve = most(0, reserve-share*e.surge) // the allowances of homes that are off stand in for overrides
		}
		allowance := kW(s.outlook.Allowance[block])
		available, reserve = available-allowance, reserve+allowance
		room.Other, room.Reserve = append(room.Other, other), append(room.Reserve, watts(reserve))
		r.margins = append(r.margins, kW(s.Limit-other)-reserve-available)
	}
	r.setRoom(s, &e)
	r.keepSlack(s)
}

// keepSlack leaves room for slots to move out of a cut. A move is charged in every
// minute that it crosses, so in a ledger full of turns none could ever be made.
func (r *round) keepSlack(s *site) {
	from := s.cutEnd
	for m := range s.members {
		if m.movable && m.slotInCut(s, r.origin()) {
			from = min(from, m.plan.Restart)
		}
	}
	for k := range r.steps {
		if step := &r.steps[k]; from < s.cutEnd && from < step.until+phases && step.from <= s.cutEnd {
			s.grantable[k] -= slackTurns * s.meanTurn
		}
	}
}

// setRoom turns a site's headroom, and the margins just worked out with it, into room by step.
func (r *round) setRoom(s *site, e *exposure) {
	room := &s.headroom
	for k := range r.steps {
		block := r.forecast.block(r.steps[k].middle())
		normal := s.baseline[k] - s.other[k]
		calm, _ := e.room(s, s.other[k], kW(s.outlook.Error[block]), normal, 0)
		doubt := kW(s.outlook.Error[block])
		underLimit := kW(s.Limit) - s.other[k] - limitSigmas*doubt - surgeSigmas*most(0, doubt-usualError*most(0, s.other[k]))
		s.spare[k] = s.inTurns(least(calm-sizingSigmas*doubt, underLimit)-kW(s.outlook.Allowance[block])) - normal

		s.available[k], s.grantable[k] = math.MaxFloat32, math.MaxFloat32
		for m, until := r.boundary(k, s.phase), r.boundary(k+1, s.phase); m < until; m += ledger.Block - m%ledger.Block {
			grantable := kW(room.Available(m))
			s.grantable[k] = least(s.grantable[k], grantable)
			s.available[k] = least(s.available[k], grantable-r.margins[min(int((m-room.From)/ledger.Block), len(r.margins)-1)])
		}
	}
}

// inTurns returns how much of some room whole turns can use.
func (s *site) inTurns(room float32) float32 {
	const fewTurns = 3
	usable := room - s.meanTurn/2 // on average, half a turn is too little to use
	if room < fewTurns*s.meanTurn && s.meanTurn > 0 {
		return least(usable, s.meanTurn*float32(int(room/s.meanTurn)))
	}
	return usable
}

// overridingShares returns, for each block of headroom, the share of homes that
// will have overridden from now on and still be making up their heat.
func (r *round) overridingShares() []float32 {
	var shares []float32
	var share, peak float32
	lasting := float32(overrideHours)
	if r.first {
		lasting = firstOverrideHours
	}
	for m := r.steps[0].from / ledger.Block * ledger.Block; m <= r.end() && len(shares) <= int(ledger.Reach/ledger.Block); m += ledger.Block {
		var cutting protocol.Minute
		for _, c := range r.cuts {
			cutting += max(0, min(c.end, m+ledger.Block)-max(c.start, m, r.steps[0].from))
		}
		if cutting > 0 {
			share += (1 - share) * r.forecast.overrideRate() * hours(cutting)
			peak = share
		} else {
			share = most(0, share-peak*hours(ledger.Block)/lasting)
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
