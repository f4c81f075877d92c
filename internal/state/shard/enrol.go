package shard

import (
	"cmp"
	"slices"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/internal/state/record"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// Enrol adds and updates rows, all or nothing. It also serves to derate a
// transformer, to change a home's exclusions, and to move a home within the shard.
//
//wire:kind 1
type Enrol struct {
	Fleet grid.Fleet `wire:"1"`
}

func (e *Enrol) apply(a *applier) error {
	if err := a.checkReferences(&e.Fleet); err != nil {
		return err
	}
	a.Homes = slices.Grow(a.Homes, len(e.Fleet.Homes))
	a.Devices = slices.Grow(a.Devices, len(e.Fleet.Devices))
	for _, row := range e.Fleet.Transformers {
		a.putTransformer(row)
	}
	for _, row := range e.Fleet.Homes {
		a.putHome(row)
	}
	for _, row := range e.Fleet.Devices {
		a.putDevice(row)
	}
	return nil
}

func (a *applier) checkReferences(fleet *grid.Fleet) error {
	transformers := make(map[string]bool, len(fleet.Transformers))
	for _, t := range fleet.Transformers {
		transformers[t.ID] = true
	}
	homes := make(map[string]bool, len(fleet.Homes))
	for _, h := range fleet.Homes {
		if _, known := a.transformers[h.Transformer]; !known && !transformers[h.Transformer] {
			return schema.Errorf(schema.Invalid, "home %q is behind transformer %q, which is not in its shard", h.ID, h.Transformer)
		}
		homes[h.ID] = true
	}
	for _, d := range fleet.Devices {
		if home := a.FindHome(d.Home); !homes[d.Home] && (home == nil || home.Standing != Enrolled) {
			return schema.Errorf(schema.Invalid, "device %q is in home %q, which is not enrolled in its shard", d.ID, d.Home)
		}
		if slot, known := a.slots[d.ID]; known && (a.Devices[slot].Home != d.Home || a.Devices[slot].Kind.Role() != d.Kind.Role()) {
			return schema.Errorf(schema.Invalid, "device %q cannot change its home, nor between heater and battery; give it a new id", d.ID)
		}
	}
	return nil
}

func (a *applier) putTransformer(row grid.Transformer) {
	i, known := a.transformers[row.ID]
	if !known {
		i = int32(len(a.Transformers))
		a.transformers[row.ID] = i
		a.Transformers = append(a.Transformers, new(Transformer))
	}
	t, section := a.Transformers[i], a.sectionOf(row.Feeder)
	if known && t.Section != section {
		a.carryCommitments(i, t.Section, section)
		old := a.Sections[t.Section]
		old.Transformers = slices.DeleteFunc(old.Transformers, func(j int32) bool { return j == i })
		old.Basis++
	}
	members := &a.Sections[section].Transformers
	if at, listed := slices.BinarySearch(*members, i); !listed {
		*members = slices.Insert(*members, at, i)
	}
	if known && t.Limit != row.Limit {
		t.FormerLimits = append(t.FormerLimits, FormerLimit{a.now, t.Limit})
		t.BookedLimit = max(t.BookedLimit, t.Limit) // plans may be in force that no booking here made
		if a.Frozen && t.Limit < t.BookedLimit {
			t.UnbookedUntil = max(t.UnbookedUntil, t.Ledger.End()) // it has lost turns, and no planner will give them back
		}
	}
	t.Transformer, t.Section = row, section
	// A lower limit shows at once as risk, and a higher one is there for the next withdrawal.
	if len(t.Ledger.Headroom.Other) > 0 {
		t.Ledger.Headroom.Limit = row.Limit
	}
	a.changed(i)
}

func (a *applier) sectionOf(feeder string) int32 {
	i := slices.IndexFunc(a.Sections, func(s *Section) bool { return s.Feeder == feeder })
	if i < 0 {
		i, a.Sections = len(a.Sections), append(a.Sections, &Section{Feeder: feeder})
	}
	return int32(i)
}

// changed notes that a transformer's enrolment or accounts have changed.
func (a *applier) changed(transformer int32) {
	if n := len(a.result.Transformers); n == 0 || a.result.Transformers[n-1] != transformer {
		a.result.Transformers = append(a.result.Transformers, transformer)
		a.Transformers[transformer].Basis++
	}
}

func (a *applier) putHome(row grid.Home) {
	transformer := a.transformers[row.Transformer]
	home := a.FindHome(row.ID)
	if home == nil {
		a.homes[row.ID] = int32(len(a.Homes))
		a.Homes = append(a.Homes, Home{Transformers: []int32{transformer}})
		home = &a.Homes[len(a.Homes)-1]
	}
	distant := home.Standing == Enrolled && a.differsOnlyBeyondReach(home.Home, row)
	home.Home, home.Standing, home.Handover = row, Enrolled, nil
	a.result.Homes = append(a.result.Homes, a.homes[row.ID])
	if distant {
		return // plans that are being made for its transformer still stand
	}
	if home.Behind() != transformer {
		if from, to := a.Transformers[home.Behind()], a.Transformers[transformer]; from.Section != to.Section {
			a.addShares(a.takeShares(home, func(e *Event) bool { return a.InScope(&e.Order, transformer) }), transformer)
		}
		home.Transformers = append(slices.DeleteFunc(home.Transformers, func(t int32) bool { return t == transformer }), transformer)
		for _, slot := range home.Devices {
			if a.Account(slot) != nil {
				from := a.Transformers[a.Devices[slot].Transformer].Section
				a.open(slot, transformer, a.depart(slot))
				a.goOnMeasuring(slot, from)
			}
		}
	}
	a.changed(transformer)
}

// differsOnlyBeyondReach reports whether a home's new row changes only opt-outs that no plan made now could meet.
func (a *applier) differsOnlyBeyondReach(was, is grid.Home) bool {
	if slices.Equal(was.OptOuts, is.OptOuts) || !a.Level.Has(wire.Format7) {
		return false
	}
	// A pickup may begin until the end of its standby.
	unreached := func(s grid.Span) bool {
		return s.Until <= a.now || s.From >= a.now+protocol.LongestStandby+protocol.LongestPickup
	}
	was.OptOuts, is.OptOuts = was.OptOuts.Without(unreached), is.OptOuts.Without(unreached)
	return was.Equal(is)
}

func (a *applier) putDevice(row grid.Device) {
	slot, home := a.slotFor(row.ID), a.FindHome(row.Home)
	d := &a.Devices[slot]
	a.rerated = a.rerated || d.Rated != 0 && ledger.NameplateOf(&d.Device) != ledger.NameplateOf(&row)
	d.Device = row
	if a.seat(slot); d.Standing == Leaving {
		d.Rejoined = a.dated()
	}
	switch {
	case d.Standing == Gone:
		a.open(slot, home.Behind(), ledger.Account{Issued: d.Traces.Get().Issued})
		d.Standing = Enrolled
		a.doubtNewcomer(slot)
		a.joinRelease(home, d)
	case d.Transformer != home.Behind():
		a.open(slot, home.Behind(), a.depart(slot))
	default:
		a.Account(slot).Nameplate = ledger.NameplateOf(&d.Device)
		a.changed(d.Transformer)
		a.result.Devices = append(a.result.Devices, slot)
	}
	d.Standing = Enrolled
}

// seat lists a device in its home. The order does not depend on when it came, so that a snapshot gives the same.
func (s *State) seat(slot grid.Slot) {
	d := &s.Devices[slot]
	d.home = s.homes[d.Home]
	list := &s.Homes[d.home].Devices
	at, listed := slices.BinarySearchFunc(*list, slot, func(a, b grid.Slot) int {
		// Heaters come first, whatever their kind.
		return cmp.Or(cmp.Compare(max(s.Devices[a].Kind, grid.HeatingKinds-1), max(s.Devices[b].Kind, grid.HeatingKinds-1)), cmp.Compare(a, b))
	})
	if !listed {
		*list = slices.Insert(*list, at, slot)
	}
}

// slotFor returns a device's slot. A new one is Gone until it has an account.
func (a *applier) slotFor(id string) grid.Slot {
	slot, known := a.slots[id]
	if !known {
		slot = grid.Slot(len(a.Devices))
		a.slots[id] = slot
		a.Devices = append(a.Devices, Device{Device: grid.Device{ID: id}, Standing: Gone})
	}
	return slot
}

// open gives a device an account on a transformer. Plans that it brings along
// are a fact, not a grant: they are charged, and at risk if they do not fit.
func (a *applier) open(slot grid.Slot, transformer int32, account ledger.Account) {
	l, d := &a.Transformers[transformer].Ledger, &a.Devices[slot]
	account.Slot, account.Nameplate = slot, ledger.NameplateOf(&d.Device)
	i := l.Find(slot) // a device that comes back takes over the account it left
	if i < 0 {
		i, l.Accounts = len(l.Accounts), append(l.Accounts, ledger.Account{})
	}
	l.Accounts[i] = account
	d.Transformer, d.Account = transformer, int32(i)
	d.Traces.Change(func(t *Traces) { t.Issued = 0 })
	a.changed(transformer)
	a.result.Devices = append(a.result.Devices, slot)
	if newest := account.Newest(); newest != nil && account.End() > a.now {
		t := a.Transformers[transformer]
		t.UnbookedUntil = max(t.UnbookedUntil, account.End())
		a.block(transformer).Headroom = &record.Headroom{Events: a.EventsOf(slot, newest.Version), Committed: a.bookkeeper.Standing(l, a.now), Forecast: l.Headroom}
	}
}

// depart freezes a device's account, and returns a copy to take along. Both
// transformers then charge it, since the move may itself be the mistake.
func (a *applier) depart(slot grid.Slot) ledger.Account {
	account := a.Account(slot)
	account.Abort()
	carried := *account
	account.Departed, account.Normal, account.UnsureUntil = true, 0, a.Devices[slot].UnsureUntil
	a.changed(a.Devices[slot].Transformer)
	return carried
}

// Unenrol takes a home out of the programme. Its devices stay connected, and
// charged, until every plan they may hold has ended.
//
//wire:kind 2
type Unenrol struct {
	Home string `wire:"1"`
}

func (u *Unenrol) apply(a *applier) error {
	home := a.FindHome(u.Home)
	if home == nil || home.Standing != Enrolled {
		return nil
	}
	home.Standing = Leaving
	a.changed(home.Behind())
	for _, slot := range home.Devices {
		if a.Account(slot) != nil {
			a.retire(slot)
		}
	}
	return nil
}

// retire starts a device's way out, and ends it at once if it holds nothing.
func (a *applier) retire(slot grid.Slot) {
	if d := &a.Devices[slot]; d.Standing != Leaving {
		d.Standing, d.Retired = Leaving, a.dated()
		a.awaitDate(d, func(u *Undated, made Timer) { u.Retired = made })
	}
	a.changed(a.Devices[slot].Transformer)
	if a.holdsNothing(slot) {
		a.remove(slot)
	}
}

// holdsNothing reports whether a device is known to have no plan.
func (s *State) holdsNothing(slot grid.Slot) bool {
	return len(s.Account(slot).Plans) == 0 && s.Devices[slot].UnsureUntil == 0
}

// remove makes a device Gone, and returns its account as it stood.
func (a *applier) remove(slot grid.Slot) ledger.Account {
	account, d := a.depart(slot), &a.Devices[slot]
	d.Standing = Gone
	d.Traces.Change(func(t *Traces) { t.Issued, t.HeldOnLeaving = account.Issued, max(t.HeldOnLeaving, account.Held) })
	a.result.Devices = append(a.result.Devices, slot)
	a.result.Disconnect = append(a.result.Disconnect, slot)
	return account
}
