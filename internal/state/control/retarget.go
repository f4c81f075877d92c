package control

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// maxTargets lets the longest cut have a new one every two and a half minutes.
const maxTargets = 288

// Retarget moves the ask for the rest of a running cut. A server works out its answer from what the sections can give, just before, and it is void if any event has changed since.
//
//wire:kind 3200 needs7
type Retarget struct {
	Event protocol.EventID `wire:"1"`
	// These are as in a call.
	AskKW        float64 `wire:"2"`
	AskKWPerHome float64 `wire:"3"`
	MinKW        float64 `wire:"4"`
	MinKWPerHome float64 `wire:"5"`
	// ShownKW is the figure on which it was confirmed, if any. OrFails means that a refusal is an error, and leaves no trace in the event.
	ShownKW *float64 `wire:"-"`
	OrFails bool     `wire:"-"`
	// AtBest means that a raise which can have no more than there is already is scaled down to that, and not refused.
	AtBest bool `wire:"-"`

	Answer Target             `wire:"6"`
	Parts  []shard.TargetPart `wire:"7"`
	// Idle says that it is refused, and so makes no other request for its event late.
	Idle bool `wire:"8,since8"`
}

// Target is the answer to a Retarget. A refusal changes nothing but the record.
type Target struct {
	From     protocol.Minute  `wire:"1"`
	Asked    commitment.Watts `wire:"2"`
	Admitted commitment.Watts `wire:"3"`
	Decision schema.Decision  `wire:"4"`
	Reason   string           `wire:"5"`
	// Steps, unless empty, is what is admitted in each minute, since some have less than Admitted.
	Steps commitment.Profile `wire:"6,needs8"`
}

// Until returns what it is admitted in each minute of a cut that ends so.
func (t *Target) Until(end protocol.Minute) commitment.Profile {
	if len(t.Steps) > 0 {
		return t.Steps
	}
	return commitment.Flat(commitment.Span{From: t.From, Until: end}, t.Admitted)
}

// stands reports whether a revision's target, which may be nil, has moved the ask.
func (t *Target) stands() bool { return t != nil && t.Decision != schema.Refused }

func (t *Target) view() *schema.Target {
	if t == nil {
		return nil
	}
	return &schema.Target{From: t.From.Start().Time(), AskedKW: t.Asked.KW(), AdmittedKW: t.Admitted.KW(), Decision: t.Decision, Reason: t.Reason}
}

// RetargetCommand returns the command for an operator's new target. The host sets its time.
func RetargetCommand(by string, id protocol.EventID, change schema.ChangeRequest) *Command {
	to := change.Retarget
	return &Command{By: by, RequestID: change.RequestID, Change: &Retarget{
		Event: id, AskKW: to.AskKW, AskKWPerHome: to.AskKWPerHome, MinKW: to.MinKW, MinKWPerHome: to.MinKWPerHome, ShownKW: change.ShownKW,
	}}
}

// Move is a new target that has yet to be answered.
type Move struct {
	// Rest is the minutes that it is for, and Promised what they have now.
	Rest     commitment.Span
	Promised commitment.Profile
	// Raised is the end of Rest, from the first minute for which more is wanted. It is empty for a lower target.
	Raised         commitment.Span
	Asked, Minimum commitment.Watts
	// Flat says that the cluster's level can store only one figure for the target, and one for each section.
	Flat    bool
	shownKW *float64
	atBest  bool
	// actual is what the minutes have now, if Flattened has put one figure in Promised.
	actual commitment.Profile
}

// NewMove returns the move to an ask. One that is under the present promise only lowers, unless a shape has asked for less in some of those minutes.
func NewMove(rest commitment.Span, promised commitment.Profile, asked commitment.Watts, aboveShape bool) Move {
	m := Move{Rest: rest, Promised: promised.Within(rest), Asked: asked}
	if lacking := commitment.Flat(rest, asked).Over(promised); len(lacking) > 0 && (asked >= promised.At(rest.From) || aboveShape) {
		m.Raised = commitment.Span{From: lacking[0].From, Until: rest.Until}
	}
	return m
}

// Postpone has a raise begin no sooner than the first minute for which it has been planned.
func (m *Move) Postpone(from protocol.Minute) {
	if !m.Raised.Empty() && from > m.Raised.From {
		m.Rest.From, m.Raised.From = from, from
		m.Promised = m.Promised.Within(m.Rest)
	}
}

// Flattened returns the move from one figure, given what the sections have between them in their worst minutes.
func (m Move) Flattened(has commitment.Watts) Move {
	has = max(0, min(has, m.Promised.Lowest(m.Rest)))
	m.actual, m.Promised = m.Promised, commitment.Flat(m.Rest, has)
	if !m.Raised.Empty() {
		m.Raised = m.Rest
	}
	return m
}

// Kept returns what stays of the promise if nothing is added.
func (m *Move) Kept() commitment.Profile { return m.Promised.Under(commitment.Flat(m.Rest, m.Asked)) }

