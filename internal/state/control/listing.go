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
}

// ListingOf returns the known rows that a fleet lists. Like DiffInSteps, it has locked run each of its short steps.
func ListingOf(fleet grid.Fleet, locked func(step func(*Directory))) (l Listing) {
	for _, part := range Split(fleet) {
		locked(func(d *Directory) {
			for i := range part.Transformers {
				setBit(&l.Transformers, d.transformers.index, part.Transformers[i].ID)
			}
			for i := range part.Homes {
				setBit(&l.Homes, d.homes.index, part.Homes[i].ID)
			}
			for i := range part.Devices {
				setBit(&l.Devices, d.devices.index, part.Devices[i].ID)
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
func (s *State) markListed(listed Listing, changed []grid.Device) {
	d, index := &s.Directory, s.Index()
	eachListed(listed.Transformers, d.transformers.rows, func(t *transformerRow) { t.listed = index })
	eachListed(listed.Homes, d.homes.rows, func(h *homeRow) { h.listed = index })
	eachListed(listed.Devices, d.devices.rows, func(device *deviceRow) { device.listed = index })
	for i := range changed {
		d.devices.get(changed[i].ID).listed = index
	}
}

// checkImportTimely refuses an import that would change a row which has been changed or listed since its stamp.
func (s *State) checkImportTimely(c *Command, changed grid.Fleet) error {
	if c.Stamp == 0 || c.Stamp >= s.Index()-1 {
		return nil // no command has come between
	}
	d := &s.Directory
	overtaken := func(k subject) error {
		if err := s.checkStamp(c, k); err != nil {
			return err
		}
		return schema.Errorf(Overtaken, "another import listed %s while this one was on its way; nothing was changed", k)
	}
	for i := range changed.Transformers {
		if t := d.transformers.get(changed.Transformers[i].ID); t != nil && max(t.changed, t.listed) > c.Stamp {
			return overtaken(subject{transformerSubject, t.ID})
		}
	}
	for i := range changed.Homes {
		if h := d.homes.get(changed.Homes[i].ID); h != nil && max(h.changed, h.listed) > c.Stamp {
			return overtaken(subject{homeSubject, h.ID})
		}
	}
	for i := range changed.Devices {
		device := &changed.Devices[i]
		// A new device may replace the one in its socket.
		if h := d.homes.get(device.Home); h != nil {
			if present := d.devices.get(h.devices[socketOf(device.Kind)]); present != nil && present.listed > c.Stamp {
				return overtaken(subject{"device", present.ID})
			}
		}
	}
	return nil
}
