// Package store lays out a server's replicated data on one ordered key/value
// store. Numbers in keys are big-endian.
//
//	"v"                          format version
//	"i"                          Identity
//	"h" group                    Raft term, vote and commit index
//	"b" group                    position that the log follows
//	"l" group index              log entry
//	"c" group                    Checkpoint
//	"r" group generation key     row written by the state machine
//	"k", "k" number              the chain, by which Pebble is checked for holes
//	"m" number, "n"              marks, which the first release used for that
//
// All writes go through one write-ahead log, so a crash keeps a prefix of them.
// Two things rest on that: rows need no sync, because the checkpoint that stops
// them being written again comes later; and rows staged from a snapshot are
// durable before the checkpoint that adopts their generation.
package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"sync/atomic"

	"northmere.example/rebound/internal/base/wire"
)

// FormatVersion names the layout of these keys and values. Commands and snapshots name their own.
const FormatVersion = 1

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

// GroupID numbers a Raft group.
type GroupID uint32

// Identity says whose disk this is.
type Identity struct {
	Cluster uint64
	Server  uint64
	Name    string
	Groups  int
	// Contacts are the members that a server was told of when it joined.
	Contacts []Contact
}

// Contact is a server and where to find it.
type Contact struct {
	Server  uint64
	Address string
}

// Code implements wire.Coder.
func (k *Contact) Code(c *wire.Codec) {
	wire.Int(c, &k.Server)
	wire.String(c, &k.Address)
}

// Code implements wire.Coder.
func (i *Identity) Code(c *wire.Codec) {
	wire.Int(c, &i.Cluster)
	wire.Int(c, &i.Server)
	wire.String(c, &i.Name)
	wire.Int(c, &i.Groups)
	wire.Structs(c, &i.Contacts)
}

// Store is one server's replicated data. It is safe for concurrent use.
type Store struct {
	kv             KV
	lastGeneration atomic.Uint64
}

// New returns the store kept in kv.
func New(kv KV) *Store { return &Store{kv: kv} }

const (
	tagVersion    = 'v'
	tagIdentity   = 'i'
	tagHardState  = 'h'
	tagBase       = 'b'
	tagLog        = 'l'
	tagCheckpoint = 'c'
	tagRow        = 'r'
	tagChain      = 'k'
	tagMark       = 'm'
	tagMarkSpan   = 'n'
)

func groupKey(tag byte, group GroupID) []byte {
	return binary.BigEndian.AppendUint32(append(make([]byte, 0, 13), tag), uint32(group))
}

func numberedKey(tag byte, group GroupID, number uint64) []byte {
	return binary.BigEndian.AppendUint64(groupKey(tag, group), number)
}

// Identity returns the disk's identity, or nil if it has none yet.
func (s *Store) Identity() (*Identity, error) {
	view := s.kv.View()
	defer view.Close()
	var version number
	if found, err := get(view, []byte{tagVersion}, &version); err != nil || !found {
		return nil, err
	}
	if err := CheckFormat(uint64(version)); err != nil {
		return nil, err
	}
	var identity Identity
	found, err := get(view, []byte{tagIdentity}, &identity)
	if err == nil && !found {
		err = fmt.Errorf("%w: it has no identity", ErrDamaged)
	}
	return &identity, err
}

// CheckFormat refuses data of any version but this release's.
func CheckFormat(version uint64) error {
	if version != FormatVersion {
		return fmt.Errorf("%w: it is version %d and this release reads version %d; run the release that wrote it",
			ErrFormat, version, FormatVersion)
	}
	return nil
}

// Create durably gives an empty disk its identity, together with its groups' first contents.
func (s *Store) Create(identity Identity, changes []Change) error {
	batch := s.kv.NewBatch()
	put(batch, []byte{tagVersion}, new(number(FormatVersion)))
	put(batch, []byte{tagIdentity}, &identity)
	for i := range changes {
		changes[i].addTo(batch)
	}
	return batch.Commit(true)
}

type number uint64

func (n *number) Code(c *wire.Codec) { wire.Int(c, n) }

func put(w Writer, key []byte, v wire.Coder) { w.Put(key, wire.Append(nil, v)) }

func get(view View, key []byte, v wire.Coder) (found bool, err error) {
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
