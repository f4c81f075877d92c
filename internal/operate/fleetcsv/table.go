package fleetcsv

import (
	"bufio"
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"unicode"

	textunicode "golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"northmere.example/rebound/schema"
)

// table describes one kind of file. Its first column identifies a row or a series.
type table struct {
	columns  []string
	required []string
	add      func(*Reader, *row)
}

// reading returns the column that a series is of.
func (t table) reading() string { return t.required[len(t.required)-1] }

var tables = map[string]table{
	schema.TableTransformers:  transformerTable,
	schema.TableHomes:         homeTable,
	schema.TableDevices:       deviceTable,
	schema.TableMeterHistory:  meterTable,
	schema.TableDeviceHistory: deviceHistoryTable,
	schema.TableWeather:       weatherTable,
	schema.TableHouseMeters:   houseTable,
	schema.TableMeterMap:      meterMapTable,
	schema.TableFeeders:       feederTable,
	schema.TableSubstations:   substationTable,
}

// Columns lists a table's columns.
func Columns(tableName string) []string { return slices.Clone(tables[tableName].columns) }

const (
	// maxLinesAboveHeader leaves room for a report's title and notes.
	maxLinesAboveHeader = 20
	maxHeaderBytes      = 64 << 10
	separators          = ",;\t|"
)

// header is the line that names a file's columns.
type header struct {
	line      int
	separator rune
	cells     []string
	// above holds the lines before it.
	above []string
}

// Read takes in one file. Faults in its rows are kept for Fleet, History or
// Weather to report; an error here means that the file could not be read at all.
func (r *Reader) Read(tableName string, file io.Reader) error {
	table, known := tables[tableName]
	if !known || r.read[tableName] {
		return schema.Errorf(schema.Invalid, "%q is not a table, or was sent twice", tableName)
	}
	r.read[tableName] = true
	r.lines[tableName] = map[string]int{}

	decoded := transform.NewReader(file, transform.Chain(textunicode.BOMOverride(textunicode.UTF8.NewDecoder()), &lineFeeds{}))
	text := bufio.NewReaderSize(decoded, maxHeaderBytes)
	header, err := r.findHeader(tableName, table, text)
	if err != nil {
		return err
	}
	row, err := r.layOut(tableName, table, header)
	if err != nil {
		return err
	}
	if err := row.checkTitles(table, header); err != nil {
		return err
	}
	row.misses = map[string]*misses{}
	err = r.readRows(table, header, row, text)
	row.checkMisses(table.required)
	row.checkMarks()
	return err
}

// findHeader consumes lines up to the first that has every required column.
func (r *Reader) findHeader(tableName string, table table, text *bufio.Reader) (header, error) {
	var closest header
	var fewestMissing, above []string
	for number := 1; number <= maxLinesAboveHeader+1; number++ {
		line, err := text.ReadSlice('\n')
		if errors.Is(err, bufio.ErrBufferFull) {
			return header{}, schema.Errorf(schema.Invalid, "%s: line %d has no end; save the file as CSV UTF-8", tableName, number)
		}
		if err != nil && !errors.Is(err, io.EOF) {
			return header{}, err
		}
		for _, separator := range separators {
			cells, _ := newCSV(bytes.NewReader(line), separator).Read()
			missing := r.missingColumns(tableName, table, cells)
			if len(missing) == 0 && len(cells) > 0 {
				return header{number, separator, cells, above}, nil
			}
			if fewestMissing == nil || len(missing) < len(fewestMissing) || len(missing) == len(fewestMissing) && len(cells) > len(closest.cells) && number == closest.line {
				closest, fewestMissing = header{number, separator, cells, nil}, missing
			}
		}
		above = append(above, string(line))
	}
	if len(fewestMissing) == 0 {
		return header{}, schema.Errorf(schema.Invalid, "%s: found no header line; save the file as CSV UTF-8", tableName)
	}
	return header{}, schema.Errorf(schema.Invalid,
		"%s: the header has no column %s (line %d reads %.200q); rename one, or use map %[1]s.%[5]s=HEADER or set %[1]s.%[5]s=VALUE",
		tableName, strings.Join(fewestMissing, ", "), closest.line, strings.Join(closest.cells, ", "), fewestMissing[0])
}

// standIns gives the column that will do in place of a required one.
var standIns = map[string]string{"interval_end": "interval_start", "load_kw": "register_kwh"}

