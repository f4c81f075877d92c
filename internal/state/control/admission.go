package control

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

const (
	// maxCut is how long an event may last with all its extensions.
	maxCut = protocol.Horizon / 2
	// maxPending bounds the calls that wait for a decision.
	maxPending = 64
)

// Call records a call as a pending event. The coordinator then has it decided.
// Make it with CallCommand or ShedCommand.
//
//wire:kind 2
type Call struct {
	schema.Call `wire:"1"`
	// Shed, if not empty, names the one transformer on which to cut all that can be cut, at once.
	Shed string `wire:"2"`
}

// CallCommand returns the command for an operator's call. The host sets its time.
func CallCommand(by string, call schema.Call) *Command {
	return &Command{By: by, RequestID: call.RequestID, Change: &Call{Call: call}}
}

// ShedCommand returns the command that sheds one transformer. The host sets its time.
func ShedCommand(by, transformer string, shed schema.Shed) *Command {
	call := schema.Call{RequestID: shed.RequestID, Name: "shed " + transformer, DurationMin: shed.DurationMin}
	return &Command{By: by, RequestID: shed.RequestID, Change: &Call{Call: call, Shed: transformer}}
}

// MaxNotice returns how far ahead an event may start. A call that format 4 refused must stay refused when it is replayed.
func (s *State) MaxNotice() protocol.Minute {
	if s.Level.Has(wire.Format5) {
		return protocol.Minute(schema.MaxNotice.Minutes())
	}
	return protocol.Horizon
}

func (k *Call) apply(s *State, c *Command) (Outcome, error) {
	e, err := k.event(s, c)
	if err = cmp.Or(err, s.checkPending()); err != nil {
		return Outcome{}, err
	}
	return s.enter(c, e), nil
}

// event checks a call, and returns its event, which has no id yet.
func (k *Call) event(s *State, c *Command) (*event, error) {
	call := *k
	call.Scope = distinct(k.Scope) // it is kept for as long as the event
	if k.Shed != "" {
		call.Start = (c.At.Minute() + 1).Start().Time()
		if err := s.followSheds(&call, c.At.Minute()+1); err != nil {
			return nil, err
		}
	}
	return call.eventAsDated(s, c)
}

// eventAsDated is event, for a call that has its start.
func (k *Call) eventAsDated(s *State, c *Command) (*event, error) {
	call := *k
	call.Start = schema.NextMinute(call.Start).UTC()
	order, reach, err := s.OrderFor(call, c.At, s.MaxNotice())
	if err != nil {
		return nil, err
	}
	call.DurationMin = call.Length()
	return &event{
		order: order, call: call, shards: reach.Shards, homes: reach.Homes, decision: schema.Pending,
		revisions: []revision{{requestID: c.RequestID, by: c.By, at: c.At, end: order.End}},
	}, nil
}

func (s *State) checkPending() error {
	if len(slices.Collect(s.undecided)) >= maxPending {
		return schema.Errorf(schema.Unavailable, "%d calls are already waiting for a decision; try again shortly", maxPending)
	}
	return nil
}

// enter gives an event its id, and has it wait for a decision.
func (s *State) enter(c *Command, e *event) Outcome {
	s.lastEvent++
	e.order.Event, e.order.Generation = s.lastEvent, s.generation
	s.events = append(s.events, e)
	k := &e.call
	row := action{verb: schema.VerbShed, event: e.order.Event, transformer: k.Shed, detail: fmt.Sprintf("for %d minutes", k.DurationMin)}
	if k.Shed == "" {
		ask := fmt.Sprintf("%.3f kW a home", k.AskKWPerHome)
		switch {
		case k.AskKW > 0:
			ask = megawatts(k.AskKW)
		case k.AllAvailable:
			ask = "all that is available"
		case len(k.Shape) > 0:
			ask = fmt.Sprintf("up to %s in %s", megawatts(e.round().Asked().KW()), schema.Count(len(k.Shape), "step"))
		}
		row.verb, row.detail = schema.VerbCall, fmt.Sprintf("%s from %s, for %d minutes from %v",
			ask, cmp.Or(strings.Join(k.Scope, ", "), "the whole fleet"), k.DurationMin, readable(e.order.Start))
	}
	if e.order.Replaces != 0 {
		row.detail += fmt.Sprintf(", in place of event %d", e.order.Replaces)
	}
	s.noteUnsettled(c, row)
	return Outcome{Event: e.order.Event, Revision: 1}
}

