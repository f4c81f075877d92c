package forecast

import (
	"math"
	"slices"
	"testing"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// doubt returns the street's source of one kind.
func (s *street) doubt(kind schema.SourceKind) (found schema.Source) {
	s.Doubts("F", s.now, func(source schema.Source) {
		if source.Kind == kind {
			found = source
		}
	})
	return found
}

func (s *street) scaleMeter(scale float64) {
	s.reading = func(load protocol.Watts) (protocol.Watts, bool) {
		return protocol.Watts(scale*float64(load)) + protocol.Watts(s.random.IntN(200)), true
	}
}

func (s *street) forecastWeather(outdoor protocol.CentiC) {
	s.SetWeather(grid.Weather{Zone: "z", Points: []grid.Temperature{{At: dawn, Outdoor: outdoor}, {At: dawn + 9*protocol.Horizon, Outdoor: outdoor}}})
}

func TestABadMeterIsNamedThroughAChangeOfOwnerAndReturns(t *testing.T) {
	for scale, reason := range map[float64]string{-1: "reversed", 0.25: "wrong_scale", 3: "wrong_scale", 10: "impossible", 1000: "wrong_unit"} {
		s := settledStreet()
		s.scaleMeter(scale)
		s.run(90)
		before := s.doubt(schema.SourceMeter)
		if before.State != schema.SourceSetAside || before.Reason != reason || before.CostKW <= 0 || s.Overload("T") != 0 {
			t.Errorf("times %v: %+v, and an overload of %d W", scale, before, s.Overload("T"))
		}
		s.handOver(t)
		s.run(10)
		if after := s.doubt(schema.SourceMeter); after.State != before.State || after.Since != before.Since {
			t.Errorf("times %v: the next owner has %+v", scale, after)
		}
		s.scaleMeter(1)
		s.run(60)
		if source := s.doubt(schema.SourceMeter); source.State != "" {
			t.Errorf("times %v, an hour after its repair: %+v", scale, source)
		}
		near(t, "other load afterwards", float64(s.view().Other[0]), s.other, 500)
		near(t, "its error", float64(s.view().Error[0]), 1000, 1000)
	}
}

func TestASpikeLeavesNothingBehind(t *testing.T) {
	s := settledStreet()
	s.forecastWeather(-800)
	s.scaleMeter(3)
	s.run(5)
	s.scaleMeter(1)
	if s.run(2); s.doubt(schema.SourceMeter).Reason != "spike" || s.Overload("T") != 0 {
		t.Errorf("%+v, and an overload of %d W", s.doubt(schema.SourceMeter), s.Overload("T"))
	}
	s.run(30)
	view := s.view()
	near(t, "other load", float64(view.Other[0]), s.other, 300)
	near(t, "its error and allowance", float64(view.Error[0]+view.Allowance[0]), 1000, 800)
	if s.Overload("T") != 0 {
		t.Error("it passed for an overload")
	}
}

func TestRealLoadsAreNotMistakenForBadData(t *testing.T) {
	for name, live := range map[string]func(s *street, minute func()){
		"solar export": func(s *street, minute func()) {
			for m, usual := 0.0, s.other; m < 360; m++ {
				cloud := 1 - 0.6*float64(int(m)/25%2)
				s.other = usual - 110_000*math.Sin(math.Pi*m/360)*cloud
				minute()
			}
		},
		"an overload": func(s *street, minute func()) {
			s.other += 70_000
			for range 180 {
				minute()
			}
			near(t, "the overload", float64(s.Overload("T")), s.load, 15_000)
			near(t, "other load", float64(s.view().Other[0]), s.other, 5000)
		},
		"a power cut": func(s *street, minute func()) {
			read := s.reading
			s.silent, s.reading = true, func(protocol.Watts) (protocol.Watts, bool) { return 0, true }
			for range 120 {
				minute()
			}
			if s.view().Meter != MeterDark {
				t.Errorf("in a power cut the meter is %v", s.view().Meter)
			}
			s.powerCut(120) // the meter falls silent too
			s.silent, s.reading, s.other = false, read, s.other+30_000
			for range 120 {
				minute()
			}
		},
	} {
		s := settledStreet()
		live(s, func() {
			if s.run(1); s.doubt(schema.SourceMeter).State != "" {
				t.Fatalf("%s, after %d minutes: %+v", name, s.now.Minute()-dawn, s.doubt(schema.SourceMeter))
			}
		})
	}
}

func TestHistoryIsCheckedAndCanBeCorrected(t *testing.T) {
	each := func(wrong func(hour int, loads []protocol.Watts) protocol.Watts) func([]protocol.Watts) []protocol.Watts {
		return func(loads []protocol.Watts) (spoilt []protocol.Watts) {
			for hour := range loads {
				spoilt = append(spoilt, wrong(hour, loads))
			}
			return spoilt
		}
	}
	var total protocol.Watts
	for reason, spoil := range map[string]func([]protocol.Watts) []protocol.Watts{
		"reversed":      each(func(h int, l []protocol.Watts) protocol.Watts { return -l[h] }),
		"wrong_unit":    each(func(h int, l []protocol.Watts) protocol.Watts { return 1000 * l[h] }),
		"below_devices": each(func(h int, l []protocol.Watts) protocol.Watts { return l[h] / 4 }),
		"wrong_scale":   each(func(h int, l []protocol.Watts) protocol.Watts { return 3 * l[h] }),
		"running_total": each(func(h int, l []protocol.Watts) protocol.Watts { total += l[h]; return total }),
		"shifted":       each(func(h int, l []protocol.Watts) protocol.Watts { return l[(h+5)%len(l)] }),
		"":              each(func(h int, l []protocol.Watts) protocol.Watts { return l[h] + 9000 }), // no check can tell
	} {
		s := newStreet(20)
		right := s.history()
		wrong := *right
		wrong.Load = spoil(right.Load)
		foreseen := s.CheckHistory(s.now, []grid.History{wrong}).List
		unused := s.LearnHistory(s.now, []grid.History{wrong}, nil).List
		if got := s.doubt(schema.SourceHistory).Reason; got != reason || !slices.Equal(unused, foreseen) || reason != "" && unused[0].Readings != len(wrong.Load) {
			t.Errorf("want %q, got %q and %+v; a dry run gave %+v", reason, got, unused, foreseen)
		}
		right.Devices = nil // the correction is of the meter alone
		s.handOver(t)
		s.learn(right)
		near(t, reason+", corrected", float64(s.view().Other[40]), s.other, 200)
		if source := s.doubt(schema.SourceHistory); source.State != "" {
			t.Errorf("%s, corrected: %+v", reason, source)
		}
	}
}

func TestCorrectedDeviceHistoryCorrectsTheHouses(t *testing.T) {
	s := newStreet(20)
	right := s.history()
	wrong := grid.History{Transformer: "T", Start: right.Start, Interval: right.Interval}
	for _, d := range right.Devices {
		d.Power = slices.Clone(d.Power)
		for i := range d.Power {
			d.Power[i] /= 4
		}
		wrong.Devices = append(wrong.Devices, d)
	}
	s.learn(&wrong)
	s.learn(right)
	normal, _ := s.errors()
	near(t, "the error in normal draws", normal, 0, 0.05)
	near(t, "other load", float64(s.view().Other[40]), s.other, 200)
}

func TestLaterReadingsCorrectWhatWasLearned(t *testing.T) {
	s := settledStreet()
	var truth []grid.MeterReading
	s.reading = func(load protocol.Watts) (protocol.Watts, bool) {
		truth = append(truth, grid.MeterReading{Transformer: "T", End: s.now, Interval: protocol.OneMinute, Load: load})
		return load + 5000 + protocol.Watts(s.random.IntN(20)), true
	}
	s.run(185)
	usual := func() float64 { return float64(s.transformers["T"].other[hourOf(s.now.Minute()-120)].value) }
	near(t, "the usual load, misled", usual(), s.other+600, 200)
	for range 2 { // a repeat changes nothing
		if unused := s.ObserveMeters(s.now, truth).List; len(unused) > 0 {
			t.Fatal(unused)
		}
		near(t, "the usual load, corrected", usual(), s.other, 100)
		near(t, "the last minutes' level", float64(s.transformers["T"].level()), s.other, 500)
	}
	near(t, "the day's record", float64(s.Day("T", s.now).Blocks[86].Load), meanLoad(truth, s.Day("T", s.now).Blocks[86].Start), 10)
}

func meanLoad(readings []grid.MeterReading, block protocol.Minute) (mean float64) {
	for _, r := range readings {
		if m := r.End.Minute(); m > block && m <= block+BlockMinutes {
			mean += float64(r.Load) / float64(BlockMinutes)
		}
	}
	return mean
}

func TestTheHousesDecideBetweenTwoForecasts(t *testing.T) {
	for _, c := range []struct {
		forecast, truth float64
		reason          string
	}{{17.6, -8, "fahrenheit"}, {-20, -8, "unlike_houses"}, {-14, -14, ""}, {2, 2, ""}, {-9, -9, ""}} {
		s := settledStreet()
		s.forecastWeather(-800)
		s.run(120)
		s.forecastWeather(protocol.CentiC(100 * c.forecast))
		s.outdoor = c.truth
		s.run(120)
		if source := s.doubt(schema.SourceWeather); source.Reason != c.reason {
			t.Errorf("%+v: %+v", c, source)
		}
		if normal, _ := s.errors(); normal > 0.08 {
			t.Errorf("%+v: normal draws are wrong by %.2f", c, normal)
		}
		s.forecastWeather(protocol.CentiC(100 * c.truth))
		if s.run(35); s.doubt(schema.SourceWeather).State != "" {
			t.Errorf("%+v, corrected: %+v", c, s.doubt(schema.SourceWeather))
		}
	}
}

func TestMissingAndStaleWeatherIsNamed(t *testing.T) {
	s := newStreet(1)
	for _, c := range []struct {
		points []grid.Temperature
		reason string
	}{
		{nil, "missing"},
		{[]grid.Temperature{{At: dawn + 60}}, "stale"},
		{[]grid.Temperature{{At: dawn + 600}}, ""},
		{[]grid.Temperature{{At: dawn + 60}, {At: dawn + 365*24*60}}, "stale"}, // a mistyped year
		{[]grid.Temperature{{At: dawn + 600}, {At: dawn + 365*24*60}}, ""},
		{[]grid.Temperature{{At: dawn - 60}, {At: dawn + 365*24*60}}, "stale"},
	} {
		s.SetWeather(grid.Weather{Zone: "z", Points: c.points})
		if source := s.doubt(schema.SourceWeather); source.Reason != c.reason {
			t.Errorf("want %q: %+v", c.reason, source)
		}
	}
}

// BenchmarkMeter is what one transformer's meter costs each minute: taking a reading, checking it and learning from it.
func BenchmarkMeter(b *testing.B) {
	s := settledStreet()
	t := s.transformers["T"]
	draw := t.meter.draws[(s.now.Minute()-1)%drawMinutes]
	draw.Heard = 20
	for b.Loop() {
		s.now = s.now.Add(protocol.OneMinute)
		s.ObserveMeter(s.now, grid.MeterReading{Transformer: "T", End: s.now, Interval: protocol.OneMinute, Load: protocol.Watts(s.load) + protocol.Watts(s.now.Minute()%7)})
		t.meter.noteDraw(s.now.Minute()-1, draw, 20)
		t.keepDraw(s.now.Minute())
		t.readMeter(s.now)
	}
	b.ReportMetric(float64(len(settledStreet().Save("F"))), "saved-bytes")
}
