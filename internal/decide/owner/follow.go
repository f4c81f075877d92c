package owner

import (
	"slices"

	"northmere.example/rebound/internal/decide/planner"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
)

// burdenMemory is how long an event counts towards a home's share of the discomfort.
const burdenMemory = 7 * protocol.Horizon

// transformer is the soft side of a transformer.
type transformer struct {
	position int     // in its section
	homes    []int32 // positions in State.Homes, of all but the Gone
	enrolled int
	// changes counts those to its ledger, so that plans made aside can tell whether there has been one.
	changes uint64
	// trace holds as far as tracedUntil, which a change to the ledger resets.
	tracedUntil protocol.Minute
	trace       trace
	// lostUntil ends the minutes that may have been booked and were not traced.
	lostUntil protocol.Minute
	// recalledUntil ends the meter readings that the last owner left, if it left any.
	recalledUntil protocol.Minute
	// trusted is its forecast as this owner first knew of the present freeze, if there is one.
	trusted ledger.Headroom
	backlog
	transformerNews
}

// follow brings the soft state up to date with an applied command.
func (o *Owner) follow(result *shard.Result) {
	if o.followNews(result); len(result.Transformers) > 0 {
		o.followFleet(result)
		o.takeModels(result.Learned)
		o.doubtExpectations()
	}
	o.followDevices(result.Devices)
	o.followBacklog(result)
	o.forgetCredential(result.Revoked, false)
	o.forgetCredential(result.Reset, true)
	switch change := result.Command.Change.(type) {
	case *shard.Reports:
		o.confirmNotes(change)
		for _, slot := range result.Devices {
			o.nudge(o.state.Devices[slot].Transformer)
		}
	case *shard.Stray:
		for _, slot := range result.Devices {
			o.touch(o.state.Devices[slot].Transformer)
			s := o.sections[o.state.Transformers[o.state.Devices[slot].Transformer].Section]
			s.urgent, s.ordered = true, true
		}
		o.doubtExpectations()
		o.views.Changed()
	case *shard.Update:
		if len(change.Weather) > 0 {
			o.setWeather()
		}
		o.followEvents()
		o.doubtExpectations()
		o.views.Changed()
	case *shard.Absence, *shard.Learn, *shard.File, *shard.FileWear:
	case *shard.Book:
		o.followEvents()
		o.views.Rebooked()
	default:
		o.followEvents()
		o.views.Changed()
	}
}

func (o *Owner) setWeather() {
	o.forecasts++
	for _, zone := range o.state.Weather {
		o.models.SetWeather(zone.Weather)
	}
}

// followFleet takes in a change of enrolment.
func (o *Owner) followFleet(result *shard.Result) {
	s := o.state
	o.contacts = append(o.contacts, make([]contact, len(s.Devices)-len(o.contacts))...)
	o.transformers = append(o.transformers, make([]transformer, len(s.Transformers)-len(o.transformers))...)
	o.models.Expect(len(s.Devices))
	gone := slices.DeleteFunc(slices.Clone(result.Devices), func(slot grid.Slot) bool { return s.Devices[slot].Standing != shard.Gone })
	for _, feeder := range o.book.Leave(gone, o.lastPlan) {
		// No later owner could work this out again.
		o.sectionOf(feeder).totalsDue = true
	}
	o.followSections()
	o.listHomes(result)
	for _, t := range result.Transformers {
		moved := o.models.SetTransformer(s.Transformers[t].Transformer)
		o.touch(t)
		o.transformers[t].changed()
		// Both ends of a move are saved soon, so that a new owner finds the home's stays joined up.
		section := o.sections[s.Transformers[t].Section]
		section.urgent, section.ordered, section.totalledAt, section.plansEnd = true, true, 0, max(section.plansEnd, s.Transformers[t].Ledger.End())
		o.lookAgain(t)
		for i := range s.Transformers[t].Ledger.Accounts {
			section.noteProtectingPlans(&s.Transformers[t].Ledger.Accounts[i])
		}
		section.modelsDue, section.joined = section.modelsDue || moved, section.joined || moved
	}
	for _, slot := range result.Devices {
		if d := &s.Devices[slot]; d.Standing == shard.Gone {
			o.models.NoteRetired(slot, d.Home, d.Retired.Minute())
			o.models.RemoveDevice(slot)
		} else {
			o.models.SetDevice(slot, s.Transformers[d.Transformer].ID, d.Device)
		}
	}
}

func (o *Owner) followSections() {
	for i, stored := range o.state.Sections {
		if i == len(o.sections) {
			o.sections = append(o.sections, newSection(o, int32(i)))
		}
		if section := o.sections[i]; !slices.Equal(section.members, stored.Transformers) {
			// A planner knows transformers by position.
			section.protection.known = false
			section.members, section.planner = slices.Clone(stored.Transformers), new(planner.Crew)
			for position, t := range section.members {
				o.transformers[t].position = position
			}
		}
	}
}

// listHomes brings up to date the lists of the transformers that a command touched.
func (o *Owner) listHomes(result *shard.Result) {
	touched := slices.Clone(result.Transformers)
	for _, i := range result.Homes {
		home := &o.state.Homes[i]
		t := &o.transformers[home.Behind()]
		if at, listed := slices.BinarySearch(t.homes, i); !listed {
			t.homes = slices.Insert(t.homes, at, i)
		}
		touched = append(touched, home.Transformers...)
	}
	slices.Sort(touched)
	for _, index := range slices.Compact(touched) {
		t := &o.transformers[index]
		t.homes = slices.DeleteFunc(t.homes, func(i int32) bool {
			home := &o.state.Homes[i]
			connects := slices.ContainsFunc(home.Devices, func(slot grid.Slot) bool { return o.state.Account(slot) != nil })
			return home.Behind() != index || home.Standing != shard.Enrolled && !connects
		})
		t.enrolled = 0
		for _, i := range t.homes {
			if o.state.Homes[i].Standing == shard.Enrolled {
				t.enrolled++
			}
		}
	}
}

func (o *Owner) followDevices(slots []grid.Slot) {
	for _, slot := range slots {
		o.offer(slot)
		t := o.state.Devices[slot].Transformer
		o.transformers[t].changed()
		if s, account := o.sections[o.state.Transformers[t].Section], o.state.Account(slot); account != nil {
			s.plansEnd = max(s.plansEnd, account.End())
			s.noteProtectingPlans(account)
		}
	}
}

// followEvents lists the events that planning must know of.
func (o *Owner) followEvents() {
	now := o.now.Minute()
	o.active, o.recent = o.active[:0], o.recent[:0]
	for _, e := range o.state.Events {
		switch {
		case e.Stage != shard.Admitted:
		case e.End > now || e.PlansEnd > now && e.End+protocol.Horizon > now:
			o.active = append(o.active, e)
		case e.End+burdenMemory > now:
			o.recent = append(o.recent, e)
		}
	}
	o.tellCuts()
	o.measureEvents()
}

// touch asks the planner to look at a transformer again.
func (o *Owner) touch(transformer int32) {
	o.transformers[transformer].upsets++
	o.nudge(transformer)
}

// nudge is touch for what may be only an answer. The planner may wait for the others.
func (o *Owner) nudge(transformer int32) {
	switch s := o.sections[o.state.Transformers[transformer].Section]; {
	case !s.live():
	case !s.replanning.open():
		s.planner.Touch(o.transformers[transformer].position)
	case !slices.Contains(s.touched, transformer):
		s.touched = append(s.touched, transformer)
	}
}

// changed notes that something in the transformer's ledger has.
func (t *transformer) changed() { t.tracedUntil, t.changes = 0, t.changes+1 }
