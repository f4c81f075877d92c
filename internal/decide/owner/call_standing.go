package owner

import (
	"reflect"
	"slices"

	"northmere.example/rebound/internal/decide/planner"
	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/internal/model/season"
	"northmere.example/rebound/protocol"
)

// What a section has offered for a cut stands while an operator thinks it over, unless something that it rests on changes.
// Every dry run and every booking of that cut then begins from the same capacity, whatever it asks.
const (
	offerStands = 15 * protocol.OneMinute
	// confirmingTime is how much longer it stands for a booking, so that the last figure that was shown can be confirmed.
	confirmingTime = 5 * protocol.OneMinute
	// standingKept is enough for a series, in each of its rounds.
	standingKept = 64
)

// question is a cut that a section is asked about, with all that its capacity rests on but the state of its devices.
type question struct {
	at     protocol.Instant
	order  planner.Order
	beside []planner.Order
	ground ground
	// leavesOut says that it may have a holdout.
	leavesOut bool
	// away counts those of its homes that are out of touch.
	away, homes int
}

// ground is the part of a question that no order has a say in.
type ground struct {
	// transformers has the basis of each, and forecasts is the owner's count.
	transformers []uint64
	forecasts    int
	limits       []planner.Limit
	seasons      []season.Limits
}

// standingOffer is how a question was sized. It holds no plans.
type standingOffer struct {
	question
	sizing *planner.Sizing
}

func (s *section) question(asked planner.Order, admitted []planner.Order) question {
	o := s.owner
	q := question{at: o.now, order: whateverItAsks(asked), ground: ground{forecasts: o.forecasts, limits: s.protectingLimits(), seasons: o.state.Seasons}}
	q.away, q.homes = s.away()
	for _, t := range s.members {
		q.ground.transformers = append(q.ground.transformers, o.state.Transformers[t].Basis)
	}
	for _, other := range admitted {
		if commitment.Touch(commitment.Span{From: other.Start, Until: other.End}, commitment.Span{From: asked.Start, Until: asked.End}) {
			// A peak that a dry run has supposed must compare equal to that peak once it is booked.
			q.beside = append(q.beside, planner.Order{
				Start: other.Start, End: other.End, Only: other.Only, CeilingPct: other.CeilingPct, Promised: max(other.Promised, other.Earlier.Peak()),
			})
		}
	}
	return q
}

// whateverItAsks leaves out of an order what has no bearing on its capacity.
func whateverItAsks(order planner.Order) planner.Order {
	order.Event, order.Ask, order.KeepsPct, order.Warmed, order.Replaced = 0, 0, 0, false, nil
	order.Peers = slices.Clone(order.Peers)
	for i := range order.Peers {
		order.Peers[i] = whateverItAsks(order.Peers[i])
	}
	return order
}

// repeats reports whether an earlier question was the same. It allows for a start that moves with the clock.
func (q *question) repeats(earlier *question) bool {
	order, passed := earlier.order, q.at.Minute()-earlier.at.Minute()
	if moved := q.order.Start - order.Start; 0 < moved && moved <= passed+1 {
		order.Start, order.End = order.Start+moved, order.End+moved
	}
	return q.leavesOut == earlier.leavesOut && reflect.DeepEqual(q.order, order) && reflect.DeepEqual(q.beside, earlier.beside) && reflect.DeepEqual(q.ground, earlier.ground)
}

// reachesAsMany reports whether as many homes are in touch as at an earlier question, but for those that come and go all the time.
func (q *question) reachesAsMany(earlier *question) bool {
	const few, usualPct = 4, 5
	return max(q.away-earlier.away, earlier.away-q.away) <= max(few, q.homes*usualPct/100)
}

// enquiry is a question that is being answered, with the offer that stands for it. That has no sizing if none does.
type enquiry struct {
	question
	standing standingOffer
}

// enquire begins an offer to an order, on top of some that are admitted.
func (s *section) enquire(asked planner.Order, admitted []planner.Order, leavesOut, confirmed bool) enquiry {
	e, life := enquiry{question: s.question(asked, admitted)}, offerStands
	if e.leavesOut = leavesOut; confirmed {
		life += confirmingTime
	}
	for _, old := range s.standing {
		if !s.owner.elapsed(old.at, life) && e.repeats(&old.question) && e.reachesAsMany(&old.question) {
			e.standing = old
		}
	}
	return e
}

// stand has an enquiry's answer stand, in place of any to the same question. Only a new search begins a new life.
func (s *section) stand(e *enquiry, sizing *planner.Sizing) {
	offer := standingOffer{e.question, sizing}
	if sizing.Repeats(e.standing.sizing) {
		offer.question = e.standing.question
	}
	others := slices.DeleteFunc(s.standing, func(old standingOffer) bool {
		return s.owner.elapsed(old.at, offerStands+confirmingTime) || e.repeats(&old.question)
	})
	s.standing = append(slices.Delete(others, 0, max(0, len(others)+1-standingKept)), offer)
}