func (r *Reader) missingColumns(tableName string, table table, cells []string) []string {
	var missing []string
	given := 0
	gives := func(column string) bool {
		key := columnKey{tableName, column}
		_, filled := r.fills[key]
		return filled || len(r.positions(key, cells)) > 0
	}
	for _, column := range table.columns {
		key := columnKey{tableName, column}
		switch mapped := r.headers[key] != ""; {
		case mapped && len(r.positions(key, cells)) == 0:
			missing = append(missing, column)
		case gives(column):
			given++
		case slices.Contains(table.required, column) && (!slices.Contains(table.columns, standIns[column]) || !gives(standIns[column])):
			missing = append(missing, column)
		}
	}
	if len(missing) == 0 && given < 2 {
		return table.columns[1:2] // ids alone would change nothing, in silence
	}
	return missing
}

// positions returns where a column's header is among cells. One that is mapped to nothing is left out.
func (r *Reader) positions(key columnKey, cells []string) []int {
	where := func(heads func(cell string) bool) (found []int) {
		for i, cell := range cells {
			if heads(cell) {
				found = append(found, i)
			}
		}
		return found
	}
	if name, mapped := r.headers[key]; mapped {
		named := func(name string) []int {
			return where(func(cell string) bool { return name != "" && fold(cell) == fold(name) })
		}
		found := named(name)
		if nth := nthHeader.FindStringSubmatch(name); found == nil && nth != nil {
			if alike, n := named(nth[1]), integer(nth[2]); n <= len(alike) {
				return alike[n-1 : n]
			}
		}
		return found
	}
	if names, describes := describingHeaders[key.column]; describes {
		// With several, it is not known which reading each describes.
		if found := where(func(cell string) bool { return slices.Contains(names, fold(cell)) }); len(found) == 1 {
			return found
		}
		return nil
	}
	if key == (columnKey{schema.TableHouseMeters, "load_kw"}) && dayColumns(cells) != nil {
		return dayColumns(cells)[:1] // and not the day's total
	}
	if found := where(func(cell string) bool { return fold(cell) == fold(key.column) }); found != nil {
		return found
	}
	if key == (columnKey{schema.TableHouseMeters, "load_kw"}) {
		return r.houseLoadPositions(cells)
	}
	found := where(func(cell string) bool { return quantities[key.column].headedBy(cell) != "" })
	if found == nil && slices.Contains(HouseTables, key.table) {
		return r.housePositions(key, cells)
	}
	return found
}

// fold makes "Rated (kW)" equal to "rated_kw".
func fold(name string) string {
	return strings.Map(func(c rune) rune {
		if unicode.IsLetter(c) || unicode.IsDigit(c) {
			return unicode.ToLower(c)
		}
		return -1
	}, name)
}

var (
	timeColumns = []string{"time", "interval_end", "interval_start"}
	nameColumns = []string{"transformer_id", "home_id", "device_id", "feeder", "substation", "region", "weather_zone", "zone"}
	// describingHeaders are the usual names, folded, of columns that say how to read others.
	describingHeaders = map[string][]string{
		"unit":      {"unit", "units", "uom", "unitofmeasure", "unitofmeasurement", "eenheid", "einheit", "unité", "unite", "unidad", "unità", "enhet", "yksikkö"},
		"time_zone": {"timezone", "tz", "utcoffset"},
	}
	nthHeader   = regexp.MustCompile(`^(.+)#([1-9]\d?)$`)
	startHeader = regexp.MustCompile(`(?i)start|begin`)
	// A list of medical homes must not pass for one that changes nothing.
	medicalHeader = regexp.MustCompile(`(?i)medic|life.?support|critical.?care|vulnerab`)
)