// distinct returns the first of each name. It leaves the scope as it was sent, since a retry is known by that.
func distinct(scope schema.Scope) (names schema.Scope) {
	seen := map[string]bool{}
	for _, name := range scope {
		if !seen[name] {
			names, seen[name] = append(names, name), true
		}
	}
	return names
}

// OrderFor checks a call that may start up to notice ahead, and returns what it would ask of which shards. The order has no event id.
func (s *State) OrderFor(call Call, now protocol.Instant, notice protocol.Minute) (shard.Order, Reach, error) {
	reach, err := s.reachOf(call)
	if err != nil {
		return shard.Order{}, Reach{}, err
	}
	if len(call.Shape) > 0 {
		if err := checkShape(call.Call); err != nil {
			return shard.Order{}, Reach{}, err
		}
		call.DurationMin = call.Length()
	}
	start := protocol.InstantOf(schema.NextMinute(call.Start))
	order := shard.Order{
		Revision: 1, Start: start.Minute(), End: start.Minute() + protocol.Minute(call.DurationMin),
		Feeders: reach.Feeders, Transformers: reach.Named, Shed: call.Shed, AskPerHome: protocol.WattsOf(call.AskKWPerHome), CeilingPct: int32(math.Round(call.ReboundCeilingPct)),
	}
	if s.Level.Has(wire.Format5) {
		order.Homes = reach.Homes
	}
	order.Seed = s.holdoutSeed(call, reach.Homes)
	round := Round{Call: call.Call, Homes: reach.Homes}
	switch {
	case call.AskKW > 0:
		order.AskPerHome = protocol.Watts(min(math.Ceil(1000*call.AskKW/float64(max(reach.Homes, 1))), float64(MostAsked)))
	case call.AllAvailable:
		order.AskPerHome = MostAsked
	case round.shaped():
		round.shapeOrder(&order)
	}
	round, _ = round.Flattened(commitment.Offer{})
	switch {
	case start < now.Minute().Start():
		err = schema.Errorf(schema.Invalid, "the start has passed, by %s; choose a later one", schema.Count(max(1, int(now.Minute()-order.Start)), "minute"))
	case start > (now.Minute()+notice).Start() && notice == protocol.Minute(schema.MaxNotice.Minutes()):
		err = schema.Errorf(schema.Invalid, "the start is over %d days ahead; ask again nearer the time", notice/protocol.Horizon)
	case start > (now.Minute() + notice).Start():
		err = schema.Errorf(schema.Invalid, "the start is over %d hours ahead; ask again nearer the time", notice/60)
	case call.DurationMin < 1 || call.DurationMin > int(maxCut):
		err = schema.Errorf(schema.Invalid, "an event lasts from 1 to %d minutes", maxCut)
	case call.AskKWPerHome > MostAsked.KW(): // on the float, since an overflowing conversion differs between processors
		err = schema.Errorf(schema.Invalid, "the ask must be at most %g kW a home", MostAsked.KW())
	case call.AskKW > 0 && call.AskKWPerHome > 0 || call.MinKW > 0 && call.MinKWPerHome > 0:
		err = schema.Errorf(schema.Invalid, "give the ask, and the minimum, either in all or for each home, and not both")
	case call.AllAvailable && call.AskKW+call.AskKWPerHome > 0:
		err = schema.Errorf(schema.Invalid, "give either an ask or all_available, and not both")
	case call.Shed == "" && order.AskPerHome < 1:
		err = schema.Errorf(schema.Invalid, "give an ask: in all, or of at least 0.001 kW a home")
	case reach.Homes == 0:
		err = schema.Errorf(schema.Invalid, "no enrolled home is in scope; import a fleet, or widen the scope")
	case call.MinKWPerHome > MostAsked.KW() || round.Minimum() > round.Asked() && !call.AllAvailable:
		err = schema.Errorf(schema.Invalid, "the minimum is above the ask; lower the one or raise the other")
	}
	return order, reach, err
}

func (s *State) reachOf(call Call) (Reach, error) {
	if call.Shed == "" && s.Level.Has(wire.Format5) {
		_, reach, err := s.Directory.Select(call.Scope)
		return reach, err
	}
	if call.Shed == "" {
		return s.Directory.Resolve(call.Scope)
	}
	t, to, err := s.Directory.Transformer(call.Shed)
	if err != nil {
		return Reach{}, err
	}
	homes := int(s.Directory.transformers.get(t.ID).homes)
	return Reach{Transformers: 1, Homes: homes, Feeders: []string{t.Feeder}, Shards: []grid.Shard{to}}, nil
}

