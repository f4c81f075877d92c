package fleetcsv

import (
	"regexp"
	"strings"
	"unicode"

	"northmere.example/rebound/schema"
)

const summaryWords = `(?i)^((grand |sub-? ?|daily |monthly )?(totals?|sum|summary|average)|(row|record) count|end of (report|file)|\(?\d+ (rows?|records?))`

var (
	// summaryLabel is what reports write in a row that sums others up. A name such as Total Care fits it, but not plainLabel.
	summaryLabel = regexp.MustCompile(summaryWords + `([ :)].*)?$`)
	plainLabel   = regexp.MustCompile(summaryWords + `((:| for | of | by ).*)?$`)
)

// parentColumns name what a row's subject belongs to.
var parentColumns = map[string]string{schema.TableTransformers: "feeder", schema.TableHomes: "transformer_id", schema.TableDevices: "home_id"}

// summary returns the label of a row that sums up others, or "". It stands for the time of a reading,
// or else comes first in a row that is not complete.
func (r *row) summary(width int) string {
	if when := r.text(r.timeColumn); when != "" && when[0] > '9' && summaryLabel.MatchString(when) {
		return when
	}
	first, filled := "", 0
	for _, cell := range r.cells {
		if cell = strings.TrimSpace(cell); cell != "" {
			if filled++; filled == 1 {
				first = cell
			}
		}
	}
	if id := r.text(r.key); filled < width && (id == "" || id == first) && mayBeLabel(first) && summaryLabel.MatchString(first) && !r.hasSubject(first) {
		return first
	}
	return ""
}

// hasSubject reports whether a row with a label for its id is about one thing after all. A summary has only counts and sums.
func (r *row) hasSubject(label string) bool {
	for _, column := range []string{"medical", "status", "kind"} {
		if strings.ContainsFunc(r.own(column), unicode.IsLetter) {
			return true
		}
	}
	switch {
	case r.own(r.key) == "":
		return false
	case r.reader.known != nil && r.reader.known(r.key, r.own(r.key)):
		return true
	}
	return !plainLabel.MatchString(label) && (r.own(parentColumns[r.table]) != "" || r.own(r.timeColumn) != "")
}

// mayBeLabel spares most ids the pattern: a label has a space, or else no digit.
func mayBeLabel(text string) bool {
	return strings.ContainsAny(text, " :") || !strings.ContainsAny(text, "0123456789")
}
