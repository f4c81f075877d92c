package shard

import (
	"fmt"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

// Cause says why a device cannot be taken to follow the plan that it acknowledged.
type Cause uint8

// The causes.
const (
	OnCourse Cause = iota
	Forgot         // it says that it holds no such plan
	Disobeys       // it ignores its caps, or keeps them by a wrong clock
	// Overrides is only a finding, never a mark: the device says that it is overridden, and the record has no note of that, as after a restore.
	Overrides
	// Relapses is only a finding too: the device follows a plan in its resident's override, so it must have forgotten that.
	Relapses
	// LeavesPickup and FollowsPickup are only findings too: the device's mode shows whether it is in the pickup that it is charged for.
	LeavesPickup
	FollowsPickup
)

// Arrived returns the format that a cause came with.
func (c Cause) Arrived() wire.Level {
	if c == LeavesPickup || c == FollowsPickup {
		return wire.Format7
	}
	return wire.Format4
}

func (c Cause) String() string { return fmt.Sprintf("the finding %d", uint8(c)) }

// Astray marks a device that follows no plan. Until its plans end it is charged as if it were overridden.
// That frees nothing: it may go back to them at any time, so their minutes stay booked too.
type Astray struct {
	Cause Cause `wire:"1"`
	// Former is what its OverriddenUntil was before.
	Former protocol.Minute `wire:"2"`
}

// Stray says that some devices have left their plans, or come back to them. Only an owner makes one.
//
//wire:kind 200
type Stray struct {
	Findings []Finding `wire:"1"`
}

// Finding is one device's part of a Stray.
type Finding struct {
	Slot   grid.Slot `wire:"1"`
	Serial uint32    `wire:"2"`
	Cause  Cause     `wire:"3"`
	// Obeying is as in a Statement.
	Obeying protocol.Minute `wire:"4"`
}

// overrun is for how long a device may say that it is overridden after that has ended.
const overrun protocol.Minute = 30

// Strays reports whether committing a finding would change the state.
func (s *State) Strays(slot grid.Slot, cause Cause, now protocol.Minute) bool {
	d, account := &s.Devices[slot], s.Account(slot)
	if account == nil || cause == OnCourse {
		return account != nil && d.Astray.Cause != OnCourse
	}
	if cause == LeavesPickup || cause == FollowsPickup {
		return s.misjudgesPickup(account, cause == FollowsPickup, now)
	}
	if cause == Overrides {
		return account.Acknowledged() != nil && account.Acknowledged().End() > now && d.FreedUntil()+overrun < now
	}
	if cause == Relapses {
		return account.Newest() != nil && account.Newest().End() > now && d.NotedOverride(now) > now+Notice
	}
	return account.End() > now && (d.Astray.Cause != cause || d.OverriddenUntil < account.End())
}

func (s *Stray) apply(a *applier) error {
	for _, f := range s.Findings {
		if a.Account(f.Slot) == nil || a.Devices[f.Slot].Serial != f.Serial || !a.Strays(f.Slot, f.Cause, a.now) {
			continue
		}
		if a.result.Devices = append(a.result.Devices, f.Slot); f.Cause == Overrides {
			a.presumeOverride(f)
			continue
		}
		if f.Cause == LeavesPickup || f.Cause == FollowsPickup {
			a.Account(f.Slot).DoubtPickup(f.Cause == LeavesPickup)
			continue
		}
		if f.Cause == Relapses {
			a.keepFree(f.Slot, a.Devices[f.Slot].NotedOverride(a.now))
			continue
		}
		d, end := &a.Devices[f.Slot], a.Account(f.Slot).End()
		if d.Astray.Cause == OnCourse {
			d.Astray.Former = d.OverriddenUntil
		}
		if f.Cause == Forgot {
			freedUntil := d.FreedUntil()
			d.enter(grid.Episode{Kind: grid.PlanForgotten, From: a.now, By: a.now, Until: end})
			a.keepFree(f.Slot, freedUntil)
		}
		if f.Cause == OnCourse {
			d.comeBack()
		} else {
			d.OverriddenUntil, d.Astray.Cause = max(d.OverriddenUntil, end), f.Cause
			t := a.Transformers[d.Transformer]
			if a.Level.Has(wire.Format6) {
				t.StrayedUntil = max(t.StrayedUntil, end)
			} else {
				t.UnbookedUntil = max(t.UnbookedUntil, end)
			}
		}
	}
	return nil
}

// NotedOverride returns when the latest override ends of those that a device has told of, and that began before minute m.
func (p *Papers) NotedOverride(m protocol.Minute) (until protocol.Minute) {
	for _, e := range p.Episodes() {
		if e.Kind == grid.Overridden && !e.Presumed && e.By < m {
			until = max(until, e.Until)
		}
	}
	return until
}

// comeBack ends a device's time astray, and leaves any true override or release.
func (p *Papers) comeBack() {
	if p.Astray.Cause != OnCourse {
		p.OverriddenUntil, p.Astray = max(p.Astray.Former, p.ReleasedUntil, p.FreedUntil()), Astray{}
	}
}

// presumeOverride takes a device to be overridden until the end of the plan that it holds. Its note, if that comes, says better.
func (a *applier) presumeOverride(f Finding) {
	d, plan := &a.Devices[f.Slot], a.Account(f.Slot).Acknowledged()
	from := a.earliestOverride(f.Slot, plan.Version, f.Obeying)
	d.enter(grid.Episode{Kind: grid.Overridden, From: from, By: a.now, Until: plan.End(), Presumed: true})
	a.override(f.Slot, a.overriddenIn(a.EventsOf(f.Slot, plan.Version), from, a.now), plan.End())
}
