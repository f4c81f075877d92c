package shard

import (
	"cmp"
	"errors"
	"fmt"
	"reflect"
	"slices"

	"northmere.example/rebound/internal/cluster/migrate/old/codec"
	"northmere.example/rebound/internal/cluster/migrate/old/grid"
	"northmere.example/rebound/internal/cluster/migrate/old/record"
	"northmere.example/rebound/protocol"
)

// Refusals that are no fault of the request. The next owner, or a fresh plan, may succeed.
var (
	ErrFenced = errors.New("the command was proposed in another term")
	ErrStale  = errors.New("the shard changed after the booking was planned")
)

// Command is one entry in a shard's log.
type Command struct {
	// Format is the one that it is written in. Zero means the newest.
	Format int
	// Epoch is the term in which its owner took over. Number counts that owner's commands.
	Epoch, Number uint64
	// Sequence, if not zero, is the change's place among those that the control
	// group sends. One that arrives after a later one is void, so that a deposed
	// coordinator's delayed repeat cannot undo anything.
	Sequence uint64
	// At is the owner's time. No other clock ever reaches the state.
	At     protocol.Instant
	Change Change
}

// Change is one of the kinds of change listed in this package. Each is safe to
// repeat. Once proposed, it and all that it points to must stay as they are.
type Change interface {
	codec.Coder
	// apply makes the change, or returns an error and changes nothing.
	apply(*applier) error
}

// changes gives each kind its stored number. Only ever add to the end.
var changes = []Change{
	nil, &Enrol{}, &Unenrol{}, &MoveOut{}, &MoveIn{}, &Revoke{}, &SetWeather{}, &Freeze{}, &Retain{}, &Restore{},
	&Book{}, &Release{}, &Abort{}, &Revise{}, &FreeHome{}, &Fence{}, &Reports{}, &Learn{}, &Sweep{}, &Unreserve{},
}

// CodeChange codes a change of any kind, or nil.
func CodeChange(c *codec.Codec, v *Change) {
	kind := 0
	for *v != nil && reflect.TypeOf(changes[kind]) != reflect.TypeOf(*v) {
		kind++
	}
	codec.Int(c, &kind)
	if c.Reading() {
		*v = nil
		if kind < 0 || kind >= len(changes) {
			c.Fail(fmt.Errorf("change of kind %d is unknown to this release; upgrade this server", kind))
		} else if kind > 0 {
			*v = reflect.New(reflect.TypeOf(changes[kind]).Elem()).Interface().(Change)
		}
	}
	if *v != nil {
		(*v).Code(c)
	}
}

// Code implements codec.Coder.
func (command *Command) Code(c *codec.Codec) {
	command.codeHeading(c)
	CodeChange(c, &command.Change)
}

func (command *Command) codeHeading(c *codec.Codec) {
	if format := command.format(); c.Reading() {
		codec.Format(c, &command.Format, Format)
	} else {
		codec.Format(c, &format, Format)
	}
	codec.Int(c, &command.Epoch)
	codec.Int(c, &command.Number)
	codec.Int(c, &command.Sequence)
	codec.Int(c, &command.At)
}

// ErrOvertaken means that a later change from the control group has been applied.
var ErrOvertaken = errors.New("a later change has been applied")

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
	// Transformers lists those whose enrolment, or list of accounts, changed.
	Transformers []int32
	// Refused lists the parts of a Book that did not fit.
	Refused []Refusal
	// Handover answers a MoveOut.
	Handover []byte
}

// Refusal says why one transformer's booking was not entered.
type Refusal struct {
	Transformer int32
	Err         error
}

// Apply applies the command in the log entry with the given term and index.
func (s *State) Apply(command *Command, term, index uint64) *Result {
	a := applier{State: s, result: &Result{Command: command}, at: command.At, now: command.At.Minute(), index: index}
	switch {
	case command.Epoch != term:
		a.result.Err = ErrFenced
	case command.Change == nil:
		a.result.Err = errors.New("the command is empty")
	case s.overtaken(command):
		a.result.Err = ErrOvertaken
	default:
		a.result.Err = command.Change.apply(&a)
	}
	if a.result.Err == nil {
		s.Clock, s.Sequence = command.At, cmp.Or(command.Sequence, s.Sequence)
		a.upgrade(command.format())
	}
	return a.result
}

func (s *State) overtaken(command *Command) bool {
	if restore, ok := command.Change.(*Restore); ok && restore.Generation > s.Generation {
		return false // the control group's count went back to that of its own backup
	}
	return command.Sequence != 0 && command.Sequence < s.Sequence
}

// applier is one run of Apply.
type applier struct {
	*State
	result *Result
	at     protocol.Instant
	now    protocol.Minute
	index  uint64
	blocks map[int32]int  // positions in result.Record.Blocks, by transformer
	spare  []record.Entry // room for the entries of the next block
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