// layOut returns a row that knows where each column is.
func (r *Reader) layOut(tableName string, table table, header header) (*row, error) {
	row := &row{reader: r, table: tableName, key: table.columns[0], separator: header.separator, times: r.times, sources: map[string]source{}}
	used := make([]bool, len(header.cells))
	if tableName == schema.TableHouseMeters {
		r.houses.day = dayColumns(header.cells)
		for _, position := range r.houses.day {
			used[position] = true
		}
	}
	for _, column := range table.columns {
		key := columnKey{tableName, column}
		source, heading := source{position: -1, unitAt: -1, fill: r.fills[key], cell: cellsByColumn[column], named: slices.Contains(nameColumns, column)}, ""
		switch found := r.positions(key, header.cells); len(found) {
		case 0:
		case 1:
			source.position, used[found[0]], heading = found[0], true, header.cells[found[0]]
		default:
			return nil, schema.Errorf(schema.Invalid, "%s, line %d: column %s appears twice; remove one, or choose with map %[1]s.%[3]s=HEADER, where HEADER#2 is the second of that name", tableName, header.line, column)
		}
		var err error
		if source.headedUnit, err = r.unitOf(key, heading, header.above); err != nil {
			return nil, schema.Errorf(schema.Invalid, "%s, line %d: %v", tableName, header.line, err)
		}
		row.sources[column] = source
		if source.cell != 0 && column != row.key {
			row.cellSources = append(row.cellSources, source)
		}
		if row.timeColumn == "" && slices.Contains(timeColumns, column) && row.has(column) {
			row.timeColumn, row.starts = column, column == "interval_start" || column == "interval_end" && startHeader.MatchString(heading)
		}
	}
	if row.timeColumn != "" {
		row.findZone(header)
		reading := row.sources[table.reading()]
		reading.unitAt = row.sources["unit"].position
		row.sources[table.reading()] = reading
	}
	if tableName == schema.TableHouseMeters {
		r.houses.layOut(row, header)
	}
	_, leftOut := r.headers[columnKey{tableName, "medical"}]
	for i, cell := range header.cells {
		if tableName == schema.TableHomes && !used[i] && !leftOut && row.sources["medical"].position < 0 && medicalHeader.MatchString(cell) {
			return nil, schema.Errorf(schema.Invalid, "homes, line %d: there is no column medical, but there is %.60q; use map homes.medical=HEADER, with no header if it means something else", header.line, cell)
		}
		if !used[i] && fold(cell) != "" {
			r.ignored = append(r.ignored, tableName+"."+strings.TrimSpace(cell))
		}
	}
	return row, nil
}

func (r *Reader) readRows(table table, header header, row *row, text io.Reader) error {
	bounded := &rowBound{text: text}
	records := newCSV(bounded, header.separator)
	records.ReuseRecord = true
	width := filledWidth(header.cells)
	for rows := 0; ; {
		bounded.taken = 0
		cells, err := records.Read()
		if bounded.taken > maxRowBytes {
			return schema.Errorf(schema.Invalid, "%s: a row after line %d is longer than %d KiB; look for a quote that is not closed, and save the file as CSV UTF-8",
				row.table, max(header.line, row.line), maxRowBytes>>10)
		}
		if parse, ok := errors.AsType[*csv.ParseError](err); ok {
			r.fault(row.table, header.line+parse.StartLine, "", "%v; put the cell in quotes and double any quote in it", parse.Err)
			rows++
			continue
		}
		switch {
		case errors.Is(err, io.EOF) && rows == 0:
			return schema.Errorf(schema.Invalid, "%s: there are no rows below the header", row.table)
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return fmt.Errorf("reading %s: %w", row.table, err)
		case filledWidth(cells) == 0 || slices.Equal(cells, header.cells):
			continue
		}
		line, _ := records.FieldPos(0)
		row.cells, row.line, row.failed = cells, header.line+line, false
		if row.empty() {
			continue
		}
		if rows == 0 && unitsRow(cells) {
			if err := r.takeUnits(row, header); err != nil {
				return err
			}
			continue
		}
		if label := row.summary(width); label != "" {
			r.note("In %s, line %d is a summary (%.40q), and was skipped.", row.table, row.line, label)
			continue
		}
		rows++
		row.checkShape(header)
		table.add(r, row) // even if it is faulty, so that the rows which name it are not
		if row.unitless != nil {
			return schema.Errorf(schema.Invalid, "%s, line %d: %v", row.table, header.line, row.unitless)
		}
	}
}

func newCSV(text io.Reader, separator rune) *csv.Reader {
	records := csv.NewReader(transform.NewReader(text, &textFormulas{separator: byte(separator)}))
	records.Comma = separator
	records.FieldsPerRecord = -1
	records.TrimLeadingSpace = separator != '\t'
	return records
}

// filledWidth counts cells up to the last that is not blank.
func filledWidth(cells []string) int {
	width := len(cells)
	for width > 0 && strings.TrimSpace(cells[width-1]) == "" {
		width--
	}
	return width
}
