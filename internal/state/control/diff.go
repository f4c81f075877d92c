package control

import (
	"fmt"
	"slices"
	"strings"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/schema"
)

const (
	// maxRowChanges bounds schema.ImportResult.Changes.
	maxRowChanges = 100
	// rowsPerStep takes a few milliseconds to compare.
	rowsPerStep = 4096
)

// Diff checks an import against the directory. It returns the rows that are
// new or differ, and a summary; or an error that lists the faulty rows.
// Ids must be unique within each table of the import.
func (d *Directory) Diff(fleet grid.Fleet) (grid.Fleet, schema.ImportResult, error) {
	return DiffInSteps(fleet, func(step func(*Directory)) { step(d) })
}

// DiffInSteps is Diff for a reader that must not keep the log waiting. It calls look for every few thousand rows,
// and the directory may change in between. That is safe, since the rows that differ are checked again on apply.
func DiffInSteps(fleet grid.Fleet, look func(step func(*Directory))) (grid.Fleet, schema.ImportResult, error) {
	c := comparison{newTransformers: make(map[string]bool, len(fleet.Transformers)), sockets: make(map[string][2]string, len(fleet.Homes)), refitted: map[homeSocket]bool{}}
	for _, part := range split(fleet, rowsPerStep) {
		look(func(d *Directory) {
			c.directory = d
			c.transformers(part.Transformers)
			c.homes(part.Homes)
			c.devices(part.Devices)
		})
	}
	if err := c.refusal(); err != nil {
		return grid.Fleet{}, schema.ImportResult{}, err
	}
	return c.changed, c.result, nil
}

// refusal lists the faulty rows, if there are any.
func (c *comparison) refusal() error {
	if c.faulty == 0 {
		return nil
	}
	err := schema.Errorf(schema.Invalid, "nothing was imported, because of %s; correct the files and import again", schema.Count(c.faulty, "faulty row"))
	err.Rows = c.faults
	return err
}

// comparison is one run of Diff.
type comparison struct {
	directory *Directory
	// The import's transformers, and its homes with the devices that they would have.
	newTransformers map[string]bool
	sockets         map[string][2]string
	// refitted holds the sockets of unenrolled homes that this import has filled. Any other may take a new device.
	refitted map[homeSocket]bool

	changed grid.Fleet
	result  schema.ImportResult
	faults  []schema.RowError
	faulty  int
}

type homeSocket struct {
	home   string
	socket int
}

func (c *comparison) fault(table, id, format string, args ...any) {
	if c.faulty++; c.faulty <= schema.MaxRowErrors {
		c.faults = append(c.faults, schema.RowError{Table: table, ID: id, Message: fmt.Sprintf(format, args...)})
	}
}

func (c *comparison) transformers(rows []grid.Transformer) {
	for _, t := range rows {
		c.newTransformers[t.ID] = true
		old := c.directory.transformers.get(t.ID)
		inForce := t
		if inForce.Limit = old.limitAfter(t.Limit); inForce.Limit != t.Limit {
			c.overrule(schema.TableTransformers, t.ID, fmt.Sprintf("its limit is %g kW, as an operator set it", inForce.Limit.KW()))
		}
		switch {
		case old == nil:
			c.result.Transformers.Added++
		case old.imported() == t:
			c.result.Transformers.Unchanged++
			continue
		default:
			c.change(&c.result.Transformers, schema.TableTransformers, t.ID, func() fieldChanges { return transformerChanges(old.imported(), t) })
		}
		c.changed.Transformers = append(c.changed.Transformers, t)
	}
}

func (c *comparison) homes(rows []grid.Home) {
	for _, h := range rows {
		if !c.newTransformers[h.Transformer] && c.directory.transformers.get(h.Transformer) == nil {
			c.fault(schema.TableHomes, h.ID, "transformer %q is neither enrolled nor in this import", h.Transformer)
		}
		if old := c.directory.homes.get(h.ID); old == nil {
			c.sockets[h.ID] = [2]string{}
			c.result.Homes.Added++
		} else if !c.knownHome(old, h) {
			continue
		}
		c.changed.Homes = append(c.changed.Homes, h)
	}
}

