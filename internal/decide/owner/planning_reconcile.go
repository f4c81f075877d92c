package owner

import (
	"slices"

	"northmere.example/rebound/internal/decide/forecast"
	"northmere.example/rebound/internal/decide/planner"
	"northmere.example/rebound/internal/decide/reconcile"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/internal/state/permit"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
)

const (
	// idleReview is how often a transformer is looked at when it waits for nothing but silent devices or more room.
	idleReview protocol.Minute = 10
	// lapseReview is how often one that waits for nothing is looked at.
	lapseReview protocol.Minute = 5
)

// backlog is what a transformer has yet to bring into force. Only transformers that have some are ever looked at.
type backlog struct {
	// listed means that it is in its section's list, and due that something has happened since its last wave.
	listed, due bool
	// deferred means that its last wave left something to the planner, and another is due once that has had its turn.
	deferred bool
	// withdrawing means that its last review found something to withdraw.
	withdrawing bool
	// marked says that marks is up to date.
	marked bool
	marks  []mark
	// planned is what plannedMarks gave as the minute began.
	planned []mark
	// wavedAt is when it was last sent withdrawals, and liftedAt when a lost plan was last lifted there.
	wavedAt, liftedAt protocol.Instant
	waves             int
	// reviewedAt is when a wave was last tried, or zero if none has been since an operator's change, and reviewedUpsets what upsetsOf gave then.
	reviewedAt     protocol.Instant
	reviewedUpsets uint64
	// slowest is the account whose answer was last waited for.
	slowest int
	// crampedIn is the last minute in which no stranded device could be lifted.
	crampedIn protocol.Minute
	// releasing has the thermostats whose releases may be on their way to the log.
	releasing []releasing
}

// mark is a device in which some change is not in force.
type mark struct {
	reconcile.Mark
	// since is when it was marked, or last found silent.
	since protocol.Instant
	// planned means that nothing is to be withdrawn: the planner lets it go as room allows.
	planned bool
}

func (m mark) pressing() bool { return m.Excluded || m.TooDeep }

// followBacklog lists the transformers on which an applied command may have left something to withdraw.
func (o *Owner) followBacklog(result *shard.Result) {
	if o.level != o.state.Level { // it rules out more
		o.listAll()
	}
	ordered := true
	switch result.Command.Change.(type) {
	case *shard.Reports, *shard.Book, *shard.Sweep:
		ordered = false
	}
	for _, slot := range result.Devices {
		if t := o.state.Devices[slot].Transformer; o.transformers[t].listed || o.unsettled(slot) {
			o.list(t, ordered)
			if s := o.sections[o.state.Transformers[t].Section]; !s.urgent && o.awaitsReplan(slot) {
				s.urgent = true
			}
		}
	}
	for _, t := range result.Transformers {
		o.sections[o.state.Transformers[t].Section].surveyed = nil
		o.listIfBehind(t)
	}
}

// listAll looks at every transformer once.
func (o *Owner) listAll() {
	o.level = o.state.Level
	for t := range o.transformers {
		o.listIfBehind(int32(t))
	}
}

func (o *Owner) listIfBehind(index int32) {
	if t := o.state.Transformers[index]; o.transformers[index].listed || o.state.Squeezed(t, o.now.Minute()) || o.lacksForecast(t) || awaitsEmigrant(t, o.now.Minute()) || o.anyUnsettled(t) {
		o.list(index, true)
	}
}

// lacksForecast reports whether a transformer has plans in force that came with no booking, or that have outlasted theirs.
func (o *Owner) lacksForecast(t *shard.Transformer) bool {
	until, now := t.Ledger.Headroom.Until(), o.now.Minute()
	return until < now+protocol.Horizon/2 && t.Ledger.InForce(max(until, now))
}

// awaitsEmigrant reports whether a transformer is in doubt on account of a device that has left it. Only a listed one asks after those.
func awaitsEmigrant(t *shard.Transformer, now protocol.Minute) bool {
	return slices.ContainsFunc(t.Ledger.Accounts, func(a ledger.Account) bool { return a.UnsureUntil > now })
}

func (o *Owner) anyUnsettled(t *shard.Transformer) bool {
	return slices.ContainsFunc(t.Ledger.Accounts, func(a ledger.Account) bool { return !a.Departed && o.unsettled(a.Slot) })
}

// unsettled reports whether some change has yet to reach a device's plans.
func (o *Owner) unsettled(slot grid.Slot) bool { return o.unmet(slot).Any() }

// awaitsReplan reports whether a device in touch has settled on a plan that still holds it for a cut which was taken back.
func (o *Owner) awaitsReplan(slot grid.Slot) bool {
	account := o.state.Account(slot)
	return account != nil && account.Pending() == 0 && account.Newest() != nil && !o.silent(slot) && o.outdated(slot, account.Newest())
}

// outdated reports whether a plan holds its device in minutes that were given up, and no planner has seen to that.
func (o *Owner) outdated(slot grid.Slot, plan *protocol.Plan) bool {
	p := o.state.Permit(slot, o.now.Minute())
	return p.Outdates(o.state.Account(slot), plan, o.now.Minute())
}

