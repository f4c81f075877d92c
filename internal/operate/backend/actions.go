package backend

import (
	"slices"

	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// actions returns what operators did. An action belongs to the events that were under way where it was done, though it was recorded with none.
func (b *Backend) actions(query schema.RecordQuery, served []protocol.EventID) (actions []schema.Entry) {
	wholeEvent := query.Event != 0 && query.Home == ""
	var events []control.ScopedEvent
	feeders := map[string]string{}
	b.Host.PeekControl(func(s *control.State) {
		if events = s.ScopedEvents(b.Host.Clock.Now()); wholeEvent {
			actions = s.Actions(schema.RecordQuery{}, nil)
		} else {
			actions = s.Actions(query, served)
		}
		for i := range actions {
			if id := actions[i].Transformer; id != "" {
				feeders[id] = feederOf(s, id)
			}
		}
	})
	for i := range actions {
		if a := &actions[i]; len(a.Events) == 0 {
			a.Events = eventsAround(a, feeders[a.Transformer], events)
		}
	}
	return slices.DeleteFunc(actions, func(a schema.Entry) bool {
		// The shards have each release, with the events that it freed the home from.
		elsewhere := query.Transformer != "" && a.Transformer != "" && a.Transformer != query.Transformer
		return wholeEvent && (elsewhere || !slices.Contains(a.Events, query.Event) || a.Action.Verb == schema.VerbRelease)
	})
}

// eventsAround returns the events that an action bears on. A freeze bears on those of every feeder.
func eventsAround(action *schema.Entry, feeder string, events []control.ScopedEvent) (ids []protocol.EventID) {
	freeze, at := action.Action.Verb == schema.VerbFreeze || action.Action.Verb == schema.VerbUnfreeze, protocol.InstantOf(action.At).Minute()
	for i := range events {
		if e := &events[i]; e.UnderWay.Has(at) && !action.At.Before(e.CalledAt) && (freeze || action.Transformer != "" && e.Covers(action.Transformer, feeder)) {
			ids = append(ids, e.ID)
		}
	}
	return ids
}
