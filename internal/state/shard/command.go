package shard

import (
	"errors"
	"slices"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/permit"
	"northmere.example/rebound/internal/state/record"
	"northmere.example/rebound/protocol"
)

// Refusals that are no fault of the request. The next owner, or a fresh plan, may succeed.
var (
	ErrFenced = errors.New("the command was proposed in another epoch")
	ErrStale  = errors.New("the shard changed after the booking was planned")
)

// Command is one entry in a shard's log.
type Command struct {
	// Level is set by the host. It raises the shard's, if that is lower.
	Level wire.Level `wire:"1"`
	// Epoch is its owner's, and Number counts that owner's commands from one. A leader's own has its term, and no number.
	Epoch  uint64 `wire:"2"`
	Number uint64 `wire:"3"`
	// At is the owner's time. No other clock ever reaches the state.
	At protocol.Instant `wire:"5"`
	// ByClocks, unless zero, is the time that an owner in doubt has. At is then the earliest possible. See redate.go.
	ByClocks protocol.Instant `wire:"570"`
	// Undated is the timer of an owner in doubt. See undated.go.
	Undated *Timer `wire:"700,since5"`
	// OrdersOnly marks an Update that has no rows, so that a reader of the log need not decode it to know.
	OrdersOnly bool   `wire:"4"`
	Change     Change `wire:"6"`
	// Packed is set only in the log, where it stands for all the rest. See packed.go.
	Packed []byte `wire:"1180,needs5"`
}

// Change is any type of this package that has a kind number. Each is safe to
// repeat. Once proposed, it and all that it points to must stay as they are.
//
//wire:union
type Change interface {
	wire.Message
	// apply makes the change, or returns an error and changes nothing.
	apply(*applier) error
}

// ChangesEnrolment reports whether an encoded command decides which homes and
// devices the shard has, what their passwords are, or who owns it. It skips the change itself.
func ChangesEnrolment(encoded []byte) bool {
	var command Command
	if wire.DecodeHeading(encoded, &command) != nil {
		return false
	}
	switch command.Change.(type) {
	case *Update:
		return !command.OrdersOnly
	case *Enrol, *Unenrol, *Revoke, *Restore, *Overrule, *Assign:
		return true
	}
	return false
}

// Result is what applying a command did.
type Result struct {
	Command *Command
	// Err, if not nil, is why nothing changed.
	Err error
	// Record must be stored by every replica, together with the fact that the entry was applied.
	Record record.Writes
	// Disconnect lists devices whose credential no longer holds in this shard.
	Disconnect []grid.Slot

	// The rest is for the owner.

	// Devices lists those whose account or enrolment changed.
	Devices []grid.Slot
	// Homes lists the positions of those that were given a row.
	Homes []int32
	// Transformers lists those whose enrolment, or list of accounts, changed.
	Transformers []int32
	// Refused lists the parts of a Book that did not fit.
	Refused []Refusal
	// Revoked lists the devices that have a new credential, and Reset those of them that lost their storage.
	Revoked, Reset []grid.Slot
	// Learned has the models of the devices that have come from other shards.
	Learned []Learned
	// Receipt answers an Update.
	Receipt Receipt
}

// Refusal says why one transformer's booking was not entered.
type Refusal struct {
	Transformer int32
	Err         error
}

// Apply applies the command in the log entry with the given term and index.
func (s *State) Apply(command *Command, term, index uint64) *Result {
	recalls := !s.Level.Has(wire.Format7) //oracle:alike only an entry of level 7 asks
	if recalls && command.Level.Has(wire.Format7) {
		s.writeInherited()
	}
	if !s.Level.Has(wire.Format8) && command.Level.Has(wire.Format8) { //oracle:alike only an entry of level 8 asks
		s.forgetDisplaced()
	}
	if s.Level = max(s.Level, command.Level); s.Level.Has(wire.Format5) && s.OverridesApart == 0 {
		s.OverridesApart = s.LastDay + 1
	}
	a := applier{State: s, result: &Result{Command: command, Record: record.Writes{Level: s.Level}}, at: command.At, now: command.At.Minute(), index: index}
	if recalls && s.Level.Has(wire.Format7) { //oracle:alike adoptRecalls checks the level too
		for slot := range grid.Slot(len(s.Devices)) {
			a.adoptRecalls(slot)
		}
	}
	switch a.result.Err = s.fence(command, term); {
	case a.result.Err != nil:
	case command.Change == nil:
		a.result.Err = errors.New("the command is empty")
	default:
		a.result.Err = command.Change.apply(&a)
	}
	if _, assigns := command.Change.(*Assign); a.result.Err == nil && !assigns {
		s.Clock = command.At
	}
	if (a.rerated || !s.RatedAlike) && s.Level.Has(wire.Format6) {
		s.RatedAlike = true
		s.rateAccounts()
	}
	return a.result
}

// applier is one run of Apply.
type applier struct {
	*State
	result  *Result
	at      protocol.Instant
	now     protocol.Minute
	index   uint64
	blocks  map[int32]int  // positions in result.Record.Blocks, by transformer
	spare   []record.Entry // room for the entries of the next block
	spans   []permit.Span  // see spanRoom
	live    []*Event       // those that a new plan may serve, or nil until it is needed
	rerated bool           // a known device has another nameplate
}

// expect makes room for about n entries in the record, which the blocks then share.
func (a *applier) expect(n int) { a.spare = make([]record.Entry, 0, n) }

// block returns this entry's block of the record for a transformer. It is valid until the next call.
func (a *applier) block(transformer int32) *record.Block {
	blocks := &a.result.Record.Blocks
	if n := len(*blocks); n > 0 && (*blocks)[n-1].Number == uint32(transformer) {
		return &(*blocks)[n-1]
	}
	i, ok := a.blocks[transformer]
	if !ok {
		if a.blocks == nil {
			a.blocks = map[int32]int{}
			widen(&a.FirstDay, &a.LastDay, a.at)
		}
		if i = len(*blocks); i > 0 {
			last := &(*blocks)[i-1]
			last.Entries, a.spare = slices.Clip(last.Entries), last.Entries[len(last.Entries):]
		}
		a.blocks[transformer] = i
		*blocks = append(*blocks, record.Block{
			Number: uint32(transformer), Index: a.index, At: a.at, Transformer: a.Transformers[transformer].ID, Entries: a.spare,
		})
	}
	return &(*blocks)[i]
}

// record adds an entry about a device to the record.
func (a *applier) record(d *Device, entry record.Entry) {
	entry.Home, entry.Device = d.Home, d.ID
	block := a.block(d.Transformer)
	block.Entries = append(block.Entries, entry)
}

// widen stretches a range of days to hold t.
func widen(first, last *record.Day, t protocol.Instant) {
	day := record.DayOf(t)
	if *first == 0 || day < *first {
		*first = day
	}
	*last = max(*last, day)
}

// forgetDisplaced makes replicas alike. Below level 8 no snapshot has displaced plans, so one that has restarted lacks some.
func (s *State) forgetDisplaced() {
	for _, t := range s.Transformers {
		for i := range t.Ledger.Accounts {
			t.Ledger.Accounts[i].Displaced = nil
		}
	}
}
