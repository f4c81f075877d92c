package control

import (
	"slices"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/schema"
)

// carryOut stores a sound item as imported, records it, and puts in force what follows from it and the corrections.
// index is that of the import.
func (s *State) carryOut(c *Command, index uint64, item *Item) {
	if item.Transformer != nil {
		s.importTransformer(c, index, item.Transformer, item.Shard)
		return
	}
	home := s.Directory.homes.get(item.HomeID)
	lane, wasBehind, wasEnrolled := Bulk, "", false
	if home == nil {
		home = s.importNewHome(c, item.Home)
	} else {
		before := home.Home
		wasBehind, wasEnrolled = home.Transformer, !home.unenrolled
		if item.Home != nil {
			s.importHome(c, home, item.Home)
		}
		lane = Routine.unless(restricts(&before, &home.Home) || home.unenrolled)
	}
	s.importDevices(c, index, home, item.Devices)
	if home.changed = index; wasEnrolled || !home.unenrolled {
		s.homeChanged(home.ID, wasBehind, lane)
	}
}

func (s *State) importTransformer(c *Command, index uint64, row *grid.TransformerRow, placed grid.Shard) {
	d := &s.Directory
	old := d.transformers.get(row.ID)
	imported, powerFactor := old.withImport(row)
	inForce, given := imported, old.givenAfter(row)
	inForce.Limit = old.limitAfter(imported.Limit)
	s.fileTransformer(c, old, imported, inForce)
	if old == nil {
		d.transformers.put(transformerRow{Transformer: inForce, shard: placed})
		d.alike.add(transformersTable, row.ID, len(d.transformers.rows)-1)
		s.transformerChanged(row.ID, Bulk)
	} else {
		s.setTransformer(inForce, Routine)
	}
	t := d.transformers.get(row.ID)
	t.importedLimit, t.powerFactor, t.given, t.changed = imported.Limit, powerFactor, given, index
}

// setTransformer puts a row in force for a known transformer. A lower limit is urgent in any case.
func (s *State) setTransformer(row grid.Transformer, in Lane) {
	t := s.Directory.transformers.get(row.ID)
	if row.Feeder != t.Feeder {
		s.followTransformer(t.ID, t.Feeder, row.Feeder)
	}
	if s.Level.Has(wire.Format6) {
		s.followSpellings(&t.Transformer, &row)
	}
	in, t.Transformer = in.unless(row.Limit < t.Limit), row
	s.transformerChanged(row.ID, in)
}

// setHome puts an operator's change in force for an enrolled home.
func (s *State) setHome(sources homeSources) {
	home := s.Directory.homes.get(sources.imported.ID)
	wasBehind := home.Transformer
	s.Directory.putSources(home, sources)
	s.homeChanged(home.ID, wasBehind, Urgent)
}

func (s *State) importNewHome(c *Command, row *grid.HomeRow) *homeRow {
	d := &s.Directory
	h := homeSources{}.withImport(row.Over(nil)).imported
	behind := d.transformers.get(h.Transformer)
	behind.homes++
	h.Transformer = behind.ID // one copy of the name serves all its homes
	d.homes.put(homeRow{Home: h})
	d.alike.add(homesTable, h.ID, len(d.homes.rows)-1)
	s.fileImport(c, &h, "", append(fieldChanges{{"enrolled", "", cell(true)}}, homeChanges(grid.Home{}, h)...).asFirst())
	return d.homes.get(h.ID)
}

func (s *State) importHome(c *Command, home *homeRow, row *grid.HomeRow) {
	d := &s.Directory
	before := home.sources()
	after := before.withImport(row.Over(&before.imported))
	changes := sourceChanges(before, after)
	changes = append(changes, d.redating(home, after.imported.Account, row, s.Level)...)
	payee := d.payee(home)
	d.setFormerAccounts(home.ID, formerAfter(payee, after.imported.Account, row, c.At.Minute(), func() uint64 { return s.doubtImport(c) }, s.Level))
	compare(&changes, "status", home.status(), home.statusAfter(row))
	wasEnrolled := !home.unenrolled
	d.importStatus(home, row.Status)
	compare(&changes, "enrolled", wasEnrolled, !home.unenrolled)
	d.putSources(home, after)
	s.readdress(payee)
	inForce := after.inForce()
	s.fileImport(c, &inForce, "", changes)
}

// importStatus acts only on a status that changes, so that an operator may enrol a home which the files go on listing as removed.
// It brings back no home that an operator has unenrolled.
func (d *Directory) importStatus(home *homeRow, status grid.Status) {
	switch {
	case status == grid.Removed && !home.removed:
		home.removed = true
		home.removedByImport = d.setEnrolled(home.ID, false)
	case status == grid.Active && home.removed:
		if home.removed = false; home.removedByImport {
			d.setEnrolled(home.ID, true)
		}
	}
}

// putSources stores a home's sources, and the row that follows from them if it is enrolled.
func (d *Directory) putSources(home *homeRow, sources homeSources) {
	if !home.unenrolled {
		row := sources.inForce()
		d.transformers.get(home.Transformer).homes--
		behind := d.transformers.get(row.Transformer)
		behind.homes++
		row.ID, row.Transformer = home.ID, behind.ID
		home.Home = row
	}
	home.setSources(sources)
}

func (s *State) fileImport(c *Command, home *grid.Home, device string, changes fieldChanges) {
	s.file(c, home.ID, homeChange{action: action{verb: schema.VerbImport, transformer: home.Transformer}, device: device, changes: changes})
}

// restricts reports whether a home's new row may forbid a plan that its old one allowed.
func restricts(old, row *grid.Home) bool {
	return row.Medical && !old.Medical || row.FloorBelow < old.FloorBelow || !slices.Equal(row.OptOuts, old.OptOuts)
}