// ConsiderTarget returns what a command from RetargetCommand asks, or why it cannot be carried out.
func (s *State) ConsiderTarget(c *Command) (Move, error) {
	r := c.Change.(*Retarget)
	e, err := r.event(s, c)
	if err = cmp.Or(s.Allows(wire.Format7, "Moving a target"), s.checkFormer(c), s.checkTimely(c), err); err != nil {
		return Move{}, err
	}
	round, rest := e.round(), e.rest(c.At)
	asked, called := round.ofAll(r.AskKW, r.AskKWPerHome), commitment.Span{From: rest.From, Until: min(rest.Until, e.order.End)}
	m := NewMove(rest, e.promised(), asked, round.shaped() && e.order.Target == nil && !called.Empty() && asked > round.Shape().Lowest(called))
	m.Minimum, m.shownKW, m.atBest = round.ofAll(r.MinKW, r.MinKWPerHome), r.ShownKW, r.AtBest
	m.Flat = s.Allows(wire.Format8, "A target that differs by minute") != nil
	switch {
	case r.AskKW > 0 == (r.AskKWPerHome > 0) || m.Asked <= 0:
		return m, schema.Errorf(schema.Invalid, "give one ask of at least 0.001 kW, in all or for each home; to ask for nothing, cancel the event")
	case r.MinKW > 0 && r.MinKWPerHome > 0 || m.Minimum > m.Asked:
		return m, schema.Errorf(schema.Invalid, "give at most one minimum, and none above the ask")
	}
	return m, nil
}

// rest returns the minutes of the cut that new plans can reach.
func (e *event) rest(now protocol.Instant) commitment.Span {
	return commitment.Span{From: max(e.order.Start, now.Minute()+shard.Notice), Until: e.latest().end}
}

// event returns the event whose target is to move, if it can.
func (r *Retarget) event(s *State, c *Command) (*event, error) {
	e, err := s.findEvent(r.Event)
	if err != nil {
		return nil, err
	}
	conflict := func(format string) error { return schema.Errorf(schema.Conflict, format, r.Event) }
	switch {
	case e.decision == schema.Pending:
		err = schema.Errorf(schema.Unavailable, "event %d is still being decided; try again shortly", r.Event)
	case e.decision == schema.Refused:
		err = conflict("event %d was refused, so there is nothing to change")
	case e.successor != 0:
		err = e.errContinued()
	case e.order.Shed != "":
		err = conflict("event %d is an emergency cut, which gives all that it can and has no target")
	case e.cancelled():
		err = conflict("event %d has been cancelled; call a new event instead")
	case e.unconfirmed(c.At.Minute()):
		err = conflict("event %d has been suspended by a restore; confirm it first")
	case e.order.Start > c.At.Minute()+shard.Notice:
		err = conflict("the cut of event %d has yet to begin; amend it instead")
	case e.rest(c.At).Empty():
		err = conflict("the cut of event %d is over, or will be before new plans could take effect")
	case s.freeze.Frozen:
		err = conflict("new plans are frozen, so the target of event %d cannot move; unfreeze them first")
	case e.targets() >= maxTargets:
		err = schema.Errorf(schema.TooLarge, "event %d has had %d targets, and can have no more", r.Event, maxTargets)
	}
	return e, err
}

// Answer decides a move, given the most that the sections could promise in all of its Raised minutes.
// No minute gets less than it has, up to the ask, and a move that lowers the present promise is not refused for lack of kW.
// A flattened move cannot always have both. If it raises, it is then refused. If it lowers, it is scaled down,
// unless that would break its minimum, or take the cut further from the ask than it is now. What was given up could not be had back.
func (m *Move) Answer(most commitment.Watts) Target {
	kept, level := m.Kept(), min(m.Asked, most)
	// The sections have planned one level. A minute that kept more than that would spend heat which the others need.
	had, _ := kept.Within(m.Raised).Peak()
	if shown := m.shownKW; shown != nil && schema.KeepsShown(shown, level.KW()) {
		level = min(level, max(m.Minimum, had, commitment.Watts(math.Round(1000**shown))))
	}
	promised := kept
	if level >= had {
		promised = kept.Plus(commitment.Flat(m.Raised, level).Over(kept))
	}
	t, least := Target{From: m.Rest.From, Asked: m.Asked, Decision: schema.Admitted}, promised.Lowest(m.Rest)
	if t.Admitted, _ = promised.Peak(); least < t.Admitted {
		t.Steps = promised
	}
	before, lowers := m.Promised, m.Promised.At(m.Rest.From) > m.Asked
	if len(m.actual) > 0 {
		before, kept = m.actual, m.actual.Under(commitment.Flat(m.Rest, m.Asked))
		lowers = before.At(m.Rest.From) > m.Asked || m.Raised.Empty() && !slices.Equal(kept, before)
	}
	gain, at := promised.Over(kept).Peak()
	loses := len(kept.Over(promised)) > 0
	const oneFigure = "Until the cluster's upgrade is finished, each feeder has one figure for the rest of the cut, and those come to only %s."
	switch {
	case least < m.Minimum && !lowers:
		t.Reason = fmt.Sprintf("Only %.1f kW can be promised for the rest of the cut, which is below the minimum of %.1f kW.", math.Floor(10*least.KW())/10, m.Minimum.KW())
	case !schema.KeepsShown(m.shownKW, t.Admitted.KW()):
		t.Reason = fmt.Sprintf("It would now give %s, and not the %s that was shown. Look at the new figures, and ask again.", megawatts(t.Admitted.KW()), megawatts(*m.shownKW))
	case 1000*least >= WholeAskPerMille*t.Asked:
		return t
	case loses && lowers && (least < m.Minimum || kept.Over(promised).Mean(m.Rest) > before.Over(kept).Mean(m.Rest)):
		t.Reason = fmt.Sprintf(oneFigure+" Shorten the cut to before its weak minutes, or finish the upgrade, and ask again.", megawatts(least.KW()))
	case loses && lowers:
		t.Decision, t.Reason = schema.ScaledDown, fmt.Sprintf(oneFigure, megawatts(least.KW()))
		return t
	case loses:
		t.Reason = fmt.Sprintf(oneFigure, megawatts(least.KW()))
	case lowers:
		t.Reason = fmt.Sprintf("Some later minutes have only %s.", megawatts(least.KW()))
		return t
	case 100*gain <= WholePct*kept.At(at) && slices.Equal(kept, before) && (!m.atBest || t.Admitted == 0):
		t.Reason = "The homes can give no more for the rest of the cut than is promised already."
	default:
		quoted := least.KW()
		if quoted >= 1 { // all of a figure that is quoted must be there to be had
			quoted = math.Floor(quoted)
		}
		t.Decision, t.Reason = schema.ScaledDown, fmt.Sprintf("Only %s can be promised for the rest of the cut.", megawatts(quoted))
		return t
	}
	t.Decision, t.Admitted, t.Steps = schema.Refused, 0, nil
	return t
}

