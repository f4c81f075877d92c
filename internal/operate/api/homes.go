package api

import (
	"context"
	"time"

	"northmere.example/rebound/internal/base/localtime"
	"northmere.example/rebound/internal/operate/story"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// A much later end would overflow a protocol.Minute, and the home would not be left out at all.
const firstOptOutYear, lastOptOutYear = 1971, 2200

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
}

func (s *service) routeHomes() {
	s.routeCorrections()
	s.routeOutstanding()
	answer(s, operation("GET /v1/homes/{home}", schema.RoleViewer, "home", "Read a home's enrolment and present state"),
		func(ctx context.Context, in *HomePath) (schema.Home, error) { return s.backend.Home(ctx, in.Home) })
	answer(s, operation("GET /v1/homes/{home}/story", schema.RoleViewer, "story", "Read a home's record in plain words"), s.story)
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
	if !from.IsZero() && (from.Year() < firstOptOutYear || until.Year() > lastOptOutYear) {
		return schema.Errorf(schema.Invalid, "an opt-out must lie in the years from %d to %d; to leave a home out for good, unenrol it", firstOptOutYear, lastOptOutYear)
	}
	return s.backend.OptOut(ctx, caller(ctx), in.Home, in.Body)
}

func (s *service) story(ctx context.Context, in *storyInput) (schema.Story, error) {
	home, err := s.backend.Home(ctx, in.Home)
	if err != nil {
		return schema.Story{}, err
	}
	events, err := s.backend.Events(ctx)
	if err != nil {
		return schema.Story{}, err
	}
	settings, err := s.backend.Settings(ctx)
	if err != nil {
		return schema.Story{}, err
	}
	zone, err := localtime.Zone(settings.TimeZone)
	if err != nil {
		zone = time.UTC // none has been set
	}
	var entries []schema.Entry
	err = s.backend.Record(ctx, schema.RecordQuery{Home: in.Home, Event: in.Event}, func(entry schema.Entry) error {
		entries = append(entries, entry)
		return nil
	})
	return schema.Story{Home: home, Lines: story.Teller{Zone: zone, Devices: home.Devices}.Tell(entries, events)}, err
}
