package control

import (
	"maps"
	"slices"

	"northmere.example/rebound/internal/cluster/migrate/old/codec"
	"northmere.example/rebound/internal/cluster/migrate/old/grid"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// Directory holds every enrolment row and says which shard it belongs to. The
// shards follow it: a change is made here first, and then sent to them.
type Directory struct {
	Shards       int
	Transformers Table[TransformerRow, *TransformerRow]
	Homes        Table[HomeRow, *HomeRow]
	Devices      Table[deviceRow, *deviceRow]
	// EnrolledDevices counts those in the sockets of enrolled homes.
	EnrolledDevices int
}

type TransformerRow struct {
	grid.Transformer
	Shard grid.Shard
	Homes int32 // enrolled
	// ImportedLimit is the limit in the last import, which differs after a Derate.
	ImportedLimit protocol.Watts
}

// merge returns an imported row as it would be stored. A file that repeats its limit undoes no derating.
func (t *TransformerRow) merge(imported grid.Transformer) grid.Transformer {
	if t != nil && imported.Limit == t.ImportedLimit {
		imported.Limit = t.Limit
	}
	return imported
}

type HomeRow struct {
	grid.Home
	// Devices holds the ids of the heater and the battery, by socketOf.
	Devices [2]string
	// An unenrolled home has empty sockets. It stays known, since its devices may still hold plans.
	Unenrolled bool
}

// merge returns an imported row as it would be stored. A file that names no opt-out ends none.
func (h *HomeRow) merge(imported grid.Home) grid.Home {
	if h != nil && imported.OptOutUntil == 0 {
		imported.OptOutFrom, imported.OptOutUntil = h.OptOutFrom, h.OptOutUntil
	}
	return imported
}

type deviceRow struct{ grid.Device }

// socketOf returns the place that a kind of device takes in a home.
func socketOf(kind grid.Kind) int {
	if kind == grid.Battery {
		return 1
	}
	return 0
}

// allShards lists every shard, empty ones included.
func (d *Directory) allShards() []grid.Shard {
	all := make([]grid.Shard, d.Shards)
	for i := range all {
		all[i] = grid.Shard(i + 1)
	}
	return all
}

// Transformer returns a transformer's row and its shard.
func (d *Directory) Transformer(id string) (grid.Transformer, grid.Shard, error) {
	t := d.Transformers.get(id)
	if t == nil {
		return grid.Transformer{}, 0, schema.Errorf(schema.NotFound, "no transformer is named %q", id)
	}
	return t.Transformer, t.Shard, nil
}

// Home returns a home's row and its shard.
func (d *Directory) Home(id string) (grid.Home, grid.Shard, error) {
	h := d.Homes.get(id)
	if h == nil {
		return grid.Home{}, 0, schema.Errorf(schema.NotFound, "no home is named %q", id)
	}
	return h.Home, d.Transformers.get(h.Transformer).Shard, nil
}

// Device returns the row of a device's home, and its shard.
func (d *Directory) Device(id string) (grid.Home, grid.Shard, error) {
	device := d.Devices.get(id)
	if device == nil {
		return grid.Home{}, 0, schema.Errorf(schema.NotFound, "no device is named %q", id)
	}
	return d.Home(device.Home)
}

// Reach is the part of the fleet that a scope selects.
type Reach struct {
	Transformers int
	Homes        int
	// Feeders is sorted. It is nil when the scope is the whole fleet.
	Feeders []string
	Shards  []grid.Shard // sorted
}

// Resolve finds what a list of region and feeder names selects. An empty list selects everything.
func (d *Directory) Resolve(scope schema.Scope) (Reach, error) {
	matched := make(map[string]bool, len(scope))
	for _, name := range scope {
		matched[name] = false
	}
	match := func(name string) bool {
		_, listed := matched[name]
		if listed = listed && name != ""; listed {
			matched[name] = true
		}
		return listed
	}
	var reach Reach
	feeders, shards := map[string]bool{}, map[grid.Shard]bool{}
	for i := range d.Transformers.Rows {
		t := &d.Transformers.Rows[i]
		if len(scope) > 0 {
			if byFeeder, byRegion := match(t.Feeder), match(t.Region); !byFeeder && !byRegion {
				continue
			}
			feeders[t.Feeder] = true
		}
		shards[t.Shard] = true
		reach.Transformers++
		reach.Homes += int(t.Homes)
	}
	for _, name := range scope {
		if !matched[name] {
			return Reach{}, schema.Errorf(schema.Invalid, "no region or feeder is named %q; 'rebound fleet show' lists them", name)
		}
	}
	reach.Feeders, reach.Shards = slices.Sorted(maps.Keys(feeders)), slices.Sorted(maps.Keys(shards))
	return reach, nil
}

// Code implements codec.Coder.
func (d *Directory) Code(c *codec.Codec) {
	codec.Int(c, &d.Shards)
	d.Transformers.Code(c)
	d.Homes.Code(c)
	d.Devices.Code(c)
	codec.Int(c, &d.EnrolledDevices)
}

func (t *TransformerRow) key() string { return t.ID }
func (h *HomeRow) key() string        { return h.ID }
func (d *deviceRow) key() string      { return d.ID }

func (t *TransformerRow) Code(c *codec.Codec) {
	t.Transformer.Code(c)
	codec.Int(c, &t.Shard)
	codec.Int(c, &t.Homes)
	codec.Int(c, &t.ImportedLimit)
}

func (h *HomeRow) Code(c *codec.Codec) {
	h.Home.Code(c)
	codec.String(c, &h.Devices[0])
	codec.String(c, &h.Devices[1])
	codec.Bool(c, &h.Unenrolled)
}
