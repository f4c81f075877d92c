package cluster

import (
	"maps"
	"slices"

	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/internal/verify/sim/scenario"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

const (
	// modelError is how far a forecast of the heating of 20 homes may pass the truth. On this mild night, after a colder week, some are 14% high.
	modelError = 1.2
	// newsTakes is how long the dispatcher has to learn of an override, or to miss a device.
	newsTakes = 6 * protocol.OneMinute
	// joinsWithin is how long after its answer a request may still add to a promise.
	joinsWithin = 2 * second
)

// stock watches every promise that is made, to operators and by each feeder. Wherever one rises, all
// of them together must fit in what the homes have left: their true heating, less that of homes which were known to be lost when it was asked for.
type stock struct {
	*fleet
	transformers []grid.Transformer
	ratedKW      map[string]float64
	oneEventEach bool
	// events is the control group's latest, at index.
	events []schema.Event
	index  uint64
	// onRevision, unless nil, is called once, as soon as an event has been changed and while that is still being planned.
	onRevision func(protocol.EventID)
	// books has each event's promise for the fleet, under "", and for each feeder. applied is how far each shard has been read.
	books   map[string]book
	applied [shardCount + 1]int
	// waiting has when each request was made that may yet add to a promise.
	waiting []*protocol.Instant
	losses  map[*device]*loss
}

type book map[protocol.EventID]commitment.Profile

// loss says since when a device has been out of touch, or zero, and since when it has been in touch with an override that ends so.
type loss struct {
	silentFrom, overriddenFrom protocol.Instant
	overriddenUntil            protocol.Minute
}

func newStock(f *fleet, oneEventEach bool) *stock {
	s := &stock{fleet: f, oneEventEach: oneEventEach, books: map[string]book{}, losses: map[*device]*loss{}}
	rows := f.world.Fleet(f.world.TransformersIn(nil))
	s.transformers, s.ratedKW = rows.Transformers, map[string]float64{}
	for _, d := range rows.Devices {
		s.ratedKW[d.ID] = d.Rated.KW()
	}
	for _, d := range f.watch.devices {
		s.losses[d] = new(loss)
	}
	return s
}

// asked notes a request, and returns what to call once it is answered.
func (s *stock) asked() (answered func()) {
	at := new(s.clock())
	s.waiting = append(s.waiting, at)
	return func() {
		s.after(joinsWithin, func() {
			s.waiting = slices.DeleteFunc(s.waiting, func(other *protocol.Instant) bool { return other == at })
		})
	}
}

func (s *stock) event(id protocol.EventID) *schema.Event {
	if i := slices.IndexFunc(s.events, func(e schema.Event) bool { return e.ID == id }); i >= 0 {
		return &s.events[i]
	}
	return new(schema.Event)
}

func (s *stock) follow() {
	s.after(2*pulse, s.follow)
	for _, p := range s.processes() {
		p.server.host.PeekControl(s.readControl)
		for number := grid.Shard(1); number <= shardCount; number++ {
			p.server.host.PeekShard(number, func(state *shard.State) { s.readShard(number, state) })
		}
	}
	now := s.clock()
	for d, l := range s.losses {
		if s.homes.Connected(d.port) {
			l.silentFrom = 0
		} else if l.silentFrom == 0 {
			l.silentFrom = now
		}
	}
}

func (s *stock) readControl(state *control.State) {
	if state.Index() <= s.index {
		return
	}
	events := state.Events(s.clock())
	for _, e := range events {
		if then := s.onRevision; then != nil && e.Revision > max(1, s.event(e.ID).Revision) {
			s.onRevision = nil
			s.after(0, func() { then(e.ID) })
		}
	}
	s.index, s.events = state.Index(), events
	promises := book{}
	for _, e := range s.events {
		for _, p := range e.Promises {
			promises[e.ID] = promises[e.ID].Plus(commitment.Flat(commitment.Span{From: minuteOf(p.From), Until: minuteOf(p.Until)}, commitment.Watts(1000*p.AdmittedKW)))
		}
	}
	s.enter("", promises)
}

// readShard skips a replica that is behind one which it has read. Every entry that changes a promise raises some revision or basis.
func (s *stock) readShard(number grid.Shard, state *shard.State) {
	for i := range state.Devices {
		if l, until := s.losses[s.watch.byID[state.Devices[i].ID]], state.Devices[i].OverriddenUntil; until > l.overriddenUntil {
			l.overriddenFrom, l.overriddenUntil = s.clock(), until
		}
	}
	progress := 0
	for _, section := range state.Sections {
		progress += int(section.Basis)
	}
	for _, e := range state.Events {
		for _, c := range e.Commitments {
			if e.Stage == shard.Admitted {
				progress += int(c.Revision)
			}
		}
	}
	if progress <= s.applied[number] {
		return
	}
	s.applied[number] = progress
	for i, section := range state.Sections {
		promises := book{}
		for _, e := range state.Events {
			if e.Stage == shard.Admitted {
				promises[e.Event] = e.Promised(int32(i))
				delete(promises, e.Replaces) // its cancel may come a moment later
			}
		}
		s.enter(section.Feeder, promises)
	}
}

// enter takes the promises that a feeder, or the fleet, now has.
func (s *stock) enter(feeder string, promises book) {
	var total, added commitment.Profile
	var deepest commitment.Watts
	for id, promised := range promises {
		peak, _ := promised.Peak()
		total, added, deepest = total.Plus(promised), added.Plus(promised.Over(s.books[feeder][id])), deepest+peak
	}
	s.books[feeder] = promises
	asked := s.clock()
	if len(s.waiting) > 0 {
		asked = *s.waiting[0]
	}
	for i := 0; i+1 < len(added); i++ {
		if added[i].Watts == 0 {
			continue
		}
		s.note("kW added", feeder, added[i].Watts.KW())
		for m := added[i].From; m < added[i+1].From; m += 5 {
			all, left := s.left(feeder, m, asked.Add(-newsTakes))
			if total.At(m).KW() > modelError*left+s.shortfalls(feeder, m, asked.Add(-newsTakes)) {
				fail("%.1f kW are added for minute %d of %q, which makes %.1f, and its homes have %.1f left", added[i].Watts.KW(), m-s.world.Start.Minute(), feeder, total.At(m).KW(), left)
			}
			if s.oneEventEach && deepest.KW() > modelError*all {
				fail("each home of %q may serve one event, and they have %.1f kW, but events are promised %.1f between them", feeder, all, deepest.KW())
			}
		}
	}
}

// shortfalls returns, for the fleet, what its feeders have lost since they promised it. That leaves the others' spare kW as it is.
func (s *stock) shortfalls(feeder string, m protocol.Minute, by protocol.Instant) (kW float64) {
	for _, other := range slices.Sorted(maps.Keys(s.books)) {
		if feeder != "" || other == "" {
			continue
		}
		var promised commitment.Watts
		for _, profile := range s.books[other] {
			promised += profile.At(m)
		}
		_, left := s.left(other, m, by)
		kW += max(0, promised.KW()-modelError*left)
	}
	return kW
}

// hadOutage reports whether a transformer has lost power.
func (s *stock) hadOutage(transformer int) bool {
	return slices.ContainsFunc(s.world.Timeline, func(step scenario.Step) bool {
		return step.Do == scenario.GridOutage && s.world.Instant(step.At.Time) <= s.clock() && s.world.Covers(step.Scope, transformer)
	})
}

// left returns the kW of heating that a feeder's homes have in some minute, and how much of that had not been lost by some time.
// A device that is out of touch is not lost for as long as its plan lasts, nor for a cut that is far off. The weather is steady.
func (s *stock) left(feeder string, m protocol.Minute, by protocol.Instant) (all, left float64) {
	for t, row := range s.transformers {
		if feeder != "" && row.Feeder != feeder {
			continue
		}
		for _, home := range s.world.Prospects(t, m) {
			d := s.watch.byID[home.Devices[0].ID()]
			l := s.losses[d]
			if s.hadOutage(t) { // its heaters then swing together for hours, with or without an event
				home.KW = s.ratedKW[d.id]
			}
			overrides := l.overriddenUntil > m && l.overriddenFrom < by
			silent := l.silentFrom != 0 && l.silentFrom < by && (d.holds == nil || d.holds.End() <= m) && m < s.clock().Minute()+120
			if all += home.KW; !overrides && !silent {
				left += home.KW
			}
		}
	}
	return all, left
}
