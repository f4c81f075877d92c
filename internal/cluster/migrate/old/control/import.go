package control

import (
	"fmt"
	"slices"

	"northmere.example/rebound/internal/cluster/migrate/old/codec"
	"northmere.example/rebound/internal/cluster/migrate/old/grid"
	"northmere.example/rebound/internal/cluster/migrate/old/shard"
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
func Split(fleet grid.Fleet) []grid.Fleet {
	var parts []grid.Fleet
	for fleet.Transformers != nil || fleet.Homes != nil || fleet.Devices != nil {
		room := rowsPerEntry
		part := grid.Fleet{Transformers: take(&fleet.Transformers, &room)}
		part.Homes = take(&fleet.Homes, &room)
		part.Devices = take(&fleet.Devices, &room)
		if room < rowsPerEntry {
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
type Stage struct {
	Staging string
	Part    int // from 0, in order
	Fleet   grid.Fleet
}

type Staging struct {
	ID    string
	Began protocol.Instant
	Parts int
	Fleet grid.Fleet
}

var errStagingLost = schema.Errorf(schema.Conflict, "too many imports ran at once, so this one changed nothing; import again")

func (p *Stage) apply(s *State, c *Command) (Outcome, error) {
	if s.staging(p.Staging) == nil && p.Part == 0 {
		s.Staged = slices.Delete(s.Staged, 0, max(0, len(s.Staged)+1-maxStagings))
		s.Staged = append(s.Staged, Staging{ID: p.Staging, Began: c.At})
	}
	switch g := s.staging(p.Staging); {
	case g == nil || p.Part > g.Parts:
		return Outcome{}, errStagingLost
	case p.Part == g.Parts:
		g.Parts++
		g.Fleet.Transformers = append(g.Fleet.Transformers, p.Fleet.Transformers...)
		g.Fleet.Homes = append(g.Fleet.Homes, p.Fleet.Homes...)
		g.Fleet.Devices = append(g.Fleet.Devices, p.Fleet.Devices...)
	}
	return Outcome{}, nil
}

func (s *State) staging(id string) *Staging {
	if i := slices.IndexFunc(s.Staged, func(g Staging) bool { return g.ID == id }); i >= 0 {
		return &s.Staged[i]
	}
	return nil
}

// Import adds and updates rows, all or nothing. They are those of Staging if it is named, or else Fleet.
type Import struct {
	Fleet   grid.Fleet
	Staging string
	Parts   int
}

func (i *Import) apply(s *State, c *Command) (Outcome, error) {
	if err := s.checkBacklog(); err != nil {
		return Outcome{}, err
	}
	fleet := i.Fleet
	if i.Staging != "" {
		g := s.staging(i.Staging)
		if g == nil || g.Parts != i.Parts {
			return Outcome{}, errStagingLost
		}
		fleet = g.Fleet
	}
	changed, result, err := s.Directory.Diff(fleet)
	if err != nil {
		return Outcome{}, err
	}
	s.Staged = slices.DeleteFunc(s.Staged, func(g Staging) bool { return g.ID == i.Staging })
	limits := make([]protocol.Watts, len(changed.Transformers))
	for n, t := range changed.Transformers {
		limits[n], changed.Transformers[n] = t.Limit, s.Directory.Transformers.get(t.ID).merge(t)
	}
	for n, h := range changed.Homes {
		changed.Homes[n] = s.Directory.Homes.get(h.ID).merge(h)
	}
	s.enrol(c, changed)
	for n, t := range changed.Transformers {
		s.Directory.Transformers.get(t.ID).ImportedLimit = limits[n]
	}
	s.note(c, Action{Verb: schema.VerbImport, Detail: fmt.Sprintf(
		"added %d transformers, %d homes and %d devices; changed %d, %d and %d",
		result.Transformers.Added, result.Homes.Added, result.Devices.Added,
		result.Transformers.Changed, result.Homes.Changed, result.Devices.Changed)})
	return Outcome{}, nil
}

// enrol enters sound rows in the directory, and queues them for their shards.
// Transformers go first, so that a home that moves has somewhere to arrive.
func (s *State) enrol(c *Command, fleet grid.Fleet) {
	d := &s.Directory
	parts := make([]grid.Fleet, d.Shards+1)
	flush := func() {
		for _, to := range d.allShards() {
			for _, part := range Split(parts[to]) {
				s.send(c, to, &shard.Enrol{Fleet: part})
			}
		}
		clear(parts)
	}
	placed := d.place(fleet)
	for _, t := range fleet.Transformers {
		to := d.putTransformer(t, placed[t.ID])
		parts[to].Transformers = append(parts[to].Transformers, t)
	}
	flush()
	d.Homes.reserve(len(fleet.Homes))
	for _, h := range fleet.Homes {
		from, to := d.putHome(h)
		if from != 0 && from != to {
			s.move(c, h, from, to)
		}
		parts[to].Homes = append(parts[to].Homes, h)
	}
	d.Devices.reserve(len(fleet.Devices))
	for _, device := range fleet.Devices {
		to := d.putDevice(device)
		parts[to].Devices = append(parts[to].Devices, device)
	}
	flush()
}

// putTransformer returns the transformer's shard, which is the given one if it is new.
func (d *Directory) putTransformer(t grid.Transformer, shard grid.Shard) grid.Shard {
	if old := d.Transformers.get(t.ID); old != nil {
		old.Transformer = t
		return old.Shard
	}
	d.Transformers.put(TransformerRow{Transformer: t, Shard: shard})
	return shard
}

// putHome returns the shard that the home was in, if any, and the one that it is in now.
func (d *Directory) putHome(h grid.Home) (from, to grid.Shard) {
	row := HomeRow{Home: h}
	if old := d.Homes.get(h.ID); old != nil {
		behind := d.Transformers.get(old.Transformer)
		from = behind.Shard
		if !old.Unenrolled {
			row.Devices = old.Devices
			behind.Homes--
		}
	}
	behind := d.Transformers.get(h.Transformer)
	behind.Homes++
	row.Transformer = behind.ID // one copy of the name serves all its homes
	d.Homes.put(row)
	return from, behind.Shard
}

func (d *Directory) putDevice(device grid.Device) grid.Shard {
	home := d.Homes.get(device.Home)
	socket := &home.Devices[socketOf(device.Kind)]
	if *socket == "" {
		d.EnrolledDevices++
	}
	*socket, device.Home = device.ID, home.ID
	d.Devices.put(deviceRow{device})
	return d.Transformers.get(home.Transformer).Shard
}

func (d *Directory) unenrol(id string) {
	home := d.Homes.get(id)
	for _, device := range home.Devices {
		if device != "" {
			d.EnrolledDevices--
		}
	}
	home.Unenrolled, home.Devices = true, [2]string{}
	d.Transformers.get(home.Transformer).Homes--
}

// SetWeather replaces each zone's points from the first given to the last.
type SetWeather struct{ Zones []grid.Weather }

func (w *SetWeather) apply(s *State, c *Command) (Outcome, error) {
	if err := s.checkBacklog(); err != nil {
		return Outcome{}, err
	}
	s.broadcast(c, &shard.SetWeather{Zones: w.Zones})
	return Outcome{}, nil
}

// Code implements codec.Coder.
func (p *Stage) Code(c *codec.Codec) {
	codec.String(c, &p.Staging)
	codec.Int(c, &p.Part)
	p.Fleet.Code(c)
}

// Code implements codec.Coder.
func (i *Import) Code(c *codec.Codec) {
	i.Fleet.Code(c)
	codec.String(c, &i.Staging)
	codec.Int(c, &i.Parts)
}

// Code implements codec.Coder.
func (w *SetWeather) Code(c *codec.Codec) { codec.Structs(c, &w.Zones) }

func (g *Staging) Code(c *codec.Codec) {
	codec.String(c, &g.ID)
	codec.Int(c, &g.Began)
	codec.Int(c, &g.Parts)
	g.Fleet.Code(c)
}
