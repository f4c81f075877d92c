package fleetcsv

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"northmere.example/rebound/internal/base/localtime"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// zoneOffsets gives the hours from UTC of the abbreviations that North American and European exports write.
var zoneOffsets = map[string]float64{
	"NST": -3.5, "NDT": -2.5, "AST": -4, "ADT": -3, "EST": -5, "EDT": -4, "CST": -6, "CDT": -5, "MST": -7, "MDT": -6,
	"PST": -8, "PDT": -7, "AKST": -9, "AKDT": -8, "BST": 1, "CET": 1, "CEST": 2, "EET": 2, "EEST": 3,
}

var (
	offsetPattern = regexp.MustCompile(`(?i)^(?:UTC|GMT)? ?([-+])([01]?\d|2[0-3])(?::?([0-5]\d))?$`)
	// zoneWord finds what could be a zone in a header: UTC with any offset, an IANA name, or a word.
	zoneWord = regexp.MustCompile(`(?i:utc|gmt)(?: ?[-+]\d{1,2}(?::?\d\d)?)?|[A-Z][a-z]{3,}(?:/[A-Z][A-Za-z_-]+){1,2}\b|[A-Z]{3,}|[A-Z]?[a-z]+`)
	// windowsZone is how Windows names a place's zone: by its offset in winter, though its times follow daylight saving.
	windowsZone = regexp.MustCompile(`\(((?:UTC|GMT)[-+][\d:]+)\) *[A-Z]|(GMT) Standard Time`)
	// localStandard is how weather archives say that their times ignore daylight saving.
	localStandard = regexp.MustCompile(`(^|[^A-Za-z])LST([^A-Za-z]|$)|(?i:local[ _]standard)`)
	// zoneTitle tells a title that gives the rows' zone from one that says when the report was made.
	zoneTitle = regexp.MustCompile(`(?i)time[ _]?zone|times(tamps)? (are|in)\b`)
)

// parseZone reads an offset or an IANA name. It returns nil for none.
func parseZone(name string) (*time.Location, error) {
	switch strings.ToUpper(name) {
	case "":
		return nil, nil
	case "Z", "UTC", "GMT":
		return time.UTC, nil
	}
	if parts := offsetPattern.FindStringSubmatch(name); parts != nil {
		return time.FixedZone(name, integer(parts[1]+"60")*(60*integer(parts[2])+integer(parts[3]))), nil
	}
	zone, err := localtime.Zone(name)
	if err != nil {
		return nil, schema.Errorf(schema.Invalid, "%v, or an offset such as -05:00", err)
	}
	return zone, nil
}

// zoneOf reads the offset or letters after a time, and returns nil for none. Letters mean what they do in the import's zone, or else in the cluster's.
func (p timeParser) zoneOf(mark string, day time.Time) (*time.Location, error) {
	for _, zone := range []*time.Location{p.zone, p.local} {
		if zone == nil || mark < "A" {
			continue
		}
		if own := localtime.Lettered(mark, day, zone); own != nil {
			return own, nil
		}
	}
	if hours, known := zoneOffsets[strings.ToUpper(mark)]; known {
		return time.FixedZone(mark, int(hours*3600)), nil
	}
	return parseZone(mark)
}

// zoneNamedIn returns the zone that a header or a title names, or nil.
// Letters such as EST often stand for a zone's summer time too, so they only correct an option that never uses them.
func (r *Reader) zoneNamedIn(text string) *time.Location {
	if place := windowsZone.FindStringSubmatch(text); place != nil {
		winter, _ := parseZone(place[1] + place[2])
		if r.times.zone == nil || winter == nil || r.sometimesAgree(winter, r.times.zone) {
			return nil
		}
	}
	for _, word := range zoneWord.FindAllString(strings.ReplaceAll(text, "Date/", "Date "), -1) {
		if hours, lettered := zoneOffsets[word]; lettered {
			if r.times.zone == nil || localtime.Lettered(word, r.now.Start().Time(), r.times.zone) != nil {
				return nil
			}
			return time.FixedZone(word, int(hours*3600))
		}
		if upper := strings.ToUpper(word); strings.Contains(word, "/") || strings.HasPrefix(upper, "UTC") || strings.HasPrefix(upper, "GMT") {
			if zone, err := parseZone(word); err == nil {
				return zone
			}
		}
	}
	if r.times.zone != nil && localStandard.MatchString(text) {
		return r.standardTime(r.times.zone)
	}
	return nil
}

