package control

import (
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
	// replaces is the device whose place it takes, or nil.
	replaces *deviceRow
}

// fit works out a row's fitting in a home, which is nil if it is new. A device that was removed or replaced
// comes back only if its row says so, since exports go on listing old devices.
func (d *Directory) fit(home *homeRow, row *grid.DeviceRow) fitting {
	f := fitting{known: d.devices.get(row.ID)}
	var earlier *grid.Device
	if f.known != nil {
		earlier = &f.known.Device
		f.wasIn = home != nil && home.devices[socketOf(earlier.Kind)] == row.ID
	}
	f.isIn = row.Status == grid.Active || row.Status != grid.Removed && (f.wasIn || f.known == nil)
	f.device = row.Over(earlier)
	if f.isIn && !f.wasIn && home != nil {
		f.replaces = d.devices.get(home.devices[socketOf(f.device.Kind)])
	}
	if f.replaces != nil && f.known == nil {
		// A new thermostat is on the same equipment, whose strips and compressor still need allowing for.
		f.device = row.Over(&f.replaces.Device)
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

// importDevices carries out and records the rows of one home's devices.
func (s *State) importDevices(c *Command, index uint64, home *homeRow, rows []*grid.DeviceRow) {
	d := &s.Directory
	for _, f := range d.fitAll(home, rows) {
		id, socket := f.device.ID, socketOf(f.device.Kind)
		var changes fieldChanges
		switch {
		case f.wasIn && f.isIn:
			changes = deviceChanges(d.devices.get(id).Device, f.device)
		case f.isIn:
			compare(&changes, socketNames[socket], home.devices[socket], id)
			changes = append(changes, deviceChanges(grid.Device{}, f.device).asFirst()...)
			d.setSocket(home, socket, id)
		case home.devices[socket] == id: // unless another row has replaced it
			compare(&changes, socketNames[socket], id, "")
			d.setSocket(home, socket, "")
		}
		if f.device.Home = home.ID; f.known == nil {
			d.alike.add(devicesTable, id, len(d.devices.rows))
		}
		d.devices.put(deviceRow{Device: f.device, listed: index})
		if len(changes) > 0 {
			s.fileImport(c, &home.Home, id, changes)
		}
	}
}

func (d *Directory) setSocket(home *homeRow, socket int, device string) {
	switch was := home.devices[socket]; {
	case home.unenrolled:
	case was == "":
		d.enrolledDevices++
	case device == "":
		d.enrolledDevices--
	}
	home.devices[socket] = device
}

// devices checks the rows of one home's devices. It returns those that change anything, and whether one changes a device that the home has.
func (c *comparison) devices(item *Item, home *homeRow) (changed []*grid.DeviceRow, refits bool) {
	var taken [len(socketNames)]string
	for i, f := range c.directory.fitAll(home, item.Devices) {
		row, socket := item.Devices[i], socketOf(f.device.Kind)
		switch {
		case !f.wasIn && !f.isIn:
			if c.result.Devices.Unchanged++; row.Status != grid.Removed {
				c.overrule(schema.TableDevices, row.ID, "it was removed or replaced, and stays so unless its status is active")
			}
			continue
		case !c.soundDevice(row, &f, home != nil || item.Home != nil):
			continue
		case f.isIn && taken[socket] != "":
			c.fault(schema.TableDevices, row.ID, "this import also gives home %q the %s %q, and a home may have one; give the old one the status removed",
				item.HomeID, socketNames[socket], taken[socket])
			continue
		case f.isIn:
			taken[socket] = row.ID
		}
		if c.countDevice(&f) {
			changed, refits = append(changed, row), refits || f.wasIn || f.replaces != nil
		}
	}
	return changed, refits
}

func (c *comparison) soundDevice(row *grid.DeviceRow, f *fitting, housed bool) bool {
	faulty := c.faulty
	fault := func(format string, args ...any) { c.fault(schema.TableDevices, row.ID, format, args...) }
	switch device := &f.device; {
	case f.known == nil && row.Blank.Has(grid.HomeCell|grid.KindCell), device.Rated == 0 && row.Blank.Has(grid.RatedCell):
		fault("it is new, so it needs home_id, kind and rated_kw")
	case !housed:
		fault("home %q is neither enrolled nor in this import", device.Home)
	case f.known != nil && f.known.Home != device.Home:
		fault("it belongs to home %q; a device that moves house needs a new id", f.known.Home)
	case f.known != nil && socketOf(f.known.Kind) != socketOf(device.Kind):
		fault("a heater cannot become a battery, nor a battery a heater; give it a new id")
	case device.Kind == grid.Battery && device.Capacity == 0 && row.Blank.Has(grid.CapacityCell):
		fault("capacity_kwh is empty; a new battery needs it")
	case device.Reserve > device.Capacity:
		fault("reserve_kwh is %s, which is more than its capacity_kwh of %s", cell(device.Reserve), cell(device.Capacity))
	}
	return c.faulty == faulty
}

// countDevice tallies a sound fitting, and reports whether it changes anything.
func (c *comparison) countDevice(f *fitting) bool {
	id, count := f.device.ID, &c.result.Devices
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
		if old := f.replaces; old != nil {
			c.doubtReplacement(&old.Device, &f.device)
			c.describe(schema.TableDevices, id, func() string { return "replaces " + old.ID + " in home " + old.Home })
		}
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
