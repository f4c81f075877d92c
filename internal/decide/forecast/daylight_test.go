package forecast

import (
	"fmt"
	"testing"
	"time"

	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
)

func zoneNamed(t *testing.T, name string) *time.Location {
	t.Helper()
	zone, err := time.LoadLocation(name)
	if err != nil {
		t.Fatal(err)
	}
	return zone
}

func minuteOf(at time.Time) protocol.Minute { return protocol.Minute(at.Unix() / 60) }

func TestHabitsFollowTheClocksFromTheMorningThatTheyChange(t *testing.T) {
	short.Skip(t)
	zone := zoneNamed(t, "America/New_York")
	for _, sunday := range []time.Time{time.Date(2027, 3, 14, 0, 0, 0, 0, zone), time.Date(2027, 11, 7, 0, 0, 0, 0, zone)} {
		s := newStreet(40)
		s.SetTimeZone(zone)
		hour := func(m protocol.Minute) int { return m.Start().Time().In(zone).Hour() }
		s.setpoint = func(m protocol.Minute) float64 {
			if hour(m) < 6 {
				return 17
			}
			return 20
		}
		other := func(m protocol.Minute) float64 {
			if hour(m) >= 17 && hour(m) < 21 {
				return 54_000
			}
			return 36_000
		}
		liveUntil := func(until protocol.Minute) {
			for s.now.Minute() < until {
				s.other = other(s.now.Minute())
				s.run(1)
			}
		}
		// The first of these forecasts is made before the change, and the second by another owner.
		s.now = minuteOf(sunday.AddDate(0, 0, -8)).Start()
		for _, date := range []time.Time{sunday, sunday.AddDate(0, 0, 1)} {
			liveUntil(minuteOf(date) - 60)
			o := s.Outlook("F", s.now)
			for _, clock := range []int{5, 6, 16, 17, 20, 21} {
				at := time.Date(date.Year(), date.Month(), date.Day(), clock, 22, 0, 0, zone)
				m, view := minuteOf(at), &o.Transformers[0]
				near(t, fmt.Sprint("the setpoint foreseen for ", at), float64(view.Heaters[0].SetpointAt(m)), s.setpoint(m), 0.3)
				near(t, fmt.Sprint("the other load foreseen for ", at), float64(view.Other[o.Block(m)]), other(m), 4000)
			}
			s.handOver(t)
			s.SetTimeZone(zone)
		}
	}
}

func TestClocksAreForwardOnlyInSummer(t *testing.T) {
	for name, want := range map[string][2]protocol.Minute{
		"UTC": {}, "America/Phoenix": {}, "Asia/Kolkata": {}, "America/New_York": {0, 60}, "Europe/Dublin": {0, 60},
		"Australia/Sydney": {60, 0}, "Australia/Lord_Howe": {30, 0},
	} {
		m := New()
		m.SetTimeZone(zoneNamed(t, name))
		for _, year := range []int{2027, 2040, 2041, 2090} {
			for i, month := range []time.Month{time.January, time.July} {
				at := minuteOf(time.Date(year, month, 2, 0, 0, 0, 0, time.UTC))
				if got := protocol.Minute(m.wall(at)) - at; got != want[i] {
					t.Errorf("%s in %v %d is %d minutes forward, want %d", name, month, year, got, want[i])
				}
			}
		}
	}
}
