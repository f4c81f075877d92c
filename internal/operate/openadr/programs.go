package openadr

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"strings"

	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/schema"
)

const (
	programPrefix = "openadr/programs/"
	maxPrograms   = 100
	maxNameLength = 128
)

func (st stored) program(id string) (program, error) {
	if i := slices.IndexFunc(st.programs, func(p program) bool { return p.ID == id }); i >= 0 {
		return st.programs[i], nil
	}
	return program{}, schema.Errorf(schema.NotFound, "there is no program %.130q", id)
}

func (s *server) searchPrograms(ctx context.Context, r request) ([]program, error) {
	st, err := s.read(ctx)
	if err != nil {
		return nil, err
	}
	return page(r, slices.DeleteFunc(st.programs, func(p program) bool { return !r.matches("targets", p.Targets...) }))
}

func (s *server) readProgram(ctx context.Context, r request) (program, error) {
	st, err := s.read(ctx)
	if err != nil {
		return program{}, err
	}
	return st.program(r.PathValue("id"))
}

func (s *server) createProgram(ctx context.Context, r request) (program, error) {
	sent, err := s.programIn(ctx, r)
	if err != nil {
		return program{}, err
	}
	return transact(ctx, s, func(st stored) (program, error) {
		if len(st.programs) >= maxPrograms {
			return program{}, schema.Errorf(schema.Conflict, "there can be %d programs; delete one", maxPrograms)
		}
		return s.saveProgram(ctx, r.by, st, program{metadata: metadata{ID: rand.Text(), Created: s.backend.Now(), ObjectType: "PROGRAM"}}, sent)
	})
}

func (s *server) updateProgram(ctx context.Context, r request) (program, error) {
	sent, err := s.programIn(ctx, r)
	if err != nil {
		return program{}, err
	}
	return transact(ctx, s, func(st stored) (program, error) {
		old, err := st.program(r.PathValue("id"))
		if err != nil {
			return old, err
		}
		return s.saveProgram(ctx, r.by, st, old, sent, programPrefix+old.ID)
	})
}

// programIn reads and checks the body of a request.
func (s *server) programIn(ctx context.Context, r request) (sent programRequest, err error) {
	if err := r.decode(&sent); err != nil {
		return sent, err
	}
	sent.Period.tidy()
	if err := sent.checkForm(); err != nil {
		return sent, err
	}
	sent.typeDescriptors()
	fleet, err := s.backend.Fleet(ctx)
	return sent, cmp.Or(err, checkTargets(fleet, sent.Targets))
}

func (s *server) saveProgram(ctx context.Context, by string, st stored, old program, sent programRequest, needs ...string) (program, error) {
	if slices.ContainsFunc(st.programs, func(p program) bool { return p.Name == sent.Name && p.ID != old.ID }) {
		return old, schema.Errorf(schema.Conflict, "there is a program named %q already", sent.Name)
	}
	saved, command := old, &control.Command{By: by, Change: &control.OnlyDocument{}}
	if !sameDocument(sent, old.programRequest) {
		saved.programRequest, saved.Modified = sent, s.backend.Now()
		targets := cmp.Or(strings.Join(saved.Targets, ", "), "the whole fleet")
		command.Change = &control.Note{Detail: fmt.Sprintf("asked to set the OpenADR program %q, for %.300s", saved.Name, targets)}
	}
	_, err := s.commit(ctx, st, command, control.DocumentWrite{Key: programPrefix + saved.ID, Value: encode(saved), Needs: needs, Beside: programPrefix})
	return saved, err
}

func (s *server) deleteProgram(ctx context.Context, r request) (program, error) {
	return transact(ctx, s, func(st stored) (program, error) {
		deleted, err := st.program(r.PathValue("id"))
		if err != nil {
			return deleted, err
		}
		for _, e := range st.events {
			if e.sent.ProgramID == deleted.ID {
				return deleted, schema.Errorf(schema.Conflict, "event %s is in this program; delete its events first", e.id())
			}
		}
		for _, l := range st.limits {
			if l.sent.ProgramID == deleted.ID {
				return deleted, schema.Errorf(schema.Conflict, "event %s is in this program; delete its events first", l.id())
			}
		}
		key, note := programPrefix+deleted.ID, &control.Note{Detail: fmt.Sprintf("asked to delete the OpenADR program %q", deleted.Name)}
		_, err = s.commit(ctx, st, &control.Command{By: r.by, Change: note}, control.DocumentWrite{Key: key, Needs: []string{key}, Beside: control.EventDocuments})
		return deleted, err
	})
}

// checkTargets refuses one that names no region or feeder.
func checkTargets(fleet schema.Fleet, targets []string) error {
	for _, target := range targets {
		if target == "" || fleet.HomesIn(schema.Scope{target}) == 0 {
			return invalid("target %.130q is not a region or feeder with enrolled homes", target)
		}
	}
	return nil
}
