package migrate

import (
	"cmp"
	"slices"

	"northmere.example/rebound/internal/cluster/migrate/format3/control"
	"northmere.example/rebound/internal/cluster/migrate/format3/grid"
	"northmere.example/rebound/internal/cluster/migrate/format3/shard"
	old "northmere.example/rebound/internal/cluster/migrate/old/control"
	oldgrid "northmere.example/rebound/internal/cluster/migrate/old/grid"
	oldshard "northmere.example/rebound/internal/cluster/migrate/old/shard"
	"northmere.example/rebound/protocol"
)

// desiredOf turns what the shards had yet to take into what is owed to them. Each group is converted alone,
// so a shard may already have applied the change at the head of its queue, and all of this is safe to repeat.
// A delivery's number becomes its version, and the shards' keys all start from version zero.
func desiredOf(s *old.State) any {
	o := newOwing(s)
	var queued []delivery
	for i, queue := range s.Outboxes.Queues {
		for _, d := range queue {
			queued = append(queued, delivery{d, oldgrid.Shard(i + 1)})
		}
	}
	slices.SortFunc(queued, func(a, b delivery) int { return cmp.Compare(a.Number, b.Number) })
	for _, d := range queued {
		o.findCustody(d)
	}
	for _, d := range queued {
		o.add(d)
	}
	version := s.Outboxes.Last
	for _, e := range s.Events {
		for _, host := range hostsOf(s, e) {
			version = s.Outboxes.Last + 1
			o.oweOrder(delivery{old.Delivery{Number: version}, host}, e.Order.Event)
		}
	}
	lanes := make([]fields, len(o.lanes))
	for i, marks := range o.lanes {
		lanes[i] = fields{"marks": marks}
	}
	return fields{
		"version": version, "lanes": lanes, "yields": o.yields,
		"zones": fields{"rows": o.zones.rows}, "moves": fields{"rows": o.moves.rows}, "actions": fields{"rows": o.actions.rows},
	}
}

// delivery is an item of the given shard's queue.
type delivery struct {
	old.Delivery
	shard oldgrid.Shard
}

// owing is the control state's desired part, as it is built.
type owing struct {
	// These index the old directory.
	shardOf        map[string]oldgrid.Shard // by transformer
	someIn         map[oldgrid.Shard]string // a transformer of each shard
	behind, homeOf map[string]string        // by home, and by device
	// enrolledBehind is the transformer that each home's last queued row names.
	enrolledBehind map[string]string

	lanes                 [][]fields
	zones, moves, actions keyedRows
	yields                []fields
}

func newOwing(s *old.State) *owing {
	o := &owing{
		shardOf: map[string]oldgrid.Shard{}, someIn: map[oldgrid.Shard]string{}, behind: map[string]string{}, homeOf: map[string]string{},
		enrolledBehind: map[string]string{}, lanes: make([][]fields, s.Directory.Shards*int(control.Lanes)),
	}
	if !slices.ContainsFunc(s.Outboxes.Queues, func(queue []old.Delivery) bool { return len(queue) > 0 }) {
		return o
	}
	for _, t := range s.Directory.Transformers.Rows {
		o.shardOf[t.ID], o.someIn[t.Shard] = t.Shard, t.ID
	}
	for _, h := range s.Directory.Homes.Rows {
		o.behind[h.ID] = h.Transformer
	}
	for _, d := range s.Directory.Devices.Rows {
		o.homeOf[d.ID] = d.Home
	}
	return o
}

// keyedRows is one of control's tables.
type keyedRows struct {
	rows  []fields
	byKey map[string]fields
}

// put adds a row unless its key has one, and returns the row that the key has.
func (k *keyedRows) put(key string, row fields) fields {
	if k.byKey == nil {
		k.byKey = map[string]fields{}
	}
	if k.byKey[key] == nil {
		k.byKey[key], k.rows = row, append(k.rows, row)
	}
	return k.byKey[key]
}

// push appends to a list field.
func push[T any](row fields, name string, item T) {
	list, _ := row[name].([]T)
	row[name] = append(list, item)
}

