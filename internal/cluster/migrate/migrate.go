// Package migrate opens the data of earlier releases.
//
// Format 3 has today's layouts, less some fields, so its data stays as it is. Only its log entries need
// their own rules, which are frozen in format3/ and applied by third.go.
//
// Formats 1 and 2 are converted to format 3. A backup is converted as it is read. A data directory cannot be: the tail of a log may be
// committed without this server knowing, or may not survive the next election, so no server
// can work out the state alone. It takes two steps:
//
//  1. At start-up (directory.go) the store's own values and the rows are rewritten. Old entries
//     and states are only marked as old. Every term, vote and index stays as it was.
//  2. The group then runs Raft as after any restart (machine.go). Marked entries are applied by
//     the frozen rules in old/. The first unmarked entry is the empty one with which the first
//     leader of a later release begins. Every replica converts its state there.
//
// The other files each convert one concept. Fields are carried over by name (carry.go), so a
// new field that may start as zero needs nothing here. A field of the store or the roster that is renamed, moved or
// removed needs a rule, and TestEveryOldFieldHasAPlace fails until it has one. A rule may
// depend on nothing but the value that it is given, or replicas would differ. Owners' saves are written as bytes (learned.go).
package migrate

import (
	"fmt"
	"io"
	"log/slog"

	"northmere.example/rebound/internal/cluster/migrate/format3/control"
	"northmere.example/rebound/internal/cluster/migrate/format3/shard"
	oldreplica "northmere.example/rebound/internal/cluster/migrate/old/replica"
	"northmere.example/rebound/internal/cluster/replica"
	"northmere.example/rebound/internal/cluster/replica/store"
)

// Equip lets a server open the data directories and backups of earlier releases. Its machines
// must be the control group's and then the shards'. They see only this release's format.
func Equip(config *replica.Config) {
	c := converter{shards: len(config.Machines) - 1, log: config.Log}
	if c.log == nil {
		c.log = slog.Default()
	}
	wrapped := make([]replica.StateMachine, len(config.Machines))
	for group, inner := range config.Machines {
		wrapped[group] = &machine{thirdMachine: thirdMachine{StateMachine: inner, kind: c.kindOf(replica.GroupID(group))}}
	}
	config.Machines, config.Converter = wrapped, c
	// A backup of any version can hold a state of format 3: a salvage does, and so does one taken before a shard's first new entry.
	if rebase := config.Rebase; rebase != nil {
		config.Rebase = func(group replica.GroupID, pieces replica.Pieces, put func([]byte) error) error {
			if group != 0 {
				pieces = completed(pieces)
			}
			return rebase(group, pieces, put)
		}
	}
}

// converter implements replica.Converter.
type converter struct {
	shards int
	log    *slog.Logger
}

// kind is how the control group, or a shard, is converted.
type kind struct {
	// newState returns the old state of a group that has had no entry.
	newState func() oldState
	// row converts the value of a row. Its key stays the same.
	row func(key, value []byte) ([]byte, error)
	// newThird is newState for format 3, and blankThird returns a state to decode one into.
	newThird, blankThird func() thirdState
	// readWhileGated says that a server answers from the group's state before any leader has begun.
	readWhileGated bool
}

func (c converter) kindOf(group replica.GroupID) kind {
	if group == 0 {
		return kind{
			newState: func() oldState { return newOldControl(c.shards) }, row: convertLimitsRow,
			newThird:       func() thirdState { return thirdControl{control.New(c.shards)} },
			blankThird:     func() thirdState { return thirdControl{new(control.State)} },
			readWhileGated: true,
		}
	}
	return kind{
		newState: newOldShard, row: convertRecordRow,
		newThird:   func() thirdState { return thirdShard{shard.New()} },
		blankThird: func() thirdState { return thirdShard{new(shard.State)} },
	}
}

// rows returns a group's old rows, converted.
func (k kind) rows(old store.RowSource) store.RowSource {
	return func(put func(key, value []byte) error) error {
		return old(func(key, value []byte) error {
			converted, err := k.row(key, value)
			if err != nil {
				return fmt.Errorf("%w: row %x: %w", store.ErrDamaged, key, err)
			}
			return put(key, converted)
		})
	}
}

// Image implements replica.Converter. A backup has only committed state, so it is converted whole.
func (c converter) Image(version int64, group replica.GroupID, backup io.Reader) (*store.Image, error) {
	if version == thirdFormat {
		return store.ReadImage(backup)
	}
	if version != oldreplica.Version {
		return nil, store.CheckFormat(version)
	}
	old, err := oldreplica.ReadImage(backup)
	if err != nil {
		return nil, err
	}
	kind := c.kindOf(group)
	state, err := kind.decode(old.State)
	if err != nil {
		return nil, err
	}
	image := &store.Image{Heading: store.Heading{Position: store.Position(old.Position)}, Rows: kind.rows(old.Rows)}
	image.State, err = piecesOf(state)
	return image, err
}
