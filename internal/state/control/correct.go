package control

import (
	"fmt"
	"math"
	"slices"

	"northmere.example/rebound/internal/model/grid"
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
	// Imported drops the operator's limit instead.
	Imported bool `wire:"4"`
	// Confirm lets an implausible limit through.
	Confirm bool `wire:"5"`
}

func (d *Derate) apply(s *State, c *Command) (Outcome, error) {
	t, _, err := s.Directory.Transformer(d.Transformer)
	if err != nil {
		return Outcome{}, err
	}
	row, before := s.Directory.transformers.get(t.ID), t.Limit
	switch {
	case d.Imported:
		t.Limit = row.importedLimit
	case d.Limit != 0:
		t.Limit = d.Limit
	default:
		t.Limit = protocol.Watts(min(float64(before)*d.PctOfBefore/100, math.MaxInt32))
	}
	if t.Limit <= 0 {
		return Outcome{}, schema.Errorf(schema.Invalid, "that would leave transformer %q a limit of under one watt", t.ID)
	}
	if !d.Confirm && t.Limit != before && t.Limit != row.importedLimit && implausibleLimit(t.Limit, t.Nameplate) {
		return Outcome{}, schema.Errorf(schema.Unconfirmed, "%g kW is %.3g times the %g kW nameplate of transformer %q, whose limit is %g kW; confirm it if that is meant",
			t.Limit.KW(), t.Limit.KW()/t.Nameplate.KW(), t.Nameplate.KW(), t.ID, before.KW())
	}
	detail := fmt.Sprintf("from %g kW to %g kW", before.KW(), t.Limit.KW())
	if row.deratedTo = t.Limit; d.Imported {
		row.deratedTo, detail = 0, detail+", as imported"
	}
	s.setTransformer(t, Urgent)
	s.note(c, action{verb: schema.VerbDerate, transformer: t.ID, detail: detail})
	return Outcome{}, nil
}

// correct changes what operators have said of an enrolled home. The edit returns its own description.
func (s *State) correct(c *Command, id string, verb schema.Verb, edit func(*homeSources) (string, error)) (Outcome, error) {
	if _, _, err := s.Directory.Home(id); err != nil {
		return Outcome{}, err
	}
	home := s.Directory.homes.get(id)
	if home.unenrolled {
		return Outcome{}, schema.Errorf(schema.Conflict, "home %q is unenrolled; enrol it again first", id)
	}
	before, after := home.sources(), home.sources()
	detail, err := edit(&after)
	if err != nil {
		return Outcome{}, err
	}
	// Even if nothing differs, the answer must wait until the home's shard has the row.
	s.setHome(after)
	if detail != "" {
		row := action{verb: verb, detail: detail}
		if verb == schema.VerbMove {
			row.left = before.inForce().Transformer
		}
		s.noteOnHome(c, id, row, sourceChanges(before, after))
	}
	return Outcome{}, nil
}

// MoveHome corrects the transformer that a home is behind. With none, it goes back to the imported one.
//
//wire:kind 10
type MoveHome struct {
	Home        string `wire:"1"`
	Transformer string `wire:"2"`
}

func (m *MoveHome) apply(s *State, c *Command) (Outcome, error) {
	return s.correct(c, m.Home, schema.VerbMove, func(home *homeSources) (string, error) {
		before := home.inForce().Transformer
		if home.transformer = m.Transformer; home.transformer == home.imported.Transformer {
			home.transformer = ""
		}
		after := home.inForce().Transformer
		if _, _, err := s.Directory.Transformer(after); err != nil || after == before {
			return "", err
		}
		return fmt.Sprintf("from transformer %s to %s", before, after), nil
	})
}

// OptOut keeps a home out of events that overlap a span, besides its other opt-outs.
// An empty span ends the one that includes EndAt, or all of them if that is zero too.
//
//wire:kind 11
type OptOut struct {
	Home  string          `wire:"1"`
	From  protocol.Minute `wire:"2"`
	Until protocol.Minute `wire:"3"`
	EndAt protocol.Minute `wire:"4"`
}

