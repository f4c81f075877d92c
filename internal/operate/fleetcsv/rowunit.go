package fleetcsv

import (
	"errors"
	"fmt"
	"regexp"
	"strings"
	"unicode"
)

// errUnitInDoubt faults a row, where a wild value would only be passed over.
var errUnitInDoubt = errors.New("is in doubt")

// ownUnit returns a cell's digits and its unit, which the end of the cell or the row's column unit may give.
// A unit that the header or an option states must agree with the row's.
func (r *row) ownUnit(column, text string) (string, unit, error) {
	s := r.sources[column]
	digits, name := text, ""
	if s.unitAt >= 0 && s.unitAt < len(r.cells) {
		name = r.unitWord(r.cells[s.unitAt])
		// Beside a load, C or F is the room's unit, or a flat's letter.
		if _, degrees := temperatureUnits[name]; degrees && quantities[column].metered {
			name = ""
		}
	}
	if text[len(text)-1] > '9' {
		bare := strings.TrimRightFunc(text, func(c rune) bool { return unicode.IsLetter(c) || unicode.IsSpace(c) || c == '°' })
		suffix := unitWords[fold(text[len(bare):])]
		if u, known := quantities[column].units[suffix]; known && bare != "" && (u == s.unit || !s.stated) {
			digits, name = bare, suffix
		}
	}
	if name == "" {
		return digits, s.unit, s.doubt
	}
	switch u, known := quantities[column].units[name]; {
	case !known:
		return digits, s.unit, fmt.Errorf("%s %w: its row is in %.40s; leave out such rows, or if that is no unit, its column with map %s.unit=", column, errUnitInDoubt, name, r.table)
	case s.stated && u != s.unit:
		return digits, s.unit, fmt.Errorf("the unit of %s %w: its row says %s, unlike the header or the option; make them agree, or leave the row's out with map %s.unit=", column, errUnitInDoubt, name, r.table)
	default:
		r.ownUnitRead = true
		return digits, u, nil
	}
}

// unitWord is unitIn. Rows repeat their units, so those are remembered.
func (r *row) unitWord(cell string) string {
	name, seen := r.unitWords[cell]
	if !seen {
		if r.unitWords == nil {
			r.unitWords = map[string]string{}
		}
		const remembered = 1000
		if name = unitIn(cell); len(r.unitWords) < remembered {
			r.unitWords[strings.Clone(cell)] = name
		}
	}
	return name
}

// flatNumber fits the folded name of a flat, which a column headed Unit may hold too.
var flatNumber = regexp.MustCompile(`^((apt|apartment|flat|suite|unit).*|\d+[a-z]?|[b-h]\d*|[a-z]\d\d+|)$`)

// unitIn returns the usual spelling of the unit in a cell, or "" if it has none. One that is not known comes back as it is written, and so is never read as a load.
func unitIn(cell string) string {
	cell = strings.TrimSpace(cell)
	if name, known := unitWords[fold(cell)]; known || isBlank(cell) || flatNumber.MatchString(fold(cell)) {
		return name
	}
	const longestUnit = 40
	if len(cell) > longestUnit {
		return strings.ToValidUTF8(strings.Clone(cell[:longestUnit]), "")
	}
	for _, column := range []string{"load_kw", "temp_c"} {
		if usable, other := quantities[column].unitsIn(cell); len(usable) == 1 && !other && !scaledUnit.MatchString(cell) {
			return usable[0]
		}
	}
	return strings.Clone(cell)
}

// measure says whether a power or an energy has been read in a column, and which.
type measure struct{ measured, energy bool }

func (r *row) measureOf(column string) *measure {
	if column == "export_kw" {
		return &r.exports
	}
	return &r.measure
}

// keepToOneMeasure refuses energy among powers, or the reverse, since a whole series is converted alike.
func (r *row) keepToOneMeasure(column string, u unit) error {
	m := r.measureOf(column)
	if m.measured && m.energy != u.energy {
		return fmt.Errorf("the unit of %s %w: some rows have power and some energy; import one kind", column, errUnitInDoubt)
	}
	m.measured, m.energy = true, u.energy
	return nil
}
