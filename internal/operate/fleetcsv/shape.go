package fleetcsv

import (
	"regexp"
	"slices"
	"strings"

	"northmere.example/rebound/schema"
)

// checkShape faults a row whose cells may not be under their own headers.
func (r *row) checkShape(header header) {
	if r.width == 0 {
		r.width = len(header.cells)
		// Meters' exports may end every row with a separator, or only the header. A fleet's file gets no such
		// allowance: there it looks just like a stray separator that has pushed a medical flag into the notes.
		if r.timeColumn != "" && len(r.cells) >= filledWidth(header.cells) {
			r.width = len(r.cells)
		}
	}
	if joined := r.joinedRows(filledWidth(header.cells)); joined > 0 {
		r.fail("a quote joins lines %d to %d, which look like rows of their own; remove ditto marks and stray quotes, or put the cell's text on one line", r.line, r.line+joined)
	}
	switch {
	case len(r.cells) == r.width && filledWidth(r.cells) <= len(header.cells):
	case len(r.cells) == len(header.cells):
		r.fail("the first row has %d cells and this row has %d; look for a stray or lost %q", r.width, len(r.cells), r.separator)
	default:
		r.fail("the header has %d cells and this row has %d; look for a stray or lost %q, also at the end of the line", len(header.cells), len(r.cells), r.separator)
	}
}

// joinedRows counts a row's lines after the first, if that and another would each fill a row of some width without their quotes.
func (r *row) joinedRows(width int) int {
	if !slices.ContainsFunc(r.cells, func(cell string) bool { return strings.Contains(cell, "\n") }) {
		return 0
	}
	separator := string(r.separator)
	whole := func(line string) bool { return strings.Count(line, separator) >= width-1 }
	if lines := strings.Split(strings.Join(r.cells, separator), "\n"); whole(lines[0]) && slices.ContainsFunc(lines[1:], whole) {
		return len(lines) - 1
	}
	return 0
}

// checkTitles refuses rows above the header, where sorting a sheet leaves them. They would pass for titles.
func (r *row) checkTitles(table table, header header) error {
	for i, line := range header.above {
		// A quoted cell may go on in the next lines.
		if r.cells, _ = newCSV(strings.NewReader(strings.Join(header.above[i:], "")), r.separator).Read(); strings.TrimSpace(line) == "" {
			continue
		}
		if r.isData(table, len(header.cells)) {
			return schema.Errorf(schema.Invalid, "%s: line %d looks like a row, but is above the header; move line %d to the top", r.table, i+1, header.line)
		}
	}
	return nil
}

var (
	// codeLike fits ids such as 10481 and R-7, and dateLike the dates among those.
	codeLike = regexp.MustCompile(`^[^\s:]*\d[^\s:]*$`)
	dateLike = regexp.MustCompile(`^\d{1,4}[-/.](\d{1,2}|\pL{3,9})[-/.]\d{1,4}$`)
	// numberLike fits a reading, with or without its unit.
	numberLike = regexp.MustCompile(`^[-+]?[\d.,]*\d ?[°\pL]*$`)
)

// isData tells a row from a title, which may be padded to the header's width.
func (r *row) isData(table table, width int) bool {
	if r.timeColumn != "" {
		reading := r.own(table.reading())
		return len(r.cells) == width && strings.ContainsAny(r.own(r.timeColumn), "0123456789") && numberLike.MatchString(reading) && !dateLike.MatchString(reading)
	}
	enrolled := func(column string) bool { return r.reader.known != nil && r.reader.known(column, r.own(column)) }
	id := r.own(r.key)
	_, flagged := flagWords[strings.ToLower(r.own("medical"))]
	switch {
	case id != "" && len(r.cells) > 1 && enrolled(r.key):
		return true
	case id == "" || len(r.cells) != width || summaryLabel.MatchString(id) || !flagged && r.own("medical") != "":
		return false
	}
	filled := slices.ContainsFunc(table.columns[1:], func(column string) bool { return r.own(column) != "" })
	return flagged || enrolled(parentColumns[r.table]) || filled && codeLike.MatchString(id) && !dateLike.MatchString(id)
}

// empty reports whether a row has only dashes, NULL and the like. An id may be spelt like one of those.
func (r *row) empty() bool {
	return !slices.ContainsFunc(r.cells, func(cell string) bool { return !isBlank(strings.TrimSpace(cell)) }) && r.own(r.key) == ""
}
