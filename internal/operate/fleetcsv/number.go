package fleetcsv

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"

	"golang.org/x/text/unicode/norm"

	"northmere.example/rebound/schema"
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

// marks is what a file's numbers show of its decimal mark, when no option gives it.
type marks struct {
	comma, point bool
	// doubted is the first number such as 3.500, and small the first in a unit such as watts, in which thousands are usual.
	doubted, small *schema.RowError
}

func (r *row) noteMark(column, digits string) {
	m := &r.marks
	switch point, comma := strings.LastIndexByte(digits, '.'), strings.LastIndexByte(digits, ','); {
	case comma > point:
		m.comma = m.comma || point >= 0 || strings.Count(digits, ",") == 1
	case point < 0:
	case len(digits)-point != len(".000") || m.point && m.doubted != nil:
		m.point = true
	case !oneGroup.MatchString(digits):
		m.point = m.point || strings.Count(digits, ".") == 1
	default:
		small := r.sources[column].unit.scale <= 0.001 && r.separator != ','
		if m.doubted != nil && (!small || m.small != nil) {
			return
		}
		fault := &schema.RowError{Line: r.line, ID: r.shownID(), Message: fmt.Sprintf("%s %q %v", column, digits, errAmbiguousNumber)}
		if m.doubted = cmp.Or(m.doubted, fault); small {
			m.small = fault
		}
	}
}

// checkMarks faults a number such as 3.500 if the rest of its file suggests that points mark thousands.
func (r *row) checkMarks() {
	var fault *schema.RowError
	switch {
	case r.marks.comma:
		fault = r.marks.doubted
	case !r.marks.point:
		fault = r.marks.small
	}
	if fault != nil {
		r.reader.fault(r.table, fault.Line, fault.ID, "%s", fault.Message)
	}
}