// pending returns the undecided event whose turn it is, or nil. Events are decided one at a time, because each must be
// planned on top of the last, and a reservation cannot be built upon. The oldest goes first, but from format 5 sheds go before calls.
func (s *State) pending() *event {
	var next *event
	for e := range s.undecided {
		if next == nil || e.order.Shed != "" || next.order.Shed == "" || !s.Level.Has(wire.Format5) {
			next = e
		}
	}
	return next
}

// undecided yields the events that wait for a decision, newest first. None is older than a call that has had one.
func (s *State) undecided(yield func(*event) bool) {
	for _, e := range slices.Backward(s.events) {
		waits := e.decision == schema.Pending
		if waits && !yield(e) || !waits && e.order.Shed == "" {
			return
		}
	}
}

// Decide settles the next pending event from the shards' offers. Only the coordinator makes one.
//
//wire:kind 3
type Decide struct {
	Event protocol.EventID `wire:"1"`
	// Round counts the raises before the offers. Those of an earlier round are void.
	Round int              `wire:"2"`
	Offer commitment.Offer `wire:"3"`
	// Missing counts the shards that made no offer in time. They promise nothing.
	Missing int `wire:"4"`
	// Limits can run to a megabyte, so the state does not keep them. The host may, if the outcome names the event.
	Limits Limits `wire:"5"`
	// Answer is the coordinator's. Without it, the offers are judged by the rules of format 4.
	Answer *Answer `wire:"800,since5"`
	// withAll means that every event that waits is being refused, so none can take its minutes.
	withAll bool `wire:"-"`
}

// Limits says why transformers gave less than they were asked for.
//
//wire:message
type Limits []schema.Limit

func (d *Decide) apply(s *State, c *Command) (Outcome, error) {
	e := s.pending()
	if e == nil || e.order.Event != d.Event || e.raises != d.Round {
		return Outcome{}, nil
	}
	if d.Answer != nil {
		e.take(d, s.freeze.Frozen, c.At.Minute())
	} else {
		e.decision, e.reason = d.judge(e.round(), &e.order, s.freeze.Frozen, c.At.Minute())
		// Entries with no Answer were written before this code had words.
		e.reason = strings.ReplaceAll(e.reason, schema.ExplainReason(schema.ReasonRefused), schema.ReasonRefused)
		if shown, firm := e.call.ShownKW, min(d.Offer.Firm, e.round().Asked()).KW(); e.decision != schema.Refused && !schema.AsShown(shown, firm) {
			e.decision, e.reason = schema.Refused, fmt.Sprintf("It would now give %s, and not the %s that was shown. Look at the new figures, and call it again.", megawatts(firm), megawatts(*shown))
		}
	}
	s.checkReplaced(e, c.At.Minute())
	e.call.ShownKW = nil // it must not bind the confirming of this event after a restore
	if e.decision != schema.Refused {
		offer := &e.revision(1).offer
		if *offer = d.Offer; e.order.Shed == "" {
			offer.Firm = min(offer.Firm, e.round().Asked())
			if e.asShown {
				offer.Firm = d.Answer.Firm
			}
			if e.round().shaped() && d.Answer != nil {
				offer.Firm, offer.Shaped = d.Answer.Firm, d.Answer.Shaped
			}
			e.spare(offer)
			e.total(offer.Firm)
		}
	}
	s.settleConfirmation(e)
	s.orderChanged(e)
	s.settle(func(row *action) bool {
		if row.event == d.Event {
			row.detail += fmt.Sprintf("; %s, with %.1f kW promised", strings.ReplaceAll(string(e.decision), "_", " "), s.recordedAsAdmitted(e).KW())
		}
		return row.event == d.Event
	})
	s.cancelReplaced(e, c.At)
	if old := s.event(e.order.Replaces); old != nil && old.successor == 0 && len(old.revisions) != e.replacedRevision {
		s.closeGap(old, c.At) // which that revision left to this event
	} else if old == nil && e.decision == schema.Refused && !d.withAll && s.Level.Has(wire.Format6) {
		s.closeGap(e, c.At)
	}
	s.continueSeries(e, c.At)
	return Outcome{Event: d.Event, Revision: 1}, nil
}