func (r *Retarget) apply(s *State, c *Command) (Outcome, error) {
	if c.Checked != s.Schedule().Mark { // its answer was for other promises
		return Outcome{}, schema.Errorf(schema.Unavailable, CheckAgain)
	}
	e, err := r.event(s, c)
	if err != nil {
		return Outcome{}, err
	}
	r.revise(e, c)
	s.orderChanged(e)
	t := &r.Answer
	detail := fmt.Sprintf("%.1f kW are asked from %v, and %.1f kW admitted", t.Asked.KW(), readable(t.From), t.Admitted.KW())
	if t.stands() {
		s.wantYield(e)
	} else {
		detail = fmt.Sprintf("%.1f kW were asked from %v, and refused, so the target stays. %s", t.Asked.KW(), readable(t.From), t.Reason)
	}
	s.note(c, action{verb: schema.VerbRetarget, event: r.Event, detail: detail})
	return Outcome{Event: r.Event, Revision: int32(len(e.revisions))}, nil
}

// revise gives an event the revision. What made up for the old target's shortfall, or eased it, goes with that.
func (r *Retarget) revise(e *event, c *Command) {
	made := revision{requestID: c.RequestID, by: c.By, at: c.At, unproven: c.Unproven, end: e.latest().end, target: new(r.Answer)}
	if made.target.stands() {
		rest := commitment.Span{From: made.target.From, Until: made.end}
		e.order.Target = &shard.Target{Revision: int32(len(e.revisions)) + 1, Span: rest, Parts: r.Parts}
		e.order.MakeUp, e.order.Eased, e.shortfall = 0, e.order.Eased.Within(commitment.Span{From: e.order.Start, Until: rest.From}), nil
	} else if e.shortfall != nil {
		made.shortfall = new(*e.shortfall)
	}
	e.revisions = append(slices.Clip(e.revisions), made)
}

// TargetResult gives the consequences of an answered Retarget, without making it.
func (s *State) TargetResult(c *Command) (schema.ChangeResult, error) {
	r := c.Change.(*Retarget)
	e, err := r.event(s, c)
	if err != nil {
		return schema.ChangeResult{}, err
	}
	supposed := *e
	r.revise(&supposed, c)
	result := supposed.changeResult(int32(len(supposed.revisions)), c.At)
	result.DryRun = true
	return result, nil
}

// targets counts the revisions that asked for a new one.
func (e *event) targets() (n int) {
	for i := range e.revisions {
		if e.revisions[i].target != nil {
			n++
		}
	}
	return n
}

// TargetAsk returns what an event's present target asked for, or zero if it has none.
func (s *State) TargetAsk(id protocol.EventID) commitment.Watts {
	if e := s.event(id); e != nil && e.targetBefore(nil) != nil {
		return e.targetBefore(nil).Asked
	}
	return 0
}

// targetBefore returns the target that stood as a revision was made, or nil if the call's ask did. With no revision, it returns the present one.
func (e *event) targetBefore(r *revision) (standing *Target) {
	for i := 0; i < len(e.revisions) && &e.revisions[i] != r; i++ {
		if t := e.revisions[i].target; t.stands() {
			standing = t
		}
	}
	return standing
}
