package owner

import (
	"reflect"
	"slices"

	"northmere.example/rebound/internal/decide/planner"
	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/model/season"
	"northmere.example/rebound/internal/state/shard"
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
	beside []rival
	ground ground
	// leavesOut says that it may have a holdout.
	leavesOut bool
	// away counts those of its homes that are out of touch, and overriding those whose residents' overrides reach the cut.
	away, overriding, homes int
}

// rival is another cut that spends the same heat. It has no id, since a peak that a dry run has supposed must be the same once it is booked.
type rival struct {
	order    planner.Order
	promised commitment.Profile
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
		q.overriding += o.countHomes(t, func(slot grid.Slot) bool {
			return o.state.Devices[slot].OverriddenUntil > max(o.now.Minute(), asked.Start-commitment.Preheat)
		})
	}
	for _, other := range admitted {
		if commitment.Touch(commitment.Span{From: other.Start, Until: other.End}, commitment.Span{From: asked.Start, Until: asked.End}) {
			terms := planner.Order{Start: other.Start, End: other.End, Only: other.Only, CeilingPct: other.CeilingPct}
			q.beside = append(q.beside, rival{terms, promiseOf(&other)})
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
	return q.leavesOut == earlier.leavesOut && reflect.DeepEqual(q.order, order) && q.restsOnSame(earlier)
}

// restsOnSame reports whether an earlier question had the same ground and rivals, with the same promises in the minutes that plans can still reach.
func (q *question) restsOnSame(earlier *question) bool {
	return reflect.DeepEqual(q.ground, earlier.ground) && slices.EqualFunc(q.beside, earlier.beside, func(is, was rival) bool {
		ahead := commitment.Span{From: q.at.Minute() + shard.Notice, Until: is.order.End}
		return reflect.DeepEqual(is.order, was.order) && slices.Equal(is.promised.Within(ahead), was.promised.Within(ahead))
	})
}

// reachesAsMany reports whether as many homes are in touch as at an earlier question.
func (q *question) reachesAsMany(earlier *question) bool { return q.alike(q.away, earlier.away) }

// holdsAsMany reports whether, besides, as many of them are free of overrides.
func (q *question) holdsAsMany(earlier *question) bool {
	return q.reachesAsMany(earlier) && q.alike(q.overriding, earlier.overriding)
}

// alike reports whether two counts of its homes differ only by those that come and go all the time.
func (q *question) alike(a, b int) bool {
	const few, usualPct = 4, 5
	return max(a-b, b-a) <= max(few, q.homes*usualPct/100)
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
		if !s.owner.elapsed(old.at, life) && e.repeats(&old.question) && e.holdsAsMany(&old.question) {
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
