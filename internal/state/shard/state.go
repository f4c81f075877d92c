// Package shard is the replicated state of one shard: its transformers with
// their ledgers, their homes and devices, and the events that touch them.
//
// The state changes only by Apply, which depends on nothing but the state, the
// command and its place in the log, so every replica comes to the same bytes.
// Apply trusts no proposer. It checks the epoch and the headroom again, and a
// deposed owner or a faulty planner gets a refusal, not a grant.
//
// Fields are exported to be read. A State is not safe for concurrent use.
package shard

import (
	"slices"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/model/budget"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/model/protection"
	"northmere.example/rebound/internal/model/season"
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/internal/state/record"
	"northmere.example/rebound/protocol"
)

// State is one shard. Transformers, sections, homes and devices are known by
// their positions here, which never change and are never reused.
type State struct {
	// Level is the highest of any command so far. A rule that came with a later format must not run.
	Level wire.Level `wire:"1"`
	// Generation is that of new plan versions. A restore from backup raises it.
	Generation uint32 `wire:"2"`
	// LostPlansEnd is when any plan that the last restore lost must have ended, or zero.
	LostPlansEnd protocol.Minute `wire:"90"`
	// Overruled is the Generation of the last Overrule, and DoubtUndated lasts from that until a DateDoubt.
	Overruled    uint32 `wire:"160"`
	DoubtUndated bool   `wire:"161"`
	// Undated has the timers of the commands that wait for a Date.
	Undated []Timer `wire:"700,since5"`
	// Releases are those whose rows of the record have a wrong date, or may have.
	Releases []Misdated `wire:"1400,since5"`
	// UnbarredFrom, unless zero, is when all doubt that is left comes from forced gates. See Barred.
	UnbarredFrom protocol.Minute `wire:"360"`
	// Reminded means that it has had its Remind.
	Reminded bool `wire:"361"`
	// Frozen stops all booking but withdrawals. Plans already issued are still served.
	Frozen bool `wire:"3"`
	// Protections are the orders to keep transformers under their limits. The array is never changed in place.
	Protections []protection.Order `wire:"980,since5"`
	// Budgets has its sections' shares of the limits on whole loads. It is never changed in place.
	Budgets []budget.Budget `wire:"1240,since5"`
	// RatedAlike says that departed accounts have their devices' present nameplates, as they do in a loaded snapshot.
	RatedAlike bool `wire:"1206,since6"`
	// Lessons are in the order of the log.
	Lessons []Lesson `wire:"1205,since6"`
	// Lease is zero below level 7.
	Lease Lease `wire:"3500,since7"`
	// Clock is the time of the last command but an Assign.
	Clock protocol.Instant `wire:"4"`
	// SettingsVersion is that of the freeze, the retention and the past overrides.
	SettingsVersion Version       `wire:"5"`
	PastOverrides   PastOverrides `wire:"910,since5"`
	// ReportGap is the usual time between a device's reports, as an owner last saw it.
	ReportGap protocol.Millis `wire:"6"`
	// Unavailable has the devices that were silent, or answered no plan, when an owner last looked.
	Unavailable SlotSet `wire:"120"`
	// FirstDay and LastDay bound the record.
	FirstDay record.Day `wire:"7"`
	LastDay  record.Day `wire:"8"`
	// FirstEvent is the lowest id that retention has not dropped.
	FirstEvent protocol.EventID `wire:"9"`
	Filed      Filed            `wire:"45"`
	Recent     []MeterMinute    `wire:"180,columns,delta"`

	// Seasons has the limits of every programme.
	Seasons []season.Limits `wire:"1060,since5"`
	// OverridesApart is the first day of the record whose overrides are all kept apart too, or zero.
	OverridesApart record.Day `wire:"1061,since5"`

	Sections     []*Section     `wire:"10"`
	Transformers []*Transformer `wire:"11"`
	Homes        []Home         `wire:"12"`
	Devices      []Device       `wire:"13"` // by slot
	Weather      []Zone         `wire:"14"`
	Events       []*Event       `wire:"15"` // in rising order of id

	// These follow from the above, and are rebuilt after a snapshot.
	transformers, homes map[string]int32     `wire:"-"`
	slots               map[string]grid.Slot `wire:"-"`
	bookkeeper          ledger.Bookkeeper    `wire:"-"`
}

