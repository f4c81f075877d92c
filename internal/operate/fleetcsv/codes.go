package fleetcsv

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/schema"
)

// Meters write a code where they have no reading, and now and then a wild value. That costs only its own reading.
// But many wild values mean a wrong unit or column, and what is left of such a file would be a false history.

// errorCode matches text with no digit, a spreadsheet's error, a run of nines, and the ends of the ranges of integers.
var errorCode = regexp.MustCompile(`^\D*$|^#|^Err:|^-99([.,](9+|0+))?$|^-?(9{3,}([.,](9+|0+))?|99[.,]9+|3276[78]|6553[45]|214748364[78]|429496729[45])$`)

// plainCode matches those that are taken for codes even where they could be readings, as in a column of watts.
var plainCode = regexp.MustCompile(`^(-9{4,}|9{5,}|-?(3276[78]|6553[45]))([.,]0+)?$`)

// readingsPerWildValue is how many good readings a column needs for each wild value that is passed over.
const readingsPerWildValue = 100

const hottestF = 140

// misses counts the cells of one column of readings.
type misses struct {
	good, codes, wild int
	// fahrenheit says that a wild temperature could be in that unit. One may be all that shows it of a forecast.
	fahrenheit bool
	// Only the first faults of each kind are kept. first is the line of the very first, and example its text.
	wildFaults, codeFaults []schema.RowError
	first                  int
	example                string
}

// reading returns a measured value in a unit that is factor times as fine, or grid.Missing.
func (r *row) reading(column string, within bounds, factor float64) int32 {
	text := r.text(column)
	if text == "" {
		return grid.Missing
	}
	m := r.misses[column]
	if m == nil {
		m = new(misses)
		r.misses[column] = m
	}
	number, err := r.parse(column, text, within)
	if err == nil && len(text) >= len("65535") && plainCode.MatchString(text) {
		err = fmt.Errorf("%s %s is an error code", column, text)
	}
	switch {
	case err == nil:
		m.good++
		return scaled[int32](number, factor)
	case errors.Is(err, errAmbiguousNumber), errors.Is(err, errUnitInDoubt):
		r.fail("%v", err)
		return grid.Missing
	}
	count, faults := &m.wild, &m.wildFaults
	if errorCode.MatchString(text) || plainCode.MatchString(text) {
		count, faults = &m.codes, &m.codeFaults
	}
	m.fahrenheit = m.fahrenheit || count == &m.wild && r.table == schema.TableWeather && number > 0 && number <= hottestF
	if *count++; len(*faults) < schema.MaxRowErrors {
		*faults = append(*faults, schema.RowError{Line: r.line, ID: r.shownID(), Message: err.Error()})
	}
	m.first, m.example = cmp.Or(m.first, r.line), cmp.Or(m.example, strings.Clone(text))
	return grid.Missing
}

// checkMisses notes the cells that were passed over, or faults them if they put their whole column in doubt.
func (r *row) checkMisses(required []string) {
	for _, column := range slices.Sorted(maps.Keys(r.misses)) {
		m := r.misses[column]
		switch {
		case m.wild*readingsPerWildValue > m.good, m.fahrenheit:
			r.reader.faultAll(r.table, m.wildFaults, m.wild)
		case m.good == 0 && slices.Contains(required, column):
			r.reader.faultAll(r.table, m.codeFaults, m.codes)
		case m.wild+m.codes > 0:
			r.reader.note("In %s, %s of %s could be no reading, such as %.40q on line %d. They count as blank.",
				r.table, schema.Count(m.wild+m.codes, "value"), column, m.example, m.first)
		}
	}
}

// faultAll takes the first of some number of faults, and keeps a table's in order of line.
func (r *Reader) faultAll(table string, faults []schema.RowError, count int) {
	for _, f := range faults {
		f.Table = table
		r.faults = append(r.faults, f)
	}
	from := slices.IndexFunc(r.faults, func(f schema.RowError) bool { return f.Table == table })
	slices.SortStableFunc(r.faults[from:], func(a, b schema.RowError) int { return a.Line - b.Line })
	r.faults, r.faulty = r.faults[:min(len(r.faults), schema.MaxRowErrors)], r.faulty+count
}
