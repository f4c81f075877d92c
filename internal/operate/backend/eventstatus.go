package backend

import (
	"context"
	"fmt"
	"time"

	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// Events implements api.Events.
func (b *Backend) Events(ctx context.Context) ([]schema.Event, error) {
	events, err := read(ctx, b, func(s *control.State) ([]schema.Event, error) { return s.Events(b.Host.Clock.Now()), nil })
	for i := range events {
		b.followRecovery(&events[i])
	}
	return events, err
}

// ScopedEvents implements api.Events.
func (b *Backend) ScopedEvents(ctx context.Context) ([]control.ScopedEvent, error) {
	return read(ctx, b, surely(func(s *control.State) []control.ScopedEvent { return s.ScopedEvents(b.Host.Clock.Now()) }))
}

// followRecovery sets the phase of an event whose cut is over from the plans in this server's replicas,
// since later events and replanning move its end. It asks no owner, so it waits for none.
func (b *Backend) followRecovery(event *schema.Event) {
	now := b.Host.Clock.Now()
	over := event.Phase == schema.Recovering || event.Phase == schema.Ended
	if !over || event.Decision == schema.Refused || now.Minute() >= protocol.InstantOf(event.End).Minute()+protocol.Horizon {
		return
	}
	shards, _ := peek(b, func(s *control.State) ([]grid.Shard, error) { return s.EventShards(event.ID) })
	known, holds := true, false
	for i := 0; i < len(shards) && !holds; i++ {
		b.Host.PeekShard(shards[i], func(s *shard.State) {
			e := s.Event(event.ID)
			known, holds = known && e != nil, e != nil && s.Holds(e, now.Minute())
		})
	}
	if holds {
		event.Phase = schema.Recovering
	} else if known {
		event.Phase = schema.Ended
	}
}

// event returns an event and the shards in its scope.
func (b *Backend) event(ctx context.Context, id protocol.EventID) (event schema.Event, shards []grid.Shard, err error) {
	shards, err = read(ctx, b, func(s *control.State) (_ []grid.Shard, err error) {
		if event, err = s.Event(id, b.Host.Clock.Now()); err != nil {
			return nil, err
		}
		return s.EventShards(id)
	})
	return event, shards, err
}

// EventLimits implements api.Events.
func (b *Backend) EventLimits(ctx context.Context, id protocol.EventID) ([]schema.Limit, error) {
	if _, _, err := b.event(ctx, id); err != nil {
		return nil, err
	}
	return b.Host.Limits(id)
}

// EventStatus implements api.Events.
func (b *Backend) EventStatus(ctx context.Context, id protocol.EventID) (schema.EventStatus, error) {
	event, shards, err := b.event(ctx, id)
	if err != nil {
		return schema.EventStatus{}, err
	}
	replies, missing, err := b.gatherOfEvent(ctx, id, shards, owner.Query{EventStatus: id})
	if err != nil {
		return schema.EventStatus{}, err
	}
	status := schema.EventStatus{Event: event, AsOf: b.Now(), MissingShards: missing, Outstanding: schema.Outstanding{Shards: missing}}
	for _, r := range replies {
		addStatus(&status, r.View.EventStatus)
		b.Host.PeekControl(func(s *control.State) {
			if s.OrderAwaited(id, r.shard) {
				status.Outstanding.Shards++
			}
		})
	}
	status.LateRecovery = lateRecovery(&status)
	// Feeders promise a little more between them than is admitted, and go on promising what a shortfall has taken away.
	firm := event.AdmittedAt(event.End.Add(-time.Minute))
	if short := event.Shortfall; short != nil && short.At.After(status.AsOf) {
		firm = min(firm, short.ExpectedKW)
	}
	status.BookedKW = min(status.BookedKW, firm)
	status.MovingKW = min(status.MovingKW, firm-status.BookedKW)
	b.followRecovery(&status.Event)
	return status, nil
}

// lateRecovery warns if more of an event's homes will recover late than the guard allows.
func lateRecovery(status *schema.EventStatus) string {
	const allowedOneIn = 20
	if status.LateHomes*allowedOneIn <= status.Event.Homes {
		return ""
	}
	warning := fmt.Sprintf("About %d of %d homes will still be cold six hours after the cut, since there is no room to warm them sooner.", status.LateHomes, status.Event.Homes)
	if status.AsOf.Before(status.Event.End) {
		warning += " A shorter cut would leave fewer."
	}
	return warning
}

func addStatus(sum, part *schema.EventStatus) {
	sum.Homes.Planned += part.Homes.Planned
	sum.Homes.Armed += part.Homes.Armed
	sum.Homes.Silent += part.Homes.Silent
	sum.Homes.Overriding += part.Homes.Overriding
	sum.Homes.AtFloor += part.Homes.AtFloor
	sum.Homes.Held += part.Homes.Held
	sum.Devices.Planned += part.Devices.Planned
	sum.Devices.Armed += part.Devices.Armed
	sum.Devices.Current += part.Devices.Current
	sum.LateHomes += part.LateHomes
	sum.BookedKW += part.BookedKW
	sum.MovingKW += part.MovingKW
	sum.AtRiskKW += part.AtRiskKW
	sum.Outstanding.Add(part.Outstanding)
	if part.RecoveredBy.After(sum.RecoveredBy) {
		sum.RecoveredBy = part.RecoveredBy
	}
}