// Section is the transformers of one feeder in this shard.
type Section struct {
	Feeder       string  `wire:"1"`
	Transformers []int32 `wire:"2"`
	// Basis rises whenever its orders or its list of transformers change. A planner's booking from before that is refused.
	Basis uint64 `wire:"3"`
	// Models and Totals are what the owner last saved of its forecast and settlement.
	Models []byte `wire:"4"`
	Totals []byte `wire:"5"`
	// Kept takes the place of Models once they are saved as rows, which was last done at KeptAt.
	Kept   record.Chain     `wire:"1020,since5"`
	KeptAt protocol.Instant `wire:"1021,since5"`
	// SavedAt is when, or zero if that is not known. Shelved is what was saved before the time last leapt, or nil.
	SavedAt protocol.Instant `wire:"20"`
	Shelved *Shelved         `wire:"21"`
	// ShelvedEarlier has those of the leaps before.
	ShelvedEarlier []Shelved  `wire:"1200,since6"`
	Seen           Experience `wire:"1201,since6"`
}

// Transformer is one transformer and its ledger.
type Transformer struct {
	grid.Transformer `wire:"1"`
	Section          int32         `wire:"2"`
	Ledger           ledger.Ledger `wire:"3"`
	// ReservedFor is the undecided event that the ledger's reserved plans serve, or zero.
	ReservedFor protocol.EventID `wire:"4"`
	// ReservedRolls is what those plans add to the rolls once they are issued.
	ReservedRolls *Rolls `wire:"720,since7"`
	// Basis rises whenever its accounts come or go, or its enrolment changes. Its part of a booking from before that is refused.
	Basis uint64 `wire:"60"`
	// BookedLimit is the highest limit under which the plans in force were booked.
	BookedLimit protocol.Watts `wire:"61"`
	// UnbookedUntil is when the last plan ends that load with no booking may have left without room: a home that moved in, a medical lift, or a change of limit or forecast in a freeze.
	UnbookedUntil protocol.Minute `wire:"140"`
	// StrayedUntil is the same for a device that has left its plans, which no operator asked for.
	StrayedUntil protocol.Minute `wire:"1570,since6"`
	// Version is that of its row.
	Version Version `wire:"10"`
	// FormerLimits has, oldest first, those that are not yet filed.
	FormerLimits []FormerLimit `wire:"45"`
}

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
	grid.Home `wire:"1"`
	Standing  Standing `wire:"2"`
	// Transformers lists those it has been behind in this shard, with the present one last.
	Transformers []int32 `wire:"3"`
	// Devices lists all that it has had in this shard, heaters first, and is rebuilt after a snapshot. Those that are Gone
	// have no account. One that was replaced may still hold a plan, so it is moved and released with the rest.
	Devices []grid.Slot `wire:"-"`
	// Handover is kept from when the home is let go, for the move whose epoch is Left, until the control group has it.
	Handover []byte  `wire:"5"`
	Left     Version `wire:"6"`
	// Version is that of its row, its devices' rows and its actions.
	Version Version   `wire:"7"`
	Actions ActionLog `wire:"8"`
}

// Behind returns the position of the home's transformer.
func (h *Home) Behind() int32 { return h.Transformers[len(h.Transformers)-1] }

// Device is one device. Its plans are in its transformer's ledger.
type Device struct {
	grid.Device `wire:"1"`
	Standing    Standing `wire:"2"`
	// Transformer and Account locate its account, unless it is Gone.
	Transformer int32 `wire:"3"`
	Account     int32 `wire:"4"`
	home        int32 `wire:"-"` // the position of its home, rebuilt after a snapshot
	Papers      `wire:"5"`
	// Arrived is when it last came from another shard, which measured it until then.
	Arrived protocol.Instant `wire:"15"`
	// Retired is when it last began to leave the programme, if it is not Enrolled.
	Retired protocol.Instant `wire:"200"`
	// Rejoined is when it was last enrolled again before it had left.
	Rejoined protocol.Instant `wire:"683"`
	// Undated is nil unless its pay waits for a Date. It is never changed in place.
	Undated *Undated `wire:"700,since5"`
}

