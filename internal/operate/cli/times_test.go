package cli

import (
	"fmt"
	"strings"
	"testing"
	"time"
	_ "time/tzdata"
)

func TestTypedTimes(t *testing.T) {
	zone, err := time.LoadLocation("America/New_York")
	if err != nil {
		t.Fatal(err)
	}
	// The evening before the clocks go back. In UTC it is the next day already.
	now := time.Date(2027, 11, 6, 21, 15, 20, 0, zone).UTC()
	for typed, want := range map[string]string{
		"+10m":                   "2027-11-06T21:26:00-04:00",
		"21:15":                  "2027-11-06T21:15:00-04:00",
		"tomorrow 17:30":         "2027-11-07T17:30:00-05:00",
		"today 17:30":            "2027-11-06T17:30:00-04:00",
		"2027-11-08":             "2027-11-08T00:00:00-05:00",
		"2027-11-07T01:30-05:00": "2027-11-07T01:30:00-05:00",
		"2027-11-07T12:00:00Z":   "2027-11-07T07:00:00-05:00",
		"tomorrow 01:30":         "happens twice",
		"5pm":                    "is not a time",
	} {
		at, err := parseMoment(typed, now, zone)
		got := fmt.Sprint(err)
		if err == nil {
			got = at.In(zone).Format(time.RFC3339)
		}
		if !strings.Contains(got, want) {
			t.Errorf("%s: got %s, want %s", typed, got, want)
		}
	}
}

func TestLaterDaysOfASeriesAreNotGuessed(t *testing.T) {
	zone, err := time.LoadLocation("America/New_York")
	if err != nil {
		t.Fatal(err)
	}
	for first, want := range map[string]string{
		"2027-03-13T02:30:00-05:00": "2027-03-14 02:30, which does not exist",
		"2027-03-13T03:30:00-05:00": "2027-03-14T03:30:00-04:00",
		"2027-11-06T01:30:00-04:00": "happens twice",
	} {
		start, _ := time.Parse(time.RFC3339, first)
		if at, err := daysLater(start, 1, zone); !strings.Contains(fmt.Sprint(at.Format(time.RFC3339), err), want) {
			t.Errorf("a day after %s is %v, %v", first, at, err)
		}
	}
}
