package control

import (
	"hash/fnv"
	"slices"

	"northmere.example/rebound/schema"
)

// A row that is listed as removed or replaced but was never enrolled leaves no trace in the directory. So that a late import
// does not add it, the hashes of such ids are kept for the last few imports.

const (
	// maxSkippedIDs bounds those of one import, and keeps its entry under a megabyte.
	maxSkippedIDs = 100_000
	// skipsKept and skippedIDsKept bound the imports that are told apart, and their ids.
	skipsKept, skippedIDsKept = 64, 4 * maxSkippedIDs
)

// skip is the sorted hashes of the rows that the import with an index skipped.
type skip struct {
	index uint64   `wire:"1"`
	ids   []uint64 `wire:"2"`
}

func hashOfRow(table, id string) uint64 {
	h := fnv.New64a()
	h.Write([]byte(table + " " + id))
	return h.Sum64()
}

// skippedIDs returns a comparison's hashes for a Listing, or none if they are too many.
func (c *comparison) skippedIDs() (ids []uint64, tooMany bool) {
	if len(c.skipped) > maxSkippedIDs {
		return nil, true
	}
	slices.Sort(c.skipped)
	return c.skipped, false
}

// noteSkipped remembers an import that skipped rows. With no ids, it may have skipped any.
func (m *imports) noteSkipped(index uint64, ids []uint64) {
	if len(ids) == 0 {
		m.skipping, m.skips = index, nil
		return
	}
	m.skips = append(m.skips, skip{index, ids})
	kept := 0
	for i, k := range slices.Backward(m.skips) {
		if kept += len(k.ids); kept > skippedIDsKept || len(m.skips)-i > skipsKept {
			m.skipping, m.skips = k.index, slices.Clone(m.skips[i+1:])
			return
		}
	}
}

// checkNotSkipped refuses to add a row that an import has skipped since the command's stamp.
func (m *imports) checkNotSkipped(c *Command, table, id string) error {
	for _, k := range slices.Backward(m.skips) {
		if k.index <= c.Stamp {
			break
		}
		if _, found := slices.BinarySearch(k.ids, hashOfRow(table, id)); found {
			return c.overtakenAt(k.index, "while this import was on its way, another listed %q of the %s as removed or replaced; nothing was changed", id, table)
		}
	}
	if m.skipping > c.Stamp {
		return c.overtakenAt(m.skipping, "while this import was on its way, another listed rows as removed or replaced that this one may add; nothing was changed")
	}
	return nil
}

// checkAdditions is checkNotSkipped for an item's home, if that is new, and its new devices.
func (m *imports) checkAdditions(c *Command, item *Item, home *homeRow, fittings []fitting) error {
	if home == nil {
		if err := m.checkNotSkipped(c, schema.TableHomes, item.HomeID); err != nil {
			return err
		}
	}
	for _, f := range fittings {
		if f.known == nil {
			if err := m.checkNotSkipped(c, schema.TableDevices, f.device.ID); err != nil {
				return err
			}
		}
	}
	return nil
}
