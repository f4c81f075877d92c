package fleetcsv

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"northmere.example/rebound/internal/base/localtime"
	"northmere.example/rebound/protocol"
)

// maxRemembered bounds the cache. A history repeats the same few thousand times for every meter.
const maxRemembered = 1 << 16

var (
	errNotTime       = errors.New("is not a date and time; write it as 2027-01-18 17:30-05:00")
	errNoTime        = errors.New("is empty; it needs a time")
	errNoZone        = errors.New("has no offset; add one, or give the option time_zone, such as America/New_York or -05:00")
	errAmbiguousDate = errors.New("could be month first or day first; give the option date_order as mdy or dmy")
	errMixedDates    = errors.New("is among dates of which some are month first, and some could be either; give the option date_order as mdy or dmy")
	errYear          = fmt.Errorf("is not in the years 1971 to %d", lastYear)

	namedMonth     = regexp.MustCompile(`^(\d{1,2}[- ][A-Za-z]{3,9}[- ]\d{2,4}|[A-Za-z]{3,9}\.? \d{1,2},? \d{4})(.*)`)
	timeOfDayAlone = regexp.MustCompile(`^(\d{1,4}$|\d{1,2}:\d\d)`)
	// midnightSuffix is what databases add to a date.
	midnightSuffix = regexp.MustCompile(`[T ](0?0:00(:00(\.0+)?)?|12:00(:00)? AM)$`)
	timePattern    = regexp.MustCompile(`(?i)^(\d{1,4})([-/.])(\d{1,2})[-/.](\d{1,4})(?:T|,? +)` +
		`(\d{1,2}):(\d\d)(?::(\d\d(?:[.,]\d+)?))?[\s\x{202f}]*([AP]M)? *` +
		`(?:(Z|[A-Z]{3,4})|((?:UTC|GMT)?[-+]\d\d?(?::?\d\d)?)(?: [A-Z]{3,4})?)?$`)
)

// moment is a time that was read.
type moment struct {
	at   protocol.Minute
	zone *time.Location
	// other, unless zero, is how far off another moment is at which the clocks showed the same.
	other protocol.Minute
	// dayEnd, for a time of 00:00, is the next midnight.
	dayEnd protocol.Minute
	// skippedIn, unless nil, is the zone whose clocks skip the time. It is set beside an error too.
	skippedIn *time.Location
}

// timeParser reads times as people and spreadsheets write them.
type timeParser struct {
	zone   *time.Location // nil if times must carry their own offset
	local  *time.Location // the cluster's, or nil
	order  string
	seen   map[zonedText]moment
	dotted *dottedDates // may be nil
}

// zonedText is a time, and what its row has in the column time_zone.
type zonedText struct{ time, zone string }

// dottedDates says how dates such as 01.02.2027 have been read. They are day first by custom, unless another cannot be.
type dottedDates struct{ byCustom, monthFirst bool }

// noEnd is how databases say that a span has none. It is read as the last day that a file may name.
var noEnd = regexp.MustCompile(`^(9999-12-31|12/31/9999|31[./]12[./]9999)`)

const lastYear = 2200

// ParseTime reads a time that carries its own offset, as a file may write it.
// Letters such as CST mean what they do in the zone local, if that is not nil and uses them.
func ParseTime(text string, local *time.Location) (time.Time, error) {
	if at, err := time.Parse(time.RFC3339, strings.Replace(text, " ", "T", 1)); err == nil {
		return at, nil
	}
	wall, zone, err := timeParser{local: local}.wallClock(zonedText{time: strings.TrimSpace(text)})
	if errors.Is(err, errNoZone) || errors.Is(err, errAmbiguousDate) {
		err = errors.New("needs its year first and its offset, as in 2027-01-18T17:30:00-05:00")
	}
	if err != nil {
		return time.Time{}, err
	}
	if wall.Second() == 59 { // the last second of an interval
		wall = wall.Add(time.Second)
	}
	return localtime.Resolve(wall, zone)
}

func offsetAt(m protocol.Minute, zone *time.Location) string {
	return m.Start().Time().In(zone).Format("-07:00")
}

// joinDate puts a date before a time of day, which may be a bare hour or lack its colon. Any other time is left as it is.
func joinDate(date, clock string) string {
	switch date = midnightSuffix.ReplaceAllString(date, ""); {
	case !timeOfDayAlone.MatchString(clock):
		return clock
	case strings.Contains(clock, ":"):
		return date + " " + clock
	case len(clock) <= 2:
		return date + " " + clock + ":00"
	}
	return date + " " + clock[:len(clock)-2] + ":" + clock[len(clock)-2:]
}

