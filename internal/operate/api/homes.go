package api

import (
	"context"
	"slices"
	"time"

	"northmere.example/rebound/internal/base/localtime"
	"northmere.example/rebound/internal/operate/story"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// HomePath names a home.
type HomePath struct {
	Home string `path:"home"`
}

type homeInput[T any] struct {
	HomePath
	Body T
}

type storyInput struct {
	HomePath
	Event protocol.EventID `query:"event" doc:"Absent means all."`
	Days  int              `query:"days" minimum:"0" maximum:"3660" doc:"Only the latest. Absent means all."`
}

func (s *service) routeHomes() {
	s.routeCorrections()
	s.routeOutstanding()
	answer(s, operation("GET /v1/homes/{home}", schema.RoleViewer, "home", "Read a home's enrolment and present state"),
		func(ctx context.Context, in *HomePath) (schema.Home, error) {
			home, _, err := s.home(ctx, in.Home)
			return home, err
		})
	answer(s, classed(scan, operation("GET /v1/homes/{home}/story", schema.RoleViewer, "story", "Read a home's record in plain words")), s.story)
	acknowledge(s, operation("POST /v1/homes/{home}/release", schema.RoleOperator, "release-home", "Free a home from its plans now"), s.release)
	restrict(s, operation("PUT /v1/homes/{home}/opt-out", schema.RoleOperator, "opt-out", "Keep a home out of events for a time"), s.optOut)
	restrict(s, operation("PUT /v1/homes/{home}/transformer", schema.RoleOperator, "move-home", "Correct a home's transformer"),
		func(ctx context.Context, in *homeInput[schema.Move]) error {
			return s.backend.MoveHome(ctx, caller(ctx), in.Home, in.Body)
		})
	restrict(s, operation("DELETE /v1/homes/{home}", schema.RoleOperator, "unenrol-home", "Take a home out of the programme"),
		func(ctx context.Context, in *HomePath) error { return s.backend.UnenrolHome(ctx, caller(ctx), in.Home) })
}

func (s *service) optOut(ctx context.Context, in *homeInput[schema.OptOut]) error {
	from, until := in.Body.From, in.Body.Until
	if from.IsZero() != until.IsZero() || !from.IsZero() && !until.After(from) {
		return schema.Errorf(schema.Invalid, "give from and a later until, or neither to end all opt-outs")
	}
	if !from.IsZero() && (from.Year() < firstYear || until.Year() > lastYear) {
		return schema.Errorf(schema.Invalid, "an opt-out must lie in the years from %d to %d; to leave a home out for good, unenrol it", firstYear, lastYear)
	}
	return s.backend.OptOut(ctx, caller(ctx), in.Home, in.Body)
}

// zone returns the cluster's, or UTC if none has been set.
func (s *service) zone(ctx context.Context) (*time.Location, error) {
	settings, err := s.backend.Settings(ctx)
	if zone, unset := localtime.Zone(settings.TimeZone); unset == nil {
		return zone, err
	}
	return time.UTC, err
}

// home also returns a teller for it.
func (s *service) home(ctx context.Context, id string) (schema.Home, story.Teller, error) {
	home, err := s.backend.Home(ctx, id)
	if err != nil {
		return home, story.Teller{}, err
	}
	zone, err := s.zone(ctx)
	if err != nil {
		return home, story.Teller{}, err
	}
	events, err := s.backend.ScopedEvents(ctx)
	teller := story.Teller{Zone: zone, Devices: home.Devices}
	if withheld, failure := s.withheldAt(ctx, home.Transformer, home.Feeder); len(withheld) > 0 || failure != nil {
		conceal(home.Devices)
		home.Outstanding, home.Season = schema.Outstanding{}, nil
		return home, teller, failure
	}
	for _, e := range events {
		if e.Phase == schema.Scheduled && e.Covers(home.Transformer, home.Feeder) {
			teller.Booked = append(teller.Booked, e.Event)
		}
	}
	slices.SortStableFunc(teller.Booked, func(a, b schema.Event) int { return a.Call.Start.Compare(b.Call.Start) })
	home.Ahead = teller.Ahead(home, s.backend.Now())
	story.LetGo(&home, s.backend.Now())
	s.markSetAside(ctx, &home)
	for i, device := range home.Devices {
		home.Devices[i].Summary = teller.Summary(device, s.backend.Now())
	}
	return home, teller, err
}

// markSetAside does nothing if the doubts cannot be read, since the home is of use without them.
func (s *service) markSetAside(ctx context.Context, home *schema.Home) {
	const all = 100_000
	if len(home.Devices) == 0 {
		return
	}
	quality, _ := s.backend.Quality(ctx, schema.QualityQuery{Kind: schema.SourceDevice, Scope: schema.Scope{home.Feeder}, Limit: all})
	for _, source := range quality.Sources {
		if i := slices.IndexFunc(home.Devices, func(d schema.DeviceState) bool { return d.ID == source.ID }); i >= 0 && source.State == schema.SourceSetAside {
			home.Devices[i].SetAside = source.Message
		}
	}
}

func (s *service) story(ctx context.Context, in *storyInput) (schema.Story, error) {
	home, teller, err := s.home(ctx, in.Home)
	if err != nil {
		return schema.Story{}, err
	}
	withheld, err := s.withheldAt(ctx, home.Transformer, home.Feeder)
	if err != nil {
		return schema.Story{}, err
	}
	if slices.Contains(withheld, in.Event) {
		return schema.Story{Home: home, Lines: []schema.StoryLine{}, Absent: withheldNote}, nil
	}
	var entries []schema.Entry
	query, from := schema.RecordQuery{Home: in.Home, Event: in.Event}, time.Time{}
	if in.Days > 0 {
		from = s.backend.Now().AddDate(0, 0, -in.Days)
		query.NeededFrom = from.AddDate(0, 0, -2) // for the plans that its first lines are about
	}
	err = s.backend.Record(ctx, query, func(entry schema.Entry) error {
		if !givesHomeAway(entry, withheld) {
			entries = append(entries, entry)
		}
		return nil
	})
	if err != nil {
		return schema.Story{}, err
	}
	events, err := s.backend.Events(ctx)
	if in.Event != 0 {
		events = slices.DeleteFunc(events, func(event schema.Event) bool { return event.ID != in.Event })
	}
	told := schema.Story{Home: home, Lines: teller.Tell(entries, events)}
	early := func(line schema.StoryLine) bool { return line.At.Before(from) }
	told.Earlier = slices.ContainsFunc(told.Lines, early)
	told.Lines = slices.DeleteFunc(told.Lines, early)
	if in.Event == 0 || len(events) == 0 {
		return told, err
	}
	scoped, err := s.backend.ScopedEvents(ctx)
	if i := slices.IndexFunc(scoped, func(e control.ScopedEvent) bool { return e.ID == in.Event }); i >= 0 {
		told.Absent = teller.Absence(entries, events[0], home, scoped[i].Feeders)
		if e := &scoped[i]; told.Absent != "" && len(e.Named) > 0 && slices.Contains(e.Feeders, home.Feeder) && !e.Covers(home.Transformer, home.Feeder) {
			told.Absent += " Its transformer, " + home.Transformer + ", is outside the scope."
		}
	}
	if told.Absent != "" { // plans that only name the event are part of another's story
		told.Lines = slices.DeleteFunc(told.Lines, func(line schema.StoryLine) bool { return line.Kind != schema.EntryAction })
	}
	return told, err
}
