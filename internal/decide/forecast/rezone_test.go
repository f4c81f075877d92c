package forecast

import (
	"fmt"
	"testing"
	"time"

	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
)

// clockStreet is a street whose residents go by the clocks of a zone.
type clockStreet struct {
	*street
	zone *time.Location
}

// newClockStreet returns one that has lived for nine days until a time, with models that were told of another zone.
func newClockStreet(until time.Time, told *time.Location) clockStreet {
	s := clockStreet{newStreet(20), until.Location()}
	s.SetTimeZone(told)
	s.setpoint = func(m protocol.Minute) float64 {
		if s.clock(m) < 6 {
			return 17
		}
		return 20
	}
	for s.now = minuteOf(until.AddDate(0, 0, -9)).Start(); s.now.Minute() < minuteOf(until); s.run(1) {
		s.other = s.otherAt(s.now.Minute())
	}
	return s
}

func (s clockStreet) clock(m protocol.Minute) int { return m.Start().Time().In(s.zone).Hour() }

func (s clockStreet) otherAt(m protocol.Minute) float64 {
	if s.clock(m) >= 17 && s.clock(m) < 21 {
		return 27_000
	}
	return 18_000
}

// checkNextDay compares the outlook with what the residents will do, on each side of their changes.
func (s clockStreet) checkNextDay(t *testing.T) {
	t.Helper()
	o := s.Outlook("F", s.now)
	for _, clock := range []protocol.Minute{5, 6, 16, 17, 20, 21} {
		m, view := s.now.Minute()+60*(clock+1)+22, &o.Transformers[0]
		near(t, fmt.Sprint("the setpoint foreseen at ", clock), float64(view.Heaters[0].SetpointAt(m)), s.setpoint(m), 0.3)
		near(t, fmt.Sprint("the other load foreseen at ", clock), float64(view.Other[o.Block(m)]), s.otherAt(m), 2000)
	}
}

func TestWhatWasLearnedKeepsItsTimeUnderAnotherZone(t *testing.T) {
	short.Skip(t)
	zone := zoneNamed(t, "America/New_York")
	ways := map[string]func(*testing.T, *street){
		"the zone is set": func(_ *testing.T, s *street) { s.SetTimeZone(zone) },
		"the next owner is told of it": func(t *testing.T, s *street) {
			s.handOver(t)
			s.SetTimeZone(zone)
		},
		"the next owner knew it already": func(t *testing.T, s *street) {
			saved := s.Save("F")
			s.Models = New()
			s.SetTimeZone(zone)
			s.enrol(s.Models)
			if err := s.Restore(saved); err != nil {
				t.Fatal(err)
			}
		},
		"it is set, taken back and set again": func(t *testing.T, s *street) {
			for _, zone := range []*time.Location{zone, time.UTC, zone} {
				s.SetTimeZone(zone)
				s.handOver(t)
			}
		},
	}
	for name, until := range map[string]time.Time{
		"in summer time":             time.Date(2027, 10, 19, 23, 0, 0, 0, zone),
		"in winter":                  time.Date(2027, 1, 19, 23, 0, 0, 0, zone),
		"two days after it begins":   time.Date(2027, 3, 15, 23, 0, 0, 0, zone),
		"four days after it is over": time.Date(2027, 11, 10, 23, 0, 0, 0, zone),
	} {
		// Models that were told of no zone save what release 83ba994 did.
		s := newClockStreet(until, nil)
		saved := s.Save("F")
		for way, change := range ways {
			t.Run(name+"/"+way, func(t *testing.T) {
				s.Models = New()
				s.enrol(s.Models)
				if err := s.Restore(saved); err != nil {
					t.Fatal(err)
				}
				change(t, s.street)
				s.checkNextDay(t)
			})
		}
	}
}

func TestAMovedDeviceKeepsTheTimeOfItsHabit(t *testing.T) {
	short.Skip(t)
	zone := zoneNamed(t, "America/New_York")
	for _, told := range []*time.Location{nil, zone} {
		s := newClockStreet(time.Date(2027, 10, 19, 23, 0, 0, 0, zone), told)
		saved := s.SaveDevice(0)
		s.SetTimeZone(zone)
		if err := s.RestoreDevice(0, saved); err != nil {
			t.Fatal(err)
		}
		s.checkNextDay(t)
	}
}

func TestADeviceThatWasAwayKeepsTheTimeOfItsHabit(t *testing.T) {
	short.Skip(t)
	zone := zoneNamed(t, "America/New_York")
	s := newClockStreet(time.Date(2027, 10, 19, 23, 0, 0, 0, zone), time.UTC)
	s.NoteRetired(0, "H0", s.now.Minute())
	s.RemoveDevice(0)
	s.SetTimeZone(zone)
	s.enrol(s.Models)
	if s.devices[0].habit == nil || *s.devices[0].habit != *s.devices[1].habit {
		t.Error("its habit is not that of its neighbour, who keeps the same hours")
	}
}

func TestATakeoverUnderTheSameZoneChangesNothing(t *testing.T) {
	short.Skip(t)
	zone := zoneNamed(t, "America/New_York")
	s := newClockStreet(time.Date(2027, 3, 15, 23, 0, 0, 0, zone), zone)
	learned := func() []any {
		return []any{*s.devices[0].habit, s.transformers["T"].other, s.section("F").weekdays.hours}
	}
	before := learned()
	s.handOver(t)
	s.SetTimeZone(nil)
	s.SetTimeZone(zoneNamed(t, "America/New_York"))
	for i, after := range learned() {
		if after != before[i] {
			t.Errorf("%T has changed", after)
		}
	}
}

func TestPooledHoursKeepTheirTimeUnderAnotherZone(t *testing.T) {
	short.Skip(t)
	zone := zoneNamed(t, "America/New_York")
	until := time.Date(2027, 10, 19, 23, 0, 0, 0, zone)
	late, always := newClockStreet(until, time.UTC), newClockStreet(until, zone)
	for _, s := range []clockStreet{late, always} {
		s.section("F").households.add(s.wall(s.now.Minute()).hour(), 0, 900, 1, profileDays)
		s.SetTimeZone(zone)
	}
	got, want := late.section("F"), always.section("F")
	if got.households != want.households {
		t.Errorf("the households' load is %v, want %v", got.households, want.households)
	}
	for i, h := range want.weekdays.hours {
		if start := got.weekdays.hours[i].start; start != h.start {
			t.Fatalf("hour %d of the week begins at %v, want %v", i, start, h.start)
		}
	}
}
