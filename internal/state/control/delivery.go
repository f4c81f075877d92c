package control

import (
	"fmt"
	"slices"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

const (
	// batchRows bounds an update, so that it stays near a megabyte and holds its shard for milliseconds.
	batchRows = 4096
	// A moving home's plans take the room of handoverRows rows, and so many points of weather that of one.
	handoverRows = 4
	pointsPerRow = 32
)

// Batch is the front of one lane, as of a version.
type Batch struct {
	Shard grid.Shard `wire:"1"`
	Lane  Lane       `wire:"2"`
	// Until is the position of the first mark that it leaves out.
	Until   uint64        `wire:"3"`
	Version shard.Version `wire:"4"`
}

// Owed returns the positions of a lane's first mark, and of the next that it will get.
func (s *State) Owed(to grid.Shard, in Lane) (from, until uint64) {
	l := &s.desired.lanesOf(to)[in]
	return l.answered, l.answered + uint64(len(l.marks))
}

// Update reads the present values of as many of a lane's keys as fit one update.
func (s *State) Update(to grid.Shard, in Lane) (Batch, *shard.Update) {
	l := &s.desired.lanesOf(to)[in]
	b := builder{state: s, to: to, update: &shard.Update{Version: s.Version(), Overruled: s.overruled, Level: s.Level}, added: map[mark]bool{}}
	n := 0
	for ; n < len(l.marks) && b.rows < batchRows; n++ {
		b.add(l.marks[n])
	}
	// However old its marks are, its values are the present ones. So it takes along every order that they may have followed.
	for _, id := range s.AdmissionsOwed(to, s.Version()) {
		b.add(mark{kind: OrderKey, event: id})
	}
	revised := slices.DeleteFunc(s.admissions(to), func(v shard.Verdict) bool { return len(s.event(v.Order.Event).revisions) == 1 })
	b.update.Verdicts = append(revised, b.update.Verdicts...)
	return Batch{Shard: to, Lane: in, Until: l.answered + uint64(n), Version: s.Version()}, b.update
}

// Prelude returns what a shard must have committed before it is sent an update, or nil.
// A shard applies verdicts in turn, but only after settings and transformers, so those must wait for the admissions.
func (s *State) Prelude(to grid.Shard, u *shard.Update) *shard.Update {
	admissions := s.admissions(to)
	if len(admissions) == 0 || u.Settings == nil && len(u.Transformers) == 0 {
		return nil
	}
	prelude := &shard.Update{Version: u.Version, Overruled: u.Overruled, Level: u.Level}
	for _, v := range admissions {
		prelude.Verdicts = append(prelude.Verdicts, v)
		if old := s.event(v.Order.Replaces); old != nil && slices.Contains(old.audience(), to) { // the same decision cancelled it
			prelude.Verdicts = append(prelude.Verdicts, old.verdict())
		}
	}
	return prelude
}

// admissions returns the decisions for which a shard may still have plans reserved, as their callers were told them.
// A shard takes those before anything that came later, so each change finds the plans that it was meant for.
// Events whose cuts are gone are left out, unless a later one stands: their plans are better never sent, if no others will follow.
func (s *State) admissions(to grid.Shard) (verdicts []shard.Verdict) {
	standing := 0
	for _, id := range slices.Compact(slices.Sorted(slices.Values(s.AdmissionsOwed(to, s.Version())))) {
		e := s.event(id)
		if !slices.Contains(e.shards, to) || e.latest().suspends { // a restore has freed what was reserved
			continue
		}
		if verdicts = append(verdicts, e.admission()); !e.cancelled() && e.latest().end > s.Passed().Minute() {
			standing = len(verdicts)
		}
	}
	return verdicts[:standing]
}

// builder makes one update.
type builder struct {
	state  *State
	to     grid.Shard
	update *shard.Update
	added  map[mark]bool // with no version
	rows   int
}

func (b *builder) add(key mark) {
	if key.version = 0; b.added[key] {
		return
	}
	b.added[key] = true
	b.rows++
	switch s, u := b.state, b.update; key.kind {
	case SettingsKey:
		u.Settings = &shard.Settings{Freeze: shard.Freeze{Frozen: s.freeze.Frozen}, Retain: s.retained, Seasons: s.books.seasons(), PastOverrides: s.pastOverrides}
		u.Settings.Protections = s.protectionsOwed()
		for i := range u.Settings.Protections {
			u.Settings.Protections[i].Later = nil // its budget has them
		}
		u.Settings.Budgets = s.budgetsOwed(b.to)
	case OrderKey:
		if e := s.event(key.event); e != nil {
			u.Verdicts = append(u.Verdicts, e.verdict())
		}
	case ZoneKey:
		if z := s.desired.zones.get(key.id); z != nil {
			u.Weather, b.rows = append(u.Weather, z.pieces()...), b.rows+len(z.Points)/pointsPerRow
		}
	case TransformerKey:
		row, _, _ := s.Directory.Transformer(key.id)
		u.Transformers = append(u.Transformers, row)
	case HomeKey:
		b.addHome(key.id)
	}
}

func (b *builder) addHome(id string) {
	s := b.state
	if s.Holder(id) != b.to {
		b.update.Elsewhere = append(b.update.Elsewhere, id)
		return
	}
	row, devices, enrolled := s.Directory.enrolment(id)
	row.Account = ""
	home := shard.HomeUpdate{Home: row, Devices: devices, Unenrolled: !enrolled, Passwords: s.passwordsOf(devices)}
	if pending := s.desired.actions.get(id); pending != nil {
		for _, action := range pending.list {
			home.Actions = append(home.Actions, action.Action)
		}
	}
	if move := s.desired.moves.get(id); move != nil {
		if move.describe(&home); home.Leave != 0 {
			next, _, _ := s.Directory.Transformer(row.Transformer) // a home's transformer is always known
			home.NextFeeder = next.Feeder
		}
		b.rows += handoverRows
	}
	// The home may have overtaken its transformer, in another lane.
	b.add(mark{kind: TransformerKey, id: home.Home.Transformer})
	b.update.Homes = append(b.update.Homes, home)
}

// Delivered says that a shard has committed a batch. It is safe to repeat. Only the coordinator makes one.
//
//wire:kind 5
type Delivered struct {
	Batch   `wire:"1"`
	Receipt shard.Receipt `wire:"2"`
}

func (d *Delivered) apply(s *State, c *Command) (Outcome, error) {
	marks := s.desired.lanesOf(d.Shard)[d.Lane].take(d.Until)
	for _, r := range d.Receipt.Rejections {
		d.noteRejection(s, c, &r, marks)
	}
	for _, p := range d.Receipt.Passwords {
		s.learnPassword(p)
	}
	for _, departure := range d.Receipt.Departures {
		s.handOver(departure, c.At.Minute())
	}
	for _, m := range marks {
		if m.kind == HomeKey && s.Holder(m.id) == d.Shard {
			s.homeDelivered(m.id, d.Version, c.At)
		}
	}
	s.noteReleases()
	return Outcome{}, nil
}

// noteRejection fails the action that a rejection names, or else the changes that the home's row carried.
func (d *Delivered) noteRejection(s *State, c *Command, r *shard.Rejection, marks []mark) {
	refuse := func(version shard.Version, by string) {
		if s.desired.refusal(version) == nil {
			s.desired.refusals = append(s.desired.refusals, refusal{version: version, at: c.At, err: r.Err})
			if r.Action != 0 && s.noteRefusedRelease(version, r.Err.Message) {
				return
			}
			detail := fmt.Sprintf("shard %d refused a change to home %s: %s", d.Shard, r.Home, r.Err.Message)
			s.note(&Command{At: c.At, By: by}, action{verb: schema.VerbAdmin, home: r.Home, detail: detail})
		}
	}
	if pending := s.desired.actions.get(r.Home); pending != nil {
		for _, action := range pending.list {
			if action.Number == r.Action {
				refuse(action.Number, action.by)
			}
		}
	}
	for _, m := range marks {
		if r.Action == 0 && m.kind == HomeKey && m.id == r.Home {
			refuse(m.version, "")
		}
	}
}

// refusal is why a shard did not make a change. It is kept for as long as the request can be repeated.
type refusal struct {
	version shard.Version    `wire:"1"`
	at      protocol.Instant `wire:"2"`
	err     schema.Error     `wire:"3"`
}

func (d *desired) refusal(version shard.Version) *refusal {
	if i := slices.IndexFunc(d.refusals, func(r refusal) bool { return r.version == version }); i >= 0 {
		return &d.refusals[i]
	}
	return nil
}

func (d *desired) sweep(now protocol.Instant) {
	d.refusals = slices.DeleteFunc(d.refusals, func(r refusal) bool { return now.Sub(r.at) > requestsKept })
	d.dropOldReleases(now)
	d.dropUnusedZones(now.Minute())
}
