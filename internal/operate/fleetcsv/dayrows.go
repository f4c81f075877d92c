package fleetcsv

import (
	"regexp"
	"slices"
	"strings"
	"time"

	"northmere.example/rebound/internal/base/localtime"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

// Meter systems often write a meter's day on one row, with a column for each interval.

var (
	// clockHeader fits 00:15, 12:15 AM and 00:00-00:15, and numberHeader fits 1, HE01 and kWh_1.
	clockHeader  = regexp.MustCompile(`(?i)^\D*(\d{1,2}):?(\d\d)(?::00)? *([AP]M)?(\D.*)?$`)
	numberHeader = regexp.MustCompile(`^\D*(\d{1,3})\D*$`)
	flagHeader   = regexp.MustCompile(`(?i)stat|flag|qual|code|valid|^\W*(q[cf]?|[fs])[^a-z]`)
)

// dayInterval returns the length of each of a day's columns, or zero if no day has so many. There may be room for the hour that comes twice.
func dayInterval(columns int) protocol.Minute {
	for _, interval := range []protocol.Minute{60, 30, 15, 10, 5} {
		if minutes := interval * protocol.Minute(columns); minutes == 24*hour || minutes == 25*hour {
			return interval
		}
	}
	return 0
}

// dayColumns returns the positions of the headers that count through a day from midnight, or nil.
func dayColumns(cells []string) []int {
	if len(cells) < 24 {
		return nil
	}
	byClock := func(cell string) (int, bool) {
		parts := clockHeader.FindStringSubmatch(cell)
		if parts == nil {
			return 0, false
		}
		since, err := timeOfDay(integer(parts[1]), integer(parts[2]), strings.ToUpper(parts[3]))
		return int(since.Minutes()), err == nil
	}
	byNumber := func(cell string) (int, bool) {
		if parts := numberHeader.FindStringSubmatch(cell); parts != nil {
			return integer(parts[1]), true
		}
		return 0, false
	}
	for i, label := range []func(string) (int, bool){byClock, byNumber} {
		var positions, labels []int
		for position, cell := range cells {
			// A column of quality flags may stand beside each, under the same label.
			n, ok := label(strings.TrimSpace(cell))
			switch last := len(labels) - 1; {
			case !ok:
			case last < 0 || n != labels[last]:
				positions, labels = append(positions, position), append(labels, n)
			case flagHeader.MatchString(cells[positions[last]]) && !flagHeader.MatchString(cell):
				positions[last] = position
			}
		}
		step := int(dayInterval(len(labels)))
		if i == 1 {
			step = min(step, 1)
		}
		regular := step > 0 && labels[0] <= step
		for n := 1; regular && n < len(labels); n++ {
			regular = (labels[n]-labels[0]-n*step)%int(24*hour) == 0
		}
		if regular {
			return positions
		}
	}
	return nil
}

// day returns the midnight that begins a row's day. Its start says that best, since its date may be that of the reading.
func (r *row) day() (day moment, text string, err error) {
	for _, column := range []string{"interval_start", "date"} {
		if r.has(column) {
			text = r.text(column)
			if day, err = r.inRowsZone(joinDate(text, "00:00")); err == nil {
				break
			}
		}
	}
	if r.has("interval_start") || r.has("date") {
		return day, text, err
	}
	text = r.text("interval_end")
	if day, err = r.inRowsZone(joinDate(text, "00:00")); err != nil || r.starts || !midnightSuffix.MatchString(text) {
		return day, text, err
	}
	year, month, date := (day.at - 12*hour).Start().Time().In(day.zone).Date()
	before := localtime.StartOfDay(time.Date(year, month, date, 0, 0, 0, 0, time.UTC), day.zone)
	return moment{at: protocol.InstantOf(before).Minute(), dayEnd: day.at}, text, nil
}

// addDay takes a row that holds a day. When the clocks change, it must have a value for each interval that the day really had.
func (h *houseFiles) addDay(id string, row *row, within bounds) {
	day, text, err := row.day()
	if err != nil {
		row.fail("date %.60q %v", text, err)
		return
	}
	interval, source := dayInterval(len(h.day)), row.sources["load_kw"]
	loads := make([]int32, len(h.day))
	for i := range loads {
		source.position = h.day[i]
		row.sources["load_kw"] = source
		loads[i] = row.reading("load_kw", within, 1000)
	}
	length := day.dayEnd - day.at
	if intervals := int(length / interval); length != 24*hour {
		if loads = slices.DeleteFunc(loads, func(load int32) bool { return load == grid.Missing }); len(loads) != intervals {
			row.reader.note("In %s, line %d has %d values for a day of %d intervals, as the clocks change, and was skipped.", row.table, row.line, len(loads), intervals)
			return
		}
	} else if len(loads) > intervals {
		if loads = h.withoutSpares(loads, len(loads)-intervals); loads == nil {
			row.reader.note("In %s, line %d has %d columns for a day of %d intervals. Its blanks do not show which are spare, so it was skipped.", row.table, row.line, len(h.day), intervals)
			return
		}
	}
	h.starts, h.channels[id].energy, h.channels[id].interval = true, row.energy, interval
	for i, load := range loads {
		h.put(id, sample{at: day.at + interval*protocol.Minute(i), power: load, temperature: grid.Missing, line: int32(row.line)})
	}
}

// withoutSpares drops from an ordinary day the columns of the hour that can come twice, or returns nil if it cannot tell which they are.
// They come last, or where the clocks go back. They are blank, or else zero.
func (h *houseFiles) withoutSpares(loads []int32, perHour int) []int32 {
	without := func(at int) []int32 { return slices.Concat(loads[:at], loads[at+perHour:]) }
	for _, filler := range []int32{grid.Missing, 0} {
		var fits []int
		for _, hours := range []int{24, 1, 2, 3, 4} {
			at := hours * perHour
			if !slices.ContainsFunc(loads[at:at+perHour], func(load int32) bool { return load != filler }) {
				fits = append(fits, at)
			}
		}
		switch {
		case len(fits) == 0:
		case slices.Contains(fits, h.spare):
			return without(h.spare)
		case h.spare != 0: // an hour that was not read, where the spares are zeros
		case len(fits) == 1:
			h.spare = fits[0]
			return without(h.spare)
		case !slices.ContainsFunc(fits[1:], func(at int) bool { return !slices.Equal(without(at), without(fits[0])) }):
			return without(fits[0])
		default:
			return nil
		}
	}
	return nil
}
