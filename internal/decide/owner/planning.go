package owner

import (
	"slices"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/decide/forecast"
	"northmere.example/rebound/internal/decide/planner"
	"northmere.example/rebound/internal/decide/reconcile"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
)

const (
	replanEvery = 10 * protocol.Second
	// A call plans every section at once. Their next rounds cost as much again, and in a large fleet are spread over replanSpread.
	replanSpread = 2 * replanEvery
	// In a large section, one wave's answers never end before the next's begin, and each turn asks after all of its devices. So after a turn
	// they are gathered for gatherTimes as long as that took, up to longestGathering.
	gatherTimes, longestGathering = 10, 2 * protocol.Second
)

// ownerPlanning is the part of an Owner that keeps plans in line with the orders in force.
type ownerPlanning struct {
	aside     func(*Errand)
	expecting *Errand
	steers    map[protocol.EventID]heardSteer

	// backlog lists the transformers on which some change may not be in force.
	backlog []int32
	// level is the one at which every transformer was last looked at for that.
	level      wire.Level
	reviewedIn protocol.Minute
	reconciler reconcile.Reconciler
}

// sectionPlanning is the part of a section that gives its planner turns.
type sectionPlanning struct {
	planner *planner.Crew
	// replanning is the errand that has the planner, and touched the transformers to tell that of once it is back.
	replanning *Errand
	touched    []int32
	// first is nil unless it has lately made first plans.
	first *firstPlans

	// urgent asks for a replan without waiting for its turn. ordered means that no turn has yet seen what an operator last changed.
	urgent, ordered bool
	plannedAt       protocol.Instant
	// pause is how long after plannedAt its turn comes, and gathering how long the next wave waits.
	pause, gathering protocol.Millis
	// reconcileDue says that some transformer's backlog is due, and deferred that one will be once the planner has had its turn.
	reconcileDue, deferred bool
	// plansEnd is no earlier than the end of its last plan.
	plansEnd protocol.Minute
	// wasFrozen says that the planner's last turn was in a freeze.
	wasFrozen bool
	// surveyed is the forecast that survey has made in this minute, or nil.
	surveyed   *forecast.Outlook
	protection protectionNotes
	// steeredIn is the minute in which the planner last asked for feedback.
	steeredIn protocol.Minute
	// stuck is as the planner gave it after its last turn.
	stuck protocol.Watts
	// newPeak is as its check gave it then.
	newPeak planner.NewPeak
	// toldPeak is the share of the ceiling that the host was last told of, while bookings are to blame for it.
	toldPeak float64
	// expected has an entry for each of its commitments whose cut is not over.
	expected []expectation
}

// barred reports whether no cut can be planned or promised in a section until something outside this owner changes.
func (s *section) barred() bool {
	return s.owner.timeInDoubt() || s.owner.state.Frozen || s.owner.state.ReservedFor(s.index) != 0
}

// idle reports whether a section can take a booking now, and ready whether that may have a new cut.
func (s *section) idle() bool {
	return !s.booking && s.owner.elapsed(s.failedAt, protocol.Second) && !s.owner.timeInDoubt()
}

func (s *section) ready() bool { return s.idle() && !s.barred() }

// owed returns an event that the section owes an answer and can give it, or nil.
func (s *section) owed() *shard.Event {
	if e := s.outdated(); e != nil && !s.barred() {
		return e
	}
	return nil
}

// replan gives a turn to one section that is due, and reports whether there was one.
func (o *Owner) replan() bool {
	for _, s := range o.sections {
		// A routine turn would only change the ledgers under an offer, or take the processors from its delivery.
		routine := o.elapsed(s.plannedAt, s.pause) && !s.called() && (!o.arming() || o.elapsed(s.plannedAt, s.pause+armingTime))
		switch {
		case !s.live() || s.replanning.open() || !s.idle():
		case s.offering.open() && s.shedWaits(): // its offer would have to wait for the turn
		case s.urgent && (!o.elapsed(s.plannedAt, s.gathering) || s.callWaits()) && s.rank() == Wave:
		case s.urgent || routine || s.owed() != nil:
			s.plan()
			return true
		case !s.called() && s.joinersDue():
			s.join()
			return true
		}
	}
	return false
}

