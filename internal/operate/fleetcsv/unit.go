package fleetcsv

import (
	"cmp"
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
	// metered says that it may be given as power or as energy.
	metered bool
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
	"kva":           {units: map[string]unit{"kVA": sameUnit, "VA": {scale: 0.001}, "MVA": {scale: 1000}}, stems: []string{""}},
	"limit_kw":      {units: powerUnits, stems: []string{"limit"}},
	"rated_kw":      {units: powerUnits, stems: []string{"rated"}},
	"strips_kw":     {units: powerUnits, stems: []string{"strips"}},
	"capacity_kwh":  {units: energyUnits, stems: []string{"capacity"}},
	"reserve_kwh":   {units: energyUnits, stems: []string{"reserve"}},
	"floor_below_c": {units: map[string]unit{"C": sameUnit, "F": {scale: 5.0 / 9}}, stems: []string{"floorbelow"}},
	"load_kw":       {units: meteredUnits, stems: meteredStems, metered: true},
	"power_kw":      {units: meteredUnits, stems: meteredStems, metered: true},
	"export_kw":     {units: meteredUnits, stems: []string{"export"}, metered: true},
	"register_kwh":  {units: energyUnits, stems: []string{"register", "registerread", "cumulative"}},
	"indoor_c":      {units: temperatureUnits, stems: []string{"indoor", "indoortemp"}},
	"temp_c":        {units: temperatureUnits, stems: []string{"temp", "temperature"}},
}

// unitWords gives the usual spelling of each unit that a header may name, even those that no column takes.
var unitWords = map[string]string{
	"kw": "kW", "w": "W", "watts": "W", "mw": "MW", "kwh": "kWh", "wh": "Wh", "mwh": "MWh", "kva": "kVA", "va": "VA", "mva": "MVA",
	"c": "C", "degc": "C", "celsius": "C", "f": "F", "degf": "F", "fahrenheit": "F",
	"kvar": "kvar", "kvarh": "kvarh", "kvah": "kVAh", "amps": "A", "amp": "A", "amperes": "A", "volts": "V", "percent": "%", "pct": "%", "pu": "pu",
	"hp": "hp", "btuh": "Btu", "ton": "tons", "kelvin": "K", "btu": "Btu", "tons": "tons",
}

var (
	// headerWord parts "UsageKWh" and "TempF" as well as "Load (kW)".
	headerWord = regexp.MustCompile(`(?i:kva(?:rh?|h)?|[km]wh|kw)|[A-Z]+[a-z]*|[a-z]+`)
	// meterWords are in headers of energy as often as of power.
	meterWords = regexp.MustCompile(`(?i)usage|consum|energy|deliver|regist|reading|cumul|total`)
	powerWords = regexp.MustCompile(`(?i)load|power|demand|draw`)
	// scaledUnit finds a factor, or a unit that is divided by time.
	scaledUnit = regexp.MustCompile(`(?i)(^|[^a-z]|wh?)[x×*/] ?10+\b|0[.,]0*1\b|tenth|thousand|\b000s?\b|wh? ?/ ?(h|hr|hour|day)\b`)
	// joinedUnit finds one that is run together with a word, and mayEndInUnit a word whose last letters could be one.
	joinedUnit   = regexp.MustCompile(`kva(rh?|h)?|[km]wh|(kw|mva|deg[cf]|celsius|fahrenheit|watts|amps)$`)
	mayEndInUnit = regexp.MustCompile(`(mw|wh|va|f)$|[^aeo](w)$`)
	notSeconds   = regexp.MustCompile(`(?i)([^a-z](mins?|h|hrs?|ms)|minutes|hours)\W*$`)

	// respellings give units their short forms, and drop "w/" and "w/o".
	respellings = []struct {
		from *regexp.Regexp
		to   string
	}{
		{regexp.MustCompile(`(?i)(^|[^a-z])w/(o|out)?([ _]|$)`), "$1 "},
		{regexp.MustCompile(`(?i)(^|[^a-z])([km])[ _-](wh?)([^a-z]|$)`), "$1$2$3$4"},
		{regexp.MustCompile(`(?i)(?:(k)ilo|(m)ega)[ _-]?watts?`), " ${1}${2}w "},
		{regexp.MustCompile(`(?i)(^|[^a-z])watts?`), "$1 watts "},
		{regexp.MustCompile(`(?i)(?:([km])w|(?:^|[^a-z])w(?:atts)?)[ _.·*-]*h(?:ours?|rs?)?([^a-z]|$)`), " ${1}wh $2"},
	}
)

