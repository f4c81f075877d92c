package control

import (
	"cmp"
	"slices"
	"time"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// event is a call, its answer and its changes.
type event struct {
	// order is the call as the shards get it, with the asks of the last of its raises. Later revisions differ only in their end.
	order  shard.Order `wire:"1"`
	raises int         `wire:"2"`
	call   Call        `wire:"3"`
	// shards and homes are what the scope held when the event was called.
	shards []grid.Shard `wire:"4"`
	homes  int          `wire:"5"`

	decision schema.Decision `wire:"6"`
	reason   string          `wire:"7"`
	// revisions starts with the call itself.
	revisions []revision `wire:"8"`
	// hosts are the other shards to which its homes may have moved.
	hosts     []grid.Shard `wire:"19"`
	shortfall *Shortfall   `wire:"20"`
	// successor is the event that a Confirm or an Amend made of this one. Only a Confirm's has a predecessor.
	successor   protocol.EventID `wire:"90"`
	predecessor protocol.EventID `wire:"91"`
	// carriedTo are the feeders that its transformers have joined, or been renamed to, since it was called.
	carriedTo []string `wire:"240"`
	// switched are those transformers, and visitors the others that have come onto its feeders.
	switched []string `wire:"4100,since6"`
	visitors []string `wire:"4101,since6"`
	// asShown means that it could have had more, and was kept to the figure that its operator confirmed.
	asShown bool `wire:"800,since5"`

	// series is the first event of its series, and place its position among the peaks as they were sent.
	series protocol.EventID `wire:"950,since5"`
	place  int              `wire:"951,since5"`
	// queued are the later peaks of that series, until this one is decided.
	queued []*event `wire:"952,since5"`
	// replacedRevision is the revision that the event had which its order replaces.
	replacedRevision int `wire:"953,since5"`
	// restored says that it has come back from a backup whose log ends before its start.
	restored bool `wire:"1762,since6"`
	// held counts the rows that its book waits for, until the next of its rulings.
	rulings Rulings `wire:"720,since7"`
	held    []Held  `wire:"721,since7"`
	scale   *Scale  `wire:"8700,since8"`
}

// revision is one acknowledged version of an event's order.
type revision struct {
	requestID string           `wire:"1"`
	by        string           `wire:"2"`
	at        protocol.Instant `wire:"3"`
	byMin     protocol.Minute  `wire:"4"`
	cancel    bool             `wire:"5"`
	end       protocol.Minute  `wire:"6"`
	// offer sums the shards' answers to it.
	offer commitment.Offer `wire:"7"`
	// suspends marks the one with which a restore took back the whole cut.
	suspends bool `wire:"90"`
	// unproven is its command's.
	unproven protocol.Millis `wire:"560"`
	// joined is what sections promised, for any minutes, after it was answered and before the next.
	joined commitment.Profile `wire:"561"`
	// late marks a cancel that proved to have come after the cut was over.
	late bool `wire:"570"`
	// dating is nil unless it ended the cut sooner on an unwitnessed time, and waits for a Redate.
	dating *dating `wire:"630"`
	// takenOverBy is the shed that it had begin sooner.
	takenOverBy protocol.EventID `wire:"1200,since6"`
	// shortfall is the event's as it was made, so that a repeat gets the same answer.
	shortfall *Shortfall `wire:"1201,since6"`
	// denies marks a cancel of a restored event whose whole cut had passed.
	denies bool `wire:"1762,since6"`
	// target is the answer, if it asked for a new one.
	target *Target `wire:"3200,since7"`
}

func (s *State) event(id protocol.EventID) *event {
	if i, found := slices.BinarySearchFunc(s.events, id, func(e *event, id protocol.EventID) int { return cmp.Compare(e.order.Event, id) }); found {
		return s.events[i]
	}
	return nil
}

func (s *State) findEvent(id protocol.EventID) (*event, error) {
	if e := s.event(id); e != nil {
		return e, nil
	}
	return nil, schema.Errorf(schema.NotFound, "there is no event %d", id)
}

func (e *event) revision(number int32) *revision { return &e.revisions[number-1] }

func (e *event) latest() *revision { return &e.revisions[len(e.revisions)-1] }

// cancelled is true too of an event that an operator has shortened to nothing.
func (e *event) cancelled() bool {
	r := e.latest()
	return r.cancel && !r.late || r.end <= e.order.Start && !r.suspends
}

// lastEnd returns the latest end of the cut that any revision had.
func (e *event) lastEnd() protocol.Minute {
	return slices.MaxFunc(e.revisions, func(a, b revision) int { return cmp.Compare(a.end, b.end) }).end
}

// currentOrder returns the order of the latest revision.
func (e *event) currentOrder() shard.Order {
	order := e.order
	order.Revision, order.End, order.Raises = int32(len(e.revisions)), e.latest().end, int32(e.raises)
	order.Undated, order.Denied = e.undated(), e.latest().denies
	return order
}

// verdict returns the event as its shards should have it.
func (e *event) verdict() shard.Verdict {
	verdict := shard.Verdict{Order: e.currentOrder(), Stage: shard.Admitted}
	switch e.decision {
	case schema.Pending:
		verdict.Stage = shard.Reserving
	case schema.Refused:
		verdict.Stage = shard.Refused
	}
	return verdict
}

// admission returns the verdict on an admitted event without its later revisions. It is void in a shard that has had any.
func (e *event) admission() shard.Verdict {
	verdict := e.verdict()
	if o := &verdict.Order; o.Revision > 1 {
		o.Revision, o.End, o.Undated, o.Denied = 1, e.revision(1).end, false, false
		o.Raises, o.MakeUp, o.Eased, o.Shown, o.Target = 0, 0, nil, nil, nil
	}
	return verdict
}

// Event describes an event as it stands at the given time, without its limits.
func (s *State) Event(id protocol.EventID, now protocol.Instant) (schema.Event, error) {
	e, err := s.findEvent(id)
	if err != nil {
		return schema.Event{}, err
	}
	return s.describe(e, now), nil
}

// Events describes every event, newest first.
func (s *State) Events(now protocol.Instant) []schema.Event {
	views := make([]schema.Event, 0, len(s.events))
	for _, e := range slices.Backward(s.events) {
		views = append(views, s.describe(e, now))
	}
	return views
}

// EventShards returns the shards that an event's scope held, and those to which its homes may have moved.
func (s *State) EventShards(id protocol.EventID) ([]grid.Shard, error) {
	e, err := s.findEvent(id)
	if err != nil {
		return nil, err
	}
	return e.audience(), nil
}

func (e *event) audience() []grid.Shard { return slices.Concat(e.shards, e.hosts) }

// followHome tells a shard of the recent events of another, from which a home is coming.
func (s *State) followHome(from, to grid.Shard, now protocol.Minute) {
	for _, e := range s.events {
		if e.decision == schema.Refused || e.lastEnd()+shard.RollKept < now {
			continue
		}
		if audience := e.audience(); slices.Contains(audience, from) && !slices.Contains(audience, to) {
			e.hosts = append(e.hosts, to)
			s.orderChanged(e)
		}
	}
}

// feeders returns those on which an event has transformers, or nil if it has the whole fleet.
func (e *event) feeders() []string { return slices.Concat(e.order.Feeders, e.carriedTo) }

// followTransformer notes that a transformer, which stays in its events, is on another feeder.
func (s *State) followTransformer(id, from, to string) {
	for _, e := range s.events {
		if max(e.lastEnd(), e.suspendedEnd()) < s.Passed().Minute() {
			continue
		}
		if feeders := e.feeders(); slices.Contains(feeders, from) && !slices.Contains(feeders, to) {
			e.carriedTo = append(e.carriedTo, to)
		}
		if s.Level.Has(wire.Format6) {
			e.noteSwitch(id, from, to)
		}
	}
}

func (e *event) noteSwitch(id, from, to string) {
	switch {
	case slices.Contains(e.switched, id), slices.Contains(e.visitors, id):
	case slices.Contains(e.order.Feeders, from):
		e.switched = append(slices.Clip(e.switched), id)
	case slices.Contains(e.order.Feeders, to):
		e.visitors = append(slices.Clip(e.visitors), id)
	}
}

// callAgain returns an event's call, with names that still reach its transformers if they have changed feeder, or their feeder its region.
// A name that has come to mean other feeders too gives way to those that the event has.
func (s *State) callAgain(e *event) Call {
	call := e.call
	if len(e.switched) == 0 && (call.Shed != "" || !s.Level.Has(wire.Format7)) {
		return call
	}
	call.Scope = slices.DeleteFunc(slices.Clone(call.Scope), func(name string) bool {
		named, _, err := s.Directory.Select(schema.Scope{name})
		return err != nil || s.Level.Has(wire.Format7) && s.widens(e, named.Feeders)
	})
	named, _, _ := s.Directory.Select(call.Scope) // each name is known
	for _, feeder := range e.order.Feeders {
		if !slices.Contains(named.Feeders, feeder) && s.Directory.CheckFeeder(feeder) == nil {
			call.Scope, named.Feeders = append(call.Scope, feeder), append(named.Feeders, feeder)
		}
	}
	for _, id := range e.switched {
		if t := s.Directory.transformers.get(id); !slices.Contains(named.Feeders, t.Feeder) {
			call.Scope = append(call.Scope, id)
		}
	}
	return call
}

// widens reports whether some feeders include one that an event was not called on, other than one of its own under a new name.
func (s *State) widens(e *event, feeders []string) bool {
	others := slices.DeleteFunc(slices.Clone(feeders), func(feeder string) bool { return slices.Contains(e.order.Feeders, feeder) })
	for i := range s.Directory.transformers.rows {
		if t := &s.Directory.transformers.rows[i]; slices.Contains(others, t.Feeder) && !slices.Contains(e.switched, t.ID) {
			return true
		}
	}
	return false
}

func (s *State) describe(e *event, now protocol.Instant) schema.Event {
	view := e.view(now)
	s.markPending(&view)
	return view
}

// markPending marks what an extension is admitted with, for as long as that is the sum of only some of its shards' answers.
func (s *State) markPending(view *schema.Event) {
	for _, wanted := range s.desired.yields {
		i := int(wanted.Revision) - 2
		if wanted.Event != view.ID || i < 0 || i >= len(view.Changes) {
			continue
		}
		change := &view.Changes[i]
		if change.Pending = change.ByMin > 0 && change.AdmittedKW < view.LastAdmittedKW(); !change.Pending {
			continue
		}
		added := change.End.Add(-time.Duration(change.ByMin) * time.Minute)
		for k := range view.Promises {
			if p := &view.Promises[k]; p.Until.After(added) && p.From.Before(change.End) {
				p.Pending = true
			}
		}
	}
}

func (e *event) view(now protocol.Instant) schema.Event {
	called := e.revision(1)
	view := schema.Event{
		ID: e.order.Event, Call: e.call.Call, Shed: e.call.Shed, CalledBy: called.by, CalledAt: called.at.Time(),
		Decision: e.decision, Reason: e.reason, Phase: e.phase(now.Minute()),
		End: e.latest().end.Start().Time(), Cancelled: e.cancelled(), Revision: len(e.revisions),
		Homes: e.homes, AskedKW: e.round().Asked().KW(), AdmittedKW: e.admitted().KW(),
		Series: e.series, Replaces: e.order.Replaces,
	}
	e.viewShape(&view)
	view.Promises = e.promises(commitment.Span{From: e.order.Start, Until: e.latest().end})
	if view.Call.AskKW > 0 {
		view.Call.AskKWPerHome = e.round().each(e.round().Asked())
	}
	view.ExpectedKW, view.Shortfall = e.expectation(now.Minute())
	e.explainSuspension(&view, now.Minute())
	view.AdmittedKWPerHome = view.AdmittedKW / float64(max(e.homes, 1))
	for i := 1; i < len(e.revisions); i++ {
		r := &e.revisions[i]
		change := schema.Change{RequestID: r.requestID, By: r.by, At: r.at.Time(), ByMin: int(r.byMin), Cancel: r.cancel, End: r.end.Start().Time(), Target: r.target.view()}
		if r.byMin > 0 {
			change.AdmittedKW = e.extended(r).KW()
		}
		view.Changes = append(view.Changes, change)
	}
	return view
}

// promises returns what is admitted for some minutes of the cut. Minutes with nothing admitted have an entry too.
func (e *event) promises(span commitment.Span) (promises []schema.Promise) {
	if e.verdict().Stage != shard.Admitted {
		return nil
	}
	promised, from := e.promised(), span.From
	add := func(until protocol.Minute) {
		if until > from {
			promises = append(promises, schema.Promise{From: from.Start().Time(), Until: until.Start().Time(), AdmittedKW: promised.At(from).KW()})
			from = until
		}
	}
	for _, step := range promised {
		add(min(step.From, span.Until))
	}
	add(span.Until)
	return promises
}

// phase goes by the recovery that the shards foresaw at the last revision that they told of. Only their plans say when it really ends.
func (e *event) phase(now protocol.Minute) schema.Phase {
	end := e.latest().end
	var recovered protocol.Minute
	for i := range e.revisions {
		recovered = cmp.Or(e.revisions[i].offer.RecoveredBy, recovered)
	}
	switch {
	case e.decision == schema.Pending:
		return schema.Reserving
	case e.decision == schema.Refused || end <= e.order.Start:
		return schema.Ended
	case now < e.order.Start:
		return schema.Scheduled
	case now < end:
		return schema.Cutting
	case now < recovered:
		return schema.Recovering
	}
	return schema.Ended
}