// plan gives the planner a turn, which is over once s.replanning is no longer open.
func (s *section) plan() {
	rank := s.rank()
	if s.replanning.open() {
		s.replanning.hasten(rank)
		return
	}
	s.followFreeze()
	s.passOnAlerts()
	if s.owed() == nil && (s.barred() || s.nextAnswer() == nil) && !s.due(s.replanProblem(nil, s.admitted(0), nil)).Any() {
		s.plannedAt, s.pause, s.urgent, s.ordered = s.owner.now, replanEvery, false, false
		return
	}
	askedAt := s.owner.now
	begin := func(errand *Errand) (work, then func()) { return s.beginTurn(errand, askedAt) }
	s.replanning = &Errand{books: s, wanted: func() bool { return !s.owner.timeInDoubt() }, begin: begin, dropped: s.passOnTouches}
	s.start(rank, s.replanning)
}

// rank says how pressing the planner's next turn is.
func (s *section) rank() Rank {
	e := s.owed()
	switch {
	case e != nil && !s.reconcileDue && !s.owner.state.Unanswered(&e.Order, s.index).Empty():
		return Call
	case e != nil || s.reconcileDue || s.urgent:
		return s.urgency()
	}
	return Routine
}

// urgency is the rank of a turn that is not routine. The reconciler lets excluded homes go by itself, but leaves a squeezed transformer to the planner.
func (s *section) urgency() Rank {
	if s.ordered || s.owed() != nil || slices.ContainsFunc(s.members, s.owner.squeezed) {
		return Safety
	}
	return Wave
}

// due returns what the planner would read, to solve a problem now.
func (s *section) due(problem planner.Problem) planner.Reading {
	// A reservation is decided within seconds, and only what an operator has changed cannot wait for that.
	listed := func(t int32) bool { return s.owner.transformers[t].listed }
	idle := len(problem.Asks) == 0 && problem.Recovery.From == 0
	if idle {
		s.planner.Planner = planner.Planner{} // or it would learn of a cancel only with the next call, and plan that again at once
		s.hearCheck()
	}
	if idle && !s.protective() || s.owner.state.ReservedFor(s.index) != 0 && !slices.ContainsFunc(s.members, listed) {
		return planner.Reading{}
	}
	return s.planner.Due(problem)
}

func (s *section) beginTurn(errand *Errand, askedAt protocol.Instant) (work, then func()) {
	s.passOnTouches()
	s.planner.Hear(s.owner.now, s.news)
	from, barred, ordered := s.footing(), s.barred(), s.ordered
	s.plannedAt, s.pause, s.urgent, s.ordered = s.owner.now, replanEvery, false, false
	errand.wanted = func() bool { return !s.owner.timeInDoubt() && s.barred() == barred && s.standsOn(from) }
	errand.dropped = func() {
		s.passOnTouches()
		s.planner.Retry()
		s.urgent, s.ordered = true, s.ordered || ordered
	}
	var book func()
	if e := s.owed(); e != nil {
		work, book = s.catchUp(errand, from, e)
	} else if promise := s.nextAnswer(); promise != nil && !barred {
		work, book = s.answerAgain(errand, from, promise)
	} else {
		work, book = s.replan(errand, from, nil)
	}
	return work, func() {
		s.passOnTouches()
		s.hearProtector()
		s.hearCheck()
		s.plannedAt, s.stuck = s.owner.now, s.planner.Stuck()
		s.gathering = min(gatherTimes*s.plannedAt.Sub(askedAt), longestGathering)
		book()
	}
}

// passOnTouches tells the planner what it could not be told while it was away.
func (s *section) passOnTouches() {
	for _, t := range s.touched {
		if position := slices.Index(s.members, t); position >= 0 {
			s.planner.Touch(position)
		}
	}
	s.touched = s.touched[:0]
}

// replan has the planner carry out the admitted orders. The promise may be nil.
func (s *section) replan(errand *Errand, from *footing, promise *shard.Promise) (work, then func()) {
	problem, crew := s.replanProblem(errand, s.admitted(0), nil), s.planner
	var proposals []planner.Proposal
	if due := s.due(problem); due.Any() {
		if due.Whole && s.firstPlansStand() {
			problem.Sized, s.first.joiners = s.firstSizing(), planner.LeftOut{}
		}
		if problem.Feedback != nil { // the planner has had this minute's, and its work may not read the owner
			problem.Feedback = func() (none planner.Feedback) { return none }
		}
		problem.Section = due.Snapshot(problem.Section)
		work = func() { proposals = planner.Solve(problem, crew).Proposals }
	}
	return work, func() { s.book(from, problem.Asks, proposals, promise, nil) }
}