// Papers is what goes with a device wherever it is enrolled. Every server holds every device's, so what most lack is a wire.Rare.
type Papers struct {
	// Serial goes into its password. Raising it revokes the old one.
	Serial uint32 `wire:"1"`
	// RevokedIn is the generation in which that last happened. It goes into the password too, since a restore takes serials back.
	RevokedIn uint32               `wire:"90"`
	NoteMarks wire.Rare[NoteMarks] `wire:"2"`
	// OverriddenUntil is when its latest override ends.
	OverriddenUntil protocol.Minute `wire:"3"`
	// ReleasedUntil is when the latest one that an operator made ends.
	ReleasedUntil protocol.Minute `wire:"60"`
	// Rebookings has one for each event that has given up minutes of its cuts, if it has had a plan since. Its array is never changed in place.
	Rebookings wire.Rare[[]Rebooking] `wire:"2100,since7"`
	// After a restore, the device may hold a plan above version Known that this
	// ledger never saw. That lasts until it says otherwise, or until UnsureUntil.
	UnsureUntil protocol.Minute `wire:"4"`
	// SureIn is the last generation in which it has said what it holds.
	SureIn uint32 `wire:"140"`
	// AmendedAt is its last version from before an amendment that has it as Inherited, until it acknowledges a later one.
	AmendedAt protocol.Version `wire:"720,since7"`
	// Served says which events its recent plans served, oldest first. It places
	// a note or an acknowledgement that arrives after its plan is forgotten.
	Served []Service         `wire:"7"`
	Diary  wire.Rare[Diary]  `wire:"200"`
	Astray Astray            `wire:"201"`
	Traces wire.Rare[Traces] `wire:"flat"`
}

// Traces is what a restore, a departure or an earlier format has left in a device's Papers, whose numbers it shares.
type Traces struct {
	// Known goes with UnsureUntil.
	Known protocol.Version `wire:"5"`
	// LostUntil is when it was last found to have had a plan that a restore lost.
	LostUntil protocol.Minute `wire:"1360,since6"`
	// SentBack is what the last of those said of its cuts.
	SentBack SentBack `wire:"721,since7"`
	// Issued is its highest version while it has no account.
	Issued protocol.Version `wire:"6"`
	// HeldOnLeaving is the version that it had acknowledged when it last left. The record has that already.
	HeldOnLeaving protocol.Version `wire:"180"`
	// Recalls is empty from level 7 on. See recall6.go.
	Recalls []Recall `wire:"61"`
}

// Service is a run of one device's plans that served the same events.
type Service struct {
	From   protocol.Version   `wire:"1"`
	Events []protocol.EventID `wire:"2"`
	// Through is the last of them, or zero if that is not known. A restore may have lost later ones, which served other events.
	Through protocol.Version `wire:"200"`
}

const maxServices = 8

// eventsOf returns the events that plan v served, and whether it is a plan of ours.
func (p *Papers) eventsOf(v protocol.Version) ([]protocol.EventID, bool) {
	for _, service := range slices.Backward(p.Served) {
		if service.From <= v {
			if service.Through != 0 && v > service.Through {
				break
			}
			return service.Events, true
		}
	}
	return nil, false
}

func (p *Papers) serve(plan protocol.Version, events []protocol.EventID) {
	n := len(p.Served)
	if n > 0 && slices.Equal(p.Served[n-1].Events, events) && p.Served[n-1].From.Generation() == plan.Generation() {
		p.Served = slices.Concat(p.Served[:n-1], []Service{{p.Served[n-1].From, events, max(plan, p.Served[n-1].Through)}})
		return
	}
	p.Served = slices.Concat(p.Served[max(0, n+1-maxServices):], []Service{{plan, events, plan}}) // appending would double its room
}

