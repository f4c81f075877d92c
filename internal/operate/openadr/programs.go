package openadr

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"maps"
	"slices"
	"strings"
	"unicode/utf8"

	"northmere.example/rebound/schema"
)

const (
	programPrefix = "openadr/programs/"
	maxPrograms   = 100
	maxNameLength = 128
)

// programs returns all programs, oldest first.
func (s *server) programs(ctx context.Context) ([]program, error) {
	stored, err := load[program](ctx, s.backend, programPrefix)
	return slices.SortedFunc(maps.Values(stored), func(a, b program) int {
		return cmp.Or(a.Created.Compare(b.Created), cmp.Compare(a.ID, b.ID))
	}), err
}

func (s *server) program(ctx context.Context, id string) (program, error) {
	programs, err := s.programs(ctx)
	if i := slices.IndexFunc(programs, func(p program) bool { return p.ID == id }); i >= 0 {
		return programs[i], nil
	}
	return program{}, cmp.Or[error](err, schema.Errorf(schema.NotFound, "there is no program %.130q", id))
}

func (s *server) searchPrograms(ctx context.Context, r request) ([]program, error) {
	programs, err := s.programs(ctx)
	if err != nil {
		return nil, err
	}
	return page(r, slices.DeleteFunc(programs, func(p program) bool { return !r.matches("targets", p.Targets...) }))
}

func (s *server) readProgram(ctx context.Context, r request) (program, error) {
	return s.program(ctx, r.PathValue("id"))
}

func (s *server) createProgram(ctx context.Context, r request) (program, error) {
	return s.saveProgram(ctx, r, metadata{ID: rand.Text(), Created: s.backend.Now(), ObjectType: "PROGRAM"})
}

func (s *server) updateProgram(ctx context.Context, r request) (program, error) {
	old, err := s.readProgram(ctx, r)
	if err != nil {
		return old, err
	}
	return s.saveProgram(ctx, r, old.metadata)
}

func (s *server) saveProgram(ctx context.Context, r request, identity metadata) (program, error) {
	saved := program{metadata: identity}
	saved.Modified = s.backend.Now()
	if err := r.decode(&saved.programRequest); err != nil {
		return saved, err
	}
	if length := utf8.RuneCountInString(saved.Name); length == 0 || length > maxNameLength {
		return saved, invalid("programName must have 1 to %d characters", maxNameLength)
	}
	if _, err := s.homesIn(ctx, saved.Targets); err != nil {
		return saved, err
	}
	others, err := s.programs(ctx)
	others = slices.DeleteFunc(others, func(p program) bool { return p.ID == saved.ID })
	switch {
	case err != nil:
		return saved, err
	case slices.ContainsFunc(others, func(p program) bool { return p.Name == saved.Name }):
		return saved, schema.Errorf(schema.Conflict, "there is a program named %q already", saved.Name)
	case len(others) >= maxPrograms:
		return saved, schema.Errorf(schema.Conflict, "there can be %d programs; delete one", maxPrograms)
	}
	targets := cmp.Or(strings.Join(saved.Targets, ", "), "the whole fleet")
	if err := s.backend.Note(ctx, r.by, fmt.Sprintf("asked to set the OpenADR program %q, for %.300s", saved.Name, targets)); err != nil {
		return saved, err
	}
	return saved, s.store(ctx, r.by, programPrefix+saved.ID, saved)
}

func (s *server) deleteProgram(ctx context.Context, r request) (program, error) {
	deleted, err := s.readProgram(ctx, r)
	if err != nil {
		return deleted, err
	}
	events, err := s.events(ctx)
	if err != nil {
		return deleted, err
	}
	for _, e := range events {
		if e.sent.ProgramID == deleted.ID {
			return deleted, schema.Errorf(schema.Conflict, "event %d is in this program; delete its events first", e.actual.ID)
		}
	}
	if err := s.backend.Note(ctx, r.by, fmt.Sprintf("asked to delete the OpenADR program %q", deleted.Name)); err != nil {
		return deleted, err
	}
	return deleted, s.backend.PutDocument(ctx, r.by, programPrefix+deleted.ID, nil)
}

// homesIn counts the homes under targets, each of which must name a region or a feeder.
func (s *server) homesIn(ctx context.Context, targets []string) (int, error) {
	fleet, err := s.backend.Fleet(ctx)
	if err != nil {
		return 0, err
	}
	for _, target := range targets {
		if target == "" || fleet.HomesIn(schema.Scope{target}) == 0 {
			return 0, invalid("target %.130q is not a region or feeder with enrolled homes", target)
		}
	}
	return fleet.HomesIn(targets), nil
}
