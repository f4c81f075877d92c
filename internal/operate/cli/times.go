package cli

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"northmere.example/rebound/client"
	"northmere.example/rebound/internal/base/clock"
	"northmere.example/rebound/internal/base/localtime"
)

const timeForms = "now, +10m, 17:30, 'tomorrow 17:30', '2027-01-18 17:30' or 2027-01-18T17:30-05:00"

// soonest is what "now" means. Plans change on whole minutes, and a device must hear of one first.
const soonest = "+1m"

// parseMoment reads a time as an operator types it. A time of day alone is
// today's, never tomorrow's: a call typed a minute late must not move a day.
func parseMoment(text string, now time.Time, zone *time.Location) (time.Time, error) {
	if text == "" {
		return time.Time{}, nil
	}
	if text == "now" {
		text = soonest
	}
	if offset, err := time.ParseDuration(text); err == nil && strings.ContainsAny(text[:1], "+-") {
		return now.Add(offset + time.Minute - 1).Truncate(time.Minute), nil
	}
	spelt := strings.Replace(text, "T", " ", 1)
	today := now.In(zone)
	word, clock, _ := strings.Cut(spelt, " ")
	if days, named := map[string]int{"yesterday": -1, "today": 0, "tomorrow": 1}[word]; named && clock != "" {
		spelt = time.Date(today.Year(), today.Month(), today.Day()+days, 0, 0, 0, 0, time.UTC).Format(time.DateOnly) + " " + clock
	} else if !strings.Contains(spelt, " ") && strings.Contains(spelt, ":") {
		spelt = today.Format(time.DateOnly) + " " + spelt
	}
	for _, layout := range []string{"2006-01-02 15:04", "2006-01-02 15:04:05", time.DateOnly} {
		if at, err := time.Parse(layout+"Z07:00", spelt); err == nil {
			return at, nil
		}
		if wall, err := time.Parse(layout, spelt); err == nil {
			if layout == time.DateOnly {
				return localtime.StartOfDay(wall, zone), nil
			}
			at, err := localtime.Resolve(wall, zone)
			if err != nil {
				return at, fmt.Errorf("%s %w", text, err)
			}
			return at, nil
		}
	}
	return time.Time{}, fmt.Errorf("%q is not a time; write %s", text, timeForms)
}

// daysLater returns the same local time on a later day. Like a time that is typed, it must happen exactly once.
func daysLater(first time.Time, days int, zone *time.Location) (time.Time, error) {
	if days == 0 {
		return first, nil
	}
	wall := localtime.Wall(first, zone).AddDate(0, 0, days)
	at, err := localtime.Resolve(wall, zone)
	if err != nil {
		return at, fmt.Errorf("--days reaches %s, which %w, in a --start for each day", wall.Format("2006-01-02 15:04"), err)
	}
	return at, nil
}

// moment reads the time in a flag. One with no offset of its own rests on the cluster's clock and zone, so it waits for a server that is sure of them.
func (s *session) moment(flag string) (time.Time, error) {
	text, _ := s.command.Flags().GetString(flag)
	return s.momentOf(flag, text)
}

// momentOf is moment for one of a flag's values.
func (s *session) momentOf(flag, text string) (time.Time, error) {
	if at, err := time.Parse(time.RFC3339, text); err == nil || text == "" {
		s.resolve(flag, at)
		return at, nil
	}
	for giveUp := time.Now().Add(client.DefaultPatience); s.unsure; {
		if time.Now().After(giveUp) || !clock.Sleep(s.ctx, time.Second/2) {
			return time.Time{}, fmt.Errorf("no server is sure of the time, so --%s %s cannot be worked out; write it in full, such as 2027-01-18T17:30:00-05:00", flag, text)
		}
		if _, err := s.readClock(); err != nil {
			return time.Time{}, err
		}
	}
	at, err := parseMoment(text, s.now, s.zone)
	s.resolve(flag, at)
	return at, err
}

// resolve notes the time that a flag came to, for a repeat.
func (s *session) resolve(flag string, at time.Time) {
	if !at.IsZero() {
		s.resolved = append(s.resolved, "--"+flag, at.In(s.zone).Format(time.RFC3339Nano))
	}
}

// parseMinutes reads a length such as 90m or 2h. A bare number is minutes.
func parseMinutes(text string) (int, error) {
	if _, err := strconv.Atoi(text); err == nil {
		text += "m"
	}
	length, err := time.ParseDuration(text)
	if err != nil || length <= 0 || length%time.Minute != 0 {
		return 0, fmt.Errorf("%q is not a length in whole minutes; write it as 90m or 2h", text)
	}
	return int(length.Minutes()), nil
}
