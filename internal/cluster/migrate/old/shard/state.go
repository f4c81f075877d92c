// Package shard is a shard's state in formats 1 and 2, and the rules by which its entries
// were applied. It is frozen, faults included: an old log must give the state that it gave then.
package shard

import (
	"slices"

	"northmere.example/rebound/internal/cluster/migrate/old/grid"
	"northmere.example/rebound/internal/cluster/migrate/old/ledger"
	"northmere.example/rebound/internal/cluster/migrate/old/record"
	"northmere.example/rebound/protocol"
)

// State is one shard. Transformers, sections, homes and devices are known by
// their positions here, which never change and are never reused.
type State struct {
	// Format is that of its snapshots, and says which rules are in force. It never falls.
	Format int
	// Generation is that of new plan versions. A restore from backup raises it.
	Generation uint32
	// Frozen stops all booking. Plans already released are still served.
	Frozen bool
	// Clock is the time of the last command.
	Clock protocol.Instant
	// Sequence is that of the last change from the control group.
	Sequence uint64
	// ReportGap is the usual time between a device's reports, as an owner last saw it.
	ReportGap protocol.Millis
	// FirstDay and LastDay bound the record. RetentionDays of zero keeps it for ever.
	FirstDay, LastDay record.Day
	RetentionDays     int32

	Sections     []*Section
	Transformers []*Transformer
	Homes        []Home
	Devices      []Device // by slot
	Weather      []grid.Weather
	Events       []*Event // in rising order of id

	// These follow from the above, and are rebuilt after a snapshot.
	transformers, homes map[string]int32
	slots               map[string]grid.Slot
	bookkeeper          ledger.Bookkeeper
}

// Section is the transformers of one feeder in this shard.
type Section struct {
	Feeder       string
	Transformers []int32
	// Basis rises whenever accounts come or go, or enrolment or orders change.
	// A booking that was planned on an older basis is refused.
	Basis uint64
	// Models and Totals are what the owner last saved of its forecast and settlement.
	Models, Totals []byte
}

// Transformer is one transformer and its ledger.
type Transformer struct {
	grid.Transformer
	Section int32
	Ledger  ledger.Ledger
	// ReservedFor is the undecided event that the ledger's reserved plans serve, or zero.
	ReservedFor protocol.EventID
}

// NoDevice marks an empty place in Home.Devices.
const NoDevice = ^grid.Slot(0)

// The places in Home.Devices.
const (
	Heating = iota
	Battery
)

// Standing says whether a home or a device takes part.
type Standing uint8

// The standings.
const (
	Enrolled Standing = iota
	Leaving           // unenrolled, but still to be brought out of the plans it may hold
	Gone              // moved to another shard; or, for a device, unenrolled and holding nothing
)

// Home is one home.
type Home struct {
	grid.Home
	Standing Standing
	// Transformers lists those it has been behind in this shard, with the present one last.
	Transformers []int32
	Devices      [2]grid.Slot
	// Handover is what MoveOut answered, while the home is in another shard.
	Handover []byte
}

// Behind returns the position of the home's transformer.
func (h *Home) Behind() int32 { return h.Transformers[len(h.Transformers)-1] }

// Device is one device. Its plans are in its transformer's ledger.
type Device struct {
	grid.Device
	Standing Standing
	// Transformer and Account locate its account, unless it is Gone.
	Transformer, Account int32
	Papers
	home int32 // the position of its home, rebuilt after a snapshot
}

// Papers is what goes with a device wherever it is enrolled.
type Papers struct {
	// Serial goes into its password. Raising it revokes the old one.
	Serial uint32
	NoteMarks
	// OverriddenUntil is when its latest override ends.
	OverriddenUntil protocol.Minute
	// After a restore, the device may hold a plan above version Known that this
	// ledger never saw. That lasts until it says otherwise, or until UnsureUntil.
	UnsureUntil protocol.Minute
	Known       protocol.Version
	// Issued is its highest version while it has no account.
	Issued protocol.Version
	// Served says which events its recent plans served, oldest first. It places
	// a note or an acknowledgement that arrives after its plan is forgotten.
	Served []Service
}

// Service is a run of one device's plans that served the same events.
type Service struct {
	From   protocol.Version
	Events []protocol.EventID
}

const maxServices = 8

// eventsOf returns the events that plan v served, and whether it is a plan of ours.
func (p *Papers) eventsOf(v protocol.Version) ([]protocol.EventID, bool) {
	for _, service := range slices.Backward(p.Served) {
		if service.From <= v {
			return service.Events, true
		}
	}
	return nil, false
}

func (p *Papers) serve(plan *protocol.Plan) {
	n := len(p.Served)
	if n > 0 && slices.Equal(p.Served[n-1].Events, plan.Events) {
		return
	}
	p.Served = append(slices.Clip(p.Served[max(0, n+1-maxServices):]), Service{plan.Version, plan.Events})
}

// New returns an empty shard.
func New() *State {
	s := &State{Format: FirstFormat}
	s.index()
	return s
}

func (s *State) index() {
	s.transformers = make(map[string]int32, len(s.Transformers))
	for i, t := range s.Transformers {
		s.transformers[t.ID] = int32(i)
	}
	s.homes = make(map[string]int32, len(s.Homes))
	for i := range s.Homes {
		s.homes[s.Homes[i].ID] = int32(i)
	}
	s.slots = make(map[string]grid.Slot, len(s.Devices))
	for i := range s.Devices {
		d := &s.Devices[i]
		s.slots[d.ID], d.home = grid.Slot(i), s.homes[d.Home]
	}
}

// Lookup returns the slot and credential serial of a device that may connect.
func (s *State) Lookup(device string) (slot grid.Slot, serial uint32, ok bool) {
	slot, ok = s.slots[device]
	if !ok || s.Devices[slot].Standing == Gone {
		return 0, 0, false
	}
	return slot, s.Devices[slot].Serial, true
}

// FindHome returns a home that is or was in this shard, or nil.
func (s *State) FindHome(id string) *Home {
	if i, ok := s.homes[id]; ok {
		return &s.Homes[i]
	}
	return nil
}

// Account returns a device's account, or nil if the slot is unknown or its device is Gone.
func (s *State) Account(slot grid.Slot) *ledger.Account {
	if int(slot) >= len(s.Devices) || s.Devices[slot].Standing == Gone {
		return nil
	}
	d := &s.Devices[slot]
	return &s.Transformers[d.Transformer].Ledger.Accounts[d.Account]
}

// Unsure reports whether some device on t may hold a plan that a restore lost.
// Nothing can be granted there until that is settled.
func (s *State) Unsure(t *Transformer, now protocol.Minute) bool {
	for i := range t.Ledger.Accounts {
		if a := &t.Ledger.Accounts[i]; !a.Departed && s.Devices[a.Slot].UnsureUntil > now {
			return true
		}
	}
	return false
}

// NextVersion returns the version for a device's next plan.
func (s *State) NextVersion(a *ledger.Account) protocol.Version {
	return max(a.Issued+1, protocol.FirstVersion(s.Generation))
}
