// Package store lays out a server's replicated data on one ordered key/value
// store. Numbers in keys are big-endian.
//
//	"v"                          format version
//	"i"                          Identity
//	"h" group                    Raft term, vote and commit index
//	"b" group                    position that the log follows
//	"l" group index              log entry
//	"c" group                    Checkpoint
//	"s" group generation number  piece of a checkpoint's state
//	"r" group generation key     row written by the state machine
//	"k", "k" number              the chain, by which Pebble is checked for holes
//
// All writes go through one write-ahead log, so a crash keeps a prefix of them.
// Two things rest on that: rows need no sync, because the checkpoint that stops
// them being written again comes later; and a state, or rows staged from a snapshot,
// are durable before the checkpoint that adopts their generation.
package store

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"northmere.example/rebound/internal/base/wire"
)

// FormatVersion names the layout of these keys and values, and of backups. It is
// stored as a signed varint, in every release, so that any can say what it has met.
const FormatVersion = 4

// LatestVersion is what a disk is raised to along with its cluster's level. The layout stays the same.
const LatestVersion = int64(wire.CurrentFormat)

var (
	// ErrDamaged means that the stored data cannot be what was written.
	ErrDamaged = errors.New("the stored data is damaged")
	// ErrFormat means that the data was written by a release with another layout.
	ErrFormat = errors.New("unsupported data format")
)

// KV is an ordered key/value store in which a crash keeps a prefix of the
// committed batches, up to the last synced one at least.
type KV interface {
	NewBatch() Batch
	// View returns the present contents, unaffected by later writes.
	View() View
}

// Writer changes keys. It keeps no reference to its arguments.
type Writer interface {
	Put(key, value []byte)
	// DeleteRange deletes the keys in [from, until).
	DeleteRange(from, until []byte)
}

// Batch is a set of changes that take effect together. Commit must be called once.
type Batch interface {
	Writer
	Commit(sync bool) error
}

// View is a fixed picture of a KV.
type View interface {
	// Scan visits the keys in [from, until) in order until visit returns
	// false. The slices are valid only during the visit.
	Scan(from, until []byte, visit func(key, value []byte) bool) error
	Close()
}

// Each is Scan for a visit that can fail.
func Each(view View, from, until []byte, visit func(key, value []byte) error) (err error) {
	scanErr := view.Scan(from, until, func(key, value []byte) bool {
		err = visit(key, value)
		return err == nil
	})
	return cmp.Or(scanErr, err)
}

// GroupID numbers a Raft group.
type GroupID uint32

// Identity says whose disk this is.
type Identity struct {
	Cluster uint64 `wire:"1"`
	Server  uint64 `wire:"2"`
	Name    string `wire:"3"`
	Groups  int    `wire:"4"`
	// Contacts are the members that a server was told of when it joined.
	Contacts []Contact `wire:"5"`
	// FoundingTerms is the sum of a founder's first terms, so any other sum shows that there has been an election.
	FoundingTerms uint64 `wire:"6"`
	// Origin tells a founder's disk from that of an earlier founding by the same servers.
	Origin []byte `wire:"7"`
}

// Contact is a server and where to find it.
type Contact struct {
	Server  uint64 `wire:"1"`
	Address string `wire:"2"`
}

// Store is one server's replicated data. It is safe for concurrent use.
type Store struct {
	// NewSpool makes room for a captured state. Unless it is replaced before use, that is in memory.
	NewSpool func() (Spool, error)

	kv             KV
	lastGeneration atomic.Uint64
}

// New returns the store kept in kv.
func New(kv KV) *Store { return &Store{kv: kv, NewSpool: newMemorySpool} }

const (
	tagVersion    = 'v'
	tagIdentity   = 'i'
	tagHardState  = 'h'
	tagBase       = 'b'
	tagLog        = 'l'
	tagCheckpoint = 'c'
	tagRow        = 'r'
	tagChain      = 'k'
	tagState      = 's'
)

func groupKey(tag byte, group GroupID) []byte {
	return binary.BigEndian.AppendUint32(append(make([]byte, 0, 13), tag), uint32(group))
}

func numberedKey(tag byte, group GroupID, number uint64) []byte {
	return binary.BigEndian.AppendUint64(groupKey(tag, group), number)
}

// Version returns the format of the data, or zero for an empty disk.
func (s *Store) Version() (version int64, err error) {
	view := s.kv.View()
	defer view.Close()
	err = Each(view, []byte{tagVersion}, []byte{tagVersion, 0}, func(_, value []byte) error {
		if version, _ = binary.Varint(value); version == 0 {
			return fmt.Errorf("%w: its format cannot be read", ErrDamaged)
		}
		return nil
	})
	return version, err
}

// Identity returns the disk's identity, or nil if it has none yet.
func (s *Store) Identity() (*Identity, error) {
	version, err := s.Version()
	if err != nil || version == 0 {
		return nil, err
	}
	if err := CheckFormat(version); err != nil {
		return nil, err
	}
	view := s.kv.View()
	defer view.Close()
	var identity Identity
	found, err := get(view, []byte{tagIdentity}, &identity)
	if err == nil && !found {
		err = fmt.Errorf("%w: it has no identity", ErrDamaged)
	}
	return &identity, err
}

// CheckFormat refuses data of a version that this release does not read as it is.
func CheckFormat(version int64) error {
	if version < FormatVersion || version > LatestVersion {
		return fmt.Errorf("%w: it is version %d and this release reads version %d; run the release that wrote it",
			ErrFormat, version, LatestVersion)
	}
	return nil
}

// Create durably gives a disk its identity and this release's format, together with its groups' first contents.
func (s *Store) Create(identity Identity, changes []Change) error {
	batch := s.kv.NewBatch()
	putVersion(batch, FormatVersion)
	put(batch, []byte{tagIdentity}, &identity)
	for i := range changes {
		changes[i].addTo(batch)
	}
	return batch.Commit(true)
}

// RaiseVersion durably gives a disk at least a version, so that earlier releases refuse it.
func (s *Store) RaiseVersion(to int64) error {
	if version, err := s.Version(); err != nil || version >= to {
		return err
	}
	batch := s.kv.NewBatch()
	putVersion(batch, to)
	return batch.Commit(true)
}

func putVersion(w Writer, version int64) {
	w.Put([]byte{tagVersion}, binary.AppendVarint(nil, version))
}

// encodings spares the collector a copy of every log entry.
var encodings = sync.Pool{New: func() any { return new([]byte) }}

func put(w Writer, key []byte, v wire.Message) {
	room := encodings.Get().(*[]byte)
	defer encodings.Put(room)
	*room = wire.Append((*room)[:0], v)
	w.Put(key, *room)
}

func get(view View, key []byte, v wire.Message) (found bool, err error) {
	var decodeErr error
	err = view.Scan(key, append(key[:len(key):len(key)], 0), func(_, value []byte) bool {
		found, decodeErr = true, wire.Decode(value, v)
		return false
	})
	if decodeErr != nil {
		return true, fmt.Errorf("%w: key %q: %w", ErrDamaged, key, decodeErr)
	}
	return found, err
}