// list makes a transformer due. What an operator has ordered does not wait for the answers to an earlier wave.
func (o *Owner) list(index int32, ordered bool) {
	t := &o.transformers[index]
	if !t.listed {
		o.backlog = append(o.backlog, index)
	}
	s := o.sections[o.state.Transformers[index].Section]
	if t.listed, t.due, t.marked, s.reconcileDue = true, true, false, true; ordered {
		t.wavedAt, t.reviewedAt, t.waves, s.urgent, s.ordered = 0, 0, 0, true, true
		o.touch(index)
	}
}

// reviewBacklog runs once a second. Plans lapse and devices return with no command to say so. So a transformer
// is due again each minute while a reachable device is marked, and otherwise every idleReview.
func (o *Owner) reviewBacklog() {
	now := o.now.Minute()
	again := o.reviewedIn != now
	if o.reviewedIn = now; again {
		o.datePlannedMarks()
		o.listLapsed(now)
	}
	for _, s := range o.sections {
		if again {
			s.surveyed = nil
		}
		if again && (now+protocol.Minute(s.index))%(idleReview/2) == 0 && s.plansEnd > now {
			s.watchFixed()
		}
	}
	for _, index := range o.backlog {
		t := &o.transformers[index]
		due := t.due
		if again {
			t.marked, due = false, due || (now+protocol.Minute(index))%idleReview == 0
			for i := range t.marks {
				o.offerLapsed(t.marks[i].Slot)
				if o.silent(t.marks[i].Slot) {
					t.marks[i].since = o.now
				} else {
					due = true
				}
			}
		}
		o.liftStranded(index)
		if due {
			o.list(index, false)
		}
	}
}

// listLapsed looks at a share of the transformers each minute, for plans that have left their permits by time alone. A home that
// catches up in a free spell has nothing more to recover from, and so may no longer be held in minutes that an event has given up.
func (o *Owner) listLapsed(now protocol.Minute) {
	for index, t := range o.state.Transformers {
		if (now+protocol.Minute(index))%lapseReview == 0 && !o.transformers[index].listed && o.anyUnsettled(t) {
			o.list(int32(index), false)
		}
	}
}

// reconcile books the next wave of withdrawals in one section, and reports whether any was due.
func (o *Owner) reconcile() bool {
	for _, s := range o.sections {
		planning := s.replanning.open() || s.live() && (s.urgent || s.planner.Deferring(o.now))
		if !s.reconcileDue && (!s.deferred || planning) || !s.idle() {
			continue
		}
		if s.reconcileDue, s.deferred = false, planning; s.replanning.open() {
			s.replanning.hasten(s.urgency())
		}
		s.withdraw(planning)
		return true
	}
	return false
}

// withdraw books a wave on each of the section's transformers that is due.
func (s *section) withdraw(planning bool) {
	o := s.owner
	book := &shard.Book{Section: s.index, Withdrawal: true}
	for _, index := range s.members {
		t := &o.transformers[index]
		if t.due = t.due || t.deferred && !planning; !t.due || o.awaitsAnswers(index) || o.gathersAnswers(index) || s.sparesOffer(index) {
			continue
		}
		street := o.street(index)
		t.reviewedAt, t.reviewedUpsets = o.now, o.upsetsOf(index)
		t.due, t.deferred, street.Planning, street.Forecast.Running = false, planning, planning, s.needs(index)
		work, bare := o.review(index), o.lacksForecast(street.Transformer)
		if without := o.withoutLostSupply(street.Transformer, street.Now); without.Normal != nil {
			without.Running = street.Forecast.Running
			street.Forecast, bare = without, true
		}
		if !work && !bare && street.Forecast.Running == nil {
			continue
		}
		if l := &street.Transformer.Ledger; l.Headroom.Until() <= street.Now || l.InForce(l.Headroom.Until()) {
			street.Forecast = o.plainForecast(street.Transformer)
		}
		part := shard.Part{Transformer: index, Purpose: permit.Withdrawal, Booking: street.Forecast}
		if part.Booking.SpendsReserve = true; work {
			part.Booking.Grants = s.issue(book, &part, o.reconciler.Withdraw(street), 0)
		}
		if len(part.Booking.Grants) > 0 || bare && part.Booking.Normal != nil || part.Booking.Normal == nil && part.Booking.Running != nil {
			book.Parts, t.wavedAt, t.waves = append(book.Parts, part), o.now, t.waves+1
			book.Events = appendEvents(book.Events, part.Booking.Grants)
		}
	}
	o.backlog = slices.DeleteFunc(o.backlog, func(index int32) bool { return !o.transformers[index].listed })
	if len(book.Parts) > 0 {
		if s.submit(book); 2*len(book.Parts) > len(s.members) {
			o.calledAt = o.now
		}
	}
}

// withoutLostSupply returns a forecast, if the one committed counts on a battery that is excluded, overridden or gone.
func (o *Owner) withoutLostSupply(t *shard.Transformer, now protocol.Minute) ledger.Booking {
	return t.Ledger.CountingOn(func(a *ledger.Account) bool {
		return !a.Departed && !o.leaving(a.Slot) && o.state.Devices[a.Slot].OverriddenUntil <= now
	}, now)
}

