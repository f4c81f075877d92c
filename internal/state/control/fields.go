package control

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

// fieldChange is a schema.FieldChange.
type fieldChange struct {
	field string `wire:"1"`
	old   string `wire:"2"`
	new   string `wire:"3"`
}

// fieldChanges says how two rows differ, by the names and in the units of their CSV columns.
type fieldChanges []fieldChange

func compare[T comparable](changes *fieldChanges, field string, before, after T) {
	if before != after {
		*changes = append(*changes, fieldChange{field, cell(before), cell(after)})
	}
}

// asFirst makes changes from a zero row into the values with which a row begins.
func (changes fieldChanges) asFirst() fieldChanges {
	for i := range changes {
		changes[i].old = ""
	}
	return changes
}

func cell(value any) string {
	decimal := func(number float64) string { return strconv.FormatFloat(number, 'f', -1, 64) }
	switch v := value.(type) {
	case protocol.Watts:
		return decimal(v.KW())
	case protocol.WattHours:
		return decimal(float64(v) / 1000)
	case protocol.CentiC:
		return decimal(v.C())
	case protocol.Millis:
		return decimal(v.Duration().Seconds())
	case bool:
		if v {
			return "yes"
		}
		return "no"
	case string:
		return v
	}
	return fmt.Sprint(value)
}

func optOutsCell(optOuts grid.Spans) string {
	spans := make([]string, len(optOuts))
	for i, span := range optOuts {
		spans[i] = readable(span.From) + "/" + readable(span.Until)
	}
	return strings.Join(spans, " ")
}

func readable(m protocol.Minute) string { return m.Start().Time().Format(time.RFC3339) }

func transformerChanges(before, after grid.Transformer) (changes fieldChanges) {
	compare(&changes, "feeder", before.Feeder, after.Feeder)
	compare(&changes, "region", before.Region, after.Region)
	compare(&changes, "weather_zone", before.WeatherZone, after.WeatherZone)
	compare(&changes, "nameplate_kw", before.Nameplate, after.Nameplate)
	compare(&changes, "limit_kw", before.Limit, after.Limit)
	compare(&changes, "other_homes", before.OtherHomes, after.OtherHomes)
	return changes
}

func homeChanges(before, after grid.Home) (changes fieldChanges) {
	compare(&changes, "transformer", before.Transformer, after.Transformer)
	compare(&changes, "account_number", before.Account, after.Account)
	compare(&changes, "medical", before.Medical, after.Medical)
	compare(&changes, "floor_below_c", before.FloorBelow, after.FloorBelow)
	compare(&changes, "opt_outs", optOutsCell(before.OptOuts), optOutsCell(after.OptOuts))
	return changes
}

// sourceChanges gives what changed in force, and then what changed in the imported row but is overruled.
func sourceChanges(before, after homeSources) fieldChanges {
	changes := homeChanges(before.inForce(), after.inForce())
	if !before.corrected() {
		return changes
	}
	for _, imported := range homeChanges(before.imported, after.imported) {
		if !slices.Contains(changes, imported) {
			imported.field = "imported_" + imported.field
			changes = append(changes, imported)
		}
	}
	return changes
}

func deviceChanges(before, after grid.Device) (changes fieldChanges) {
	compare(&changes, "kind", before.Kind, after.Kind)
	compare(&changes, "rated_kw", before.Rated, after.Rated)
	compare(&changes, "strips_kw", before.Strips, after.Strips)
	compare(&changes, "min_run_s", before.MinRun, after.MinRun)
	compare(&changes, "min_rest_s", before.MinRest, after.MinRest)
	compare(&changes, "capacity_kwh", before.Capacity, after.Capacity)
	compare(&changes, "reserve_kwh", before.Reserve, after.Reserve)
	compare(&changes, "round_trip_pct", before.RoundTripPct, after.RoundTripPct)
	compare(&changes, "may_export", before.MayExport, after.MayExport)
	return changes
}

func (changes fieldChanges) String() string {
	parts := make([]string, len(changes))
	for i, change := range changes {
		parts[i] = fmt.Sprintf("%s %q to %q", change.field, change.old, change.new)
	}
	return strings.Join(parts, ", ")
}
