package control

import (
	"fmt"
	"math"

	"northmere.example/rebound/internal/cluster/migrate/old/codec"
	"northmere.example/rebound/internal/cluster/migrate/old/grid"
	"northmere.example/rebound/internal/cluster/migrate/old/record"
	"northmere.example/rebound/internal/cluster/migrate/old/shard"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// Derate sets a transformer's limit: to Limit if that is not zero, or else to a percentage of what it is.
type Derate struct {
	Transformer string
	Limit       protocol.Watts
	PctOfBefore float64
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
	s.enrol(c, grid.Fleet{Transformers: []grid.Transformer{t}})
	s.note(c, Action{Verb: schema.VerbDerate, Transformer: t.ID, Detail: fmt.Sprintf("from %g kW to %g kW", before.KW(), t.Limit.KW())})
	return Outcome{}, nil
}

// enrolledHome returns the row of a home that takes part in the programme.
func (s *State) enrolledHome(id string) (grid.Home, error) {
	home, _, err := s.Directory.Home(id)
	if err == nil && s.Directory.Homes.get(id).Unenrolled {
		err = schema.Errorf(schema.Conflict, "home %q is unenrolled; import it again first", id)
	}
	return home, err
}

// MoveHome corrects the transformer that a home is behind.
type MoveHome struct{ Home, Transformer string }

func (m *MoveHome) apply(s *State, c *Command) (Outcome, error) {
	home, err := s.enrolledHome(m.Home)
	if err == nil {
		_, _, err = s.Directory.Transformer(m.Transformer)
	}
	if err != nil || home.Transformer == m.Transformer {
		return Outcome{}, err
	}
	s.note(c, Action{Verb: schema.VerbMove, Home: m.Home, Transformer: m.Transformer,
		Detail: fmt.Sprintf("from transformer %s to %s", home.Transformer, m.Transformer)})
	home.Transformer = m.Transformer
	s.enrol(c, grid.Fleet{Homes: []grid.Home{home}})
	return Outcome{}, nil
}

// OptOut keeps a home out of events that overlap a span. An empty span ends the opt-out.
type OptOut struct {
	Home        string
	From, Until protocol.Minute
}

func (o *OptOut) apply(s *State, c *Command) (Outcome, error) {
	home, err := s.enrolledHome(o.Home)
	if err != nil {
		return Outcome{}, err
	}
	home.OptOutFrom, home.OptOutUntil = o.From, o.Until
	s.enrol(c, grid.Fleet{Homes: []grid.Home{home}})
	s.note(c, Action{Verb: schema.VerbOptOut, Home: o.Home, Transformer: home.Transformer, Detail: o.Detail()})
	return Outcome{}, nil
}

// Detail returns what the record says of the opt-out.
func (o *OptOut) Detail() string {
	if o.From < o.Until {
		return fmt.Sprintf("from %v until %v", readable(o.From), readable(o.Until))
	}
	return "ended the opt-out"
}

// Unenrol takes a home out of the programme.
type Unenrol struct{ Home string }

func (u *Unenrol) apply(s *State, c *Command) (Outcome, error) {
	home, to, err := s.Directory.Home(u.Home)
	if err != nil || s.Directory.Homes.get(u.Home).Unenrolled {
		return Outcome{}, err
	}
	s.Directory.unenrol(u.Home)
	s.send(c, to, &shard.Unenrol{Home: u.Home})
	s.note(c, Action{Verb: schema.VerbUnenrol, Home: u.Home, Transformer: home.Transformer})
	return Outcome{}, nil
}

// FreeHome lifts a home's plans now, on its resident's behalf.
type FreeHome struct{ Home, Reason string }

func (f *FreeHome) apply(s *State, c *Command) (Outcome, error) {
	home, to, err := s.Directory.Home(f.Home)
	if err != nil {
		return Outcome{}, err
	}
	s.send(c, to, &shard.FreeHome{Home: f.Home, Action: record.Action{Operator: c.By, RequestID: c.RequestID, Reason: f.Reason}})
	// The shard puts the override in the home's own record, so this row does not name the home as its subject.
	s.note(c, Action{Verb: schema.VerbRelease, Transformer: home.Transformer, Detail: fmt.Sprintf("home %s: %s", f.Home, f.Reason)})
	return Outcome{}, nil
}

// Revoke ends a device's credential, by raising its serial to the one given.
type Revoke struct {
	Device string
	Serial uint32
	// Reset says that the device has also lost its storage.
	Reset bool
}

func (r *Revoke) apply(s *State, c *Command) (Outcome, error) {
	home, to, err := s.Directory.Device(r.Device)
	if err != nil {
		return Outcome{}, err
	}
	s.send(c, to, &shard.Revoke{Device: r.Device, Serial: r.Serial, Reset: r.Reset})
	verb := schema.VerbRevoke
	if r.Reset {
		verb = schema.VerbReset
	}
	s.note(c, Action{Verb: verb, Home: home.ID, Transformer: home.Transformer, Detail: "device " + r.Device})
	return Outcome{}, nil
}

// Code implements codec.Coder.
func (d *Derate) Code(c *codec.Codec) {
	codec.String(c, &d.Transformer)
	codec.Int(c, &d.Limit)
	codec.Float64(c, &d.PctOfBefore)
}

// Code implements codec.Coder.
func (m *MoveHome) Code(c *codec.Codec) {
	codec.String(c, &m.Home)
	codec.String(c, &m.Transformer)
}

// Code implements codec.Coder.
func (o *OptOut) Code(c *codec.Codec) {
	codec.String(c, &o.Home)
	codec.Int(c, &o.From)
	codec.Int(c, &o.Until)
}

// Code implements codec.Coder.
func (u *Unenrol) Code(c *codec.Codec) { codec.String(c, &u.Home) }

// Code implements codec.Coder.
func (f *FreeHome) Code(c *codec.Codec) {
	codec.String(c, &f.Home)
	codec.String(c, &f.Reason)
}

// Code implements codec.Coder.
func (r *Revoke) Code(c *codec.Codec) {
	codec.String(c, &r.Device)
	codec.Int(c, &r.Serial)
	codec.Bool(c, &r.Reset)
}
