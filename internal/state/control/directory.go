package control

import (
	"cmp"
	"maps"
	"slices"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// Directory holds every enrolment row and says which shard it belongs to. The
// shards follow it: a change is made here first, and then sent to them.
type Directory struct {
	shards       int                                    `wire:"1"`
	transformers table[transformerRow, *transformerRow] `wire:"2"`
	homes        table[homeRow, *homeRow]               `wire:"3"`
	devices      table[deviceRow, *deviceRow]           `wire:"4"`
	// enrolledDevices counts the present devices of enrolled homes.
	enrolledDevices int   `wire:"5"`
	alike           alike `wire:"-"`

	tenancies table[tenancies, *tenancies] `wire:"1060,since5"`
	// These have a row only for what has a rating, or is in a substation.
	feeders     table[rating, *rating] `wire:"1240,since5"`
	substations table[rating, *rating] `wire:"1241,since5"`
}

type transformerRow struct {
	grid.Transformer `wire:"1"`
	shard            grid.Shard `wire:"2"`
	homes            int32      `wire:"3"` // enrolled
	// The embedded row is the one in force. It differs from the imported one only in its limit.
	importedLimit protocol.Watts `wire:"4"`
	// deratedTo is the limit that an operator set, or zero.
	deratedTo protocol.Watts `wire:"5"`
	changed   uint64         `wire:"6"` // the index of the last command that named it
	listed    uint64         `wire:"7"` // and of the last import that listed it
	// powerFactor is zero if an earlier release imported the row.
	powerFactor float64 `wire:"8"`
	given       given   `wire:"230"`
}

// given is what imports have said of a transformer that its values do not show.
type given struct {
	// limit says that it has a limit_kw, even one that equals its nameplate.
	limit bool `wire:"1"`
	// phases are those that its rating was worked out from, as in grid.TransformerRow.
	phases string `wire:"2"`
}

type homeRow struct {
	// The embedded row is the one in force. It stays as it is while the home is unenrolled.
	grid.Home `wire:"1"`
	// devices holds the ids of its present heaters and batteries.
	devices []string `wire:"2"`
	// An unenrolled home stays known, since its devices may still hold plans, and imports may still list it.
	unenrolled bool `wire:"3"`
	// removed is its imported status, and removedByImport says that it is unenrolled for that reason alone.
	removed         bool `wire:"7"`
	removedByImport bool `wire:"8"`
	// apart is nil if the row in force is simply the imported one.
	apart   *homeSources `wire:"4"`
	changed uint64       `wire:"5"` // the index of the last command that named it
	listed  uint64       `wire:"6"` // and of the last import that listed it
}

type deviceRow struct {
	grid.Device `wire:"1"`
	listed      uint64   `wire:"2"` // the index of the last import that listed it
	password    password `wire:"160"`
}

// has reports whether a device is among the present ones of a home, which may be nil.
func (h *homeRow) has(device string) bool { return h != nil && slices.Contains(h.devices, device) }

// Shards lists every shard, empty ones included.
func (d *Directory) Shards() []grid.Shard {
	all := make([]grid.Shard, d.shards)
	for i := range all {
		all[i] = grid.Shard(i + 1)
	}
	return all
}

// Transformer returns a transformer's row and its shard.
func (d *Directory) Transformer(id string) (grid.Transformer, grid.Shard, error) {
	t := d.transformers.get(id)
	if t == nil {
		return grid.Transformer{}, 0, schema.Errorf(schema.NotFound, "no transformer is named %q", id)
	}
	return t.Transformer, t.shard, nil
}

// Home returns a home's row and its transformer's shard. While it moves, State.Holder may be another.
func (d *Directory) Home(id string) (grid.Home, grid.Shard, error) {
	h := d.homes.get(id)
	if h == nil {
		return grid.Home{}, 0, schema.Errorf(schema.NotFound, "no home is named %q", id)
	}
	return h.Home, d.transformers.get(h.Transformer).shard, nil
}

// Device returns the row of a device's home, and its shard.
func (d *Directory) Device(id string) (grid.Home, grid.Shard, error) {
	device := d.devices.get(id)
	if device == nil {
		return grid.Home{}, 0, schema.Errorf(schema.NotFound, "no device is named %q", id)
	}
	return d.Home(device.Home)
}

// Knows reports whether an id has been imported in the column transformer_id, home_id or device_id.
func (d *Directory) Knows(column, id string) bool {
	switch column {
	case "transformer_id":
		return d.transformers.get(id) != nil
	case "home_id":
		return d.homes.get(id) != nil
	}
	return column == "device_id" && d.devices.get(id) != nil
}

// enrolment returns a known home's row in force, and its present devices.
func (d *Directory) enrolment(id string) (row grid.Home, devices []grid.Device, enrolled bool) {
	h := d.homes.get(id)
	if !h.unenrolled {
		for _, device := range h.devices {
			devices = append(devices, d.devices.get(device).Device)
		}
	}
	return h.Home, devices, !h.unenrolled
}

// Enrolled reports whether a device is one of an enrolled home's present devices.
func (d *Directory) Enrolled(id string) bool {
	device := d.devices.get(id)
	if device == nil {
		return false
	}
	home := d.homes.get(device.Home)
	return !home.unenrolled && home.has(id)
}

// Reach is the part of the fleet that a scope selects.
type Reach struct {
	Transformers int
	Homes        int
	// Feeders is sorted. It is nil when the scope is the whole fleet.
	Feeders []string
	Shards  []grid.Shard // sorted
	// Named lists, sorted, the transformers that Select took by their own names. With any, Feeders may be nil for none.
	Named []string
}

// Covers reports whether a feeder is within r.
func (r Reach) Covers(feeder string) bool {
	_, found := slices.BinarySearch(r.Feeders, feeder)
	return found || r.Feeders == nil && r.Named == nil
}

// Resolve finds what a list of region and feeder names selects. An empty list selects everything.
func (d *Directory) Resolve(scope schema.Scope) (Reach, error) {
	feeders, err := d.feedersIn(scope)
	if err != nil {
		return Reach{}, err
	}
	var reach Reach
	shards := map[grid.Shard]bool{}
	for i := range d.transformers.rows {
		if t := &d.transformers.rows[i]; len(scope) == 0 || feeders[t.Feeder] {
			shards[t.shard] = true
			reach.Transformers++
			reach.Homes += int(t.homes)
		}
	}
	reach.Feeders, reach.Shards = slices.Sorted(maps.Keys(feeders)), slices.Sorted(maps.Keys(shards))
	return reach, nil
}

// EnrolledDevices counts the present devices of enrolled homes.
func (d *Directory) EnrolledDevices() int { return d.enrolledDevices }

// DevicesIn lists the devices of the enrolled homes within reach.
func (d *Directory) DevicesIn(reach Reach) []string {
	var ids []string
	for i := range d.homes.rows {
		h := &d.homes.rows[i]
		if h.unenrolled || !reach.Covers(d.transformers.get(h.Transformer).Feeder) {
			continue
		}
		ids = append(ids, h.devices...)
	}
	return ids
}

// Summary counts what is enrolled, by feeder.
func (d *Directory) Summary() schema.Fleet {
	fleet := schema.Fleet{Transformers: len(d.transformers.rows), Devices: d.enrolledDevices, Feeders: []schema.Feeder{}}
	feeders := map[string]schema.Feeder{}
	for _, t := range d.transformers.rows {
		f := feeders[t.Feeder]
		feeders[t.Feeder] = schema.Feeder{Name: t.Feeder, Region: cmp.Or(f.Region, t.Region), Transformers: f.Transformers + 1, Homes: f.Homes + int(t.homes)}
		fleet.Homes += int(t.homes)
	}
	for _, name := range slices.Sorted(maps.Keys(feeders)) {
		f := feeders[name]
		f.Substation = d.substationOf(name)
		fleet.Feeders = append(fleet.Feeders, f)
	}
	return fleet
}

// Placement describes each shard's part of the fleet, in shard order.
func (d *Directory) Placement() []schema.Shard {
	shards := make([]schema.Shard, d.shards)
	for i := range shards {
		shards[i].ID = i + 1
	}
	for _, t := range d.transformers.rows {
		s := &shards[t.shard-1]
		s.Transformers++
		s.Homes += int(t.homes)
		if at, found := slices.BinarySearch(s.Feeders, t.Feeder); !found {
			s.Feeders = slices.Insert(s.Feeders, at, t.Feeder)
		}
	}
	return shards
}

func (t *transformerRow) key() string { return t.ID }
func (h *homeRow) key() string        { return h.ID }
func (d *deviceRow) key() string      { return d.ID }
