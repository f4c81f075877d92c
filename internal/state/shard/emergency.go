package shard

import (
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/internal/state/record"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// Freeze stops or resumes all booking.
//
//wire:kind 7
type Freeze struct {
	Frozen bool `wire:"1"`
}

func (f *Freeze) apply(a *applier) error {
	a.Frozen = f.Frozen
	return nil
}

// FreeHome lifts a home's plans at once, on its resident's behalf. It is an
// override: like the resident's own it waits for no headroom and no freeze, and
// the home is left out of every plan until its present ones would have ended.
//
//wire:kind 14
type FreeHome struct {
	Home   string        `wire:"1"`
	Action record.Action `wire:"2"`
}

func (f *FreeHome) apply(a *applier) error {
	home := a.FindHome(f.Home)
	if home == nil || home.Standing == Gone {
		return schema.Errorf(schema.NotFound, "no enrolled home is named %q", f.Home)
	}
	var until protocol.Minute
	for _, slot := range home.Devices {
		if account := a.Account(slot); account != nil {
			until = max(until, account.End())
		}
	}
	for _, slot := range home.Devices {
		if account := a.Account(slot); account != nil && until > a.now {
			f.free(a, slot, until)
		}
	}
	return nil
}

func (f *FreeHome) free(a *applier, slot grid.Slot, until protocol.Minute) {
	account, d := a.Account(slot), &a.Devices[slot]
	account.Abort()
	a.changed(d.Transformer)
	d.OverriddenUntil = max(d.OverriddenUntil, until)
	newest := account.Newest()
	if newest == nil || account.End() <= a.now || newest.End() == 0 && newest.AdoptBy >= account.End() {
		return
	}
	a.override(slot, newest.Events, until)
	a.record(d, record.Entry{Kind: record.Overridden, Events: newest.Events, Action: &f.Action})
	a.lift(slot, newest.Events, until)
}

// lift gives a device a plan with no caps. That grants nothing, so it needs no booking.
func (a *applier) lift(slot grid.Slot, events []protocol.EventID, adoptBy protocol.Minute) {
	account := a.Account(slot)
	plan := &protocol.Plan{Version: a.NextVersion(account), Events: events, AdoptBy: adoptBy}
	account.Add(plan, a.now, false)
	a.release(slot, plan)
}

// Restore follows a restore from backup. The plans issued since the backup are
// lost to the ledger, but not to the devices, so each device is doubted until it
// has said what it holds, or until any such plan must have ended.
//
//wire:kind 9
type Restore struct {
	Generation uint32 `wire:"1"`
}

func (r *Restore) apply(a *applier) error {
	if r.Generation <= a.Generation {
		return nil
	}
	a.Generation = r.Generation
	for i := range a.Devices {
		account, d := a.Account(grid.Slot(i)), &a.Devices[i]
		if account == nil {
			continue
		}
		if d.UnsureUntil == 0 {
			// A reserved plan may since have been released, so it is not among the known.
			d.Known = account.Issued
			if account.Reserved {
				d.Known--
			}
		}
		account.Abort()
		d.UnsureUntil = a.now + ledger.Reach
		a.result.Devices = append(a.result.Devices, grid.Slot(i))
	}
	for _, section := range a.Sections {
		section.Basis++
	}
	return nil
}

// fenceWindow is how long a device has to adopt the plan that a Fence gives it.
const fenceWindow protocol.Minute = 5

// Fence gives an empty plan of the new generation to devices that hold one that a
// restore lost, but report that it does not restrain them. Once they acknowledge
// it, they can never act on the lost one. Only an owner makes a Fence.
//
//wire:kind 15
type Fence struct {
	Slots []grid.Slot `wire:"1"`
}

func (f *Fence) apply(a *applier) error {
	for _, slot := range f.Slots {
		if account := a.Account(slot); account != nil && a.Devices[slot].UnsureUntil != 0 && !account.Reserved {
			a.lift(slot, nil, a.now+fenceWindow)
		}
	}
	return nil
}
