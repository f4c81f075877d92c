package openadr

import (
	"context"
	"slices"
	"time"

	"northmere.example/rebound/schema"
)

const (
	// claimPrefix is followed by the request id of an event that is being created or updated.
	claimPrefix = "openadr/claims/"
	// claimLife outlasts a write. It bounds how long the claim of a server that died stands in the way.
	claimLife = time.Minute
)

// claim is the homes and minutes that an event takes, and its priority.
type claim struct {
	Priority *uint        `json:"priority"`
	Scope    schema.Scope `json:"scope"`
	Start    time.Time    `json:"start"`
	End      time.Time    `json:"end"`
	Expires  time.Time    `json:"expires"`
}

func (c claim) clashes(other claim, fleet schema.Fleet) bool {
	return !samePriority(c.Priority, other.Priority) && c.Start.Before(other.End) && other.Start.Before(c.End) && shareHomes(fleet, c.Scope, other.Scope)
}

// unlessClashing runs write, unless the event would then share homes and minutes with an open one of
// another priority. Its sender expects one to displace the other, and the dispatcher would add them up.
//
// A claim is stored before the check and dropped after the write, so of two
// writes at once, on any servers, at least one sees the other.
func (s *server) unlessClashing(ctx context.Context, by string, proposed linked, write func() error) error {
	own, key := proposed.claim(), claimPrefix+proposed.actual.Call.RequestID
	own.Expires = s.backend.Now().Add(claimLife)
	if err := s.store(ctx, by, key, own); err != nil {
		return err
	}
	err := s.checkPriority(ctx, by, proposed)
	if err == nil {
		if err = write(); schema.CodeOf(err) == schema.Unavailable || ctx.Err() != nil {
			return err // the write may yet take effect
		}
	}
	_ = s.backend.PutDocument(ctx, by, key, nil) // one that stays expires
	return err
}

func (l linked) claim() claim {
	return claim{Priority: l.sent.Priority, Scope: l.actual.Call.Scope, Start: l.actual.Call.Start, End: l.actual.End}
}

func (s *server) checkPriority(ctx context.Context, by string, proposed linked) error {
	// Claims are read first, because one is dropped only when its event can be read.
	claims, err := s.liveClaims(ctx, by)
	if err != nil {
		return err
	}
	events, err := s.events(ctx)
	if err != nil {
		return err
	}
	fleet, err := s.backend.Fleet(ctx)
	if err != nil {
		return err
	}
	own := proposed.claim()
	for _, other := range events {
		if other.key() != proposed.key() && s.isOpen(other.actual) && own.clashes(other.claim(), fleet) {
			return schema.Errorf(schema.Conflict,
				"the event overlaps event %d, which has another priority, and no event displaces another here; "+
					"shorten or delete that one, or give both the same priority to have their asks added up", other.actual.ID)
		}
	}
	if slices.ContainsFunc(claims, func(other claim) bool { return own.clashes(other, fleet) }) {
		return schema.Errorf(schema.Unavailable, "an overlapping event of another priority is being written at this moment; try again")
	}
	return nil
}

// liveClaims returns the stored claims, and deletes any that has expired.
func (s *server) liveClaims(ctx context.Context, by string) (live []claim, err error) {
	stored, err := load[claim](ctx, s.backend, claimPrefix)
	for key, c := range stored {
		if c.Expires.After(s.backend.Now()) {
			live = append(live, c)
		} else {
			_ = s.backend.PutDocument(ctx, by, key, nil) // or else the next write does
		}
	}
	return live, err
}

func samePriority(a, b *uint) bool {
	if a == nil || b == nil {
		return a == b
	}
	return *a == *b
}

func shareHomes(fleet schema.Fleet, a, b schema.Scope) bool {
	return slices.ContainsFunc(fleet.Feeders, func(feeder schema.Feeder) bool {
		one := schema.Fleet{Feeders: []schema.Feeder{feeder}}
		return one.HomesIn(a) > 0 && one.HomesIn(b) > 0
	})
}