// headedBy returns the unit of a header that is one of a quantity's stems with one of its units, or "".
func (q quantity) headedBy(header string) string {
	for _, stem := range q.stems {
		if rest, found := strings.CutPrefix(fold(header), stem); found {
			if _, known := q.units[unitWords[rest]]; known {
				return unitWords[rest]
			}
		}
	}
	return ""
}

// unitsIn returns the quantity's units that a header names, and whether it seems to name any other.
func (q quantity) unitsIn(header string) (usable []string, other bool) {
	if name := q.headedBy(header); name != "" {
		return []string{name}, false
	}
	for _, respelling := range respellings {
		header = respelling.from.ReplaceAllString(header, respelling.to)
	}
	other = strings.ContainsAny(header, "([%")
	words := headerWord.FindAllStringIndex(header, -1)
	for i, at := range words {
		word := strings.ToLower(header[at[0]:at[1]])
		name := cmp.Or(unitWords[word], unitWords[joinedUnit.FindString(word)])
		_, known := q.units[name]
		switch closes := i == len(words)-1 || strings.IndexAny(header[at[1]:], ")]") == 0; {
		case known && (len(word) > 1 || closes):
			usable = append(usable, name)
		case known:
			other = other || q.units[name] != sameUnit
		case name != "":
			other = other || len(word) > 1 // a lone letter may be a phase
		default:
			if end := mayEndInUnit.FindStringSubmatch(word); end != nil && word != "of" {
				_, could := q.units[unitWords[end[1]+end[2]]]
				other = other || could
			}
		}
	}
	return slices.Compact(usable), other
}

// headedUnit is what a header and the options say of a column's unit.
type headedUnit struct {
	unit unit
	// stated says that one of them names it.
	stated bool
	// doubt, if not nil, faults each row that does not name a unit itself.
	doubt error
}

// unitOf returns the unit of the column under a header: the option's, or else the header's own, or else the column's.
// A load is taken for kW only under a word for power, and where no title speaks of another unit.
func (r *Reader) unitOf(key columnKey, header string, titles []string) (headedUnit, error) {
	q, measured := quantities[key.column]
	if !measured {
		if strings.HasSuffix(key.column, "_s") && notSeconds.MatchString(header) {
			return headedUnit{}, fmt.Errorf("the column %.60q is not in seconds, which %s must be; convert it", header, key.column)
		}
		return headedUnit{unit: sameUnit}, nil
	}
	choices := strings.Join(slices.Sorted(maps.Keys(q.units)), ", ")
	if option, given := r.units[key]; given {
		if u, known := q.units[unitWords[fold(option)]]; known {
			return headedUnit{unit: u, stated: true}, nil
		}
		return headedUnit{}, fmt.Errorf("the unit of %s cannot be %.20q; give one of %s", key.column, option, choices)
	}
	doubt := fmt.Errorf("the unit of the column %.60q %w; give the option unit %s.%s=UNIT, with one of %s", header, errUnitInDoubt, key.table, key.column, choices)
	usable, other := q.unitsIn(header)
	switch scaled := scaledUnit.MatchString(header); {
	case len(usable) == 1 && !scaled:
		return headedUnit{unit: q.units[usable[0]], stated: true}, nil
	case len(usable) > 1 || other || scaled:
		return headedUnit{}, doubt
	case q.metered && header != "" && (meterWords.MatchString(header) || !powerWords.MatchString(header) || slices.ContainsFunc(titles, q.namesAnotherUnit)):
		return headedUnit{unit: sameUnit, doubt: doubt}, nil
	}
	return headedUnit{unit: sameUnit}, nil
}

func (q quantity) namesAnotherUnit(title string) bool {
	named, _ := q.unitsIn(title)
	return slices.ContainsFunc(named, func(name string) bool { return q.units[name] != sameUnit })
}

// takeUnits reads a row of units as part of the header above it.
func (r *Reader) takeUnits(row *row, header header) (err error) {
	for _, column := range tables[row.table].columns {
		source := row.sources[column]
		if row.own(column) == "" {
			continue
		}
		if column == row.timeColumn {
			row.takeZone(row.own(column))
		}
		key, below := columnKey{row.table, column}, " ("+row.own(column)+")"
		if _, err = r.unitOf(key, below, nil); err == nil {
			source.headedUnit, err = r.unitOf(key, header.cells[source.position]+below, nil)
		}
		if err != nil {
			return schema.Errorf(schema.Invalid, "%s, line %d: %v", row.table, row.line, err)
		}
		row.sources[column] = source
	}
	return nil
}
