package story

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"northmere.example/rebound/internal/base/localtime"
	"northmere.example/rebound/schema"
)

// fieldWords has the fields whose names in the files are not plain words, with what their values count.
var fieldWords = map[string]struct{ name, unit string }{
	"floor_below_c": {"the comfort floor", " °C below the setpoint"}, "account_number": {"the account", ""}, "account_from": {"the account's date", ""},
	"rated_kw": {"the rating", " kW"}, "strips_kw": {"backup heat", " kW"}, "capacity_kwh": {"the capacity", " kWh"}, "reserve_kwh": {"the reserve", " kWh"},
	"min_run_s": {"the shortest run", " s"}, "min_rest_s": {"the shortest rest", " s"}, "round_trip_pct": {"the round trip", "%"}, "may_export": {"leave to export", ""},
	"limit_kw": {"the limit", " kW"}, "nameplate_kw": {"the nameplate", " kW"}, "other_homes": {"the count of other homes", ""}, "weather_zone": {"the weather zone", ""},
}

// Changes words what an action changed in a home, or in the device that it names.
func (t Teller) Changes(entry schema.Entry) string {
	parts := make([]string, len(entry.Action.Changes))
	for i, change := range entry.Action.Changes {
		field, overruled := strings.CutPrefix(change.Field, "imported_")
		words := fieldWords[field]
		name, value := cmp.Or(words.name, field), "none"
		if change.New != "" {
			value = change.New + words.unit
		}
		parts[i] = fmt.Sprintf("%s was %s and is now %s", name, change.Old, value)
		if change.Old == "" {
			parts[i] = name + " is " + value
		}
		if field == "opt_outs" {
			before, after := strings.Fields(change.Old), strings.Fields(change.New)
			parts[i] = strings.Join(slices.Concat(t.optOuts("no longer opted out", before, after), t.optOuts("opted out", after, before)), "; ")
		}
		if overruled {
			parts[i] = "in the imported row, " + parts[i]
		}
	}
	if entry.Device != "" {
		return "for " + t.device(entry.Device) + ", " + strings.Join(parts, "; ")
	}
	return strings.Join(parts, "; ")
}

// optOuts words, in local time, those spans of a schema.FieldChange that lie within none of the others.
func (t Teller) optOuts(words string, spans, others []string) (parts []string) {
	local := func(text string) string { return localtime.Reword(text, t.Zone) }
	for _, span := range spans {
		from, until, _ := strings.Cut(span, "/")
		covers := func(other string) bool {
			first, last, _ := strings.Cut(other, "/")
			return first <= from && until <= last // they are all in UTC
		}
		if !slices.ContainsFunc(others, covers) {
			parts = append(parts, fmt.Sprintf("%s from %s until %s", words, local(from), local(until)))
		}
	}
	return parts
}
