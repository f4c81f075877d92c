package control

import (
	"slices"
	"strings"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/schema"
)

// fitting is what one row of an import does to a home's devices.
type fitting struct {
	// device is as the row leaves it.
	device grid.Device
	// known is its earlier row, or nil if it is new.
	known *deviceRow
	// wasIn and isIn say whether the home has it, before and after.
	wasIn, isIn bool
	// replaces is the device that its row names, or nil, and evicts says that the home still has that one.
	replaces *deviceRow
	evicts   bool
}

// fit works out a row's fitting in a home, which is nil if it is new. A device that was removed or replaced
// comes back only if its row says so, since exports go on listing old devices.
func (d *Directory) fit(home *homeRow, row *grid.DeviceRow) fitting {
	f := fitting{known: d.devices.get(row.ID), wasIn: home.has(row.ID)}
	f.isIn = row.Status == grid.Active || row.Status != grid.Removed && (f.wasIn || f.known == nil)
	if f.isIn && row.Replaces != "" {
		f.replaces, f.evicts = d.devices.get(row.Replaces), home.has(row.Replaces)
	}
	switch {
	case f.known != nil:
		f.device = row.Over(&f.known.Device)
	case f.replaces != nil:
		// A new thermostat is on the same equipment, whose strips and compressor still need allowing for.
		f.device = row.Over(&f.replaces.Device)
	default:
		f.device = row.Over(nil)
	}
	return f
}

// fitAll is fit for each row, in the home as it is before any of them.
func (d *Directory) fitAll(home *homeRow, rows []*grid.DeviceRow) []fitting {
	all := make([]fitting, len(rows))
	for i, row := range rows {
		all[i] = d.fit(home, row)
	}
	return all
}

// importDevices carries out and records the rows of one home's devices, as a comparison has left them.
func (s *State) importDevices(c *Command, index uint64, home *homeRow, rows []*grid.DeviceRow) {
	d, before := &s.Directory, len(home.devices)
	for _, f := range d.fitAll(home, rows) {
		id, role := f.device.ID, f.device.Kind.Role()
		var changes fieldChanges
		switch {
		case f.isIn && f.evicts && home.remove(f.replaces.ID):
			compare(&changes, role, f.replaces.ID, id)
			d.devices.get(f.replaces.ID).listed = index // so that a late import cannot bring it back
		case f.isIn && !f.wasIn:
			compare(&changes, role, "", id)
		case !f.isIn && home.remove(id): // unless another row has replaced it
			compare(&changes, role, id, "")
		}
		switch {
		case f.isIn && f.wasIn:
			changes = append(changes, deviceChanges(d.devices.get(id).Device, f.device)...)
		case f.isIn:
			changes = append(changes, deviceChanges(grid.Device{}, f.device).asFirst()...)
			home.devices = append(home.devices, id)
		}
		if f.device.Home = home.ID; f.known == nil {
			d.alike.add(devicesTable, id, len(d.devices.rows))
		}
		d.devices.put(deviceRow{Device: f.device, listed: index, password: s.passwordOf(id)})
		if len(changes) > 0 {
			s.fileImport(c, &home.Home, id, changes)
		}
	}
	if !home.unenrolled {
		d.enrolledDevices += len(home.devices) - before
	}
}

// remove takes a device out of a home, and reports whether it was there.
func (h *homeRow) remove(device string) bool {
	at := slices.Index(h.devices, device)
	if at >= 0 {
		h.devices = slices.Delete(h.devices, at, at+1)
	}
	return at >= 0
}

