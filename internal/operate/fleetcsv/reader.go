// Package fleetcsv reads and writes a utility's fleet data as CSV: enrolment,
// history and weather. It takes files as spreadsheets save them, and refuses
// what it could only guess at, naming the line and the fix.
package fleetcsv

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/schema"
)

// Reader gathers the tables of one import, and the faults in their rows.
type Reader struct {
	headers map[columnKey]string // from ImportOptions.Map
	fills   map[columnKey]string // from ImportOptions.Set
	decimal string
	times   timeParser

	read    map[string]bool
	ignored []string
	faults  []schema.RowError
	faulty  int

	fleet     grid.Fleet
	lines     map[string]map[string]int // by table and id, the first line that named it
	spellings map[[2]string]string      // by column and loosely spelt name, the first spelling
	meters    map[string][]sample
	devices   map[string][]sample
	weather   map[string][]sample
}

type columnKey struct{ table, column string }

// NewReader returns a Reader, or says which option is wrong.
func NewReader(options schema.ImportOptions) (*Reader, error) {
	r := &Reader{
		decimal:   options.Decimal,
		times:     timeParser{order: options.DateOrder, seen: map[string]time.Time{}},
		read:      map[string]bool{},
		lines:     map[string]map[string]int{},
		spellings: map[[2]string]string{},
		meters:    map[string][]sample{},
		devices:   map[string][]sample{},
		weather:   map[string][]sample{},
	}
	var err error
	if r.headers, err = parseAssignments("map", options.Map); err != nil {
		return nil, err
	}
	if r.fills, err = parseAssignments("set", options.Set); err != nil {
		return nil, err
	}
	if r.times.zone, err = parseZone(options.TimeZone); err != nil {
		return nil, err
	}
	return r, nil
}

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

// IgnoredColumns lists the headers that matched no column, as table.header.
func (r *Reader) IgnoredColumns() []string { return r.ignored }

// Locate adds lines to the faults that the dispatcher found in rows that r read.
func (r *Reader) Locate(faults []schema.RowError) {
	for i, fault := range faults {
		if fault.Line == 0 {
			faults[i].Line = r.lines[fault.Table][fault.ID]
		}
	}
}

func (r *Reader) fault(table string, line int, id, format string, args ...any) {
	r.faulty++
	if len(r.faults) < schema.MaxRowErrors {
		r.faults = append(r.faults, schema.RowError{Table: table, Line: line, ID: id, Message: fmt.Sprintf(format, args...)})
	}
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
