package control

import (
	"cmp"
	"slices"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// event is a call, its answer and its changes.
type event struct {
	// order is the call as the shards get it, with the ask of the last of its raises. Later revisions differ only in their end.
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
}

// revision is one acknowledged version of an event's order.
type revision struct {
	requestID string           `wire:"1"`
	by        string           `wire:"2"`
	at        protocol.Instant `wire:"3"`
	byMin     protocol.Minute  `wire:"4"`
	cancel    bool             `wire:"5"`
	end       protocol.Minute  `wire:"6"`
	yield     Yield            `wire:"7"`
}

// Yield sums shards' offers to one order. A fleet's watts can pass the range of protocol.Watts.
type Yield struct {
	FirmWatts    int64           `wire:"1"`
	MovingWatts  int64           `wire:"2"`
	PlannedHomes int             `wire:"3"`
	RoomyHomes   int             `wire:"4"`
	RecoveredBy  protocol.Minute `wire:"5"`
}

// Add adds another shard's yield.
func (y *Yield) Add(other Yield) {
	y.FirmWatts += other.FirmWatts
	y.MovingWatts += other.MovingWatts
	y.PlannedHomes += other.PlannedHomes
	y.RoomyHomes += other.RoomyHomes
	y.RecoveredBy = max(y.RecoveredBy, other.RecoveredBy)
}

func kilowatts(watts int64) float64 { return float64(watts) / 1000 }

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

func (e *event) cancelled() bool { return e.latest().cancel }

// lastEnd returns the latest end of the cut that any revision had.
func (e *event) lastEnd() protocol.Minute {
	return slices.MaxFunc(e.revisions, func(a, b revision) int { return cmp.Compare(a.end, b.end) }).end
}

// currentOrder returns the order of the latest revision.
func (e *event) currentOrder() shard.Order {
	order := e.order
	order.Revision, order.End = int32(len(e.revisions)), e.latest().end
	return order
}

// verdict returns the event as its shards should have it.
func (e *event) verdict() shard.Verdict {
	verdict := shard.Verdict{Order: e.currentOrder(), Stage: shard.Released}
	switch e.decision {
	case schema.Pending:
		verdict.Stage = shard.Reserving
	case schema.Refused:
		verdict.Stage = shard.Aborted
	}
	return verdict
}

// Event describes an event as it stands at the given time, without its limits.
func (s *State) Event(id protocol.EventID, now protocol.Instant) (schema.Event, error) {
	e, err := s.findEvent(id)
	if err != nil {
		return schema.Event{}, err
	}
	return e.view(now), nil
}

// Events describes every event, newest first.
func (s *State) Events(now protocol.Instant) []schema.Event {
	views := make([]schema.Event, 0, len(s.events))
	for _, e := range slices.Backward(s.events) {
		views = append(views, e.view(now))
	}
	return views
}

// OldestEvent returns the lowest id that retention has not dropped.
func (s *State) OldestEvent() protocol.EventID {
	if len(s.events) == 0 {
		return s.lastEvent + 1
	}
	return s.events[0].order.Event
}

// EventShards returns the shards that an event's scope held.
func (s *State) EventShards(id protocol.EventID) ([]grid.Shard, error) {
	e, err := s.findEvent(id)
	if err != nil {
		return nil, err
	}
	return e.shards, nil
}

func (e *event) view(now protocol.Instant) schema.Event {
	called := e.revision(1)
	view := schema.Event{
		ID: e.order.Event, Call: e.call.Call, Shed: e.call.Shed, CalledBy: called.by, CalledAt: called.at.Time(),
		Decision: e.decision, Reason: e.reason, Phase: e.phase(now.Minute()),
		End: e.latest().end.Start().Time(), Cancelled: e.cancelled(), Revision: len(e.revisions),
		Homes: e.homes, AskedKW: kilowatts(e.round().askedWatts()), AdmittedKW: kilowatts(called.yield.FirmWatts),
	}
	view.AdmittedKWPerHome = view.AdmittedKW / float64(max(e.homes, 1))
	for _, r := range e.revisions[1:] {
		change := schema.Change{RequestID: r.requestID, By: r.by, At: r.at.Time(), ByMin: int(r.byMin), Cancel: r.cancel, End: r.end.Start().Time()}
		if r.byMin > 0 {
			change.AdmittedKW = min(kilowatts(r.yield.FirmWatts+r.yield.MovingWatts), view.AdmittedKW)
		}
		view.Changes = append(view.Changes, change)
	}
	return view
}

// phase goes by the recovery that the shards last foresaw. Replanning may move it a little.
func (e *event) phase(now protocol.Minute) schema.Phase {
	end := e.latest().end
	recovered := cmp.Or(e.latest().yield.RecoveredBy, e.revision(1).yield.RecoveredBy)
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
