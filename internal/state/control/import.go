package control

import (
	"fmt"
	"slices"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

const (
	// rowsPerEntry keeps a log entry near a megabyte.
	rowsPerEntry = 25_000
	// maxStagings bounds the imports under way. One more drops the oldest.
	maxStagings = 4
)

// Split cuts a fleet into parts that each fit a log entry, with every row after those that it refers to.
func Split(fleet grid.Fleet) []grid.Fleet { return split(fleet, rowsPerEntry) }

func split(fleet grid.Fleet, rows int) []grid.Fleet {
	var parts []grid.Fleet
	for fleet.Transformers != nil || fleet.Homes != nil || fleet.Devices != nil {
		room := rows
		part := grid.Fleet{Transformers: take(&fleet.Transformers, &room)}
		part.Homes = take(&fleet.Homes, &room)
		part.Devices = take(&fleet.Devices, &room)
		if room < rows {
			parts = append(parts, part)
		}
	}
	return parts
}

// take removes as many rows from the front as there is room for. It leaves nil if that was all of them.
func take[T any](rows *[]T, room *int) []T {
	n := min(len(*rows), *room)
	taken := (*rows)[:n:n]
	*room -= n
	if *rows = (*rows)[n:]; len(*rows) == 0 {
		*rows = nil
	}
	return taken
}

// Stage holds one part of a large import. It changes nothing until an Import names it.
//
//wire:kind 6
type Stage struct {
	Staging string     `wire:"1"`
	Part    int        `wire:"2"` // from 0, in order
	Fleet   grid.Fleet `wire:"3"`
}

type staging struct {
	id    string           `wire:"1"`
	began protocol.Instant `wire:"2"`
	parts int              `wire:"3"`
	fleet grid.Fleet       `wire:"4"`
}

var errStagingLost = schema.Errorf(schema.Conflict, "too many imports ran at once, so this one changed nothing; import again")

func (p *Stage) apply(s *State, c *Command) (Outcome, error) {
	if s.staging(p.Staging) == nil && p.Part == 0 {
		s.staged = slices.Delete(s.staged, 0, max(0, len(s.staged)+1-maxStagings))
		s.staged = append(s.staged, staging{id: p.Staging, began: c.At})
	}
	switch g := s.staging(p.Staging); {
	case g == nil || p.Part > g.parts:
		return Outcome{}, errStagingLost
	case p.Part == g.parts:
		g.parts++
		g.fleet.Transformers = append(g.fleet.Transformers, p.Fleet.Transformers...)
		g.fleet.Homes = append(g.fleet.Homes, p.Fleet.Homes...)
		g.fleet.Devices = append(g.fleet.Devices, p.Fleet.Devices...)
	}
	return Outcome{}, nil
}

func (s *State) staging(id string) *staging {
	if i := slices.IndexFunc(s.staged, func(g staging) bool { return g.id == id }); i >= 0 {
		return &s.staged[i]
	}
	return nil
}

// Import adds and updates rows, all or nothing. They are those of Staging if it is named, or else Fleet.
//
//wire:kind 7
type Import struct {
	Fleet   grid.Fleet `wire:"1"`
	Staging string     `wire:"2"`
	Parts   int        `wire:"3"`
	// Digest identifies the files. The rows cannot, since they are only those that differed at the time.
	Digest []byte  `wire:"4"`
	Listed Listing `wire:"5"`
}

// Tally counts what an import did to transformers, homes and devices, in that order.
type Tally struct {
	Added   [3]int `wire:"1"`
	Changed [3]int `wire:"2"`
}

func (i *Import) apply(s *State, c *Command) (Outcome, error) {
	if err := s.checkBacklog(); err != nil {
		return Outcome{}, err
	}
	fleet := i.Fleet
	if i.Staging != "" {
		g := s.staging(i.Staging)
		if g == nil || g.parts != i.Parts {
			return Outcome{}, errStagingLost
		}
		fleet = g.fleet
	}
	changed, result, err := s.Directory.Diff(fleet)
	if err == nil {
		err = s.checkImportTimely(c, changed)
	}
	if err != nil {
		return Outcome{}, err
	}
	s.staged = slices.DeleteFunc(s.staged, func(g staging) bool { return g.id == i.Staging })
	tally := &Tally{
		Added:   [...]int{result.Transformers.Added, result.Homes.Added, result.Devices.Added},
		Changed: [...]int{result.Transformers.Changed, result.Homes.Changed, result.Devices.Changed},
	}
	if *tally != (Tally{}) {
		s.importRows(c, changed)
		s.note(c, action{verb: schema.VerbImport, detail: fmt.Sprintf("added %d transformers, %d homes and %d devices; changed %d, %d and %d",
			tally.Added[0], tally.Added[1], tally.Added[2], tally.Changed[0], tally.Changed[1], tally.Changed[2])})
	}
	s.markListed(i.Listed, changed.Devices)
	return Outcome{Imported: tally}, nil
}

// importRows stores rows from Diff as the imported ones, and puts in force what follows from them and the corrections.
func (s *State) importRows(c *Command, rows grid.Fleet) {
	d := &s.Directory
	inForce := grid.Fleet{Transformers: slices.Clone(rows.Transformers)}
	for n, t := range rows.Transformers {
		inForce.Transformers[n].Limit = d.transformers.get(t.ID).limitAfter(t.Limit)
	}
	s.history.unwritten = slices.Grow(s.history.unwritten, min(len(rows.Homes), len(d.homes.rows)))
	// Filtering in place spares a first import a second copy of the fleet.
	inForce.Homes = rows.Homes[:0]
	for _, h := range rows.Homes {
		if h, differs := s.importHome(c, h); differs {
			inForce.Homes = append(inForce.Homes, h)
		}
	}
	inForce.Devices = make([]grid.Device, 0, len(rows.Devices))
	for _, device := range rows.Devices {
		if s.importDevice(c, device) {
			inForce.Devices = append(inForce.Devices, device)
		}
	}
	s.enrol(Routine, inForce)
	for _, t := range rows.Transformers {
		row := d.transformers.get(t.ID)
		row.importedLimit, row.changed = t.Limit, s.Index()
	}
	for _, h := range inForce.Homes {
		row := d.homes.get(h.ID)
		if row.changed = s.Index(); row.apart != nil {
			row.setSources(*row.apart)
		}
	}
}

// importHome records a home's imported row. It returns the row to put in force, and whether that differs from the present one.
func (s *State) importHome(c *Command, row grid.Home) (grid.Home, bool) {
	home := s.Directory.homes.get(row.ID)
	if home == nil {
		return homeSources{}.withImport(row).imported, true
	}
	before := home.sources()
	after := before.withImport(row)
	inForce := after.inForce()
	s.file(c, row.ID, homeChange{action: action{verb: schema.VerbImport, transformer: inForce.Transformer}, changes: sourceChanges(before, after)})
	home.changed = s.Index()
	home.setSources(after)
	return inForce, !home.unenrolled && !inForce.Equal(home.Home)
}

// importDevice records a device's imported row, and reports whether it is to be put in force.
func (s *State) importDevice(c *Command, device grid.Device) bool {
	d := &s.Directory
	home := d.homes.get(device.Home)
	if home == nil {
		return true
	}
	change := homeChange{action: action{verb: schema.VerbImport, transformer: home.Transformer}}
	if present := home.devices[socketOf(device.Kind)]; present == device.ID {
		change.device, change.changes = device.ID, deviceChanges(d.devices.get(device.ID).Device, device)
	} else {
		compare(&change.changes, socketNames[socketOf(device.Kind)], present, device.ID)
	}
	s.file(c, home.ID, change)
	if home.changed = s.Index(); home.unenrolled {
		d.putDevice(device)
	}
	return !home.unenrolled
}

// enrol enters sound rows in the directory, and tells their shards. Changes to known rows go in
// the given lane, but restrictions are always urgent. New rows of an import are bulk work.
func (s *State) enrol(in Lane, fleet grid.Fleet) {
	d := &s.Directory
	placed := d.place(fleet)
	for _, t := range fleet.Transformers {
		lane := Bulk
		if old := d.transformers.get(t.ID); old != nil {
			lane = in.unless(t.Limit < old.Limit)
		}
		d.putTransformer(t, placed[t.ID])
		s.transformerChanged(t.ID, lane)
	}
	d.homes.reserve(len(fleet.Homes))
	told := make(map[string]bool, len(fleet.Homes))
	for _, h := range fleet.Homes {
		lane, wasBehind := Bulk, ""
		if old := d.homes.get(h.ID); old != nil {
			lane, wasBehind = in.unless(restricts(&old.Home, &h)), old.Transformer
		}
		d.putHome(h)
		s.homeChanged(h.ID, wasBehind, lane)
		told[h.ID] = true
	}
	d.devices.reserve(len(fleet.Devices))
	for _, device := range fleet.Devices {
		if d.putDevice(device); !told[device.Home] {
			s.homeChanged(device.Home, "", in)
			told[device.Home] = true
		}
	}
}

// restricts reports whether a home's new row may forbid a plan that its old one allowed.
func restricts(old, row *grid.Home) bool {
	return row.Medical && !old.Medical || row.FloorBelow < old.FloorBelow || !slices.Equal(row.OptOuts, old.OptOuts)
}

// putTransformer puts a transformer in the given shard if it is new.
func (d *Directory) putTransformer(t grid.Transformer, shard grid.Shard) {
	if old := d.transformers.get(t.ID); old != nil {
		old.Transformer = t
		return
	}
	d.transformers.put(transformerRow{Transformer: t, shard: shard})
}

// putHome puts a row in force for a home that is new or enrolled.
func (d *Directory) putHome(h grid.Home) {
	behind := d.transformers.get(h.Transformer)
	behind.homes++
	h.Transformer = behind.ID // one copy of the name serves all its homes
	if old := d.homes.get(h.ID); old != nil {
		d.transformers.get(old.Transformer).homes--
		h.ID = old.ID
		old.Home = h
		return
	}
	d.homes.put(homeRow{Home: h})
}

func (d *Directory) putDevice(device grid.Device) {
	home := d.homes.get(device.Home)
	socket := &home.devices[socketOf(device.Kind)]
	if *socket == "" && !home.unenrolled {
		d.enrolledDevices++
	}
	*socket, device.Home = device.ID, home.ID
	d.devices.put(deviceRow{Device: device})
}
