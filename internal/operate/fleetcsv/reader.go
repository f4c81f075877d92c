// Package fleetcsv reads and writes a utility's fleet data as CSV: enrolment,
// history and weather. It takes files as spreadsheets save them, and refuses
// what it could only guess at, naming the line and the fix.
package fleetcsv

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"northmere.example/rebound/internal/decide/intake"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// Reader gathers the tables of one import, and the faults in their rows.
type Reader struct {
	headers map[columnKey]string // from ImportOptions.Map
	fills   map[columnKey]string // from ImportOptions.Set
	units   map[columnKey]string // from ImportOptions.Unit
	decimal string
	times   timeParser
	// now is the cluster's time, or zero if that is not known.
	now   protocol.Minute
	known func(column, id string) bool

	read    map[string]bool
	ignored []string
	notes   []string
	noted   int
	unused  intake.Refusals
	faults  []schema.RowError
	faulty  int

	rows                     grid.Rows
	ratings                  schema.Ratings
	banks                    map[string]*bank
	lines                    map[string]map[string]int // by table and id, the first line that named it
	spellings                map[[2]string]string      // by column and loosely spelt name, the first spelling
	meters, devices, weather *series
	houses                   houseFiles
	// bareDegrees says that some of the weather was read with no unit.
	bareDegrees bool
	// spoilt, unless nil, takes the first fault of each id in place of faults.
	spoilt map[string]schema.RowError
}

type columnKey struct{ table, column string }

// NewReader returns a Reader, or says which option is wrong.
func NewReader(options schema.ImportOptions) (*Reader, error) {
	r := &Reader{
		decimal:   options.Decimal,
		times:     timeParser{order: options.DateOrder, seen: map[zonedText]moment{}, dotted: new(dottedDates)},
		read:      map[string]bool{},
		lines:     map[string]map[string]int{},
		spellings: map[[2]string]string{},
		banks:     map[string]*bank{},
		meters:    newSeries(schema.TableMeterHistory),
		devices:   newSeries(schema.TableDeviceHistory),
		weather:   newSeries(schema.TableWeather),
		houses:    houseFiles{series: newSeries(schema.TableHouseMeters), channels: map[string]*channel{}, mapped: map[string]place{}},
	}
	var err error
	if r.headers, err = parseAssignments("map", options.Map); err != nil {
		return nil, err
	}
	if r.fills, err = parseAssignments("set", options.Set); err != nil {
		return nil, err
	}
	if r.units, err = parseAssignments("unit", options.Unit); err != nil {
		return nil, err
	}
	for key := range r.units {
		if _, measured := quantities[key.column]; !measured {
			return nil, schema.Errorf(schema.Invalid, "unit: %s.%s cannot be given in another unit; convert it in the file", key.table, key.column)
		}
	}
	if r.times.zone, err = parseZone(options.TimeZone); err != nil {
		return nil, err
	}
	return r, nil
}

// SetClock gives the cluster's time, after which there is no history, and its zone, in which an opt-out's date begins.
func (r *Reader) SetClock(now time.Time) {
	r.now, r.times.local = protocol.InstantOf(now).Minute(), now.Location()
}

// SetKnown gives a way to ask whether an id in a column such as home_id is enrolled. Such a row is never taken for a summary.
func (r *Reader) SetKnown(known func(column, id string) bool) { r.known = known }

// parseAssignments reads options of the form table.column=text.
func parseAssignments(option string, assignments []string) (map[columnKey]string, error) {
	parsed := map[columnKey]string{}
	for _, assignment := range assignments {
		target, text, assigns := strings.Cut(assignment, "=")
		tableName, columnName, _ := strings.Cut(target, ".")
		table, known := tables[tableName]
		if !assigns || !known {
			return nil, schema.Errorf(schema.Invalid, "%s %q: write table.column=text, where table is one of %s",
				option, assignment, strings.Join(slices.Sorted(maps.Keys(tables)), ", "))
		}
		if !slices.Contains(table.columns, columnName) {
			return nil, schema.Errorf(schema.Invalid, "%s %q: the columns of %s are %s",
				option, assignment, tableName, strings.Join(table.columns, ", "))
		}
		parsed[columnKey{tableName, columnName}] = text
	}
	return parsed, nil
}

// HasOnly reports whether one table is all that was read.
func (r *Reader) HasOnly(table string) bool { return len(r.read) == 1 && r.read[table] }

// IgnoredColumns lists the headers that matched no column, as table.header.
func (r *Reader) IgnoredColumns() []string { return r.ignored }

// Unused lists the readings that History has set aside.
func (r *Reader) Unused() []schema.Unused { return r.unused.List }

// maxNotes bounds Notes.
const maxNotes = 100

// Notes tells of rows that were skipped or combined.
func (r *Reader) Notes() []string {
	if more := r.noted - len(r.notes); more > 0 {
		return append(slices.Clip(r.notes), fmt.Sprintf("There are %d more such notes.", more))
	}
	return r.notes
}

func (r *Reader) note(format string, args ...any) {
	if r.noted++; r.noted <= maxNotes {
		r.notes = append(r.notes, fmt.Sprintf(format, args...))
	}
}

// Locate adds lines to the faults that the dispatcher found in rows that r read.
func (r *Reader) Locate(faults []schema.RowError) {
	for i, fault := range faults {
		if fault.Line == 0 {
			faults[i].Line = r.lines[fault.Table][fault.ID]
		}
	}
}

func (r *Reader) fault(table string, line int, id, format string, args ...any) {
	if r.spoilt != nil {
		r.spoilt[id] = cmp.Or(r.spoilt[id], schema.RowError{Table: table, Line: line, ID: id, Message: fmt.Sprintf(format, args...)})
		return
	}
	r.faulty++
	if len(r.faults) < schema.MaxRowErrors {
		r.faults = append(r.faults, schema.RowError{Table: table, Line: line, ID: id, Message: fmt.Sprintf(format, args...)})
	}
}

// Refusal lists the faulty rows in order, together with those that the dispatcher found. It may know of more than it listed.
func (r *Reader) Refusal(found []schema.RowError) error {
	r.Locate(found)
	place := func(a, b schema.RowError) int {
		return cmp.Or(slices.Index(FleetTables, a.Table)-slices.Index(FleetTables, b.Table), a.Line-b.Line)
	}
	all := slices.Concat(r.faults, found)
	slices.SortStableFunc(all, place)
	all = slices.CompactFunc(all, func(a, b schema.RowError) bool { return place(a, b) == 0 })
	err := schema.Errorf(schema.Invalid, "nothing was imported; faulty rows: %d", max(len(all), r.faulty))
	if len(found) == schema.MaxRowErrors || len(found) > 0 && r.faulty > len(r.faults) {
		err.Message += " or more"
	}
	err.Rows = all[:min(len(all), schema.MaxRowErrors)]
	return err
}

// err reports the faults so far, or that there was nothing to import.
func (r *Reader) err() error {
	switch {
	case r.faulty > 0:
		err := schema.Errorf(schema.Invalid, "nothing was imported; faulty rows: %d", r.faulty)
		err.Rows = r.faults
		return err
	case len(r.read) == 0:
		return schema.Errorf(schema.Invalid, "no file was given")
	}
	return nil
}
