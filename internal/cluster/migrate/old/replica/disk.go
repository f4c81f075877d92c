package replica

import (
	"encoding/binary"
	"errors"
	"fmt"

	"northmere.example/rebound/internal/cluster/migrate/old/codec"
	"northmere.example/rebound/internal/cluster/replica/store"
)

// Disk is a data directory. Numbers in its keys are big-endian.
//
//	"i"                          Identity
//	"h" group                    HardState
//	"b" group                    Position that the log follows
//	"l" group index              Entry
//	"c" group                    Checkpoint
//	"r" group generation key     row written by the state machine
//	"m" number, "n"              marks, and the span of those that must be there
type Disk struct{ store.View }

// The keys in [MarksFrom, MarksUntil) are the marks and their span.
var MarksFrom, MarksUntil = []byte("m"), []byte("o")

// Group is what a disk holds of one group, less its rows. It is zero on a server that had only just joined.
type Group struct {
	Hard       HardState
	Checkpoint Checkpoint
	Base       Position
	Entries    []Entry
}

func groupKey(tag byte, group store.GroupID) []byte {
	return binary.BigEndian.AppendUint32([]byte{tag}, uint32(group))
}

// Identity returns whose disk it is.
func (d Disk) Identity() (identity Identity, err error) {
	if err = d.get([]byte("i"), &identity); err == nil && identity.Groups == 0 {
		err = fmt.Errorf("%w: it has no identity", store.ErrDamaged)
	}
	return identity, err
}

// Group reads one group.
func (d Disk) Group(id store.GroupID) (g Group, err error) {
	err = errors.Join(d.get(groupKey('h', id), &g.Hard), d.get(groupKey('c', id), &g.Checkpoint), d.get(groupKey('b', id), &g.Base),
		d.each(groupKey('l', id), groupKey('l', id+1), func(key, value []byte) error {
			g.Entries = append(g.Entries, Entry{})
			return decode(key, value, &g.Entries[len(g.Entries)-1])
		}))
	return g, err
}

// Rows visits one generation of a group's rows.
func (d Disk) Rows(id store.GroupID, generation uint64, visit func(key, value []byte) error) error {
	from := binary.BigEndian.AppendUint64(groupKey('r', id), generation)
	until := binary.BigEndian.AppendUint64(groupKey('r', id), generation+1)
	return d.each(from, until, func(key, value []byte) error { return visit(key[len(from):], value) })
}

type markSpan struct{ first, next uint64 }

func (s *markSpan) Code(c *codec.Codec) {
	codec.Int(c, &s.first)
	codec.Int(c, &s.next)
}

// CheckMarks refuses a disk that has lost some of what the first release wrote.
// That release had no chain, and left a numbered mark every 64 KiB of writes.
func (d Disk) CheckMarks() error {
	var span markSpan
	if err := d.get([]byte("n"), &span); err != nil {
		return err
	}
	found := span.first
	err := d.each(binary.BigEndian.AppendUint64([]byte("m"), span.first), binary.BigEndian.AppendUint64([]byte("m"), span.next), func(_, _ []byte) error {
		found++
		return nil
	})
	if err == nil && found != span.next {
		return fmt.Errorf("%w: some earlier writes are gone, and later ones are not", store.ErrDamaged)
	}
	return err
}

// get leaves v alone if there is no such key.
func (d Disk) get(key []byte, v codec.Coder) error {
	return d.each(key, append(key[:len(key):len(key)], 0), func(key, value []byte) error { return decode(key, value, v) })
}

func (d Disk) each(from, until []byte, visit func(key, value []byte) error) error {
	return store.Each(d.View, from, until, visit)
}

func decode(key, value []byte, v codec.Coder) error {
	if err := codec.Decode(value, v); err != nil {
		return fmt.Errorf("%w: key %q: %w", store.ErrDamaged, key, err)
	}
	return nil
}
