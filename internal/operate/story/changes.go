package story

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"northmere.example/rebound/internal/base/localtime"
	"northmere.example/rebound/schema"
)

// describeChanges words what an action changed in a home, or in the device that it names.
func (t Teller) describeChanges(entry schema.Entry) string {
	parts := make([]string, len(entry.Action.Changes))
	for i, change := range entry.Action.Changes {
		field, overruled := strings.CutPrefix(change.Field, "imported_")
		parts[i] = fmt.Sprintf("%s was %s and is now %s", field, change.Old, cmp.Or(change.New, "none"))
		if change.Old == "" {
			parts[i] = field + " is " + change.New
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
