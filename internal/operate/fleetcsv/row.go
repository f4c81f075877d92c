package fleetcsv

import (
	"errors"
	"fmt"
	"math"
	"regexp"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

const maxNameBytes = 128

// row gives typed access to one line. A row reports only its first fault, and
// its getters go on returning harmless values, so that callers check once.
type row struct {
	reader    *Reader
	table     string
	key       string // the column that identifies it
	separator rune
	sources   map[string]source
	// cellSources are those that fill one of grid.Cells.
	cellSources []source
	// timeColumn has a reading's time, which starts its interval or else ends it.
	timeColumn string
	starts     bool
	times      timeParser
	// zoned says that the file names the zone of all its times, and zoneNoted that a row's has been seen to differ from the option.
	zoned, zoneNoted bool
	// measure is that of the main column, and exports that of export_kw.
	measure
	exports   measure
	unitWords map[string]string
	// ownUnitRead is set whenever a cell or its row names the unit.
	ownUnitRead bool
	// unitless refuses the whole file, since not even its first reading has a unit.
	unitless error
	// width is how many cells each row must have, once the first is read.
	width  int
	marks  marks
	misses map[string]*misses // by column

	cells  []string
	line   int
	failed bool
}

// source says where a column's value comes from. The fill stands in for a blank or absent cell.
type source struct {
	position int
	fill     string
	cell     grid.Cells
	headedUnit
	// unitAt is the position of the cell that gives its unit in each row, or -1.
	unitAt int
	// named says that it holds a name, which may be spelt like a word for no value, such as NA.
	named bool
}

func (r *row) fail(format string, args ...any) {
	if !r.failed {
		r.failed = true
		r.reader.fault(r.table, r.line, r.shownID(), format, args...)
	}
}

// shownID returns the row's id, if it is fit for a message.
func (r *row) shownID() string {
	if id := r.text(r.key); len(id) <= maxNameBytes && !strings.ContainsFunc(id, invisible) {
		return id
	}
	return ""
}

// has reports whether the file, or an option, gives a column at all.
func (r *row) has(column string) bool {
	source, known := r.sources[column]
	return known && (source.position >= 0 || source.fill != "")
}

func (r *row) text(column string) string {
	if source, known := r.sources[column]; known {
		return r.textAt(source)
	}
	return ""
}

// textAt returns a cell, or its fill, or "" for any way of writing a blank.
func (r *row) textAt(source source) string {
	if source.position >= 0 && source.position < len(r.cells) {
		if cell := formulaText(strings.TrimSpace(r.cells[source.position])); !source.blank(cell) {
			return cell
		}
	}
	if source.blank(source.fill) {
		return ""
	}
	return source.fill
}

func (s source) blank(text string) bool {
	return text == "" || strings.EqualFold(text, null) || !s.named && isBlank(text)
}

const null = "null"

// own is text without the fill.
func (r *row) own(column string) string {
	source, known := r.sources[column]
	if source.fill = ""; !known {
		return ""
	}
	return r.textAt(source)
}

// roundedID matches a long number that a spreadsheet has turned into 1.23457E+11.
var roundedID = regexp.MustCompile(`^\d([.,]\d+)?[Ee]\+\d+$`)

// optionalName returns an id or a name, or otherwise if it is blank.
func (r *row) optionalName(column, otherwise string) string {
	name := norm.NFC.String(strings.ReplaceAll(unguard(r.text(column)), "\u00a0", " "))
	switch {
	case name == "":
		return otherwise
	case len(name) > maxNameBytes:
		r.fail("%s is longer than %d bytes", column, maxNameBytes)
	case strings.ContainsRune(name, utf8.RuneError):
		r.fail("%s %q is not UTF-8; save the file as CSV UTF-8", column, name)
	case strings.ContainsFunc(name, invisible) || name == "." || name == "..":
		r.fail("%s %q cannot be a name; use visible text on one line", column, name)
	case strings.Contains(name, "+") && roundedID.MatchString(name):
		r.fail("%s %s has been rounded by a spreadsheet; format the column as text and export it again", column, name)
	}
	return strings.Clone(name) // or it would keep its whole row in memory
}

func invisible(c rune) bool { return c != ' ' && !unicode.IsGraphic(c) }

func (r *row) name(column string) string {
	name := r.optionalName(column, "")
	if name == "" {
		r.fail("%s is empty", column)
	}
	return name
}

// group passes on the name of a feeder, region or zone. A second spelling of one
// is refused, because it would split the group and a scope would miss a part.
func (r *row) group(column, name string) string {
	key := [2]string{column, grid.FoldName(name)}
	if first, seen := r.reader.spellings[key]; !seen {
		r.reader.spellings[key] = name
	} else if first != name {
		r.fail("%s %q is spelt %q above; use one spelling", column, name, first)
	}
	return name
}

// id returns the row's identifying name, and notes the first line that had it.
func (r *row) id() (id string, firstLine int) {
	id = r.name(r.key)
	lines := r.reader.lines[r.table]
	if lines[id] == 0 {
		lines[id] = r.line
	}
	return id, lines[id]
}

func (r *row) uniqueID() string {
	id, firstLine := r.id()
	if firstLine != r.line {
		r.fail("this %s is also on line %d; keep one%s", r.key, firstLine, map[string]string{"transformer_id": ", or for a bank give each unit's phase in a column phase"}[r.key])
	}
	return id
}

// bounds are the least and the most that a column may hold.
type bounds struct{ least, most float64 }

// optionalNumber returns a number, or otherwise if it is blank.
func (r *row) optionalNumber(column string, within bounds, otherwise float64) float64 {
	text := r.text(column)
	if text == "" {
		return otherwise
	}
	number, err := r.parse(column, text, within)
	if err != nil {
		r.fail("%v", err)
	}
	return number
}

// parse reads a cell that is not blank.
func (r *row) parse(column, text string, within bounds) (float64, error) {
	digits, unit, doubt := r.ownUnit(column, text)
	number, err := parseNumber(digits, r.reader.decimal, r.separator)
	number = unit.convert(number)
	q, measured := quantities[column]
	if q.metered && err == nil && doubt == nil {
		doubt = r.keepToOneMeasure(column, unit)
	}
	switch {
	case err != nil:
		return number, fmt.Errorf("%s %.40q %w", column, text, err)
	case doubt != nil:
		if !r.measured && errors.Is(doubt, r.sources[column].doubt) {
			r.unitless = doubt
		}
		return number, doubt
	case number >= within.least && number <= within.most:
	case measured:
		return number, fmt.Errorf("%s is %.6g; it must be from %g to %g. If the file has another unit, give the option unit %s.%[1]s=UNIT", column, number, within.least, within.most, r.table)
	default:
		return number, fmt.Errorf("%s is %.40s; it must be from %g to %g", column, text, within.least, within.most)
	}
	if r.reader.decimal == "" {
		r.noteMark(column, digits)
	}
	return number, nil
}

// number returns zero for a blank.
func (r *row) number(column string, within bounds) float64 {
	return r.optionalNumber(column, within, 0)
}

// isBlank reports whether text is one of the ways in which exports say "no value".
func isBlank(text string) bool {
	if len(text) > len("#n/a") {
		return false // lowering every timestamp was a sixth of reading a history
	}
	switch strings.ToLower(text) {
	case "", "-", "na", "n/a", "#n/a", "nan", null:
		return true
	}
	return false
}

var flagWords = map[string]bool{
	"yes": true, "y": true, "true": true, "t": true, "1": true, "x": true,
	"no": false, "n": false, "false": false, "f": false, "0": false,
}

// flag reads yes or no. Blank reads as no.
func (r *row) flag(column string) bool {
	text := r.text(column)
	yes, known := flagWords[strings.ToLower(text)]
	if !known && text != "" {
		r.fail("%s is %.40q; write yes or no", column, text)
	}
	return yes
}

// maxTimesInCell bounds the list that minutes reads.
const maxTimesInCell = 100

// minutes returns the times that a cell lists, with semicolons between them.
func (r *row) minutes(column string) (all []protocol.Minute) {
	for text := range strings.SplitSeq(r.text(column), ";") {
		if len(all) == maxTimesInCell {
			r.fail("%s lists more than %d times", column, maxTimesInCell)
			return nil
		}
		if text = strings.TrimSpace(text); !isBlank(text) {
			at, err := r.reader.times.parseOne(text)
			if err != nil {
				r.fail("%s %.60q %v", column, text, err)
			}
			all = append(all, at)
		}
	}
	return all
}

// timeText returns a reading's date and time, which may be in two columns.
func (r *row) timeText() string {
	text := r.text(r.timeColumn)
	if !r.has("date") {
		return text
	}
	return joinDate(r.text("date"), text)
}

func (r *row) moment() (moment, error) {
	text := r.timeText()
	if text == "" {
		return moment{}, errNoTime
	}
	when, err := r.inRowsZone(text)
	if when.dayEnd != 0 && text == r.text(r.timeColumn) {
		when.dayEnd = 0 // only a date in its own column can be that of the interval's start
	}
	return when, err
}

// scaled converts a number to an integer unit that is factor times as fine.
func scaled[Unit ~int32 | ~int64 | ~uint8](number, factor float64) Unit {
	return Unit(math.Round(number * factor))
}
