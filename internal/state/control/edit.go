package control

import (
	"fmt"
	"math"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/record"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// Derate sets a transformer's limit: to Limit if that is not zero, or else to a percentage of what it is.
//
//wire:kind 9
type Derate struct {
	Transformer string         `wire:"1"`
	Limit       protocol.Watts `wire:"2"`
	PctOfBefore float64        `wire:"3"`
}

func (d *Derate) apply(s *State, c *Command) (Outcome, error) {
	t, _, err := s.Directory.Transformer(d.Transformer)
	if err != nil {
		return Outcome{}, err
	}
	before := t.Limit
	if t.Limit = d.Limit; t.Limit == 0 {
		t.Limit = protocol.Watts(min(float64(before)*d.PctOfBefore/100, math.MaxInt32))
	}
	s.enrol(Urgent, grid.Fleet{Transformers: []grid.Transformer{t}})
	s.note(c, action{verb: schema.VerbDerate, transformer: t.ID, detail: fmt.Sprintf("from %g kW to %g kW", before.KW(), t.Limit.KW())})
	return Outcome{}, nil
}

// enrolledHome returns the row of a home that takes part in the programme.
func (s *State) enrolledHome(id string) (grid.Home, error) {
	home, _, err := s.Directory.Home(id)
	if err == nil && s.Directory.homes.get(id).unenrolled {
		err = schema.Errorf(schema.Conflict, "home %q is unenrolled; import it again first", id)
	}
	return home, err
}

// MoveHome corrects the transformer that a home is behind.
//
//wire:kind 10
type MoveHome struct {
	Home        string `wire:"1"`
	Transformer string `wire:"2"`
}

func (m *MoveHome) apply(s *State, c *Command) (Outcome, error) {
	home, err := s.enrolledHome(m.Home)
	if err == nil {
		_, _, err = s.Directory.Transformer(m.Transformer)
	}
	if err != nil || home.Transformer == m.Transformer {
		return Outcome{}, err
	}
	s.note(c, action{verb: schema.VerbMove, home: m.Home, transformer: m.Transformer,
		detail: fmt.Sprintf("from transformer %s to %s", home.Transformer, m.Transformer)})
	home.Transformer = m.Transformer
	s.enrol(Urgent, grid.Fleet{Homes: []grid.Home{home}})
	return Outcome{}, nil
}

// OptOut keeps a home out of events that overlap a span. An empty span ends the opt-out.
//
//wire:kind 11
type OptOut struct {
	Home  string          `wire:"1"`
	From  protocol.Minute `wire:"2"`
	Until protocol.Minute `wire:"3"`
}

func (o *OptOut) apply(s *State, c *Command) (Outcome, error) {
	home, err := s.enrolledHome(o.Home)
	if err != nil {
		return Outcome{}, err
	}
	home.OptOutFrom, home.OptOutUntil = o.From, o.Until
	s.enrol(Urgent, grid.Fleet{Homes: []grid.Home{home}})
	detail := "ended the opt-out"
	if o.From < o.Until {
		detail = fmt.Sprintf("from %v until %v", readable(o.From), readable(o.Until))
	}
	s.note(c, action{verb: schema.VerbOptOut, home: o.Home, transformer: home.Transformer, detail: detail})
	return Outcome{}, nil
}

// Unenrol takes a home out of the programme.
//
//wire:kind 12
type Unenrol struct {
	Home string `wire:"1"`
}

func (u *Unenrol) apply(s *State, c *Command) (Outcome, error) {
	home, _, err := s.Directory.Home(u.Home)
	if err != nil || s.Directory.homes.get(u.Home).unenrolled {
		return Outcome{}, err
	}
	s.Directory.unenrol(u.Home)
	s.homeChanged(u.Home, home.Transformer, Urgent)
	s.note(c, action{verb: schema.VerbUnenrol, home: u.Home, transformer: home.Transformer})
	return Outcome{}, nil
}

// FreeHome lifts a home's plans now, on its resident's behalf.
//
//wire:kind 13
type FreeHome struct {
	Home   string `wire:"1"`
	Reason string `wire:"2"`
}

func (f *FreeHome) apply(s *State, c *Command) (Outcome, error) {
	home, _, err := s.Directory.Home(f.Home)
	if err != nil {
		return Outcome{}, err
	}
	s.act(c, f.Home, shard.Action{Release: &shard.FreeHome{Home: f.Home, Action: record.Action{Operator: c.By, RequestID: c.RequestID, Reason: f.Reason}}})
	// The shard puts the override in the home's own record, so this row does not name the home as its subject.
	s.note(c, action{verb: schema.VerbRelease, transformer: home.Transformer, detail: fmt.Sprintf("home %s: %s", f.Home, f.Reason)})
	return Outcome{}, nil
}

// Revoke ends a device's credential, by having its shard raise its serial.
//
//wire:kind 14
type Revoke struct {
	Device string `wire:"1"`
	// Reset says that the device has also lost its storage.
	Reset bool `wire:"3"`
}

func (r *Revoke) apply(s *State, c *Command) (Outcome, error) {
	home, _, err := s.Directory.Device(r.Device)
	if err != nil {
		return Outcome{}, err
	}
	s.act(c, home.ID, shard.Action{Revoke: &shard.Revoke{Device: r.Device, Reset: r.Reset}})
	verb := schema.VerbRevoke
	if r.Reset {
		verb = schema.VerbReset
	}
	s.note(c, action{verb: verb, home: home.ID, transformer: home.Transformer, detail: "device " + r.Device})
	return Outcome{}, nil
}
