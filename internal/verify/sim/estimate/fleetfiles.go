package estimate

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/operate/fleetcsv"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/schema"
)

// fleetFile is one file of transformers, homes or devices.
type fleetFile struct {
	table, path string
	reader      *fleetcsv.Reader
}

func (r *reading) readFleet() error {
	var (
		all   grid.Rows
		files []fleetFile
	)
	for _, table := range fleetcsv.FleetTables {
		for _, path := range r.Paths[table] {
			reader, err := r.read(map[string]string{table: path})
			if err != nil {
				return err
			}
			rows, err := reader.Rows()
			if err != nil {
				return fmt.Errorf("%s: %w", path, err)
			}
			r.keepNotes(reader)
			r.fillIn(&rows, path)
			files = append(files, fleetFile{table, path, reader})
			all.Transformers, all.Homes = append(all.Transformers, rows.Transformers...), append(all.Homes, rows.Homes...)
			all.Devices = append(all.Devices, rows.Devices...)
		}
	}
	err := r.review(all)
	if refusal, ok := errors.AsType[*schema.Error](err); ok {
		r.locate(refusal.Rows, files)
	}
	if err == nil {
		r.Fleet = fleetOf(all)
	}
	return err
}

// fillIn supplies what an import needs and an estimate does not. Planning tools export a file for each feeder, and no home is really held.
func (r *reading) fillIn(rows *grid.Rows, path string) {
	for i := range rows.Homes {
		rows.Homes[i].Blank &^= grid.MedicalColumn
	}
	if len(rows.Transformers) == 0 || slices.ContainsFunc(rows.Transformers, func(t grid.TransformerRow) bool { return t.Feeder != "" }) {
		return
	}
	name := strings.TrimSuffix(filepath.Base(path), filepath.Ext(path))
	name = cmp.Or(strings.Trim(strings.TrimSuffix(name, schema.TableTransformers), "_-. "), name)
	for i := range rows.Transformers {
		t := &rows.Transformers[i]
		t.Feeder, t.Blank = name, t.Blank&^grid.FeederCell
	}
	r.Notes = append(r.Notes, fmt.Sprintf("%s names no feeder, so it is taken as the feeder %s.", filepath.Base(path), name))
}

// review makes the checks that a cluster makes of an import.
func (r *reading) review(rows grid.Rows) error {
	if err := cmp.Or(
		inOneFile(schema.TableTransformers, rows.Transformers, func(t *grid.TransformerRow) (string, grid.Status) { return t.ID, t.Status }),
		inOneFile(schema.TableHomes, rows.Homes, func(h *grid.HomeRow) (string, grid.Status) { return h.ID, h.Status }),
		inOneFile(schema.TableDevices, rows.Devices, func(d *grid.DeviceRow) (string, grid.Status) { return d.ID, d.Status }),
	); err != nil {
		return err
	}
	empty := control.New(1)
	review, err := control.ReviewImport(rows, wire.CurrentFormat, func(step func(*control.Directory)) { step(&empty.Directory) })
	if err == nil && review.Result.NeedsConfirming != nil && !r.Options.Confirm {
		return review.Result.NeedsConfirming.Refusal()
	}
	return err
}

// inOneFile refuses an id that two files have. The reader has refused one that a file has twice.
func inOneFile[Row any](table string, rows []Row, idOf func(*Row) (string, grid.Status)) error {
	seen := make(map[string]bool, len(rows))
	for i := range rows {
		id, status := idOf(&rows[i])
		if status == grid.Removed {
			continue
		}
		if seen[id] {
			return fmt.Errorf("%s: %q is in two files; give each row once, with an id of its own", table, id)
		}
		seen[id] = true
	}
	return nil
}

// locate gives each fault its line, and its file where a table has several.
func (r *reading) locate(faults []schema.RowError, files []fleetFile) {
	for i := range faults {
		for _, file := range files {
			if file.reader.Locate(faults[i : i+1]); faults[i].Line == 0 {
				continue
			}
			if len(r.Paths[file.table]) > 1 {
				faults[i].Table = file.path
			}
			break
		}
	}
}

// fleetOf returns what sound rows would enrol in an empty cluster.
func fleetOf(rows grid.Rows) (fleet grid.Fleet) {
	for i := range rows.Transformers {
		if row := &rows.Transformers[i]; row.Status != grid.Removed {
			t, _ := row.Over(nil, 0)
			fleet.Transformers = append(fleet.Transformers, t)
		}
	}
	for i := range rows.Homes {
		if row := &rows.Homes[i]; row.Status != grid.Removed {
			fleet.Homes = append(fleet.Homes, row.Over(nil))
		}
	}
	for i := range rows.Devices {
		if row := &rows.Devices[i]; row.Status != grid.Removed {
			fleet.Devices = append(fleet.Devices, row.Over(nil))
		}
	}
	return fleet
}
