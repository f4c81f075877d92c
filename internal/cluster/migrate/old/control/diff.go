package control

import (
	"fmt"
	"reflect"
	"strconv"
	"strings"
	"time"

	"northmere.example/rebound/internal/cluster/migrate/old/grid"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// maxRowChanges bounds schema.ImportResult.Changes.
const maxRowChanges = 100

// Diff checks an import against the directory. It returns the rows that are
// new or differ, and a summary; or an error that lists the faulty rows.
// Ids must be unique within each table of the import.
func (d *Directory) Diff(fleet grid.Fleet) (grid.Fleet, schema.ImportResult, error) {
	c := comparison{directory: d}
	c.transformers(fleet.Transformers)
	c.homes(fleet.Homes)
	c.devices(fleet.Devices)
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

	changed grid.Fleet
	result  schema.ImportResult
	faults  []schema.RowError
	faulty  int
}

func (c *comparison) fault(table, id, format string, args ...any) {
	if c.faulty++; c.faulty <= schema.MaxRowErrors {
		c.faults = append(c.faults, schema.RowError{Table: table, ID: id, Message: fmt.Sprintf(format, args...)})
	}
}

func (c *comparison) transformers(rows []grid.Transformer) {
	c.newTransformers = make(map[string]bool, len(rows))
	for _, t := range rows {
		c.newTransformers[t.ID] = true
		switch old := c.directory.Transformers.get(t.ID); {
		case old == nil:
			c.result.Transformers.Added++
		case old.Transformer == old.merge(t) && old.ImportedLimit == t.Limit:
			c.result.Transformers.Unchanged++
			continue
		default:
			c.change(&c.result.Transformers, schema.TableTransformers, t.ID, old.Transformer, old.merge(t))
		}
		c.changed.Transformers = append(c.changed.Transformers, t)
	}
}

func (c *comparison) homes(rows []grid.Home) {
	c.sockets = make(map[string][2]string, len(rows))
	for _, h := range rows {
		if !c.newTransformers[h.Transformer] && c.directory.Transformers.get(h.Transformer) == nil {
			c.fault(schema.TableHomes, h.ID, "transformer %q is neither enrolled nor in this import", h.Transformer)
		}
		switch old := c.directory.Homes.get(h.ID); {
		case old == nil || old.Unenrolled:
			c.sockets[h.ID] = [2]string{}
			c.result.Homes.Added++
		case old.Home == old.merge(h):
			c.result.Homes.Unchanged++
			continue
		default:
			c.change(&c.result.Homes, schema.TableHomes, h.ID, old.Home, old.merge(h))
		}
		c.changed.Homes = append(c.changed.Homes, h)
	}
}

func (c *comparison) devices(rows []grid.Device) {
	for _, device := range rows {
		sockets, known := c.sockets[device.Home]
		if home := c.directory.Homes.get(device.Home); !known && home != nil && !home.Unenrolled {
			sockets, known = home.Devices, true
		}
		socket, old := socketOf(device.Kind), c.directory.Devices.get(device.ID)
		switch {
		case !known:
			c.fault(schema.TableDevices, device.ID, "home %q is neither enrolled nor in this import", device.Home)
		case old != nil && old.Home != device.Home:
			c.fault(schema.TableDevices, device.ID, "it belongs to home %q; a device that moves house needs a new id", old.Home)
		case old != nil && socketOf(old.Kind) != socket:
			c.fault(schema.TableDevices, device.ID, "a heater cannot become a battery, nor a battery a heater; give it a new id")
		case sockets[socket] != "" && sockets[socket] != device.ID:
			c.fault(schema.TableDevices, device.ID,
				"home %q already has %q, and may have one heater and one battery; to replace a device, unenrol the home and import it again",
				device.Home, sockets[socket])
		case sockets[socket] == "":
			sockets[socket] = device.ID
			c.sockets[device.Home] = sockets
			c.result.Devices.Added++
			c.changed.Devices = append(c.changed.Devices, device)
		case old.Device == device:
			c.result.Devices.Unchanged++
		default:
			c.change(&c.result.Devices, schema.TableDevices, device.ID, old.Device, device)
			c.changed.Devices = append(c.changed.Devices, device)
		}
	}
}

// change counts a changed row, and describes the first few field by field.
func (c *comparison) change(count *schema.Diff, table, id string, before, after any) {
	if count.Changed++; len(c.result.Changes) == maxRowChanges {
		return
	}
	var parts []string
	for field, now := range reflect.ValueOf(after).Fields() {
		if was := reflect.ValueOf(before).FieldByIndex(field.Index); !was.Equal(now) {
			parts = append(parts, fmt.Sprintf("%s %v to %v", field.Name, readable(was.Interface()), readable(now.Interface())))
		}
	}
	c.result.Changes = append(c.result.Changes, schema.RowChange{Table: table, ID: id, Change: strings.Join(parts, ", ")})
}

// readable gives a field of a row with its unit.
func readable(value any) any {
	switch v := value.(type) {
	case protocol.Watts:
		return fmt.Sprintf("%g kW", v.KW())
	case protocol.WattHours:
		return fmt.Sprintf("%g kWh", float64(v)/1000)
	case protocol.CentiC:
		return fmt.Sprintf("%g °C", v.C())
	case protocol.Millis:
		return v.Duration()
	case protocol.Minute:
		if v == 0 {
			return "none"
		}
		return v.Start().Time().Format(time.RFC3339)
	case string:
		return strconv.Quote(v)
	}
	return value
}
