package fleetcsv

import (
	"cmp"
	"errors"
	"regexp"
	"strconv"
	"strings"
	"time"

	"northmere.example/rebound/internal/base/localtime"
	"northmere.example/rebound/schema"
)

// maxRemembered bounds the cache. A history repeats the same few thousand times for every meter.
const maxRemembered = 1 << 16

var (
	errNotTime       = errors.New("is not a date and time; write it as 2027-01-18 17:30-05:00")
	errNoZone        = errors.New("has no offset; add one, or give the option time_zone, such as America/New_York or -05:00")
	errAmbiguousDate = errors.New("could be month first or day first; give the option date_order as mdy or dmy")
	errSeconds       = errors.New("is not on a whole minute")

	namedMonth  = regexp.MustCompile(`^(\d{1,2})[- ]([A-Za-z]{3})[- ](\d{4})(.*)`)
	timePattern = regexp.MustCompile(`(?i)^(\d{1,4})([-/.])(\d{1,2})[-/.](\d{1,4})(?:T|,? +)` +
		`(\d{1,2}):(\d\d)(?::(\d\d(?:[.,]\d+)?))?[\s\x{202f}]*([AP]M)? *(Z|UTC|GMT|[-+]\d\d(?::?\d\d)?)?$`)
)

// timeParser reads times as people and spreadsheets write them.
type timeParser struct {
	zone  *time.Location // nil if times must carry their own offset
	order string
	seen  map[string]time.Time
}

func (p timeParser) parse(text string) (time.Time, error) {
	if at, ok := p.seen[text]; ok {
		return at, nil
	}
	at, err := p.parseAnew(text)
	if err == nil && len(p.seen) < maxRemembered {
		p.seen[text] = at
	}
	return at, err
}

func (p timeParser) parseAnew(text string) (time.Time, error) {
	if named := namedMonth.FindStringSubmatch(text); named != nil {
		if day, err := time.Parse("2 Jan 2006", strings.Join(named[1:4], " ")); err == nil {
			text = day.Format(time.DateOnly) + named[4]
		}
	}
	parts := timePattern.FindStringSubmatch(text)
	if parts == nil {
		return time.Time{}, errNotTime
	}
	day, err := p.date(parts[1], parts[3], parts[4], parts[2])
	if err != nil {
		return time.Time{}, err
	}
	sinceMidnight, err := timeOfDay(integer(parts[5]), integer(parts[6]), strings.ToUpper(parts[8]))
	if err != nil {
		return time.Time{}, err
	}
	if strings.Trim(parts[7], "0.,") != "" {
		return time.Time{}, errSeconds
	}
	ownZone, err := parseZone(parts[9])
	if err != nil {
		return time.Time{}, errNotTime
	}
	zone := cmp.Or(ownZone, p.zone)
	if zone == nil {
		return time.Time{}, errNoZone
	}
	return localtime.Resolve(day.Add(sinceMidnight), zone)
}

// date returns the midnight, in UTC, of a date given as its three numbers and the mark between them.
func (p timeParser) date(first, second, third, mark string) (time.Time, error) {
	a, b, c := integer(first), integer(second), integer(third)
	year, month, day := c, b, a
	switch {
	case len(first) == 4:
		year, day = a, c
	case len(third) != 4 && (len(third) != 2 || p.order == ""):
		return time.Time{}, errAmbiguousDate
	case p.order == "mdy", p.order == "" && b > 12:
		month, day = a, b
	case p.order == "" && mark != "." && a <= 12 && a != b:
		return time.Time{}, errAmbiguousDate
	}
	if year < 100 {
		year += 2000
	}
	date := time.Date(year, time.Month(month), day, 0, 0, 0, 0, time.UTC)
	if int(date.Month()) != month || date.Day() != day || year <= 1970 || year > 2200 {
		return time.Time{}, errNotTime
	}
	return date, nil
}

// timeOfDay allows 24:00, with which meter exports end a day.
func timeOfDay(hour, minute int, half string) (time.Duration, error) {
	if minute > 59 || hour*60+minute > 24*60 || half != "" && (hour < 1 || hour > 12) {
		return 0, errNotTime
	}
	switch half {
	case "AM":
		hour %= 12
	case "PM":
		hour = hour%12 + 12
	}
	return time.Duration(hour)*time.Hour + time.Duration(minute)*time.Minute, nil
}

// integer converts digits that timePattern has matched.
func integer(digits string) int {
	number, _ := strconv.Atoi(digits)
	return number
}

// parseZone reads an offset or an IANA name. It returns nil for none.
func parseZone(name string) (*time.Location, error) {
	switch strings.ToUpper(name) {
	case "":
		return nil, nil
	case "Z", "UTC", "GMT":
		return time.UTC, nil
	}
	for _, layout := range []string{"-07:00", "-0700", "-07"} {
		if at, err := time.Parse(layout, name); err == nil {
			_, offset := at.Zone()
			return time.FixedZone(name, offset), nil
		}
	}
	zone, err := localtime.Zone(name)
	if err != nil {
		return nil, schema.Errorf(schema.Invalid, "%v, or an offset such as -05:00", err)
	}
	return zone, nil
}
