package shard

import "slices"

// Tally is how many homes and devices took part in an event, whatever has become of them since.
type Tally struct {
	Planned        int32 `wire:"1"`
	Armed          int32 `wire:"2"`
	Overriding     int32 `wire:"3"`
	DevicesPlanned int32 `wire:"4"`
	DevicesArmed   int32 `wire:"5"`
}

// Tally counts an event's part in this shard.
func (s *State) Tally(e *Event) Tally { return s.tally(e, e.Inherited) }

// tally counts the devices that are booked for an event, and some that it has inherited.
func (s *State) tally(e *Event, inherited SlotSet) Tally {
	t := e.Tally
	if len(e.Planned)+len(inherited) == 0 {
		return t
	}
	t.DevicesPlanned, t.DevicesArmed = t.DevicesPlanned+int32(e.Planned.Len()), t.DevicesArmed+int32(e.Armed.Len())
	for i := range s.Homes {
		var planned, armed, overrode int32
		for _, slot := range s.Homes[i].Devices {
			line := Line{Armed: e.Armed.Has(slot), Overrode: e.Overrode.Has(slot)}
			if inherited.Has(slot) {
				counted := line
				line = s.Line(e, slot)
				t.DevicesPlanned, t.DevicesArmed = t.DevicesPlanned+one(!e.Planned.Has(slot)), t.DevicesArmed+one(line.Armed && !counted.Armed)
			} else if !e.Planned.Has(slot) {
				continue
			}
			planned, armed, overrode = 1, max(armed, one(line.Armed)), max(overrode, one(line.Overrode))
		}
		t.Planned, t.Armed, t.Overriding = t.Planned+planned, t.Armed+armed, t.Overriding+overrode
	}
	return t
}

func one(is bool) int32 {
	if is {
		return 1
	}
	return 0
}

// Measured returns the sections that measure an event.
func (e *Event) Measured() []int32 {
	sections := slices.Clone(e.Hosts)
	for i := range e.Commitments {
		if section := e.Commitments[i].Section; !slices.Contains(e.Hosts, section) {
			sections = append(sections, section)
		}
	}
	return sections
}

// Unsettled reports whether a section measures an event, and its final figures are not yet in the record.
func (e *Event) Unsettled(section int32) bool {
	return (e.Commitment(section) != nil || slices.Contains(e.Hosts, section)) && !slices.Contains(e.Settled, section)
}

// AllSettled reports whether all of an event's final figures are in the record.
func (e *Event) AllSettled() bool { return !slices.ContainsFunc(e.Measured(), e.Unsettled) }

// host has a section measure an event, unless it does or did already.
func (e *Event) host(section int32) {
	if e.Stage == Admitted && e.Start < e.End && e.Commitment(section) == nil && !slices.Contains(e.Hosts, section) {
		e.Hosts = append(e.Hosts, section)
	}
}