// knownHome reports whether a row differs from the one that was last imported for its home.
func (c *comparison) knownHome(old *homeRow, row grid.Home) bool {
	before := old.sources()
	after := before.withImport(row)
	if len(after.imported.OptOuts) > maxOptOuts {
		c.fault(schema.TableHomes, row.ID, "imports have given it over %d opt-outs; import it once with none as its opt_out_from", maxOptOuts)
	}
	if standing := overruling(old, &after, row); len(standing) > 0 {
		c.overrule(schema.TableHomes, row.ID, strings.Join(standing, "; "))
	}
	if after.imported.Equal(before.imported) {
		c.result.Homes.Unchanged++
		return false
	}
	c.change(&c.result.Homes, schema.TableHomes, row.ID, func() fieldChanges { return homeChanges(before.imported, after.imported) })
	return true
}

// overruling lists the corrections that contradict a home's row in an import.
func overruling(home *homeRow, sources *homeSources, row grid.Home) (standing []string) {
	if home.unenrolled {
		standing = append(standing, "it stays unenrolled until an operator enrols it")
	}
	if sources.transformer != "" {
		standing = append(standing, "it stays behind "+sources.transformer+", where an operator moved it")
	}
	if sources.medical && !row.Medical {
		standing = append(standing, "it stays medically excluded by an operator")
	}
	if slices.ContainsFunc(row.OptOuts, sources.wasEnded) {
		standing = append(standing, "an operator has ended an opt-out that it lists")
	}
	return standing
}

func (c *comparison) overrule(table, id, standing string) {
	if c.result.Overruled++; c.result.Overruled <= maxRowChanges {
		c.result.OverruledRows = append(c.result.OverruledRows, schema.RowChange{Table: table, ID: id, Change: standing})
	}
}

func (c *comparison) devices(rows []grid.Device) {
	for _, device := range rows {
		sockets, known := c.sockets[device.Home]
		home := c.directory.homes.get(device.Home)
		if !known && home != nil {
			sockets, known = home.devices, true
		}
		socket, old := socketOf(device.Kind), c.directory.devices.get(device.ID)
		if place := (homeSocket{device.Home, socket}); home != nil && home.unenrolled && !c.refitted[place] {
			if c.refitted[place] = true; sockets[socket] != device.ID {
				sockets[socket] = ""
			}
		}
		switch {
		case !known:
			c.fault(schema.TableDevices, device.ID, "home %q is neither enrolled nor in this import", device.Home)
		case old != nil && old.Home != device.Home:
			c.fault(schema.TableDevices, device.ID, "it belongs to home %q; a device that moves house needs a new id", old.Home)
		case old != nil && socketOf(old.Kind) != socket:
			c.fault(schema.TableDevices, device.ID, "a heater cannot become a battery, nor a battery a heater; give it a new id")
		case sockets[socket] != "" && sockets[socket] != device.ID:
			c.fault(schema.TableDevices, device.ID,
				"home %q already has %q, and may have one heater and one battery; to replace a device, unenrol the home, import the new one, and enrol the home again",
				device.Home, sockets[socket])
		case sockets[socket] == "":
			sockets[socket] = device.ID
			c.sockets[device.Home] = sockets
			c.result.Devices.Added++
			c.changed.Devices = append(c.changed.Devices, device)
		case old.Device == device:
			c.result.Devices.Unchanged++
		default:
			c.change(&c.result.Devices, schema.TableDevices, device.ID, func() fieldChanges { return deviceChanges(old.Device, device) })
			c.changed.Devices = append(c.changed.Devices, device)
		}
	}
}

// change counts a changed row, and describes the first few field by field.
func (c *comparison) change(count *schema.Diff, table, id string, changes func() fieldChanges) {
	if count.Changed++; len(c.result.Changes) < maxRowChanges {
		c.result.Changes = append(c.result.Changes, schema.RowChange{Table: table, ID: id, Change: changes().String()})
	}
}
