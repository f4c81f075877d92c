package scenario

import (
	"fmt"
	"math"
	"regexp"
	"strconv"
	"time"

	"northmere.example/rebound/protocol"
)

// Time is a local time on one of the run's days, such as "d1 17:30".
type Time struct {
	Day   int
	OfDay protocol.Millis // as a wall clock reads
}

var timeForm = regexp.MustCompile(`^(?:d(\d{1,3}) +)?(\d{1,2}):([0-5]\d)(?::([0-5]\d(?:\.\d+)?))?$`)

// parseTime reads "d1 17:30" or "d1 17:30:00.2". A time with no day is on day 1.
func parseTime(text string) (Time, error) {
	if parts := timeForm.FindStringSubmatch(text); parts != nil {
		numbers := [4]float64{1}
		for i, part := range parts[1:] {
			if number, err := strconv.ParseFloat(part, 64); err == nil {
				numbers[i] = number
			}
		}
		if ofDay := Seconds(numbers[1]*3600 + numbers[2]*60 + numbers[3]); ofDay <= 24*protocol.Hour {
			return Time{int(numbers[0]), ofDay}, nil
		}
	}
	return Time{}, fmt.Errorf("%q is not a time; write it like d1 17:30 or d1 17:30:00.2", text)
}

func (t *Time) decode(v value) (err error) {
	if *t, err = parseTime(v.Value); err != nil {
		return v.errorf("%v", err)
	}
	return nil
}

// Date is a calendar day.
type Date struct{ time.Time }

func (d *Date) decode(v value) (err error) {
	if d.Time, err = time.Parse(time.DateOnly, v.Value); err != nil || d.Year() < 1971 || d.Year() > 2999 {
		return v.errorf("%q is not a date from 1971 to 2999; write it like 2027-01-18", v.Value)
	}
	return nil
}

// Instant returns the moment that t names.
func (s *Scenario) Instant(t Time) protocol.Instant {
	year, month, day := s.Run.Date.Date()
	seconds, rest := t.OfDay/protocol.Second, t.OfDay%protocol.Second
	return protocol.InstantOf(time.Date(year, month, day+t.Day-1, 0, 0, int(seconds), 0, s.Location)).Add(rest)
}

// Local is the inverse of Instant.
func (s *Scenario) Local(at protocol.Instant) Time {
	local := at.Time().In(s.Location)
	_, offset := local.Zone()
	sinceDayOne := at.Add(Seconds(float64(offset))).Sub(protocol.InstantOf(s.Run.Date.Time))
	days := protocol.Millis(math.Floor(float64(sinceDayOne) / float64(24*protocol.Hour)))
	return Time{int(days) + 1, sinceDayOne - days*24*protocol.Hour}
}

func (t Time) String() string {
	return fmt.Sprintf("d%d %02d:%02d", t.Day, t.OfDay/protocol.Hour, t.OfDay%protocol.Hour/protocol.OneMinute)
}

// Seconds converts a scenario's number of seconds.
func Seconds(s float64) protocol.Millis { return protocol.Millis(math.Round(s * 1000)) }

// Minutes converts a scenario's number of minutes.
func Minutes(m float64) protocol.Millis { return Seconds(m * 60) }