func (o *OptOut) apply(s *State, c *Command) (Outcome, error) {
	return s.correct(c, o.Home, schema.VerbOptOut, func(home *homeSources) (string, error) {
		switch {
		case o.From < o.Until:
			return o.add(home, c.At.Minute())
		case o.EndAt == 0:
			home.endOptOuts(grid.Span{From: math.MinInt32, Until: math.MaxInt32})
			return "ended all opt-outs", nil
		}
		optOut, found := home.inForce().OptOuts.Next(o.EndAt)
		if !found || optOut.From > o.EndAt {
			return "", schema.Errorf(schema.NotFound, "home %q has no opt-out that includes %s", o.Home, readable(o.EndAt))
		}
		home.endOptOuts(optOut)
		return fmt.Sprintf("ended the one from %s until %s", readable(optOut.From), readable(optOut.Until)), nil
	})
}

func (o *OptOut) add(home *homeSources, now protocol.Minute) (string, error) {
	home.optOuts = home.optOuts.With(grid.Span{From: o.From, Until: o.Until})
	// Only the oldest goes, and only for room, so that a wrong clock cannot erase them.
	if len(home.optOuts) > maxOptOuts && home.optOuts[0].Until < now {
		home.optOuts = slices.Clone(home.optOuts[1:])
	}
	if len(home.optOuts) > maxOptOuts {
		return "", schema.Errorf(schema.TooLarge, "home %q has %d opt-outs to come, which is the limit; end some, or cover several with one", o.Home, maxOptOuts)
	}
	return fmt.Sprintf("from %s until %s", readable(o.From), readable(o.Until)), nil
}

// SetMedical excludes a home whatever its imported row says, or takes that back.
//
//wire:kind 50
type SetMedical struct {
	Home    string `wire:"1"`
	Medical bool   `wire:"2"`
}

func (m *SetMedical) apply(s *State, c *Command) (Outcome, error) {
	return s.correct(c, m.Home, schema.VerbMedical, func(home *homeSources) (string, error) {
		was := home.medical
		switch home.medical = m.Medical; {
		case !m.Medical && !was && home.imported.Medical:
			return "", schema.Errorf(schema.Conflict, "home %q is medical by its imported row, which only an import can change", m.Home)
		case m.Medical == was:
			return "", nil
		case m.Medical:
			return "excluded it, whatever imports say", nil
		case home.imported.Medical:
			return "ended the operator's exclusion, though its imported row still excludes it", nil
		}
		return "ended the exclusion", nil
	})
}

// Unenrol takes a home out of the programme. No import brings it back.
//
//wire:kind 12
type Unenrol struct {
	Home string `wire:"1"`
}

func (u *Unenrol) apply(s *State, c *Command) (Outcome, error) {
	home, _, err := s.Directory.Home(u.Home)
	if err != nil {
		return Outcome{}, err
	}
	if byImport := s.Directory.homes.get(u.Home).removedByImport; s.Directory.setEnrolled(u.Home, false) {
		s.noteOnHome(c, u.Home, action{verb: schema.VerbUnenrol}, fieldChanges{{"enrolled", cell(true), cell(false)}})
	} else if byImport { // no import can bring it back now
		s.noteOnHome(c, u.Home, action{verb: schema.VerbUnenrol}, fieldChanges{{"unenrolled_by", "import", "operator"}})
	}
	s.homeChanged(u.Home, home.Transformer, Urgent)
	return Outcome{}, nil
}

// Reenrol brings an unenrolled home back, with its corrections and all that has been imported meanwhile.
//
//wire:kind 51
type Reenrol struct {
	Home string `wire:"1"`
}

func (r *Reenrol) apply(s *State, c *Command) (Outcome, error) {
	before, _, err := s.Directory.Home(r.Home)
	if err != nil {
		return Outcome{}, err
	}
	sources, returned := s.Directory.homes.get(r.Home).sources(), s.Directory.setEnrolled(r.Home, true)
	after := sources.inForce()
	s.setHome(sources)
	if returned {
		s.noteOnHome(c, r.Home, action{verb: schema.VerbEnrol}, append(fieldChanges{{"enrolled", cell(false), cell(true)}}, homeChanges(before, after)...))
	}
	return Outcome{}, nil
}

// setEnrolled counts a home and its devices in or out, and reports whether that is a change.
func (d *Directory) setEnrolled(id string, enrolled bool) bool {
	home := d.homes.get(id)
	if home.removedByImport = false; home.unenrolled != enrolled {
		return false
	}
	step := 1
	if home.unenrolled = !enrolled; home.unenrolled {
		step = -1
	}
	d.transformers.get(home.Transformer).homes += int32(step)
	d.enrolledDevices += step * len(home.devices)
	return true
}
