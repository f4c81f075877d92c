package control

import (
	"slices"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/schema"
)

// refit is all that an import says of one home's devices. Whether a new device replaces an old one depends on the whole of it.
type refit struct {
	*comparison
	homeID   string
	home     *homeRow // nil if it is new
	rows     []*grid.DeviceRow
	fittings []fitting // by row
	// listed has the positions of the rows of devices that the home has before or after.
	listed []int
}

// withinLimit faults a home that would have too many devices. Past it, no search among a home's devices is long.
func (r *refit) withinLimit() bool {
	var staying []string
	if r.home != nil {
		staying = slices.Clone(r.home.devices)
	}
	added, last := 0, ""
	for i := range r.fittings {
		f := &r.fittings[i]
		if f.wasIn || f.isIn {
			r.listed = append(r.listed, i)
		}
		if f.isIn && !f.wasIn {
			added, last = added+1, f.device.ID
		}
		staying = slices.DeleteFunc(staying, func(id string) bool { return id == f.device.ID && !f.isIn || f.evicts && id == f.replaces.ID })
	}
	n := len(staying) + added
	switch {
	case n <= grid.MaxHomeDevices:
	case r.homeID == "":
		r.fault(schema.TableDevices, last, "it is one of %d new devices that have no home_id", n)
	default:
		r.fault(schema.TableDevices, last, "home %q would have %d devices, and a home may have %d; check home_id, and give old devices the status removed",
			r.homeID, n, grid.MaxHomeDevices)
	}
	return n <= grid.MaxHomeDevices
}

// fittingOf returns that of a device which the import lists, and which the home has before or after; or nil.
func (r *refit) fittingOf(id string) *fitting {
	if at := slices.IndexFunc(r.listed, func(i int) bool { return r.rows[i].ID == id }); at >= 0 {
		return &r.fittings[r.listed[at]]
	}
	return nil
}

// present lists the devices that the home has in a role.
func (r *refit) present(role string) []string {
	if r.home == nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(r.home.devices), func(id string) bool { return r.directory.devices.get(id).Kind.Role() != role })
}

// unlisted lists those of which the import says nothing.
func (r *refit) unlisted(role string) []string {
	return slices.DeleteFunc(r.present(role), func(id string) bool {
		return r.fittingOf(id) != nil || slices.ContainsFunc(r.listed, func(i int) bool { return r.rows[i].Replaces == id })
	})
}

// findReplaced has each arriving row say which device it replaces, or that it adds one. Unchanged
// rows never reach the log, so what they imply must be written into those that do.
func (r *refit) findReplaced() {
	if r.home == nil || len(r.home.devices) == 0 {
		return
	}
	rows := slices.Clone(r.rows)
	for _, i := range r.listed {
		switch row, f := *rows[i], &r.fittings[i]; {
		case f.wasIn || row.Adds:
		case row.Replaces == "":
			row.Replaces = r.predecessor(&f.device)
			row.Adds, rows[i] = row.Replaces == "", &row
		case f.replaces == nil && len(r.unlisted(f.device.Kind.Role())) == 0:
			// Exports name devices that left before the first import. That is a slip only if the home has one that could be meant.
			row.Adds, rows[i] = true, &row
		}
	}
	r.rows, r.fittings = rows, r.directory.fitAll(r.home, rows)
}

// predecessor returns the device that an arriving one plainly replaces, or nothing. In doubt it is added: a device
// that is wrongly kept is only silent, while one that is wrongly removed takes its room out of the programme.
func (r *refit) predecessor(arriving *grid.Device) string {
	role := arriving.Kind.Role()
	var arrivals int
	var removed []string
	for _, i := range r.listed {
		switch f := &r.fittings[i]; {
		case f.device.Kind.Role() != role:
		case !f.wasIn:
			arrivals++
		case !f.isIn:
			removed = append(removed, f.device.ID)
		}
	}
	// Homes have one heat pump or furnace more often than two, but baseboards and batteries come in numbers.
	central := func(kind grid.Kind) bool { return kind == grid.HeatPump || kind == grid.Furnace }
	candidates := slices.DeleteFunc(r.present(role), func(id string) bool { return !central(r.directory.devices.get(id).Kind) })
	switch {
	case arrivals != 1:
	case len(removed) == 1:
		return removed[0]
	case len(removed) == 0 && central(arriving.Kind) && len(candidates) == 1 && slices.Contains(r.unlisted(role), candidates[0]):
		return candidates[0]
	}
	return ""
}

func (r *refit) soundReplacement(row *grid.DeviceRow, f *fitting) bool {
	if !f.isIn || row.Replaces == "" {
		return true
	}
	faulty := r.faulty
	switch old, listed := f.replaces, r.fittingOf(row.Replaces); {
	case listed != nil && listed.isIn:
		r.fault(schema.TableDevices, row.ID, "it replaces %q, which this import keeps; give that one the status removed", row.Replaces)
	case old == nil:
		if !f.wasIn && !row.Adds && len(r.unlisted(f.device.Kind.Role())) > 0 {
			r.fault(schema.TableDevices, row.ID, "it replaces %q, which was never enrolled; name one of its home's devices, or none", row.Replaces)
		}
	case old.Home != r.homeID:
		r.fault(schema.TableDevices, row.ID, "it replaces %q, which belongs to home %q", old.ID, old.Home)
	case old.Kind.Role() != f.device.Kind.Role():
		r.fault(schema.TableDevices, row.ID, "a %s cannot replace the %s %q", f.device.Kind.Role(), old.Kind.Role(), old.ID)
	}
	return r.faulty == faulty
}
