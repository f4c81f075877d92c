package shard

import "errors"

// ErrRepeated refuses a command whose owner has had a later one applied, or this one.
var ErrRepeated = errors.New("the command came after a later one of its owner")

// epochsPerGeneration puts a generation's epochs above the terms of any gate that was forced before it began,
// and keeps every epoch exact in JavaScript.
const epochsPerGeneration = 1 << 22

// Holder is one run of a server or of a worker.
type Holder struct {
	// Server is its identity in the roster, or zero for a worker, which goes by its name.
	Server uint64 `wire:"1"`
	Worker string `wire:"2"`
	// Run is drawn at random at each start, since a process that restarts has forgotten what it proposed.
	Run uint64 `wire:"3"`
}

// Lease says who may book for a shard. It has no end of its own: it lasts until the log gives it to another.
// Until a shard's first, the owner is on the group's leader, and its epoch is the term. models/lease.pml checks the rules.
type Lease struct {
	// Holder is zero from an Overrule until the next Assign.
	Holder Holder `wire:"1"`
	Epoch  uint64 `wire:"2"`
	// Number is that of the holder's last command. Applied counts all commands since the lease began, and so places a copy in the log.
	Number  uint64 `wire:"3"`
	Applied uint64 `wire:"4"`
}

// Assign gives the shard to a holder, under a new epoch. Only the group's leader proposes it.
//
//wire:kind 3500 needs7
type Assign struct {
	Holder Holder `wire:"1"`
	// After is the epoch of the lease that it ends.
	After uint64 `wire:"2"`
}

func (c *Assign) apply(a *applier) error {
	command := a.result.Command
	if command.Number != 0 || c.After != a.Lease.Epoch {
		return ErrFenced
	}
	// A history that was given up may have gone on counting, but not as far as a new generation or a forced gate's term.
	epoch := max(a.Lease.Epoch+1, command.Epoch, uint64(a.Generation)*epochsPerGeneration)
	a.Lease = Lease{Holder: c.Holder, Epoch: epoch}
	return nil
}

// Leased reports whether the shard has ever had a lease.
func (s *State) Leased() bool { return s.Lease.Epoch != 0 }

// fence refuses a command that has no right to be applied, and counts it. One with no number is the leader's own, and no owner's.
func (s *State) fence(command *Command, term uint64) error {
	if s.Leased() {
		s.Lease.Applied++
	}
	switch {
	case !s.Leased() || command.Number == 0:
		if command.Epoch != term {
			return ErrFenced
		}
	case command.Epoch != s.Lease.Epoch || s.Lease.Holder == Holder{}:
		return ErrFenced
	case command.Number <= s.Lease.Number:
		return ErrRepeated
	default:
		s.Lease.Number = command.Number
	}
	return nil
}
