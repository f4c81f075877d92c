package story

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"northmere.example/rebound/schema"
)

// describeChanges words what an action changed in a home, or in the device that it names.
func (t Teller) describeChanges(entry schema.Entry) string {
	parts := make([]string, len(entry.Action.Changes))
	for i, change := range entry.Action.Changes {
		old, now := cmp.Or(change.Old, "none"), cmp.Or(change.New, "none")
		field, overruled := strings.CutPrefix(change.Field, "imported_")
		if field == "opt_outs" {
			field, old, now = "opt-outs", t.optOuts(change.Old), t.optOuts(change.New)
		}
		if parts[i] = fmt.Sprintf("%s was %s and is now %s", field, old, now); overruled {
			parts[i] = "in the imported row, " + parts[i]
		}
	}
	if entry.Device != "" {
		return "for " + t.device(entry.Device) + ", " + strings.Join(parts, "; ")
	}
	return strings.Join(parts, "; ")
}

// optOuts gives the spans of a schema.FieldChange in local time.
func (t Teller) optOuts(spans string) string {
	local := func(text string) string {
		at, err := time.Parse(time.RFC3339, text)
		if err != nil {
			return text
		}
		return at.In(t.Zone).Format("2 Jan 2006 15:04 MST")
	}
	var parts []string
	for span := range strings.FieldsSeq(spans) {
		from, until, _ := strings.Cut(span, "/")
		parts = append(parts, local(from)+" to "+local(until))
	}
	return cmp.Or(strings.Join(parts, ", "), "none")
}
