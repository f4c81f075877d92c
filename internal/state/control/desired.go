package control

import (
	"slices"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// The state of this package is the desired state of the shards. A change does not travel: it marks
// the keys that it touched as owed to their shards, under its version. The coordinator then reads
// those keys' present values into a shard.Update, and the marks go once the shard has committed it.
//
// A shard ignores a value older than the one it has, so nothing depends on the order of delivery.
// That lets each shard's marks wait in several lanes, which never wait for one another.

// Lane says how soon a change must reach its shard.
type Lane uint8

// The lanes.
const (
	// Orders is for events, the freeze and retention.
	Orders Lane = iota
	// Urgent is for an operator's change to one row, and for the restrictions in an import.
	Urgent
	// Routine is for weather, and an import's other changes to known rows.
	Routine
	// Arrivals is for homes that another shard has let go.
	Arrivals
	// Bulk is for new rows.
	Bulk
	// Lanes is their number.
	Lanes
)

// precedesCalls reports whether a lane's changes can lower what a shard is able to give.
func (l Lane) precedesCalls() bool { return l <= Routine }

// unless returns the lane, or Urgent for a restriction.
func (l Lane) unless(restriction bool) Lane {
	if restriction {
		return Urgent
	}
	return l
}

// KeyKind says what a key names.
type KeyKind uint8

// The kinds of key.
const (
	SettingsKey KeyKind = iota
	OrderKey
	ZoneKey
	TransformerKey
	HomeKey
)

// mark says that a change touched a key.
type mark struct {
	version shard.Version    `wire:"1"`
	id      string           `wire:"2"`
	event   protocol.EventID `wire:"3"`
	kind    KeyKind          `wire:"4"`
}

// lane holds the marks that a shard has yet to answer, oldest first.
type lane struct {
	// answered counts those that have gone, and so is the position of the first.
	answered uint64 `wire:"1"`
	marks    []mark `wire:"2"`
	// versions counts the marks of each change.
	versions map[shard.Version]int `wire:"-"`
}

func (l *lane) add(m mark) {
	l.marks = append(l.marks, m)
	l.count(m.version)
}

func (l *lane) count(version shard.Version) {
	if l.versions == nil {
		l.versions = map[shard.Version]int{}
	}
	l.versions[version]++
}

func (l *lane) afterDecode() {
	l.versions = nil
	for _, m := range l.marks {
		l.count(m.version)
	}
}

// take removes and returns the marks before a position.
func (l *lane) take(until uint64) []mark {
	n := min(until-min(until, l.answered), uint64(len(l.marks)))
	taken := l.marks[:n]
	l.answered, l.marks = l.answered+n, l.marks[n:]
	for _, m := range taken {
		if l.versions[m.version]--; l.versions[m.version] == 0 {
			delete(l.versions, m.version)
		}
	}
	if len(l.marks) == 0 {
		l.marks = nil // an import's marks are freed
	}
	return taken
}

func (l *lane) owesThrough(version shard.Version) bool {
	for owed := range l.versions {
		if owed <= version {
			return true
		}
	}
	return false
}

// desired is what control keeps, beyond the values themselves, in order to bring the shards up to date.
type desired struct {
	// version is that of the last change. The one being applied has the next.
	version shard.Version `wire:"1"`
	// changing says that the command being applied has used the next version.
	changing bool   `wire:"-"`
	lanes    []lane `wire:"2"` // Lanes for each shard

	zones    table[zone, *zone]               `wire:"3"`
	moves    table[custody, *custody]         `wire:"4"`
	actions  table[homeActions, *homeActions] `wire:"5"`
	refusals []refusal                        `wire:"6"`
	releases []doneRelease                    `wire:"160"`
	yields   []YieldWanted                    `wire:"7"`
	// lastMove is the version at which a home last set out for another shard.
	lastMove shard.Version `wire:"140"`
}

// next returns the version of the command being applied.
func (d *desired) next() shard.Version {
	d.changing = true
	return d.version + 1
}

// seal ends a command, and returns its version, or zero if it changed nothing for any shard.
func (d *desired) seal() shard.Version {
	if !d.changing {
		return 0
	}
	d.version, d.changing = d.version+1, false
	return d.version
}

func (d *desired) lanesOf(id grid.Shard) []lane {
	return d.lanes[int(id-1)*int(Lanes):][:Lanes]
}

func (d *desired) owe(to grid.Shard, in Lane, m mark) {
	m.version = d.next()
	d.lanesOf(to)[in].add(m)
}

// settingsChanged tells every shard of the freeze and the retention.
func (s *State) settingsChanged() {
	for _, to := range s.Directory.Shards() {
		s.desired.owe(to, Orders, mark{kind: SettingsKey})
	}
}

// orderChanged tells an event's shards of its verdict.
func (s *State) orderChanged(e *event) {
	for _, to := range e.audience() {
		s.desired.owe(to, Orders, mark{kind: OrderKey, event: e.order.Event})
	}
}

// transformerChanged tells a transformer's shard of the row now in force.
func (s *State) transformerChanged(id string, in Lane) {
	row, to, _ := s.Directory.Transformer(id)
	s.desired.owe(to, in, mark{kind: TransformerKey, id: row.ID})
	s.useZone(row.WeatherZone, to)
}

// A shard that is owed this many changes, or keys, in a lane for bulk data is sent no more of it.
const (
	maxChangesOwed = 1000
	maxKeysOwed    = 4_000_000
)

// checkBacklog refuses bulk data while a shard is far behind. Events and operators' edits always get in.
func (s *State) checkBacklog() error {
	for _, id := range s.Directory.Shards() {
		if slices.ContainsFunc(s.desired.lanesOf(id)[Routine:], func(l lane) bool {
			return len(l.versions) >= maxChangesOwed || len(l.marks) >= maxKeysOwed
		}) {
			return schema.Errorf(schema.Unavailable, "shard %d has yet to take earlier imports or weather; try again shortly", id)
		}
	}
	return nil
}

// Version returns that of the last change for the shards.
func (s *State) Version() shard.Version { return s.desired.version }

// Awaited returns the shards that have yet to commit a change, and why one refused it, if one did.
// A change to a moving home is awaited until the home has landed with it. The version is an Outcome's, and no later than Version.
func (s *State) Awaited(version shard.Version) (shards []grid.Shard, refused error) {
	for _, id := range s.Directory.Shards() {
		if slices.ContainsFunc(s.desired.lanesOf(id), func(l lane) bool { return l.versions[version] > 0 }) {
			shards = append(shards, id)
		}
	}
	if r := s.desired.refusal(version); r != nil {
		refused = &schema.Error{Code: r.err.Code, Message: r.err.Message}
	}
	return shards, refused
}

// OrderAwaited reports whether a shard has yet to commit some change to an event's order.
func (s *State) OrderAwaited(event protocol.EventID, by grid.Shard) bool {
	return slices.ContainsFunc(s.desired.lanesOf(by)[Orders].marks, func(m mark) bool { return m.event == event })
}

// AdmissionsOwed returns the admitted events whose orders, as of a version, a shard has yet to commit. One may be listed twice.
func (s *State) AdmissionsOwed(to grid.Shard, through shard.Version) (events []protocol.EventID) {
	for _, m := range s.desired.lanesOf(to)[Orders].marks {
		if e := s.event(m.event); m.kind == OrderKey && m.version <= through && e != nil && e.decision != schema.Pending && e.decision != schema.Refused {
			events = append(events, m.event)
		}
	}
	return events
}

// EventDelivered reports whether every shard has an event's order, and has told what its revisions give.
func (s *State) EventDelivered(event protocol.EventID) bool {
	return !slices.ContainsFunc(s.Directory.Shards(), func(id grid.Shard) bool { return s.OrderAwaited(event, id) }) &&
		!slices.ContainsFunc(s.desired.yields, func(y YieldWanted) bool { return y.Event == event })
}

// CaughtUp reports whether a shard has committed every change up to a version that could lower what it can give.
// It need not have new rows, nor homes on their way to it, and no other shard's backlog counts.
func (s *State) CaughtUp(id grid.Shard, version shard.Version) bool {
	for in, l := range s.desired.lanesOf(id) {
		if Lane(in).precedesCalls() && l.owesThrough(version) {
			return false
		}
	}
	return true
}

// DeliveredTo reports whether a shard has committed every change up to a version.
func (s *State) DeliveredTo(id grid.Shard, version shard.Version) bool {
	return !slices.ContainsFunc(s.desired.lanesOf(id), func(l lane) bool { return l.owesThrough(version) })
}

// DeliveredThrough is DeliveredTo for every shard.
func (s *State) DeliveredThrough(version shard.Version) bool {
	return !slices.ContainsFunc(s.desired.lanes, func(l lane) bool { return l.owesThrough(version) })
}

// Behind lists the shards that lack an order, or an operator's change or restriction.
func (s *State) Behind() []grid.Shard {
	return slices.DeleteFunc(s.Directory.Shards(), func(id grid.Shard) bool {
		lanes := s.desired.lanesOf(id)
		return len(lanes[Orders].marks)+len(lanes[Urgent].marks) == 0
	})
}
