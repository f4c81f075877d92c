package fleetcsv

import (
	"bufio"
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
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

var tables = map[string]table{
	schema.TableTransformers:  transformerTable,
	schema.TableHomes:         homeTable,
	schema.TableDevices:       deviceTable,
	schema.TableMeterHistory:  meterTable,
	schema.TableDeviceHistory: deviceHistoryTable,
	schema.TableWeather:       weatherTable,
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

	decoded := transform.NewReader(file, textunicode.BOMOverride(textunicode.UTF8.NewDecoder()))
	text := bufio.NewReaderSize(decoded, maxHeaderBytes)
	header, err := r.findHeader(tableName, table, text)
	if err != nil {
		return err
	}
	row, err := r.layOut(tableName, table, header)
	if err != nil {
		return err
	}
	return r.readRows(table, header, row, text)
}

// findHeader consumes lines up to the first that has every required column.
func (r *Reader) findHeader(tableName string, table table, text *bufio.Reader) (header, error) {
	var closest header
	var fewestMissing []string
	for number := 1; number <= maxLinesAboveHeader+1; number++ {
		line, err := text.ReadSlice('\n')
		if errors.Is(err, bufio.ErrBufferFull) || bytes.ContainsRune(bytes.TrimSpace(line), '\r') {
			return header{}, schema.Errorf(schema.Invalid, "%s: line %d has no LF or CRLF ending; save the file as CSV UTF-8", tableName, number)
		}
		if err != nil && !errors.Is(err, io.EOF) {
			return header{}, err
		}
		for _, separator := range separators {
			cells, _ := newCSV(bytes.NewReader(line), separator).Read()
			missing := r.missingColumns(tableName, table, cells)
			if len(missing) == 0 && len(cells) > 0 {
				return header{number, separator, cells}, nil
			}
			if fewestMissing == nil || len(missing) < len(fewestMissing) {
				closest, fewestMissing = header{number, separator, cells}, missing
			}
		}
	}
	if len(fewestMissing) == 0 {
		return header{}, schema.Errorf(schema.Invalid, "%s: found no header line; save the file as CSV UTF-8", tableName)
	}
	return header{}, schema.Errorf(schema.Invalid,
		"%s: the header has no column %s (line %d reads %.200q); rename one, or use map %[1]s.%[5]s=HEADER or set %[1]s.%[5]s=VALUE",
		tableName, strings.Join(fewestMissing, ", "), closest.line, strings.Join(closest.cells, ", "), fewestMissing[0])
}

func (r *Reader) missingColumns(tableName string, table table, cells []string) []string {
	var missing []string
	for _, column := range table.columns {
		key := columnKey{tableName, column}
		_, mapped := r.headers[key]
		_, filled := r.fills[key]
		needed := mapped || slices.Contains(table.required, column) && !filled
		if needed && len(r.positions(key, cells)) == 0 {
			missing = append(missing, column)
		}
	}
	return missing
}

// positions returns where a column's header is among cells.
func (r *Reader) positions(key columnKey, cells []string) []int {
	name, mapped := r.headers[key]
	if !mapped {
		name = key.column
	}
	var found []int
	for i, cell := range cells {
		if fold(cell) == fold(name) {
			found = append(found, i)
		}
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

// layOut returns a row that knows where each column is.
func (r *Reader) layOut(tableName string, table table, header header) (*row, error) {
	row := &row{reader: r, table: tableName, key: table.columns[0], separator: header.separator, sources: map[string]source{}}
	used := make([]bool, len(header.cells))
	for _, column := range table.columns {
		key := columnKey{tableName, column}
		source := source{position: -1, fill: r.fills[key]}
		switch found := r.positions(key, header.cells); len(found) {
		case 0:
		case 1:
			source.position, used[found[0]] = found[0], true
		default:
			return nil, schema.Errorf(schema.Invalid, "%s, line %d: column %s appears twice; remove one", tableName, header.line, column)
		}
		row.sources[column] = source
	}
	for i, cell := range header.cells {
		if !used[i] && fold(cell) != "" {
			r.ignored = append(r.ignored, tableName+"."+strings.TrimSpace(cell))
		}
	}
	return row, nil
}

func (r *Reader) readRows(table table, header header, row *row, text io.Reader) error {
	records := newCSV(text, header.separator)
	records.ReuseRecord = true
	width := filledWidth(header.cells)
	for rows := 0; ; {
		cells, err := records.Read()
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
		rows++
		line, _ := records.FieldPos(0)
		row.cells, row.line, row.failed = cells, header.line+line, false
		// A stray or lost separator would shift values into the wrong columns.
		if len(cells) < width || filledWidth(cells) > len(header.cells) {
			row.fail("the header has %d cells and this row has %d", width, len(cells))
			continue
		}
		table.add(r, row)
	}
}

func newCSV(text io.Reader, separator rune) *csv.Reader {
	records := csv.NewReader(text)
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
