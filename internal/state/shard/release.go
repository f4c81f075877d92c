package shard

import (
	"cmp"
	"slices"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/internal/state/permit"
	"northmere.example/rebound/internal/state/record"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// NoPlan is the code with which a FreeHome says that it found nothing to lift. The API makes an answer of it, not an error.
const NoPlan schema.Code = "no_plan"

// FreeHome lifts a home's plans at once, on its resident's behalf. It is an override: it waits for no wave and no
// freeze, and the home is left out of every plan until its present ones would have ended. Its neighbours then make room.
//
//wire:kind 14
type FreeHome struct {
	Home   string        `wire:"1"`
	Action record.Action `wire:"2"`
	// Force lifts the plans even if the neighbours cannot make room.
	Force bool `wire:"3"`
	// Silent names the devices on its transformer whose turns cannot be taken back, as a timed restart cannot. The shard's owner fills it in.
	Silent []string `wire:"4"`
	// Lost names those that are in touch and under a plan that a restore lost, and LostTurns is the most that such devices
	// have lately drawn there together. Only owners of format 6 and earlier filled them in.
	Lost      []string       `wire:"141"`
	LostTurns protocol.Watts `wire:"142"`
	// Forecast, if it has one, is the present one, which the owner fills in too. The ledger may have none, or one from before a freeze.
	Forecast ledger.Booking `wire:"140"`
	// Removals has one for each thermostat on its transformer that may have a timed hold.
	Removals []Removal `wire:"890,since8"`
	// Overloads says that the owner's simulation of the transformer has no room for the home's timed thermostats to catch up.
	Overloads bool `wire:"891,since8"`
}

func (f *FreeHome) apply(a *applier) error {
	home := a.FindHome(f.Home)
	if home == nil || home.Standing == Gone {
		return schema.Errorf(schema.NotFound, "no enrolled home is named %q", f.Home)
	}
	var held []grid.Slot
	var until protocol.Minute
	for _, slot := range home.Devices {
		if end := a.heldUntil(slot); end > a.now {
			held, until = append(held, slot), max(until, end)
		}
	}
	if len(held) == 0 {
		return schema.Errorf(NoPlan, "home %s is under no plan", f.Home)
	}
	first, action := held[0], f.Action
	held, action.Force = slices.DeleteFunc(held, a.lifted), f.Force
	if err := f.check(a, a.Transformers[home.Behind()], held); err != nil && !f.Force {
		return err
	}
	made := min(a.dated().Minute(), until)
	for _, slot := range home.Devices {
		if account := a.Account(slot); account != nil {
			account.Abort()
			d := &a.Devices[slot]
			d.enter(grid.Episode{Kind: grid.Released, From: made, By: made, Until: until})
			a.awaitDate(d, func(u *Undated, timer Timer) { u.Released, u.Guess = cmp.Or(u.Released, timer), cmp.Or(u.Guess, made) })
			d.release(until)
		}
	}
	a.changed(home.Behind())
	a.awaitCorrection()
	if len(held) == 0 { // an earlier release is on its way, so this one counts in no event
		a.record(&a.Devices[first], record.Entry{Kind: record.Overridden, Action: &action, At: a.result.Command.ByClocks})
	}
	for _, slot := range held {
		var events []protocol.EventID
		if newest := a.Account(slot).Newest(); newest != nil {
			events = a.EventsOf(slot, newest.Version)
		}
		counted := a.overriddenIn(events, a.now, made)
		a.override(slot, counted, until)
		a.record(&a.Devices[slot], record.Entry{Kind: record.Overridden, Events: counted, Action: &action, At: a.result.Command.ByClocks})
		a.lift(slot, events[max(0, len(events)-protocol.MaxEvents):], until)
		chargeRemoval(f.Removals, a.Account(slot), a.now)
	}
	return nil
}

func (d *Device) release(until protocol.Minute) {
	d.ReleasedUntil, d.OverriddenUntil = max(d.ReleasedUntil, until), max(d.OverriddenUntil, until)
}

// joinRelease leaves a device that is new to a home out of every plan, for as long as the home has been released,
// or its resident has overridden a device that this one may replace.
func (a *applier) joinRelease(home *Home, d *Device) {
	for _, slot := range home.Devices {
		if until := a.Devices[slot].ReleasedUntil; until > a.now {
			d.release(until)
		}
		if other := &a.Devices[slot]; other.FreedUntil() > a.now && other.Kind.Role() == d.Kind.Role() {
			d.OverriddenUntil = max(d.OverriddenUntil, other.FreedUntil())
		}
	}
}

// heldUntil returns when the last plan ends that a device may have been sent, or the pickup that it may be in.
func (a *applier) heldUntil(slot grid.Slot) protocol.Minute {
	account := a.Account(slot)
	if account == nil {
		return 0
	}
	sent := *account
	sent.Abort()
	until := sent.End()
	for _, plan := range sent.Plans {
		if until = max(until, a.HoldEnd(account, plan, a.now)); plan.Standby() > a.now { // format 5 counts only this
			until = max(until, a.now+plan.Pickup.Turns.Until)
		}
	}
	if a.Devices[slot].UnsureUntil > a.now {
		return max(until, a.now+protocol.Horizon)
	}
	return until
}

// HasPlansAfter reports whether some device may have been sent a plan that ends after a minute.
func (s *State) HasPlansAfter(m protocol.Minute) bool {
	return slices.ContainsFunc(s.Transformers, func(t *Transformer) bool {
		return slices.ContainsFunc(t.Ledger.Accounts, func(sent ledger.Account) bool {
			sent.Abort()
			return sent.LastMinute() > m
		})
	})
}

// lifted reports whether an earlier release is on its way to a device.
func (a *applier) lifted(slot grid.Slot) bool {
	newest := a.Account(slot).Newest()
	return a.Devices[slot].ReleasedUntil > a.now && newest != nil && newest.End() == 0 && newest.Version.Generation() >= a.Generation
}

// check refuses a release whose catching up has no room in the ledger, even with every reachable neighbour held off until it is over.
// Earlier releases are in the ledger by now, so no two count the same room.
func (f *FreeHome) check(a *applier, t *Transformer, slots []grid.Slot) error {
	if !a.Level.Has(wire.Format5) {
		return f.checkAtFormat4(a, t, slots)
	}
	var drafts [2]ledger.Draft
	for i, lifted := range [...][]grid.Slot{nil, slots} {
		trial := f.trial(a, t, lifted)
		f.holdNeighbours(a, trial, slots, lifted != nil)
		drafts[i].Open(trial, trial.Headroom, nil, a.now, a.now+Notice+ledger.LongestCatchUp)
	}
	full := drafts[1].Outgrows(&drafts[0], t.Limit, a.now+Notice)
	if full != nil && a.Unsure(t, a.now) && a.Level.Has(wire.Format7) {
		return schema.Errorf(schema.Conflict, "releasing home %s could take %.1f kW on transformer %s, where its limit of %.1f kW leaves %.1f kW: since the restore, "+
			"some of its devices have not said which plan they hold, so each counts at full power; wait for restore_pending to end, or force it",
			f.Home, full.Load.KW(), t.ID, t.Limit.KW(), max(0, full.Room).KW())
	}
	if full != nil {
		return schema.Errorf(schema.Conflict, "releasing home %s would take %.1f kW on transformer %s in %d minutes, with homes that are free or silent, "+
			"where its limit of %.1f kW leaves %.1f kW even with every reachable neighbour held off; wait for earlier releases to catch up, or force it",
			f.Home, full.Load.KW(), t.ID, full.Minute-a.now, t.Limit.KW(), max(0, full.Room).KW())
	}
	if f.Overloads && len(slots) > 0 {
		return schema.Errorf(schema.Conflict, "releasing home %s could take transformer %s past its limit of %.1f kW, beside the timed thermostats that are "+
			"catching up or yet to restart; opt the home out, which frees it as soon as there is room, or force it", f.Home, t.ID, t.Limit.KW())
	}
	return nil
}

// trial returns a copy of a transformer's ledger under the release's forecast, in which some devices and all overridden ones have been lifted.
func (f *FreeHome) trial(a *applier, t *Transformer, slots []grid.Slot) *ledger.Ledger {
	trial, forecast := new(ledger.Ledger), f.Forecast
	if len(forecast.Normal) != len(t.Ledger.Accounts) || len(forecast.Running) != len(t.Ledger.Accounts) { // its homes have changed since
		forecast.Normal, forecast.Running = forecast.Normal[:0], nil
	}
	a.Cautious(trial, t, &forecast, a.now)
	for i := range trial.Accounts {
		account := &trial.Accounts[i]
		switch account.Abort(); {
		case account.Departed:
		case slices.Contains(slots, account.Slot), a.Devices[account.Slot].OverriddenUntil > a.now && !a.lifted(account.Slot):
			a.addLift(account, new(protocol.Plan))
			chargeRemoval(f.Removals, account, a.now)
		}
	}
	return trial
}

// holdNeighbours takes from a trial all that can be taken for the sake of some devices, which it has lifted or not.
func (f *FreeHome) holdNeighbours(a *applier, trial *ledger.Ledger, slots []grid.Slot, lifted bool) {
	lostTurns := f.LostTurns
	for i := range trial.Accounts {
		account := &trial.Accounts[i]
		switch d := &a.Devices[account.Slot]; {
		case account.Departed:
		case slices.Contains(slots, account.Slot):
			if !lifted && d.UnsureUntil > a.now && d.OverriddenUntil <= a.now {
				account.Suppose(a.now, 0, a.now) // what it is charged for a lost plan is no room of its own
			}
		case a.Yields(account, a.now) && !slices.Contains(f.Silent, d.ID):
			account.Suppose(permit.NextHeld(account, a.now), 0, a.now)
		case d.UnsureUntil > a.now && d.OverriddenUntil <= a.now && slices.Contains(f.Lost, d.ID):
			// Such neighbours once counted as they had drawn together. One that is not named counts at rated power.
			turn := min(lostTurns, account.Draws())
			account.Suppose(a.now, turn, a.now)
			lostTurns -= turn
		}
	}
}

// Yields reports whether a device has a known plan whose turns may be taken for a neighbour.
func (s *State) Yields(account *ledger.Account, now protocol.Minute) bool {
	plan := account.Newest()
	return !account.Departed && plan != nil && s.Devices[account.Slot].UnsureUntil <= now && s.Devices[account.Slot].OverriddenUntil <= now &&
		!s.Excluded(account.Slot, plan.Events, now, plan.End())
}

// lift gives a device a plan with no caps, and books nothing. Its catching up is charged all the same.
func (a *applier) lift(slot grid.Slot, events []protocol.EventID, adoptBy protocol.Minute) {
	account := a.Account(slot)
	plan := &protocol.Plan{Version: a.NextVersion(account), Events: events, AdoptBy: adoptBy}
	a.addLift(account, plan)
	a.issue(slot, plan)
}

func (a *applier) addLift(account *ledger.Account, plan *protocol.Plan) {
	if account.Lift(plan, a.now); a.Devices[account.Slot].UnsureUntil > a.now {
		account.Owed = max(account.Owed, lostDebt(account))
	}
}
