package fleetcsv

import (
	"cmp"
	"math"
	"regexp"
	"strconv"
	"strings"
	"time"
)

var (
	// packedTime has no marks in its date. Ten digits that begin with 20 would be 2033 or later as seconds since 1970.
	packedTime = regexp.MustCompile(`^(20\d\d)(0[1-9]|1[0-2])([0-3]\d)[T :_-]?(\d\d?)(?::?(\d\d))?(?::?(\d\d))?(\D.*)?$`)
	epochTime  = regexp.MustCompile(`^([12]\d{9})(\d{3}|\.\d+)?$`)
	// serialTime counts days as spreadsheets do, from 2009 to 2064. A time of day may follow a whole day.
	serialTime = regexp.MustCompile(`^([45]\d{4})(?:[.,](\d+)|( .*))?$`)
	serialZero = time.Date(1899, time.December, 30, 0, 0, 0, 0, time.UTC)
)

// spellDigits rewrites a time that is given as a number in the usual form. Any other text is left as it is.
func spellDigits(text string) string {
	if p := packedTime.FindStringSubmatch(text); p != nil {
		return strings.Join(p[1:4], "-") + " " + p[4] + ":" + cmp.Or(p[5], "00") + ":" + cmp.Or(p[6], "00") + p[7]
	}
	if p := epochTime.FindStringSubmatch(text); p != nil {
		return time.Unix(int64(integer(p[1])), 0).UTC().Format(time.RFC3339)
	}
	p := serialTime.FindStringSubmatch(text)
	if p == nil {
		return text
	}
	day := serialZero.AddDate(0, 0, integer(p[1]))
	if p[3] != "" {
		return day.Format(time.DateOnly) + p[3]
	}
	share, _ := strconv.ParseFloat("0."+p[2], 64)
	since := time.Duration(math.Round(share*86400)) * time.Second
	if len(p[2]) < 4 && since%time.Minute != 0 {
		return text // it has been rounded too far to tell the minute
	}
	return day.Add(since).Format(time.DateTime)
}
