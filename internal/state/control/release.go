package control

import (
	"slices"

	"northmere.example/rebound/internal/state/record"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/schema"
)

// FreeHome lifts a home's plans now, on its resident's behalf.
//
//wire:kind 13
type FreeHome struct {
	Home   string `wire:"1"`
	Reason string `wire:"2"`
	Force  bool   `wire:"3"`
}

func (f *FreeHome) apply(s *State, c *Command) (Outcome, error) {
	home, _, err := s.Directory.Home(f.Home)
	if err != nil {
		return Outcome{}, err
	}
	by := record.Action{Operator: c.By, RequestID: c.RequestID, Reason: f.Reason}
	s.act(c, f.Home, shard.Action{Release: &shard.FreeHome{Home: f.Home, Action: by, Force: f.Force}})
	// Only the shard knows whether it fits. It puts the override in the home's own record.
	detail := "asked for home " + f.Home
	if f.Force {
		detail = "forced for home " + f.Home
	}
	if f.Reason != "" {
		detail += ": " + f.Reason
	}
	s.noteUnsettled(c, action{verb: schema.VerbRelease, transformer: home.Transformer, home: f.Home, filed: true, detail: detail, number: s.desired.next()})
	return Outcome{}, nil
}

// noteRefusedRelease completes the row of a release that lifted nothing, so that it is not taken for an override. It reports whether there is one.
func (s *State) noteRefusedRelease(number shard.Version, why string) bool {
	return s.settle(func(a *action) bool {
		if a.number == number {
			a.verb, a.detail, a.filed = schema.VerbReleaseRefused, a.detail+"; "+why, false
		}
		return a.number == number
	})
}

// noteReleases records those that their shards have taken.
func (s *State) noteReleases() {
	s.settle(func(a *action) bool {
		pending := s.desired.actions.get(a.home)
		return a.number != 0 && (pending == nil || !slices.ContainsFunc(pending.list, func(asked askedAction) bool { return asked.Number == a.number }))
	})
}
