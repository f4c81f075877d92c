package owner

import (
	"slices"

	"northmere.example/rebound/internal/decide/planner"
	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

const (
	// What a section will give is worked out every expectEvery, or expectAfter a change to the shard. The pause
	// lets a new event's plans be acknowledged, and a new owner hear from its devices.
	expectEvery, expectAfter = 10 * protocol.OneMinute, 2 * protocol.OneMinute
	// Some devices are always silent or overridden, and a promise allows for that. More than one in manyAway is news.
	manyAway = 5
)

// expectation is what a section is now expected to give to an event. It is soft, and only ever shown.
type expectation struct {
	event protocol.EventID
	due   protocol.Instant
	// revision is that of the commitment that it was worked out for, or zero until it has been.
	revision int32
	gives    commitment.Profile
	drag     commitment.Profile
	// eased is as the order had it then.
	eased commitment.Profile
	// late is as in planner.Expectation.
	late int
	// changes says what has changed since the promise, and causes why gives is less than that, if it is.
	changes, causes []string
}

// doubtExpectations brings forward the next look at every event, since something has changed.
func (o *Owner) doubtExpectations() {
	for _, s := range o.sections {
		s.doubtExpectations(ledger.Never)
	}
}

// doubtExpectations does that for the events that begin before a minute.
func (s *section) doubtExpectations(before protocol.Minute) {
	for i := range s.expected {
		if e := s.owner.state.Event(s.expected[i].event); e != nil && e.Start < before {
			s.expected[i].due = min(s.expected[i].due, s.owner.now.Add(expectAfter))
		}
	}
}

// expectPause returns how long an event's expectation lasts. The further off its cut, the less homes' present state bears on it.
func (o *Owner) expectPause(e *shard.Event) protocol.Millis {
	away := max(e.Start.Start().Sub(o.now), o.now.Sub(e.End.Start()))
	return min(max(away/4, expectEvery), 3*protocol.Hour)
}

// expectation returns the section's entry for an event, adding it if need be.
func (s *section) expectation(id protocol.EventID) *expectation {
	i := slices.IndexFunc(s.expected, func(x expectation) bool { return x.event == id })
	if i < 0 {
		i, s.expected = len(s.expected), append(s.expected, expectation{event: id, due: s.owner.now.Add(expectAfter)})
	}
	return &s.expected[i]
}

// expect works out one expectation or reach that is due, unless a call is waiting.
func (o *Owner) expect() {
	if len(o.jobs) > 0 || o.timeInDoubt() || o.expecting.open() {
		return
	}
	now := o.now.Minute()
	over := func(e *shard.Event) bool { return e.End <= max(e.Start, now-commitment.Recovery) }
	for _, s := range o.sections {
		s.expected = slices.DeleteFunc(s.expected, func(x expectation) bool {
			e := o.state.Event(x.event)
			return e == nil || over(e)
		})
		for _, e := range o.active {
			if over(e) || e.Commitment(s.index) == nil {
				continue
			}
			if x := s.expectation(e.Event); o.now >= x.due || x.due.Sub(o.now) > o.expectPause(e) {
				o.expecting = s.start(Routine, &Errand{begin: func(errand *Errand) (work, then func()) { return s.expect(errand, e) }})
				return
			}
			if s.reachDue(e) {
				o.expecting = s.renewReach(e)
				return
			}
		}
	}
}

func (s *section) expect(errand *Errand, e *shard.Event) (work, then func()) {
	o, orders := s.owner, s.admitted(0)
	if e.Commitment(s.index) == nil {
		return nil, nil
	}
	s.expectation(e.Event).due = o.now.Add(o.expectPause(e))
	x := expectation{event: e.Event, revision: e.Commitment(s.index).Revision, eased: e.Eased, changes: s.changes(e), drag: e.Commitment(s.index).Drag}
	frozen, promised := o.state.Frozen, e.Owed(s.index)
	if i := slices.IndexFunc(orders, func(order planner.Order) bool { return order.Event == e.Event }); i >= 0 && len(s.members) > 0 {
		order := orders[i]
		problem := s.problem(errand, s.besideGiving((*shard.Event).Owed, order)).Snapshot(order)
		work = func() {
			if len(x.drag) > 0 && order.End > problem.Now.Minute() {
				x.drag = x.drag.Under(planner.Drag(problem, order))
			}
			expected := planner.Expect(problem, order, frozen)
			// Where the planner cannot see, nothing speaks against the promise.
			x.gives, x.late = promised.Over(promised.Within(expected.Seen)).Plus(expected.Gives), expected.Late
		}
	} else if o.state.Idle(e, s.index) && len(s.members) > 0 && e.End > o.now.Minute() {
		order, _ := s.order(&e.Order)
		problem := s.problemFor(errand, order)
		work = func() { x.drag = planner.Drag(problem, order) }
	}
	return work, func() {
		if len(promised.Over(x.gives)) > 0 {
			x.causes = Blame(x.changes)
		}
		kept := s.expectation(x.event)
		x.due = kept.due // which a change meanwhile has brought forward
		*kept = x
	}
}

// late counts the homes that are expected to recover late from an event.
func (o *Owner) late(id protocol.EventID) (homes int) {
	for _, s := range o.sections {
		for _, x := range s.expected {
			if x.event == id {
				homes += x.late
			}
		}
	}
	return homes
}

// Blame returns the causes of a shortfall. With no change to blame, it is the forecast.
func Blame(changes []string) []string {
	if len(changes) == 0 {
		return []string{schema.CauseForecast}
	}
	return changes
}

// changes says what has changed in a section since its promise to an event.
func (s *section) changes(e *shard.Event) (causes []string) {
	o := s.owner
	then, now := e.Commitment(s.index).Resources, o.state.Resources(commitment.Held(e.Cut()), s.members...)
	blame := func(cause string, applies bool) {
		if applies {
			causes = append(causes, cause)
		}
	}
	blame(schema.CauseWithdrawn, now.Rated < then.Rated)
	blame(schema.CauseDerated, now.Limit < then.Limit)
	blame(schema.CauseFeederLimit, o.state.FeederLimit(s.index, commitment.Held(e.Cut())) < e.Commitment(s.index).FeederLimit)
	blame(schema.CauseFrozen, o.state.Frozen)
	blame(schema.CauseShed, slices.ContainsFunc(o.active, func(shed *shard.Event) bool {
		return shed.Shed != "" && shed.Event > e.Event && commitment.Touch(shed.Cut(), e.Cut()) && o.state.Covers(&shed.Order, s.index)
	}))
	blame(schema.ReasonProgramme, slices.ContainsFunc(s.members, func(t int32) bool {
		return o.state.InScope(&e.Order, t) && slices.ContainsFunc(o.transformers[t].homes, func(i int32) bool { return o.state.LostToLimits(&o.state.Homes[i], e, o.now.Minute()) })
	}))
	var homes, away int
	for _, t := range s.members {
		homes += o.transformers[t].enrolled
		away += o.countHomes(t, func(slot grid.Slot) bool {
			return o.unavailable(slot) || o.state.Account(slot).Pending() > 1 || o.state.Devices[slot].OverriddenUntil > max(o.now.Minute(), e.Start-commitment.Preheat)
		})
	}
	blame(schema.CauseUnavailable, away*manyAway > homes)
	return causes
}
