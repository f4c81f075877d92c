package fleetcsv

import (
	"errors"
	"math"
	"regexp"
	"strconv"
	"strings"

	"golang.org/x/text/unicode/norm"
)

var (
	errNotNumber       = errors.New("is not a number; write digits, with no unit but the column's")
	errAmbiguousNumber = errors.New("could hold a decimal mark or a thousands mark; give the option decimal as point or comma")

	oneGroup       = regexp.MustCompile(`^[-+]?[1-9]\d{0,2}[.,]\d{3}$`)
	groupedByComma = regexp.MustCompile(`^[-+]?[1-9]\d{0,2}(,\d{3})+(\.\d*)?$`)
	groupedBySpace = regexp.MustCompile(`^[-+]?[1-9]\d{0,2}( \d{3})+([.,]\d*)?$`)
	accountsMinus  = regexp.MustCompile(`^(?:\((\d[^()]*)\)|(\d.*)-)$`)
	groupedByPoint = regexp.MustCompile(`^[-+]?[1-9]\d{0,2}(\.\d{3})+(,\d*)?$`)
)

// plainSpelling undoes wide digits, spaces between thousands, and the ways in which accounts write a minus.
func plainSpelling(text string) string {
	text = strings.Replace(norm.NFKC.String(text), "−", "-", 1)
	if parts := accountsMinus.FindStringSubmatch(text); parts != nil {
		text = "-" + parts[1] + parts[2]
	}
	if groupedBySpace.MatchString(text) {
		text = strings.ReplaceAll(text, " ", "")
	}
	return text
}

// parseNumber reads a number with either decimal mark. The option decimal
// settles 1,250, and also 1.250 in a file with semicolons, which is what
// spreadsheets write where the point marks thousands.
func parseNumber(text, decimal string, separator rune) (float64, error) {
	if strings.ContainsFunc(text, func(c rune) bool { return c > '9' || c < '+' }) || strings.HasSuffix(text, "-") {
		text = plainSpelling(text)
	}
	if strings.Contains(text, ",") || separator == ';' || decimal == "comma" {
		switch {
		case decimal == "" && oneGroup.MatchString(text):
			return 0, errAmbiguousNumber
		case decimal != "comma" && groupedByComma.MatchString(text):
			text = strings.ReplaceAll(text, ",", "")
		case decimal != "point" && groupedByPoint.MatchString(text):
			text = strings.Replace(strings.ReplaceAll(text, ".", ""), ",", ".", 1)
		case decimal != "point":
			text = strings.Replace(text, ",", ".", 1)
		}
	}
	number, err := strconv.ParseFloat(text, 64)
	if err != nil || math.IsNaN(number) || strings.ContainsAny(text, "xX_") {
		return 0, errNotNumber
	}
	return number, nil
}
