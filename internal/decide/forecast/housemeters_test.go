package forecast

import (
	"fmt"
	"math"
	"testing"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// billed returns what each home's meter read in a history's first hours, if it had so much other load.
func billed(h *grid.History, hours int, other func(hour int) float64) []grid.Street {
	street := grid.Street{Transformer: "T"}
	for i, d := range h.Devices {
		r := grid.HouseReadings{Meter: fmt.Sprint("H", i), Start: h.Start, Interval: 60}
		for hour, watts := range d.Power[:hours] {
			r.Load = append(r.Load, watts+protocol.Watts(other(hour)))
		}
		street.Meters = append(street.Meters, r)
	}
	return []grid.Street{street}
}

func (s *street) about(watts float64) func(int) float64 {
	return func(int) float64 { return watts + 200*s.random.NormFloat64() }
}

func unmetered() (*street, *grid.History) {
	s := newStreet(20)
	s.reading = func(protocol.Watts) (protocol.Watts, bool) { return 0, false }
	h := s.history()
	h.Load = nil
	return s, h
}

func TestHouseMetersStandInForATransformersMeter(t *testing.T) {
	for _, devicesFirst := range []bool{true, false} {
		s, h := unmetered()
		guessed := s.view().Error[0]
		if devicesFirst {
			s.learn(h)
		}
		if unused := s.LearnHouses(s.now, billed(h, 6*24, s.about(900)), nil).List; unused != nil {
			t.Errorf("not used: %+v", unused)
		}
		if !devicesFirst {
			s.learn(h)
		}
		s.handOver(t)
		view := *s.view()
		near(t, "other load", float64(view.Other[0]), s.other, 1000)
		if view.Error[0] > guessed*2/3 {
			t.Errorf("the error is %d W, and that of a guess %d", view.Error[0], guessed)
		}
		s.now = s.now.Add(6 * 24 * protocol.Hour)
		reasons := s.houseDoubts()
		if stale := s.view().Error[0]; reasons != "stale" || 10*stale < 11*view.Error[0] {
			t.Errorf("a week after the last reading the meters are %q, and the error has gone from %d W to %d", reasons, view.Error[0], stale)
		}
	}
}

func (s *street) houseDoubts() (reasons string) {
	s.Doubts("F", s.now, func(source schema.Source) {
		if source.Kind == schema.SourceHouses {
			reasons += source.Reason
		}
	})
	return reasons
}

func TestHouseMetersAreDoubtedForALoadThatNoTransformerSurvives(t *testing.T) {
	s, h := unmetered()
	s.learn(h)
	s.LearnHouses(s.now, billed(h, 6*24, s.about(5500)), nil)
	if reasons := s.houseDoubts(); reasons != "beyond_nameplate" || s.view().Other[0] < 100_000 {
		t.Errorf("they are %q, and other load is put at %d W", reasons, s.view().Other[0])
	}
}

func TestHouseMetersAreDoubtedIfEveryEveningIsSetAside(t *testing.T) {
	s, h := unmetered()
	s.learn(h)
	streets := billed(h, 6*24, s.about(900))
	for _, r := range streets[0].Meters[:12] {
		for day := range 6 {
			clear(r.Load[24*day+15 : 24*day+21])
		}
	}
	if unused := s.LearnHouses(s.now, streets, nil).List; len(unused) < 12 || s.houseDoubts() != "unread_hours" {
		t.Errorf("they are %q, and not used: %+v", s.houseDoubts(), unused)
	}
}

func TestAFeedsLateReadingsAreScreenedAsAFilesAre(t *testing.T) {
	s := newStreet(20)
	var readings []grid.MeterReading
	for n := range 48 {
		end := (s.now.Minute()/60*60 - protocol.Minute(180+15*n)).Start()
		readings = append(readings, grid.MeterReading{Transformer: "T", End: end, Interval: 15 * protocol.OneMinute, Load: protocol.Watts(min(n%8, 1) * (40_000 + s.random.IntN(3000)))})
	}
	if unused := s.ObserveMeters(s.now, readings).List; len(unused) != 1 || unused[0].Reason != "placeholder" || unused[0].Readings != 6 {
		t.Errorf("not used: %+v", unused)
	}
}

func TestHouseMetersLastDayRaisesTheForecastAtOnceButLowersItSlowly(t *testing.T) {
	for step, least := range map[float64]float64{300: 0.9 * 6000, -300: -0.25 * 6000} {
		s, h := unmetered()
		s.learn(h)
		s.LearnHouses(s.now, billed(h, 6*24, func(hour int) float64 { return 900 + step*float64(hour/120) }), nil)
		if moved := float64(s.view().Other[0]) - s.other; moved < least || moved > max(20*step, 0)+200 {
			t.Errorf("a step of %v W a home moved the forecast by %v W", step, moved)
		}
	}
}

func TestHouseMetersLeaveAMetersOwnHoursAndCanBeCorrected(t *testing.T) {
	s := newStreet(20)
	h := s.history()
	s.learn(h)
	s.LearnHouses(s.now, billed(h, 6*24, s.about(500)), nil)
	near(t, "with a meter, other load", float64(s.view().Other[0]), s.other, 200)

	s, h = unmetered()
	s.learn(h)
	low := billed(h, 6*24, s.about(900))
	for _, r := range low[0].Meters {
		for i := range r.Load {
			r.Load[i] /= 4 // a quarter hour's kWh, taken for kW
		}
	}
	for _, unused := range [][]schema.Unused{s.CheckHouses(s.now, low).List, s.LearnHouses(s.now, low, nil).List} {
		if len(unused) != 1 || unused[0].Readings != 20*6*24 {
			t.Errorf("of meters that read a quarter, not used: %+v", unused)
		}
	}
	s.LearnHouses(s.now, billed(h, 6*24, s.about(900)), nil)
	near(t, "once corrected, other load", float64(s.view().Other[0]), s.other, 1000)
}

func TestHouseMetersShowACutByThemselves(t *testing.T) {
	s, h := unmetered()
	const first = 6*24 + 10
	cut := Cut{Event: 1, Span: grid.Span{From: h.Start + 60*first, Until: h.Start + 60*(first+3)}}
	for _, d := range h.Devices {
		clear(d.Power[first : first+3])
	}
	var want float64
	for i := range s.homes {
		want += s.normal(&s.homes[i])
	}
	for _, hours := range []int{first + 2, first + 3} {
		s.LearnHouses(s.now, billed(h, hours, s.about(900)), nil)
		s.CheckCuts(s.now.Minute(), "F", []Cut{cut}, nil)
		if _, made := s.HouseCheck("F", 1, 0); made != (hours == first+3) {
			t.Fatalf("with %d of the cut's hours read, checked: %v", hours-first, made)
		}
	}
	s.handOver(t)
	s.CheckCuts(s.now.Minute()+13*protocol.Horizon, "F", []Cut{cut}, nil)
	check, _ := s.HouseCheck("F", 1, 0)
	var got, spread float64
	for i := range check.Baseline {
		got += float64(check.Baseline[i]-check.Metered[i]) / 3
	}
	for _, miss := range check.Misses {
		spread = math.Hypot(spread, float64(miss))
	}
	near(t, "the reduction", got, want, 3*spread)
	near(t, "its error", spread, 0, want/10)
}

func TestHouseMetersShowBurstsThatTheirHourlyMeansHide(t *testing.T) {
	errorWith := func(hoursAlike int) protocol.Watts {
		s, h := unmetered()
		s.learn(h)
		var watts float64
		s.LearnHouses(s.now, billed(h, 6*24, func(hour int) float64 {
			if hour%hoursAlike == 0 {
				watts = 900 * s.random.ExpFloat64()
			}
			return watts
		}), nil)
		return s.view().Error[0]
	}
	if bursts, slow := errorWith(1), errorWith(5); 10*bursts < 13*slow {
		t.Errorf("the error is %d W with bursts, and %d with slow swings of the same size", bursts, slow)
	}
}

func TestHouseMetersShowAQuarterHourThatIsHighEveryDay(t *testing.T) {
	s, h := unmetered()
	s.learn(h)
	streets := billed(h, 6*24, s.about(900))
	for i := range streets[0].Meters {
		r := &streets[0].Meters[i]
		hours := r.Load
		r.Load, r.Interval = nil, 15
		for _, mean := range hours {
			r.Load = append(r.Load, mean+600, mean-200, mean-200, mean-200)
		}
	}
	s.LearnHouses(s.now, streets, nil)
	view, first := s.view(), int(s.now.Minute()/BlockMinutes)
	for block, other := range view.Other {
		least, most := protocol.Watts(20*700), protocol.Watts(20*1000)
		if (first+block)%4 == 0 {
			least, most = 20*1400, 20*1600
		}
		if kept := other + view.Allowance[block]; kept < least || kept > most {
			t.Errorf("block %d keeps %d W for other load, want %d to %d", block, kept, least, most)
		}
	}
}

func TestHouseMetersShowThatATransformersMeterReadsLow(t *testing.T) {
	for _, low := range []float64{0, 0.02, 0.09, 0.16, -0.05} {
		s := newStreet(20)
		s.reading = func(load protocol.Watts) (protocol.Watts, bool) {
			return protocol.Watts((1-low)*float64(load)) + protocol.Watts(s.random.IntN(100)), true
		}
		h := s.history()
		var mean float64
		for hour, load := range h.Load {
			h.Load[hour], _ = s.reading(load)
			mean += float64(load) / float64(len(h.Load))
		}
		s.learn(h)
		s.run(30)
		s.LearnHouses(s.now, billed(h, 6*24, func(int) float64 { return 900 }), nil)
		s.handOver(t)
		s.run(1)
		near(t, fmt.Sprint("the load hidden by a meter that is low by ", low), float64(s.view().Hidden[BlockCount-1]), max(low, 0)*mean, 0.01*mean)
	}
}
