package localtime

import (
	"regexp"
	"time"
)

var stamp = regexp.MustCompile(`\d{4}-\d\d-\d\dT\d\d:\d\d:\d\dZ`)

// Reword gives the UTC times in a sentence as they are in a zone. Replicated state writes UTC, since servers' zone rules may differ.
func Reword(text string, zone *time.Location) string {
	return stamp.ReplaceAllStringFunc(text, func(found string) string {
		at, err := time.Parse(time.RFC3339, found)
		if err != nil {
			return found
		}
		return at.In(zone).Format("2 Jan 2006 15:04 MST")
	})
}