// findCustody finds where a moving home is from its first step that is still queued. Later steps
// are left out, since the home now goes straight on to the transformer that the directory names.
func (o *owing) findCustody(d delivery) {
	switch change := d.Change.(type) {
	case *oldshard.Enrol:
		for _, h := range change.Fleet.Homes {
			o.enrolledBehind[h.ID] = h.Transformer
		}
	case *oldshard.MoveOut:
		// A shard that has the home already leaves it where it is, so any of its transformers will do.
		behind := cmp.Or(o.enrolledBehind[change.Home], o.someIn[d.shard])
		o.moves.put(change.Home, fields{"home": change.Home, "behind": behind, "epoch": d.Number})
	case *oldshard.MoveIn:
		id, behind := change.Home.ID, change.Home.Transformer
		if o.shardOf[o.behind[id]] == d.shard {
			behind = o.behind[id]
		}
		if len(change.Handover) > 0 {
			o.moves.put(id, fields{"home": id, "behind": behind, "epoch": d.Number, "handover": either(convertHandover(change.Handover))})
		}
	}
}

func (o *owing) add(d delivery) {
	switch change := d.Change.(type) {
	case *oldshard.Enrol:
		o.addRows(d, &change.Fleet)
	case *oldshard.Unenrol:
		o.oweHome(d, change.Home, control.Urgent)
	case *oldshard.MoveOut:
		o.oweHome(d, change.Home, control.Routine)
	case *oldshard.MoveIn:
		o.oweHome(d, change.Home.ID, control.Routine)
	case *oldshard.FreeHome:
		o.act(d, change.Home, "Release", fieldsOf(change).with("Force", true)) // it was confirmed
	case *oldshard.Revoke:
		o.act(d, o.homeOf[change.Device], "Revoke", change)
	case *oldshard.SetWeather:
		o.addWeather(d, change.Zones)
	case *oldshard.Freeze, *oldshard.Retain:
		o.owe(d.shard, control.Orders, fields{"version": d.Number, "kind": control.SettingsKey})
	case *oldshard.Unreserve:
		o.oweOrder(d, change.Event)
	case *oldshard.Abort:
		o.oweOrder(d, change.Event)
	case *oldshard.Release:
		o.oweOrder(d, change.Order.Event)
	case *oldshard.Revise:
		o.oweOrder(d, change.Order.Event)
		o.yields = append(o.yields, fields{"Event": change.Order.Event, "Revision": change.Order.Revision, "Shard": d.shard})
	}
}

func (o *owing) owe(to oldgrid.Shard, in control.Lane, mark fields) {
	lane := &o.lanes[int(to-1)*int(control.Lanes)+int(in)]
	*lane = append(*lane, mark)
}

func (o *owing) oweOrder(d delivery, event protocol.EventID) {
	o.owe(d.shard, control.Orders, fields{"version": d.Number, "kind": control.OrderKey, "event": event})
}

// addRows cannot tell a restriction from a new row, so calls wait for them all, as they did.
func (o *owing) addRows(d delivery, fleet *oldgrid.Fleet) {
	for _, t := range fleet.Transformers {
		o.owe(d.shard, control.Routine, fields{"version": d.Number, "kind": control.TransformerKey, "id": t.ID})
	}
	for _, h := range fleet.Homes {
		o.oweHome(d, h.ID, control.Routine)
	}
	for _, device := range fleet.Devices {
		o.oweHome(d, device.Home, control.Routine)
	}
}

func (o *owing) oweHome(d delivery, home string, in control.Lane) {
	behind := o.behind[home]
	if move := o.moves.byKey[home]; move != nil {
		behind = move["behind"].(string)
		push(move, "changes", fields{"version": d.Number, "lane": in})
	}
	o.owe(o.shardOf[behind], in, fields{"version": d.Number, "kind": control.HomeKey, "id": home})
}

func (o *owing) act(d delivery, home, kind string, action any) {
	push(o.actions.put(home, fields{"home": home}), "list", fields{"Number": shard.Version(d.Number), kind: action, "by": d.By})
	o.oweHome(d, home, control.Urgent)
}

// addWeather gives control only the points that are queued. Every shard has the earlier ones, and keeps them.
func (o *owing) addWeather(d delivery, zones []oldgrid.Weather) {
	for _, given := range zones {
		if len(given.Points) == 0 {
			continue
		}
		points := make([]grid.Temperature, len(given.Points))
		for i, p := range given.Points {
			points[i] = grid.Temperature(p)
		}
		row := o.zones.put(given.Zone, fields{"Series": control.Series{Weather: grid.Weather{Zone: given.Zone}}})
		row["Series"] = row["Series"].(control.Series).With(points, 0)
		o.owe(d.shard, control.Routine, fields{"version": d.Number, "kind": control.ZoneKey, "id": given.Zone})
	}
}