// seasons returns a moment in January and one in July.
func (r *Reader) seasons() (moments []protocol.Minute) {
	for _, month := range []time.Month{time.January, time.July} {
		moments = append(moments, protocol.InstantOf(time.Date(max(r.now.Start().Time().Year(), 2000), month, 15, 0, 0, 0, 0, time.UTC)).Minute())
	}
	return moments
}

// sometimesAgree reports whether two zones' clocks show the same in either season.
func (r *Reader) sometimesAgree(a, b *time.Location) bool {
	return slices.ContainsFunc(r.seasons(), func(at protocol.Minute) bool { return offsetAt(at, a) == offsetAt(at, b) })
}

// standardTime returns a zone without its daylight saving.
func (r *Reader) standardTime(zone *time.Location) *time.Location {
	seconds := func(at protocol.Minute) int { _, offset := at.Start().Time().In(zone).Zone(); return offset }
	winter := slices.MinFunc(r.seasons(), func(a, b protocol.Minute) int { return seconds(a) - seconds(b) })
	return time.FixedZone(offsetAt(winter, zone), seconds(winter))
}

// standardTimeHint ends the fault of a reading at a time that a zone's clocks skip. It is empty for a nil zone.
func (r *Reader) standardTimeHint(table string, skippedIn *time.Location) string {
	if skippedIn == nil {
		return ""
	}
	return fmt.Sprintf(". The clocks go forward then, so the file may be in standard time all year; if so, give the option set %s.time_zone=%s", table, r.standardTime(skippedIn))
}

// inRowsZone reads a time in the zone that its row names, and says once if the option would have given another.
// That column may only say where the meter is. It does so beside a header that names a zone, and where the option is UTC.
func (r *row) inRowsZone(text string) (moment, error) {
	zone := r.text("time_zone")
	if r.zoned || zone == "" {
		return r.times.parse(zonedText{time: text})
	}
	when, err := r.times.parse(zonedText{text, zone})
	option := r.times.zone
	if option == nil || r.zoneNoted && option != time.UTC {
		return when, err
	}
	plain, plainErr := r.times.parse(zonedText{time: text})
	used, unused, differ := zone, option.String(), err == nil && plainErr == nil && plain.at != when.at
	if option == time.UTC {
		when, err, used, unused = plain, plainErr, unused, used
	}
	if differ && !r.zoneNoted {
		r.zoneNoted = true
		r.reader.note("In %s, times are read in %.60s and not in %.60s. The option time_zone and the file's column for it differ.", r.table, used, unused)
	}
	return when, err
}

// takeZone reads a table's times in the zone that its own file names. The option serves every file of an import, so it gives way.
func (r *row) takeZone(text string) {
	zone, option := r.reader.zoneNamedIn(text), r.reader.times.zone
	if zone == nil {
		return
	}
	if option != nil && r.times.zone.String() != zone.String() {
		r.reader.note("In %s, times are read in %s and not in %s, since the file says %.60q.", r.table, zone, option, strings.TrimSpace(text))
	}
	r.times.zone, r.times.seen, r.zoned = zone, map[zonedText]moment{}, true
}

// findZone looks for a zone in the titles, and then in the headers of the date and the time.
func (r *row) findZone(header header) {
	for _, title := range header.above {
		if zoneTitle.MatchString(title) {
			r.takeZone(title)
		}
	}
	for _, column := range []string{"date", r.timeColumn} {
		if at := r.sources[column].position; at >= 0 {
			r.takeZone(header.cells[at])
		}
	}
}
