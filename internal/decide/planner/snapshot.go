package planner

import (
	"cmp"
	"slices"

	"northmere.example/rebound/internal/decide/forecast"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

// Snapshot is a Section as it was at one moment. It shares nothing that
// the section will change, so an offer can be worked out from it meanwhile.
type Snapshot struct {
	Transformers []Transformer
	outlook      *forecast.Outlook
	later        map[protocol.Instant]*forecast.Outlook
	simulating   func(devices int)
	// read is scratch, for copy.
	read Transformer

	now      protocol.Instant
	admitted []Order
	order    Order
}

// NewSnapshot copies all that Propose would need of a section for an order.
func NewSnapshot(now protocol.Instant, section Section, admitted []Order, order Order) *Snapshot {
	s := &Snapshot{Transformers: make([]Transformer, section.Len()), outlook: section.Outlook(), simulating: section.Simulating, now: now, admitted: admitted, order: order}
	s.later = map[protocol.Instant]*forecast.Outlook{}
	for _, at := range forecastTimes(now, admitted, order) {
		if at > now && s.later[at] == nil {
			s.later[at] = section.LaterOutlook(at)
		}
	}
	for position := range s.Transformers {
		s.copy(section, position)
	}
	return s
}

// Reading is what a planner is about to read of its section. The zero value is nothing.
type Reading struct {
	// Whole and Trims are each every transformer, and a fresh forecast: for a whole round, and for steering.
	Whole, Trims bool
	// Positions are the transformers to attend to, and Checks those whose bookings are to be checked.
	Positions, Checks []int
	// Waiting means that others are touched, and are left unread while they wait. They are owed a turn all the same, which may find that over.
	Waiting bool
}

// Any reports whether there is any planning to do.
func (r Reading) Any() bool {
	return r.Whole || r.Trims || r.Waiting || len(r.Positions)+len(r.Checks) > 0
}

func (r *Reading) leaveUnread(waits func(position int) bool) {
	touched := len(r.Positions)
	r.Positions = slices.DeleteFunc(r.Positions, waits)
	r.Waiting = len(r.Positions) < touched
}

// Snapshot copies just that much of a section. It serves for Solve alone.
func (r Reading) Snapshot(section Section) *Snapshot {
	s := &Snapshot{Transformers: make([]Transformer, section.Len()), simulating: section.Simulating}
	all := r.Whole || r.Trims
	if all {
		s.outlook = section.Outlook()
	}
	for position := range s.Transformers {
		if all || slices.Contains(r.Positions, position) || slices.Contains(r.Checks, position) {
			s.copy(section, position)
		}
	}
	return s
}

// Snapshot returns the problem with a copy of its section, from which it can be solved, and an order proposed or expected, while the section changes.
// The order may be the zero one, for Solve alone.
func (p Problem) Snapshot(order Ask) Problem {
	p.Section = NewSnapshot(p.Now, p.Section, p.Asks, order)
	return p
}

func (s *Snapshot) copy(section Section, position int) {
	s.read = Transformer{Homes: s.read.Homes}
	section.Read(position, &s.read)
	t, plans, devices := &s.Transformers[position], 0, 0
	for i := range s.read.Ledger.Accounts {
		plans += len(s.read.Ledger.Accounts[i].Plans)
	}
	for i := range s.read.Homes {
		devices += len(s.read.Homes[i].Devices)
	}
	*t = s.read
	t.Ledger = new(*t.Ledger)
	t.Ledger.Accounts = slices.Clone(t.Ledger.Accounts)
	held := make(block[*protocol.Plan], 0, plans)
	for i := range t.Ledger.Accounts {
		t.Ledger.Accounts[i].Plans = held.clone(t.Ledger.Accounts[i].Plans...) // a plan itself never changes
	}
	t.Homes = slices.Clone(t.Homes)
	enrolments, known, nameplates := make(block[grid.Home], 0, len(t.Homes)), make(block[Device], 0, devices), make(block[grid.Device], 0, devices)
	for i := range t.Homes {
		home := &t.Homes[i]
		home.Enrolment, home.Devices = &enrolments.clone(*home.Enrolment)[0], known.clone(home.Devices...)
		for j := range home.Devices {
			home.Devices[j].Nameplate = &nameplates.clone(*home.Devices[j].Nameplate)[0]
		}
	}
}

// block holds many small copies in one allocation.
type block[T any] []T

func (b *block[T]) clone(items ...T) []T {
	*b = append(*b, items...)
	return slices.Clip((*b)[len(*b)-len(items):])
}

// Simulating implements Section, as the section does of which this is a copy.
func (s *Snapshot) Simulating(devices int) { s.simulating(devices) }

// LaterOutlook implements Section, for the times that Propose asks about. For any other it gives the forecast of the snapshot's own order.
func (s *Snapshot) LaterOutlook(at protocol.Instant) *forecast.Outlook {
	return cmp.Or(s.later[at], s.later[forecastTime(s.now, s.admitted, s.order)], s.outlook)
}

// Len implements Section.
func (s *Snapshot) Len() int { return len(s.Transformers) }

// Outlook implements Section.
func (s *Snapshot) Outlook() *forecast.Outlook { return s.outlook }

// Read implements Section.
func (s *Snapshot) Read(position int, into *Transformer) {
	from, homes := &s.Transformers[position], into.Homes[:0]
	*into = *from
	into.Homes = homes
	for i := range from.Homes {
		home := into.AddHome(from.Homes[i].Enrolment, from.Homes[i].Burden)
		home.Devices = append(home.Devices, from.Homes[i].Devices...)
	}
}