// devices checks the rows of one home's devices. It returns those that change anything, and whether one changes a device that the home has.
func (c *comparison) devices(item *Item, home *homeRow) (changed []*grid.DeviceRow, refits bool) {
	r := refit{comparison: c, homeID: item.HomeID, home: home, rows: item.Devices, fittings: c.directory.fitAll(home, item.Devices)}
	if !r.withinLimit() {
		return nil, false
	}
	r.findReplaced()
	for i, row := range r.rows {
		f := &r.fittings[i]
		if f.isIn && row.Replaces != "" && f.replaces == nil {
			c.skipped = append(c.skipped, hashOfRow(schema.TableDevices, row.Replaces))
		}
		switch {
		case f.known == nil && !f.isIn:
			c.skip(&c.result.Devices, schema.TableDevices, row.ID, "it is removed, and was never enrolled")
		case f.known != nil && f.known.Home != f.device.Home && (f.isIn || c.directory.homes.get(f.known.Home).has(row.ID)):
			c.fault(schema.TableDevices, row.ID, "it belongs to home %q; a device that moves house needs a new id", f.known.Home)
		case !f.wasIn && !f.isIn:
			if c.result.Devices.Unchanged++; row.Status != grid.Removed {
				c.overrule(schema.TableDevices, row.ID, "it was removed or replaced, and stays so unless its status is active")
			}
		case r.soundReplacement(row, f) && c.soundDevice(row, f, home != nil || item.Home != nil) && r.count(f):
			changed, refits = append(changed, row), refits || f.wasIn || f.evicts
		}
	}
	return changed, refits
}

func (c *comparison) soundDevice(row *grid.DeviceRow, f *fitting, housed bool) bool {
	faulty := c.faulty
	fault := func(format string, args ...any) { c.fault(schema.TableDevices, row.ID, format, args...) }
	switch device := &f.device; {
	case f.known == nil && row.Blank.Has(grid.HomeCell), device.Kind == 0 && row.Blank.Has(grid.KindCell), device.Rated == 0 && row.Blank.Has(grid.RatedCell):
		fault("it is new, so it needs home_id, kind and rated_kw")
	case !housed:
		fault("home %q is neither enrolled nor in this import", device.Home)
	case f.known != nil && f.known.Kind.Role() != device.Kind.Role() && max(f.known.Kind.Arrived(), device.Kind.Arrived()) != 0:
		fault("a %s cannot become a %s; give it a new id", f.known.Kind.Role(), device.Kind.Role())
	case f.known != nil && f.known.Kind.Role() != device.Kind.Role():
		fault("a heater cannot become a battery, nor a battery a heater; give it a new id")
	case device.Kind.Stores() && device.Capacity == 0 && row.Blank.Has(grid.CapacityCell):
		fault("capacity_kwh is empty; a new %s needs it", device.Kind.Role())
	case device.Reserve > device.Capacity:
		fault("reserve_kwh is %s, which is more than its capacity_kwh of %s", cell(device.Reserve), cell(device.Capacity))
	}
	return c.faulty == faulty
}

// count tallies a sound fitting, and reports whether it changes anything.
func (r *refit) count(f *fitting) bool {
	c, id, count := r.comparison, f.device.ID, &r.result.Devices
	if f.evicts {
		c.doubtReplacement(&f.replaces.Device, &f.device)
		c.describe(schema.TableDevices, id, func() string { return "replaces " + f.replaces.ID + " in home " + r.homeID })
	}
	switch {
	case !f.isIn:
		count.Removed++
		c.describe(schema.TableDevices, id, func() string { return "removed from home " + f.device.Home })
	case !f.wasIn:
		count.Added++
		c.doubtDevice(&grid.Device{}, &f.device)
		if f.known == nil {
			c.adds(devicesTable, id)
		}
		if others := r.unlisted(f.device.Kind.Role()); len(others) > 0 && !f.evicts {
			c.describe(schema.TableDevices, id, func() string { return "is added beside " + strings.Join(others, ", ") + " in home " + r.homeID })
		}
	case f.known.Device == f.device && f.evicts:
		count.Changed++
	case f.known.Device == f.device:
		count.Unchanged++
		return false
	default:
		count.Changed++
		c.doubtDevice(&f.known.Device, &f.device)
		c.doubtReplacement(&f.known.Device, &f.device)
		c.describe(schema.TableDevices, id, func() string { return deviceChanges(f.known.Device, f.device).String() })
	}
	return true
}
