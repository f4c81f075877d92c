package api

import (
	"context"
	"slices"

	"northmere.example/rebound/internal/operate/story"
	"northmere.example/rebound/internal/state/control"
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

// One home's state says whether it is held, and a caller may ask for each in turn. Only an agent, who answers residents, is told that too.

// withheldAt returns the events for which the caller is not told what a transformer's homes do.
func (s *service) withheldAt(ctx context.Context, transformer, feeder string) ([]protocol.EventID, error) {
	events, err := s.withheld(ctx)
	if err != nil || len(events) == 0 || operatorOf(ctx).Role == schema.RoleAgent {
		return nil, err
	}
	scoped, err := s.backend.ScopedEvents(ctx)
	return slices.DeleteFunc(slices.Clone(events), func(id protocol.EventID) bool {
		return slices.ContainsFunc(scoped, func(e control.ScopedEvent) bool { return e.ID == id && !e.Covers(transformer, feeder) })
	}), err
}

const withheldNote = "Its plans and readings are shown only to operators and agents until a cut with a holdout has ended."

// conceal leaves of some devices only what they are, and whether they are in touch.
func conceal(devices []schema.DeviceState) {
	for i, d := range devices {
		devices[i] = schema.DeviceState{
			ID: d.ID, Home: d.Home, Kind: d.Kind, RatedKW: d.RatedKW, LastReport: d.LastReport, Silent: d.Silent, CredentialVersion: d.CredentialVersion,
			Withheld: true, Reading: "withheld", Summary: withheldNote,
		}
	}
}

// givesAway reports whether an entry shows that its home has a part in one of some events. An override is its resident's doing.
func givesAway(entry schema.Entry, events []protocol.EventID) bool {
	return entry.Action == nil && story.KindOf(entry) != "override" && slices.ContainsFunc(entry.Events, func(id protocol.EventID) bool { return slices.Contains(events, id) })
}

// givesHomeAway is givesAway for one home's record, which has an event's own actions only if the home served it.
func givesHomeAway(entry schema.Entry, events []protocol.EventID) bool {
	if entry.Home == "" {
		entry.Action = nil
	}
	return givesAway(entry, events)
}

// mayCountAt refuses a count of what has yet to reach one home, if that would show whether it has a plan. A zero would say that nothing has.
func (s *service) mayCountAt(ctx context.Context, id string) error {
	events, err := s.withheld(ctx)
	if err != nil || len(events) == 0 || operatorOf(ctx).Role == schema.RoleAgent {
		return err
	}
	if home, failure := s.backend.Home(ctx, id); failure == nil {
		if events, err = s.withheldAt(ctx, home.Transformer, home.Feeder); err != nil || len(events) == 0 {
			return err
		}
	}
	return schema.Errorf(schema.Forbidden, "what has yet to reach one home is shown only to operators and agents until a cut with a holdout has ended; ask for its transformer or the event")
}

// readRecord is selectRecord, with the names that the caller may have. One home's record leaves those entries out.
func (s *service) readRecord(ctx context.Context, read recordReader, query schema.RecordQuery, yield func(schema.Entry) error) error {
	events, err := s.withheld(ctx)
	if err != nil {
		return err
	}
	return selectRecord(ctx, read, query, func(entry schema.Entry) error {
		if query.Home != "" && givesHomeAway(entry, events) {
			return nil
		}
		if givesAway(entry, events) {
			entry.Transformer, entry.Home, entry.Device, entry.Figures = query.Transformer, "", "", nil
		}
		return yield(entry)
	})
}
