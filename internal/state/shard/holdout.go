package shard

import (
	"errors"
	"slices"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/protocol"
)

// An event leaves some homes out at random, and is measured against them. A section's first promise names them. They have no
// permit for the event from then on, wherever they move, so no replica takes a plan that would cut them for it. See docs/holdout.md.

// Draw is one section's part of a holdout. It is never changed in place.
type Draw struct {
	Section int32 `wire:"1"`
	// Seed is the order's, or that of the event beside it whose holdout it keeps.
	Seed uint64 `wire:"2"`
	// Homes is sorted. So is Transformers, which lists those whose homes they are, if whole ones were drawn.
	Homes        []string `wire:"3"`
	Transformers []string `wire:"4"`
	// Core, unless it is nil, is what is left once the event has a use for the homes that its ask had room for. That has happened if Narrowed.
	Core     *Core `wire:"5"`
	Narrowed bool  `wire:"6"`
}

// Core is the part of a draw that is left out whatever is asked.
type Core struct {
	Homes        []string `wire:"1"`
	Transformers []string `wire:"2"`
}

func (d *Draw) check() error {
	if d != nil && (!slices.IsSorted(d.Homes) || d.Core != nil && !slices.IsSorted(d.Core.Homes)) {
		return errors.New("the holdout is out of order")
	}
	return nil
}

// Draw returns a section's part of the event's holdout, or nil.
func (e *Event) Draw(section int32) *Draw {
	if i := slices.IndexFunc(e.Draws, func(d Draw) bool { return d.Section == section }); i >= 0 {
		return &e.Draws[i]
	}
	return nil
}

// LeavesOut reports whether a home is in the event's holdout.
func (e *Event) LeavesOut(home string) bool {
	_, found := slices.BinarySearch(e.LeftOut, home)
	return found
}

// addDraw takes a section's draw, which may be nil.
func (e *Event) addDraw(section int32, draw *Draw) {
	if draw != nil {
		own := *draw
		own.Section = section
		e.Draws = append(slices.Clip(e.Draws), own)
		e.leaveOut(own.Homes...)
	}
}

// leaveOut makes a new list, since plans are made from the old one meanwhile.
func (e *Event) leaveOut(homes ...string) {
	all := slices.Concat(e.LeftOut, homes)
	slices.Sort(all)
	e.LeftOut = slices.Compact(all)
}

// Narrowed returns the event's holdout, and a section's draw, as they would be with only the core of that. The draw is nil if there is none.
func (e *Event) Narrowed(section int32) ([]string, *Draw) {
	d := e.Draw(section)
	if d == nil || d.Core == nil {
		return e.LeftOut, d
	}
	return slices.DeleteFunc(slices.Clone(e.LeftOut), func(home string) bool {
		_, drawn := slices.BinarySearch(d.Homes, home)
		_, kept := slices.BinarySearch(d.Core.Homes, home)
		return drawn && !kept
	}), &Draw{Section: section, Seed: d.Seed, Homes: d.Core.Homes, Transformers: d.Core.Transformers, Narrowed: true}
}

func (e *Event) narrow(section int32) {
	homes, draw := e.Narrowed(section)
	if draw != nil {
		e.Draws, e.LeftOut = slices.Clone(e.Draws), append([]string(nil), homes...)
		*e.Draw(section) = *draw
	}
}

// Narrow keeps only the core of a section's draw, since its event cannot do without the rest. Only an owner makes one.
//
//wire:kind 3300 needs7
type Narrow struct {
	Event   protocol.EventID `wire:"1"`
	Section int32            `wire:"2"`
}

func (n *Narrow) apply(a *applier) error {
	if e := a.Event(n.Event); e != nil {
		e.narrow(n.Section)
	}
	return nil
}

// dropDraws forgets those of the sections whose offers have been taken back.
func (e *Event) dropDraws() {
	draws := e.Draws
	e.Draws, e.LeftOut = nil, nil
	for i := range draws {
		if e.Commitment(draws[i].Section) != nil {
			e.addDraw(draws[i].Section, &draws[i])
		}
	}
}

// noteActing keeps the first minute in which a plan can act for an event. What was known before then is the same for the holdout as for the rest.
func (a *applier) noteActing(plan *protocol.Plan, e *Event) {
	if !a.Level.Has(wire.Format7) || plan.Start() == 0 {
		return
	}
	if from := max(plan.Start(), a.now, e.Start-commitment.LongPreheat); e.ActsFrom == 0 || from < e.ActsFrom {
		e.ActsFrom = from
	}
}
