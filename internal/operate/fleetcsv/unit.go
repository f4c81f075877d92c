package fleetcsv

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"northmere.example/rebound/schema"
)

// unit converts a file's numbers to those that its column is named for.
type unit struct {
	scale, zero float64
	// energy means that a number is kWh once converted, and becomes power only with the length of its interval.
	energy bool
}

var sameUnit = unit{scale: 1}

func (u unit) convert(number float64) float64 { return (number - u.zero) * u.scale }

// quantity is what a column measures.
type quantity struct {
	// units are by their usual spelling.
	units map[string]unit
	// stems may come before a unit, to make a header that needs no map.
	stems []string
}

var (
	powerUnits   = map[string]unit{"kW": sameUnit, "W": {scale: 0.001}, "MW": {scale: 1000}}
	meteredUnits = map[string]unit{
		"kW": sameUnit, "W": {scale: 0.001}, "MW": {scale: 1000},
		"kWh": {scale: 1, energy: true}, "Wh": {scale: 0.001, energy: true}, "MWh": {scale: 1000, energy: true},
	}
	energyUnits      = map[string]unit{"kWh": sameUnit, "Wh": {scale: 0.001}}
	temperatureUnits = map[string]unit{"C": sameUnit, "F": {scale: 5.0 / 9, zero: 32}}
	meteredStems     = []string{"", "load", "power", "demand", "energy", "usage", "consumption"}
)

var quantities = map[string]quantity{
	"kva":           {map[string]unit{"kVA": sameUnit, "VA": {scale: 0.001}, "MVA": {scale: 1000}}, []string{""}},
	"limit_kw":      {powerUnits, []string{"limit"}},
	"rated_kw":      {powerUnits, []string{"rated"}},
	"strips_kw":     {powerUnits, []string{"strips"}},
	"capacity_kwh":  {energyUnits, []string{"capacity"}},
	"reserve_kwh":   {energyUnits, []string{"reserve"}},
	"floor_below_c": {map[string]unit{"C": sameUnit, "F": {scale: 5.0 / 9}}, []string{"floorbelow"}},
	"load_kw":       {meteredUnits, meteredStems},
	"power_kw":      {meteredUnits, meteredStems},
	"indoor_c":      {temperatureUnits, []string{"indoor", "indoortemp"}},
	"temp_c":        {temperatureUnits, []string{"temp", "temperature"}},
}

// unitWords gives the usual spelling of each unit that a header may name, even those that no column takes.
var unitWords = map[string]string{
	"kw": "kW", "w": "W", "watts": "W", "mw": "MW", "kwh": "kWh", "wh": "Wh", "mwh": "MWh", "kva": "kVA", "va": "VA", "mva": "MVA",
	"c": "C", "degc": "C", "celsius": "C", "f": "F", "degf": "F", "fahrenheit": "F",
	"kvar": "kvar", "kvarh": "kvarh", "kvah": "kVAh", "amps": "A", "kelvin": "K", "btu": "Btu", "tons": "tons",
}

var (
	// headerWord parts "UsageKWh" and "TempF" as well as "Load (kW)".
	headerWord = regexp.MustCompile(`(?i:kva(?:rh?|h)?|[km]wh|kw)|[A-Z]+[a-z]*|[a-z]+`)
	// meterWords are in headers of energy as often as of power.
	meterWords = regexp.MustCompile(`(?i)usage|consum|energy|deliver|regist|reading|cumul|total`)
)

// heads reports whether a header is one of a quantity's stems with one of its units.
func (q quantity) heads(header string) bool {
	for _, stem := range q.stems {
		if rest, found := strings.CutPrefix(fold(header), stem); found {
			if _, known := q.units[unitWords[rest]]; known {
				return true
			}
		}
	}
	return false
}

// unitOf returns the unit of the column under a header: the option's, or else the header's own, or else the column's.
func (r *Reader) unitOf(key columnKey, header string) (unit, error) {
	q, measured := quantities[key.column]
	if !measured {
		return sameUnit, nil
	}
	choices := strings.Join(slices.Sorted(maps.Keys(q.units)), ", ")
	if option, given := r.units[key]; given {
		if u, known := q.units[unitWords[fold(option)]]; known {
			return u, nil
		}
		return unit{}, fmt.Errorf("the unit of %s cannot be %.20q; give one of %s", key.column, option, choices)
	}
	var named, usable []string
	for _, word := range headerWord.FindAllString(header, -1) {
		name := unitWords[strings.ToLower(word)]
		if _, known := q.units[name]; known {
			usable = append(usable, name)
		} else if len(word) > 1 && name != "" { // a lone letter may be a phase
			named = append(named, name)
		}
	}
	usable = slices.Compact(usable)
	_, metered := q.units["MWh"]
	switch {
	case len(usable) == 1:
		return q.units[usable[0]], nil
	case len(usable) > 1 || len(named) > 0 || metered && meterWords.MatchString(header):
		return unit{}, fmt.Errorf("the unit of the column %.60q is in doubt; give the option unit %s.%s=UNIT, with one of %s", header, key.table, key.column, choices)
	}
	return sameUnit, nil
}

// takeUnits reads a row of units as part of the header above it.
func (r *Reader) takeUnits(row *row, header header) (err error) {
	for _, column := range tables[row.table].columns {
		source := row.sources[column]
		if source.position < 0 || source.position >= len(row.cells) {
			continue
		}
		if source.unit, err = r.unitOf(columnKey{row.table, column}, header.cells[source.position]+" "+row.cells[source.position]); err != nil {
			return schema.Errorf(schema.Invalid, "%s, line %d: %v", row.table, row.line, err)
		}
		row.sources[column] = source
	}
	return nil
}
