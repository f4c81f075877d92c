package forecast

import (
	"slices"
	"testing"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

func settledStreet() *street {
	s := newStreet(20)
	s.learn(s.history())
	s.run(60)
	return s
}

func TestOtherLoadIsTheMeterLessTheDevices(t *testing.T) {
	s := settledStreet()
	view := s.view()
	for block := range view.Other {
		near(t, "other load", float64(view.Other[block]), s.other, 200)
		near(t, "its error", float64(view.Error[block]), 1000, 800)
	}
}

func TestASurgeShowsWithinMinutes(t *testing.T) {
	s := settledStreet()
	s.other += 14_000
	s.run(20)
	near(t, "other load", float64(s.view().Other[0]), s.other, 2000)
}

func TestALargeSurgeShowsWithEveryDeviceSilent(t *testing.T) {
	s := settledStreet()
	s.silent, s.other = true, s.other+80_000
	s.run(30)
	if got := s.view().Other[0]; got < 40_000 {
		t.Errorf("other load is %d W, though the meter proves far more", got)
	}
}

func TestABadMeterNeverRaisesHeadroom(t *testing.T) {
	for _, c := range []struct {
		name    string
		reading func(protocol.Watts) (protocol.Watts, bool)
		want    MeterState
	}{
		{"stopped", func(protocol.Watts) (protocol.Watts, bool) { return 0, false }, MeterStale},
		{"stuck at zero", func(protocol.Watts) (protocol.Watts, bool) { return 0, true }, MeterFrozen},
		{"absurd", func(protocol.Watts) (protocol.Watts, bool) { return -2_000_000_000, true }, MeterFaulty},
		{"frozen", nil, MeterFrozen},
	} {
		for _, change := range []float64{-6000, 9000} {
			s := settledStreet()
			s.other += change
			s.run(30)
			before, start := s.view(), s.Outlook("F", s.now).Start
			last, _ := s.Meter("T", s.now)
			if s.reading = c.reading; c.reading == nil {
				s.reading = func(protocol.Watts) (protocol.Watts, bool) { return last.Load, true }
			}
			s.run(90)
			after, o := s.view(), s.Outlook("F", s.now)
			if after.Meter != c.want {
				t.Errorf("%s: the meter is %v, want %v", c.name, after.Meter, c.want)
			}
			for m := o.Start; m < start+protocol.Horizon; m += BlockMinutes {
				was, is := blockIndex(start, m), o.Block(m)
				const rounding = 50 // the hour that was being read is added to the profile
				if after.Other[is]+2*after.Error[is] < before.Other[was]+2*before.Error[was]-rounding {
					t.Fatalf("%s, after %+v W: %d minutes on, load fell from %d±%d to %d±%d W",
						c.name, change, m-o.Start, before.Other[was], before.Error[was], after.Other[is], after.Error[is])
				}
			}
		}
	}
}

func TestDayOneAllowsForAnEveningThatItHasNotSeen(t *testing.T) {
	for _, metered := range []bool{true, false} {
		s := newStreet(20)
		if !metered {
			s.reading = func(protocol.Watts) (protocol.Watts, bool) { return 0, false }
		}
		s.run(30)
		view := s.view()
		if allowed := float64(view.Other[20] + 2*view.Error[20]); allowed < 1.8*s.other {
			t.Errorf("metered %v: it allows for %.0f W, with %.0f W drawn now", metered, allowed, s.other)
		}
	}
}

func TestATransformerWithNoMeterBorrowsFromItsNeighbours(t *testing.T) {
	s := settledStreet()
	s.SetTransformer(grid.Transformer{ID: "U", Feeder: "F", WeatherZone: "z", Limit: 25_000, OtherHomes: 2})
	s.SetDevice(20, "U", grid.Device{ID: "D", Home: "H", Kind: grid.HeatPump, Rated: 3000})
	view := s.Outlook("F", s.now).Transformers[1]
	near(t, "other load", float64(view.Other[0]), 900*(1+2*unenrolledSize), 200)
	if view.Meter != MeterMissing || view.Error[0] < view.Other[0]/3 {
		t.Errorf("the meter is %v, and the error %d W", view.Meter, view.Error[0])
	}
}

func TestAHomeThatLeavesStillHeats(t *testing.T) {
	s := settledStreet()
	s.RemoveDevice(0)
	near(t, "tomorrow's other load", float64(s.view().Other[BlockCount-1]), s.other+s.normal(&s.homes[0]), 200)
}

func TestTheDayHoldsHistoryAndReadings(t *testing.T) {
	s := settledStreet()
	s.weatherBetween(dawn-protocol.Horizon, dawn+2*protocol.Horizon)
	day := s.Day("T", s.now)
	if len(day.Blocks) != 96 || day.Warmest != -800 || !day.WeatherKnown {
		t.Errorf("%d blocks, warmest %d", len(day.Blocks), day.Warmest)
	}
	last, _ := s.Meter("T", s.now)
	if load, read := s.Metered("T", s.now.Minute()-1); !read || load != last.Load {
		t.Errorf("the last minute read %d W, want %d", load, last.Load)
	}
}

func (s *street) weatherBetween(first, last protocol.Minute) {
	s.SetWeather(grid.Weather{Zone: "z", Points: []grid.Temperature{{At: first, Outdoor: -800}, {At: last, Outdoor: -800}}})
}

func TestWeatherThatMissesPartOfTheDayRatesNothing(t *testing.T) {
	for _, days := range [][2]protocol.Minute{{-42, -41}, {-2, 0}, {0, 2}} {
		s := newStreet(1)
		if s.weatherBetween(dawn+days[0]*protocol.Horizon, dawn+days[1]*protocol.Horizon); s.Day("T", s.now).WeatherKnown {
			t.Errorf("weather for days %d counts as known", days)
		}
	}
}

func TestHistoryThatIsInNoLearnedHourIsNamed(t *testing.T) {
	const old, halves = 48, 2 * 28 * 24
	s := newStreet(1)
	h := grid.History{Transformer: "T", Start: dawn - dawn%60 - 30*(old+halves), Interval: 30}
	for i := range protocol.Watts(old + halves) {
		h.Load = append(h.Load, 2000+i%7*50)
	}
	h.Load[len(h.Load)-5] = grid.Missing
	unused := s.CheckHistory(s.now, []grid.History{h}).List
	if len(unused) != 1 || unused[0].Reason != "too_late" || unused[0].Readings != old+1 {
		t.Errorf("got %+v", unused)
	}
	h.Readings = slices.Repeat([]int32{6}, len(h.Load))
	if unused := s.CheckHistory(s.now, []grid.History{h}).List; unused[0].Readings != 6*(old+1) {
		t.Errorf("with six readings to a load, got %+v", unused)
	}
}
