package shard

import (
	"slices"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/record"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// Remind enters in devices' diaries the plans that an earlier release let go before their events were settled.
// Only its running owner knew them, and without them a home that has been silent would seem to have cut nothing.
//
//wire:kind 360
type Remind struct {
	Plans []DevicePlan `wire:"1"`
}

// DevicePlan is a plan, and the id of the device that it was issued to.
type DevicePlan struct {
	Device string         `wire:"1"`
	Plan   *protocol.Plan `wire:"2"`
}

func (r *Remind) apply(a *applier) error {
	a.Reminded = true
	for _, p := range r.Plans {
		if slot, _, ok := a.Lookup(p.Device); ok && p.Plan != nil && a.Account(slot).Held == p.Plan.Version && a.LastPlan(a.Account(slot)) == nil {
			a.Devices[slot].setEnded(slices.Concat([]*protocol.Plan{p.Plan}, a.Devices[slot].Ended()))
		}
	}
	return nil
}

// Forgotten is the plans that only the record has, and where in it they are.
type Forgotten struct {
	held   map[string]protocol.Version
	places []record.Selection
}

// Forgotten returns the plans that a Remind should bring, or nil if none is needed.
func (s *State) Forgotten() *Forgotten {
	if s.Reminded {
		return nil
	}
	f := &Forgotten{held: map[string]protocol.Version{}}
	for _, e := range s.Events {
		if e.Stage != Admitted || e.End+planGrace > s.Clock.Minute() || e.AllSettled() {
			continue
		}
		before := len(f.held)
		for slot := range grid.Slot(len(s.Devices)) {
			if a := s.Account(slot); a != nil && a.Held != 0 && s.LastPlan(a) == nil && slices.Contains(s.EventsOf(slot, a.Held), e.Event) {
				f.held[s.Devices[slot].ID] = a.Held
			}
		}
		if len(f.held) > before {
			f.places = append(f.places, s.Select(e.Event, "", ""))
		}
	}
	if len(f.held) == 0 {
		return nil
	}
	return f
}

// Read finds them. After an error it returns those that it had found.
func (f *Forgotten) Read(scan record.Scanner) (*Remind, error) {
	remind := new(Remind)
	for _, place := range f.places {
		if err := place.Read(scan, func(e schema.Entry) error {
			if e.Kind == schema.EntryPlan && f.held[e.Device] == e.Plan.Version {
				remind.Plans = append(remind.Plans, DevicePlan{e.Device, e.Plan})
			}
			return nil
		}); err != nil {
			return remind, err
		}
	}
	return remind, nil
}