// parseOne reads a time that has no neighbours to settle it. A date alone is the start of that day.
func (p timeParser) parseOne(text string) (protocol.Minute, error) {
	if noEnd.MatchString(text) {
		return protocol.InstantOf(time.Date(lastYear, time.December, 31, 0, 0, 0, 0, time.UTC)).Minute(), nil
	}
	dateAlone := !strings.Contains(text, ":")
	if dateAlone {
		text, p.zone = text+" 00:00", cmp.Or(p.zone, p.local)
	}
	wall, zone, err := p.wallClock(zonedText{time: text})
	switch wall = wall.Round(time.Minute); {
	case err != nil:
		return 0, err
	case dateAlone:
		return protocol.InstantOf(localtime.StartOfDay(wall, zone)).Minute(), nil
	}
	at, err := localtime.Resolve(wall, zone)
	return protocol.InstantOf(at).Minute(), err
}

// parse reads the time of a reading.
func (p timeParser) parse(text zonedText) (moment, error) {
	if when, ok := p.seen[text]; ok {
		return when, nil
	}
	wall, zone, err := p.wallClock(text)
	if err != nil {
		return moment{}, err
	}
	wall = wall.Round(time.Minute)
	// An interval that ends as the clocks change may be labelled by the time that it ran in.
	found := localtime.Moments(wall, zone)
	var skippedIn *time.Location
	if len(found) == 0 {
		skippedIn = zone
	}
	for _, before := range localtime.Moments(wall.Add(-time.Minute), zone) {
		if at := before.Add(time.Minute); !slices.ContainsFunc(found, at.Equal) {
			found = append(found, at)
		}
	}
	if len(found) == 0 {
		_, err := localtime.Resolve(wall, zone)
		return moment{skippedIn: skippedIn}, err
	}
	when := moment{at: protocol.InstantOf(found[0]).Minute(), zone: zone, skippedIn: skippedIn}
	if wall.Hour() == 0 && wall.Minute() == 0 && !strings.Contains(text.time, "24:00") && !strings.Contains(text.time, ":59") {
		when.dayEnd = protocol.InstantOf(localtime.StartOfDay(wall.AddDate(0, 0, 1), zone)).Minute()
	}
	if len(found) > 1 {
		when.other = protocol.InstantOf(found[1]).Minute() - when.at
	}
	if len(p.seen) < maxRemembered {
		p.seen[text] = when
	}
	return when, nil
}

// wallClock returns the date and time that a text shows, as if in UTC, and the zone of its clock.
func (p timeParser) wallClock(text zonedText) (time.Time, *time.Location, error) {
	parts := timePattern.FindStringSubmatch(text.time)
	if parts == nil {
		parts = timePattern.FindStringSubmatch(spellDigits(numberMonth(text.time)))
	}
	if parts == nil {
		return time.Time{}, nil, errNotTime
	}
	day, err := p.date(parts[1], parts[3], parts[4], parts[2])
	if err != nil {
		return time.Time{}, nil, err
	}
	sinceMidnight, err := timeOfDay(integer(parts[5]), integer(parts[6]), strings.ToUpper(parts[8]))
	seconds := integer(parts[7][:min(len(parts[7]), 2)])
	if err != nil || seconds > 60 {
		return time.Time{}, nil, errNotTime
	}
	ownZone, err := p.zoneOf(parts[9]+parts[10], day)
	if err != nil {
		return time.Time{}, nil, errNotTime
	}
	if ownZone == nil {
		ownZone, _ = p.zoneOf(text.zone, day) // the option serves where that column means something else
	}
	zone := cmp.Or(ownZone, p.zone)
	if zone == nil {
		return time.Time{}, nil, errNoZone
	}
	return day.Add(sinceMidnight + time.Duration(seconds)*time.Second), zone, nil
}

// numberMonth rewrites a date that names its month as year, month and day.
func numberMonth(text string) string {
	if named := namedMonth.FindStringSubmatch(text); named != nil {
		date := strings.Join(strings.FieldsFunc(named[1], func(c rune) bool { return strings.ContainsRune("- ,.", c) }), " ")
		for _, layout := range []string{"2 Jan 2006", "2 January 2006", "2 Jan 06", "Jan 2 2006", "January 2 2006"} {
			if day, err := time.Parse(layout, date); err == nil {
				return day.Format(time.DateOnly) + named[2]
			}
		}
	}
	return text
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
	if d := p.dotted; d != nil && mark == "." && p.order == "" && len(first) != 4 && a <= 12 && a != b {
		if d.monthFirst, d.byCustom = d.monthFirst || b > 12, d.byCustom || b <= 12; d.monthFirst && d.byCustom {
			return time.Time{}, errMixedDates
		}
	}
	if year < 100 {
		year += 2000
	}
	date := time.Date(year, time.Month(month), day, 0, 0, 0, 0, time.UTC)
	if int(date.Month()) != month || date.Day() != day {
		return time.Time{}, errNotTime
	}
	if year <= 1970 || year > lastYear {
		return time.Time{}, errYear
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
