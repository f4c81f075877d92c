package grid

import (
	"regexp"
	"strconv"
	"strings"
	"unicode/utf8"
)

// spreadsheetDigits is how many digits of a number a spreadsheet keeps. It writes the rest as zeros.
const spreadsheetDigits = 15

var (
	scientific = regexp.MustCompile(`^\d(\.\d+)?e\+?\d\d?$`)
	// wholeNumber has any thousands marks, and zeros after a decimal mark.
	wholeNumber = regexp.MustCompile(`^(\d+|\d{1,3}(?:,\d{3})+)(?:[.,]00?)?$`)
)

// Likeness returns one text for an id and for all that a spreadsheet, a script or a typist makes of it:
// with other case or spaces, without its leading zeros, or written as a number.
func Likeness(id string) string {
	id = PlainID(id)
	if len(id) > spreadsheetDigits && allDigits(id) {
		return id[:spreadsheetDigits] + strings.Repeat("0", len(id)-spreadsheetDigits)
	}
	return id
}

// DamagedCopy reports whether an id looks like a damaged copy of another. Long numbers that merely begin alike do not.
func DamagedCopy(id, of string) bool {
	return id != of && (PlainID(id) == PlainID(of) || PlainID(id) == Likeness(of) || Likeness(id) == PlainID(of))
}

// PlainID is Likeness with every digit kept.
func PlainID(id string) string {
	if strings.ContainsFunc(id, func(c rune) bool { return c >= utf8.RuneSelf }) {
		id = FoldName(id)
	}
	id = strings.Trim(strings.ReplaceAll(strings.ToLower(id), " ", ""), `'"=.`)
	if id != "" && id[0] <= '9' && !allDigits(id) {
		if number, err := strconv.ParseFloat(id, 64); err == nil && scientific.MatchString(id) {
			id = strconv.FormatFloat(number, 'f', -1, 64)
		} else if parts := wholeNumber.FindStringSubmatch(id); parts != nil {
			id = strings.ReplaceAll(parts[1], ",", "")
		}
	}
	return strings.TrimLeft(id, "0")
}

func allDigits(text string) bool {
	return !strings.ContainsFunc(text, func(c rune) bool { return c < '0' || c > '9' })
}
