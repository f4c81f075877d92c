package store

import (
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
)

// A seek in a table that lacks its key reads the next block, which is often a megabyte of some log or checkpoint.
// So each block is marked with the tags and groups that it has, and a scan skips those of others.

const blockOwners = "rebound.owners"

// ownerOf returns a key's tag and group as one number. It keeps the order of keys.
func ownerOf(key []byte) uint64 {
	var number [8]byte
	copy(number[3:], key)
	return binary.BigEndian.Uint64(number[:])
}

type byOwner struct{}

func (byOwner) MapPointKey(key sstable.InternalKey, _ []byte) (sstable.BlockInterval, error) {
	owner := ownerOf(key.UserKey)
	return sstable.BlockInterval{Lower: owner, Upper: owner + 1}, nil
}

func (byOwner) MapRangeKeys(sstable.Span) (sstable.BlockInterval, error) {
	return sstable.BlockInterval{}, nil
}

func markBlocks() pebble.BlockPropertyCollector {
	return sstable.NewBlockIntervalCollector(blockOwners, byOwner{}, nil)
}

// within returns the options of a scan.
func within(from, until []byte) *pebble.IterOptions {
	options := &pebble.IterOptions{LowerBound: from, UpperBound: until}
	if len(until) > 0 {
		// Pebble wants room for a filter of its own.
		options.PointKeyFilters = append(make([]pebble.BlockPropertyFilter, 0, 2), sstable.NewBlockIntervalFilter(blockOwners, ownerOf(from), ownerOf(until)+1, nil))
	}
	return options
}
