package control

import (
	"cmp"
	"fmt"
	"slices"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// maxRevisions bounds the changes to one event. A cancellation is always allowed.
const maxRevisions = 100

// Revise extends, shortens or cancels an event. It is durable once applied, and
// the shards then book new plans as their ledgers allow.
//
//wire:kind 4
type Revise struct {
	Event  protocol.EventID `wire:"1"`
	ByMin  protocol.Minute  `wire:"2"`
	Cancel bool             `wire:"3"`
	// ShownKW is the figure on which an extension was confirmed, if any. A server tries it, and gives the sections' parts of it as Shown.
	ShownKW *float64      `wire:"-"`
	Shown   []shard.Shown `wire:"2700,since7"`
}

// ReviseCommand returns the command for an operator's change. The host sets its time.
func ReviseCommand(by string, id protocol.EventID, change schema.ChangeRequest) *Command {
	return &Command{By: by, RequestID: change.RequestID, Change: &Revise{Event: id, ByMin: protocol.Minute(change.ByMin), Cancel: change.Cancel, ShownKW: change.ShownKW}}
}

// Schedule is when each event's cut ends. Shards hear of a change a moment after it is made.
type Schedule struct {
	Ends map[protocol.EventID]protocol.Minute
	// Mark is never zero, and rises with each revision.
	Mark uint64
}

// Schedule returns the ends of the events as they now stand.
func (s *State) Schedule() Schedule {
	schedule := Schedule{Ends: map[protocol.EventID]protocol.Minute{}, Mark: 1}
	for _, e := range s.events {
		schedule.Ends[e.order.Event] = e.latest().end
		schedule.Mark += uint64(len(e.revisions))
	}
	return schedule
}

// Confirming reports whether one of some shards has yet to book an extension that was confirmed on a figure.
func (s *State) Confirming(shards []grid.Shard) bool {
	return slices.ContainsFunc(s.desired.yields, func(y YieldWanted) bool {
		return slices.Contains(shards, y.Shard) && !s.Added(y).Empty() && len(s.event(y.Event).order.Shown) > 0
	})
}

// Extending reports whether some shard has yet to tell what an extension of an event gives. Until then its promise is not known.
func (s *State) Extending(id protocol.EventID) bool {
	return slices.ContainsFunc(s.desired.yields, func(y YieldWanted) bool { return y.Event == id && !s.Added(y).Empty() })
}

// CheckAgain is the message that refuses an extension or a target whose Checked is out of date.
const CheckAgain = "another change came while this extension was checked against the programme's limits; try again"

func (r *Revise) apply(s *State, c *Command) (Outcome, error) {
	if c.Checked != 0 && c.Checked != s.Schedule().Mark {
		return Outcome{}, schema.Errorf(schema.Unavailable, CheckAgain)
	}
	r = r.following(s)
	revised, err := r.revised(s, c)
	if err != nil {
		return Outcome{}, err
	}
	e := s.event(r.Event)
	before := e.currentOrder()
	*e = *revised
	order := e.currentOrder()
	s.orderChanged(e)
	if order.Revision > before.Revision {
		s.wantYield(e)
	}
	row := action{verb: schema.VerbShorten, event: r.Event, detail: fmt.Sprintf("the cut ends at %v instead of %v", readable(order.End), readable(before.End))}
	switch {
	case r.Cancel:
		row.verb = schema.VerbCancel
	case r.ByMin > 0:
		row.verb = schema.VerbExtend
	}
	if order.End == before.End {
		row.detail = fmt.Sprintf("the end of the cut stays at %v", readable(order.End))
	}
	switch {
	case order.Revision == before.Revision:
		row.detail = "there was nothing to cancel"
	case order.Denied:
		row.detail = "its time has passed, and it counts as cut only where a plan shows that it was"
	case !r.Cancel && e.cancelled():
		row.detail = "no cut is left, so it is cancelled"
	}
	s.note(c, row)
	if next := s.closeGap(e, c.At); next != 0 && next != r.Event && s.Level.Has(wire.Format6) {
		e.latest().takenOverBy = next
	}
	return Outcome{Event: r.Event, Revision: order.Revision}, nil
}

// revised returns a copy of the event with the change made.
func (r *Revise) revised(s *State, c *Command) (*event, error) {
	e, err := s.findEvent(r.Event)
	if err != nil {
		return nil, err
	}
	now, before := c.At.Minute(), e.latest().end
	over := c.At.Add(-c.Unwitnessed).Minute() >= before
	made := revision{requestID: c.RequestID, by: c.By, at: c.At, unproven: c.Unproven, byMin: r.ByMin, cancel: r.Cancel}
	made.end, made.cancel = e.effect(&made, before, now)
	// A second cancel would not say whether the first had come before the start.
	whole := e.latest().wholeEnd()
	if made.denies = r.ByMin < 0 && whole+r.ByMin <= e.order.Start && e.restored && !e.latest().denies && c.At.Add(-c.Unwitnessed).Minute() >= whole; made.denies {
		r, made.byMin, made.cancel = &Revise{Event: r.Event, Cancel: true}, 0, true
	}
	switch {
	case e.decision == schema.Pending:
		return nil, schema.Errorf(schema.Unavailable, "event %d is still being decided; try again shortly", r.Event)
	case e.decision == schema.Refused:
		return nil, schema.Errorf(schema.Conflict, "event %d was refused, so there is nothing to change", r.Event)
	case e.successor != 0:
		return nil, e.errContinued()
	case made.denies && s.Level.Has(wire.Format7):
		return nil, schema.Errorf(schema.Conflict, "the cut of event %d is over; its rows are held wherever no plan shows that it was made, so if it had been cancelled, run `rebound event rule %d cancelled`", r.Event, r.Event)
	case made.denies && s.books.closing(r.Event) != nil:
		return nil, schema.Errorf(schema.Conflict, "the rows of event %d are final, so it is too late to take back its pay", r.Event)
	case !r.Cancel && e.unconfirmed(now):
		return nil, schema.Errorf(schema.Conflict, "event %d has been suspended by a restore; confirm it first, or cancel it", r.Event)
	case r.Cancel && !made.denies && (e.cancelled() || over && !e.latest().suspends):
		return e, nil
	case r.Cancel:
	case e.cancelled():
		return nil, schema.Errorf(schema.Conflict, "event %d has been cancelled; call a new event instead", r.Event)
	case over || before <= e.order.Start:
		return nil, schema.Errorf(schema.Conflict, "the cut of event %d is over; call a new event instead", r.Event)
	case r.ByMin > 0 && now >= before:
		return nil, schema.Errorf(schema.Unavailable, "the cut of event %d is over by the servers' clocks, which no device has borne out since they restarted; try again once devices report", r.Event)
	case r.ByMin > 0 && s.freeze.Frozen:
		return nil, schema.Errorf(schema.Conflict, "new plans are frozen, so no event can be extended; unfreeze them first")
	case made.end > e.order.Start+maxCut:
		return nil, schema.Errorf(schema.Invalid, "an event lasts at most %d minutes, so this one can be extended by %d", maxCut, e.order.Start+maxCut-before)
	case len(e.revisions)-e.targets() >= maxRevisions:
		return nil, schema.Errorf(schema.TooLarge, "event %d has been changed %d times, and can now only be cancelled", r.Event, maxRevisions-1)
	}
	if c.Unwitnessed > 0 && made.end < before {
		made.dating = &dating{proposed: c.Proposed}
	}
	if e.shortfall != nil && s.Level.Has(wire.Format6) {
		made.shortfall = new(*e.shortfall)
	}
	revised := *e
	revised.revisions = append(slices.Clone(e.revisions), made)
	revised.order.Eased = e.order.Eased.Within(commitment.Span{From: e.order.Start, Until: made.end}) // an extension is promised afresh
	if r.ByMin > 0 {
		revised.order.Shown = r.Shown
	}
	return &revised, nil
}

// soonestEnd returns when a cut that was to last until a minute can end. That is not in the past, nor before it starts.
func (e *event) soonestEnd(now, until protocol.Minute) protocol.Minute {
	if now == e.order.Start {
		now++ // it has begun, so its homes have something to recover from and to be paid for
	}
	return min(max(now, e.order.Start), until)
}

// effect returns the end that a revision, made in a given minute, gives a cut that had another, and whether it cancels the event.
func (e *event) effect(r *revision, before, now protocol.Minute) (end protocol.Minute, cancels bool) {
	soonest := e.soonestEnd(now, before)
	if r.cancel {
		return soonest, true
	}
	// A cut that has only just begun keeps its first minute, but shortening it to nothing still cancels it.
	return max(before+r.byMin, soonest), now == e.order.Start && before+r.byMin <= now
}

// Consider tries a command from ReviseCommand without making the change. It returns the
// order for the shards to preview, and a function that turns their offers into the answer.
func (s *State) Consider(c *Command) (shard.Order, func(commitment.Offer) schema.ChangeResult, error) {
	revised, err := c.Change.(*Revise).following(s).revised(s, c)
	if err = cmp.Or(s.checkFormer(c), s.checkTimely(s.resolved(c)), err); err != nil {
		return shard.Order{}, nil, err
	}
	e := *revised
	e.revisions = slices.Clone(e.revisions)
	var follower protocol.EventID
	if next := s.takeover(revised, c.At); next != nil && next.order.Replaces != revised.order.Event && !s.freeze.Frozen {
		follower = next.order.Replaces
	}
	return e.currentOrder(), func(offer commitment.Offer) schema.ChangeResult {
		e.latest().offer = offer
		result := e.changeResult(int32(len(e.revisions)), c.At)
		result.DryRun, result.TakenOverBy = true, follower
		return result
	}, nil
}

// ChangeResult gives the consequences of a Revise, from the shards that have committed it so far.
func (s *State) ChangeResult(outcome Outcome, now protocol.Instant) (schema.ChangeResult, error) {
	e, err := s.findEvent(outcome.Event)
	if err != nil {
		return schema.ChangeResult{}, err
	}
	if outcome.At != 0 {
		e, now = e.asAnswered(outcome.Revision), outcome.At
	}
	result := e.changeResult(outcome.Revision, now)
	s.markPending(&result.Event)
	return result, nil
}

func (e *event) changeResult(number int32, now protocol.Instant) schema.ChangeResult {
	r := e.revision(number)
	result := schema.ChangeResult{Event: e.view(now), Homes: r.offer.PlannedHomes, TakenOverBy: r.takenOverBy, Target: r.target.view()}
	former := *e
	former.revisions = e.revisions[:max(number-1, 1)]
	result.FormerEnd, result.FormerRevision = former.latest().end.Start().Time(), len(former.revisions)
	result.GivenUp = former.promises(commitment.Span{From: r.end, Until: former.latest().end})
	if r.target != nil { // it is answered before the shards tell of its plans, and a repeat must get the same
		result.Homes = 0
		return result
	}
	if r.byMin > 0 {
		booked := min(r.offer.Firm, e.extended(r))
		result.BookedKW, result.MovingKW = booked.KW(), (e.extended(r) - booked).KW()
	}
	if r.offer.RecoveredBy != 0 {
		result.RecoveredBy = r.offer.RecoveredBy.Start().Time()
		if reached := r.offer.ReachedBy; reached != 0 && reached < r.offer.RecoveredBy {
			result.ReachedBy = reached.Start().Time()
		}
		if r.offer.IfMissedBy > r.offer.RecoveredBy {
			result.IfMissedBy = r.offer.IfMissedBy.Start().Time()
		}
	}
	return result
}