// survey returns a forecast of the section's transformers. It is made again each minute, and after any change to their homes.
func (s *section) survey() *forecast.Outlook {
	if s.surveyed == nil {
		s.surveyed = s.owner.models.Survey(s.stored().Feeder, s.owner.now)
	}
	return s.surveyed
}

func appendEvents(events []protocol.EventID, grants []ledger.Grant) []protocol.EventID {
	for _, g := range grants {
		for _, id := range g.Plan.Events {
			if at, listed := slices.BinarySearch(events, id); !listed {
				events = slices.Insert(events, at, id)
			}
		}
	}
	return events
}

func (o *Owner) street(index int32) reconcile.Street {
	var simulated *planner.TimedStreet
	return reconcile.Street{
		State: o.state, Transformer: o.state.Transformers[index], Now: o.commandTime().Minute(), Silent: o.silent, Unmet: o.unmet, RunsStrips: o.runsStrips,
		Leeway: func(slot grid.Slot) protocol.Leeway { return o.contacts[slot].leeway },
		EndsHold: func(slot grid.Slot, until protocol.Minute) bool {
			if simulated == nil {
				simulated = o.simulateHolds(index)
			}
			return simulated.End(slot, until)
		},
	}
}

// simulateHolds supposes that each thermostat on a transformer follows its newest plan, unless its resident has overridden that.
func (o *Owner) simulateHolds(index int32) *planner.TimedStreet {
	t, now := o.state.Transformers[index], o.commandTime().Minute()
	outlook := o.sections[t.Section].survey()
	expected := expectedOf(outlook, t)
	if expected == nil {
		return new(planner.TimedStreet)
	}
	return planner.NewTimedStreet(outlook, planner.Distrust(expected, outlook.Start, &o.transformers[index].trusted), now, func(slot grid.Slot) (hold protocol.Hold) {
		if a := o.state.Account(slot); a != nil && a.Newest() != nil && o.state.Devices[slot].OverriddenUntil <= now && !o.isReleasing(index, slot) {
			hold = a.Newest().Hold
		}
		return hold
	})
}

// review reports whether a transformer has anything to withdraw, and takes it off the list once it never can have.
func (o *Owner) review(index int32) bool {
	t, stored := &o.transformers[index], o.state.Transformers[index]
	work := len(o.marksOf(index)) > 0 || o.anyUnsettled(stored)
	if t.withdrawing && !work { // protection may need the homes that were let go, or their room
		o.lookAgain(index)
	}
	t.withdrawing = work
	if t.listed = work || o.state.Squeezed(stored, o.now.Minute()) || awaitsEmigrant(stored, o.now.Minute()); !t.listed {
		t.found = findings{}
	}
	return work
}

// marksOf returns a transformer's marks, working them out again if anything has changed.
func (o *Owner) marksOf(index int32) []mark {
	t := &o.transformers[index]
	if !t.listed || t.marked {
		return t.marks
	}
	var marks []mark
	for _, found := range o.reconciler.Outstanding(nil, o.street(index)) {
		marks = append(marks, mark{Mark: found, since: o.markedSince(t.marks, found.Slot)})
	}
	t.marks, t.marked = marks, true
	return marks
}

// expectedOf returns a transformer's part of an outlook, or nil.
func expectedOf(outlook *forecast.Outlook, t *shard.Transformer) *forecast.Transformer {
	for i := range outlook.Transformers {
		if outlook.Transformers[i].ID == t.ID {
			return &outlook.Transformers[i]
		}
	}
	return nil
}

// withSilence returns an update in which each release names the neighbours that cannot make room for it, and has the present forecast.
func (o *Owner) withSilence(change shard.Change) shard.Change {
	switch change := change.(type) {
	case *shard.FreeHome:
		release := *change
		if home := o.state.FindHome(release.Home); home != nil {
			t := o.state.Transformers[home.Behind()]
			if !o.unwitnessed || t.Ledger.Headroom.Until() <= o.commandTime().Minute() { // or it might be for other hours than the release
				release.Forecast = o.plainForecast(t)
			}
			for _, a := range t.Ledger.Accounts {
				removal, timed := o.state.RemovalOf(&a, o.commandTime().Minute())
				if timed {
					release.Removals = append(release.Removals, removal)
				}
				if timed || !a.Departed && o.unavailable(a.Slot) {
					release.Silent = append(release.Silent, o.state.Devices[a.Slot].ID)
				}
			}
			release.Overloads = len(release.Removals) > 0 && !o.releaseHolds(home, release.Force)
		}
		return &release
	case *shard.Update:
		update := *change
		update.Homes = slices.Clone(update.Homes)
		for i := range update.Homes {
			actions := slices.Clone(update.Homes[i].Actions)
			for j := range actions {
				if actions[j].Release != nil {
					actions[j].Release = o.withSilence(actions[j].Release).(*shard.FreeHome)
				}
			}
			update.Homes[i].Actions = actions
		}
		return &update
	}
	return change
}
