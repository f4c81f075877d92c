package control

import (
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/schema"
)

// Listing has a bit for each row of the directory that an import's files list, changed or not, since a late import
// must not undo a row that a later one only repeated. Rows are never removed, so their positions are the same on every replica.
type Listing struct {
	Transformers []byte `wire:"1"`
	Homes        []byte `wire:"2"`
	Devices      []byte `wire:"3"`
	// Skipped holds sorted hashes of the unknown rows that the import lists as removed or replaced. It is empty if they are TooMany.
	Skipped []uint64 `wire:"180"`
	TooMany bool     `wire:"420"`
}

// ListingOf returns the known rows that an import lists. Like ReviewImport, it has look run each of its short steps.
func ListingOf(rows grid.Rows, look func(step func(*Directory))) (l Listing) {
	for from := 0; from < max(len(rows.Transformers), len(rows.Homes), len(rows.Devices)); from += SliceRows {
		look(func(d *Directory) {
			for i := from; i < from+SliceRows; i++ {
				if i < len(rows.Transformers) {
					setBit(&l.Transformers, d.transformers.index, rows.Transformers[i].ID)
				}
				if i < len(rows.Homes) {
					setBit(&l.Homes, d.homes.index, rows.Homes[i].ID)
				}
				if i < len(rows.Devices) {
					setBit(&l.Devices, d.devices.index, rows.Devices[i].ID)
					setBit(&l.Devices, d.devices.index, rows.Devices[i].Replaces)
				}
			}
		})
	}
	return l
}

func setBit(bits *[]byte, positions map[string]int32, id string) {
	if at, known := positions[id]; known {
		*bits = append(*bits, make([]byte, max(0, int(at)/8+1-len(*bits)))...)
		(*bits)[at/8] |= 1 << (at % 8)
	}
}

func eachListed[Row any](bits []byte, rows []Row, visit func(*Row)) {
	for at := range min(8*len(bits), len(rows)) {
		if bits[at/8]&(1<<(at%8)) != 0 {
			visit(&rows[at])
		}
	}
}

// markListed gives the present index to the rows that an import listed. The homes and transformers that it changed have it as their version.
func (s *State) markListed(listed Listing) {
	d, index := &s.Directory, s.Index()
	eachListed(listed.Transformers, d.transformers.rows, func(t *transformerRow) { t.listed = index })
	eachListed(listed.Homes, d.homes.rows, func(h *homeRow) { h.listed = index })
	eachListed(listed.Devices, d.devices.rows, func(device *deviceRow) { device.listed = index })
}

// checkImportTimely refuses items that would change a row which has been changed or listed since the import's stamp.
func (s *State) checkImportTimely(c *Command, items []Item) error {
	if c.Stamp == 0 || c.Stamp >= s.Index()-1 {
		return nil // no command has come between
	}
	d := &s.Directory
	for i := range items {
		item := &items[i]
		if item.Transformer != nil {
			if t := d.transformers.get(item.Transformer.ID); t != nil && max(t.changed, t.listed) > c.Stamp {
				return s.overtaken(c, item.subject())
			}
			continue
		}
		home := d.homes.get(item.HomeID)
		if home != nil && item.Home != nil && max(home.changed, home.listed) > c.Stamp {
			return s.overtaken(c, item.subject())
		}
		fittings := d.fitAll(home, item.Devices)
		if err := s.imports.checkAdditions(c, item, home, fittings); err != nil {
			return err
		}
		for _, f := range fittings {
			for _, device := range []*deviceRow{f.known, f.replaces} {
				if device != nil && device.listed > c.Stamp {
					return s.overtaken(c, subject{"device", device.ID})
				}
			}
		}
	}
	return nil
}

func (s *State) overtaken(c *Command, k subject) error {
	if err := s.checkStamp(c, k); err != nil {
		return err
	}
	return schema.Errorf(Overtaken, "another import listed %s while this one was on its way; nothing was changed", k)
}
