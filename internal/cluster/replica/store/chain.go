package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

var errHole = fmt.Errorf("%w: some earlier writes are gone, and later ones are not", ErrDamaged)

// chain finds holes in a database's history.
//
// The gate repairs a disk that has lost its latest writes, but not one that has
// lost earlier ones and kept the rest. Pebble can do that without a word: it
// takes damage in its manifest for the manifest's end, forgets the tables listed
// after it, and still replays the newer write-ahead logs.
//
// So each batch writes a numbered link and deletes the one before, and the first
// also writes an anchor. Any unbroken prefix of the batches leaves the anchor and one
// link. A hole of any size leaves a second link, whose deletion it swallowed, or no anchor.
type chain struct {
	mu   sync.Mutex
	next uint64
}

var anchorKey = []byte{tagChain}

func linkKey(n uint64) []byte { return binary.BigEndian.AppendUint64([]byte{tagChain}, n) }

// verify checks the chain, and takes it up where it ends.
func (c *chain) verify(view View) error {
	anchored, links := false, 0
	err := view.Scan(anchorKey, []byte{tagChain + 1}, func(key, _ []byte) bool {
		if number := key[len(anchorKey):]; len(number) == 0 {
			anchored = true
		} else {
			links, c.next = links+1, binary.BigEndian.Uint64(number)+1
		}
		return true
	})
	if err == nil && (links > 1 || anchored != (links == 1)) {
		return errHole
	}
	return err
}

// commit makes a batch the next link, without a sync. Links must reach the log in order.
func (c *chain) commit(batch *pebble.Batch) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	err := batch.Set(linkKey(c.next), nil, nil)
	if c.next == 0 {
		err = errors.Join(err, batch.Set(anchorKey, nil, nil))
	} else {
		err = errors.Join(err, batch.Delete(linkKey(c.next-1), nil))
	}
	if err != nil {
		return err
	}
	c.next++
	return batch.Commit(pebble.NoSync)
}

// length returns how many links have been written.
func (c *chain) length() uint64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.next
}