// New returns an empty shard.
func New() *State {
	s := &State{Level: wire.CurrentFormat}
	s.afterDecode()
	return s
}

func (s *State) afterDecode() {
	s.Homes, s.Devices = wire.Snug(s.Homes), wire.Snug(s.Devices)
	s.transformers = make(map[string]int32, len(s.Transformers))
	for i, t := range s.Transformers {
		s.transformers[t.ID] = int32(i)
	}
	s.homes = make(map[string]int32, len(s.Homes))
	for i := range s.Homes {
		s.homes[s.Homes[i].ID], s.Homes[i].Devices = int32(i), nil
	}
	s.slots = make(map[string]grid.Slot, len(s.Devices))
	for i := range s.Devices {
		s.slots[s.Devices[i].ID] = grid.Slot(i)
		s.seat(grid.Slot(i))
	}
	s.rateAccounts()
}

// rateAccounts gives every account, departed ones too, its device's nameplate, which is not stored twice.
func (s *State) rateAccounts() {
	for _, t := range s.Transformers {
		for i := range t.Ledger.Accounts {
			if account := &t.Ledger.Accounts[i]; int(account.Slot) < len(s.Devices) {
				account.Nameplate = ledger.NameplateOf(&s.Devices[account.Slot].Device)
			}
		}
	}
}

// PasswordNumber returns what a password is derived from.
func PasswordNumber(generation, serial uint32) uint64 { return uint64(generation)<<32 | uint64(serial) }

// PasswordNumber returns that of a device that may connect.
func (s *State) PasswordNumber(device string) (number uint64, ok bool) {
	slot, serial, ok := s.Lookup(device)
	if !ok {
		return 0, false
	}
	return PasswordNumber(s.Devices[slot].RevokedIn, serial), true
}

// Lookup returns the slot and credential serial of a device that may connect.
func (s *State) Lookup(device string) (slot grid.Slot, serial uint32, ok bool) {
	slot, ok = s.slots[device]
	if !ok || s.Devices[slot].Standing == Gone {
		return 0, 0, false
	}
	return slot, s.Devices[slot].Serial, true
}

// FindTransformer returns a transformer's position.
func (s *State) FindTransformer(id string) (int32, bool) {
	i, ok := s.transformers[id]
	return i, ok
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
// Every booking there must then fit the Cautious ledger.
func (s *State) Unsure(t *Transformer, now protocol.Minute) bool {
	for i := range t.Ledger.Accounts {
		if s.UnsureUntil(&t.Ledger.Accounts[i]) > now {
			return true
		}
	}
	return false
}

// Barred reports whether only withdrawals can be booked on t. After a restore that lasts as long as it is Unsure. A forced gate
// bars nothing: it seldom loses a plan, and events go on through it, so the devices in doubt are only charged the most that they can draw.
func (s *State) Barred(t *Transformer, now protocol.Minute) bool {
	return (s.UnbarredFrom == 0 || now < s.UnbarredFrom) && s.Unsure(t, now)
}

// NextVersion returns the version for a device's next plan.
func (s *State) NextVersion(a *ledger.Account) protocol.Version {
	return max(a.Issued+1, protocol.FirstVersion(s.Generation))
}

// Select returns the part of the record that concerns an event, a home and a
// transformer. Any of them may be left out. One that is unknown here selects nothing.
func (s *State) Select(event protocol.EventID, home, transformer string) record.Selection {
	selection := record.Selection{First: s.FirstDay, Last: s.LastDay, FirstEvent: s.FirstEvent, Event: event, Home: home, Corrections: s.corrections()}
	e, h := s.Event(event), s.FindHome(home)
	only, known := s.transformers[transformer]
	if event != 0 && e == nil || home != "" && h == nil || transformer != "" && !known {
		return record.Selection{}
	}
	if e != nil {
		selection.First, selection.Last = e.FirstDay, e.LastDay
	}
	if transformer != "" {
		selection.Transformers = []uint32{uint32(only)}
	} else if home != "" {
		for _, t := range h.Transformers {
			selection.Transformers = append(selection.Transformers, uint32(t))
		}
	}
	return selection
}
