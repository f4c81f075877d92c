package api

import (
	"context"
	"slices"

	"northmere.example/rebound/internal/operate/story"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// A list of the homes that an event holds gives its holdout away, as those that are missing. So until the cut ends, only those
// who may run events get the names in such lists. The rest get every line without them, and so the same counts and sums.

// withheld returns the events whose homes the caller is not told.
func (s *service) withheld(ctx context.Context) ([]protocol.EventID, error) {
	if operatorOf(ctx).Role.Allows(schema.RoleOperator) {
		return nil, nil
	}
	return s.backend.HoldingOut(ctx)
}

func (s *service) settlement(ctx context.Context, in *settlementInput, yield func(schema.Settlement) error) error {
	events, err := s.withheld(ctx)
	if err != nil {
		return err
	}
	return s.backend.Settlement(ctx, in.Event, func(row schema.Settlement) error {
		if slices.Contains(events, in.Event) {
			row.Home, row.Transformer = "", ""
		}
		return yield(row)
	})
}

// A season's lists have every home, so they keep their names and leave those events uncounted.

func (s *service) seasonUse(ctx context.Context, in *useInput) (schema.SeasonUse, error) {
	events, err := s.withheld(ctx)
	if err != nil {
		return schema.SeasonUse{}, err
	}
	return s.backend.SeasonUse(ctx, in.Programme, events, in.Limit)
}

func (s *service) homeUses(ctx context.Context, in *useExport, yield func(schema.HomeUse) error) error {
	events, err := s.withheld(ctx)
	if err == nil {
		_, err = s.backend.HomeUses(ctx, in.Programme, events, yield)
	}
	return err
}

// readRecord is selectRecord, with the names that the caller may have. One home's record is no list, and an override is its resident's doing.
func (s *service) readRecord(ctx context.Context, read recordReader, query schema.RecordQuery, yield func(schema.Entry) error) error {
	events, err := s.withheld(ctx)
	if err != nil {
		return err
	}
	secret := func(id protocol.EventID) bool { return slices.Contains(events, id) }
	return selectRecord(ctx, read, query, func(entry schema.Entry) error {
		if query.Home == "" && entry.Action == nil && story.KindOf(entry) != "override" && slices.ContainsFunc(entry.Events, secret) {
			entry.Transformer, entry.Home, entry.Device, entry.Figures = query.Transformer, "", "", nil
		}
		return yield(entry)
	})
}
