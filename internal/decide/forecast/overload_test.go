package forecast

import (
	"testing"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

// overloaded returns a street whose other load alone has come to pass the limit.
func overloaded(prepare func(*street)) *street {
	s := settledStreet()
	prepare(s)
	s.other += 66_000
	s.run(30)
	return s
}

func TestOverloadIsSeenByEverySoundMeter(t *testing.T) {
	for name, prepare := range map[string]func(*street){
		"with its devices silent": func(s *street) { s.silent = true },
		"six minutes late": func(s *street) {
			var waiting []grid.MeterReading
			s.reading = func(load protocol.Watts) (protocol.Watts, bool) {
				waiting = append(waiting, grid.MeterReading{Transformer: "T", End: s.now, Interval: protocol.OneMinute, Load: load + protocol.Watts(s.random.IntN(200))})
				if len(waiting) > 6 {
					s.ObserveMeter(s.now, waiting[0])
					waiting = waiting[1:]
				}
				return 0, false
			}
		},
		"in coarse steps": func(s *street) {
			s.reading = func(load protocol.Watts) (protocol.Watts, bool) { return (load + 2000) / 4000 * 4000, true }
		},
		"for one minute in five": func(s *street) {
			s.reading = func(load protocol.Watts) (protocol.Watts, bool) { return load, s.now.Minute()%5 == 0 }
		},
	} {
		s := overloaded(prepare)
		for minute := range 30 {
			if s.run(1); s.Overload("T") == 0 || s.view().Meter == MeterStale || s.view().Meter == MeterFrozen {
				t.Fatalf("a meter that reads %s, minute %d: the load is %.0f W, the overload %d W and the meter %v", name, minute, s.load, s.Overload("T"), s.view().Meter)
			}
		}
		s.other -= 66_000
		if s.run(30); s.Overload("T") != 0 {
			t.Errorf("a meter that reads %s: the alarm stays at %.0f W", name, s.load)
		}
	}
}

func TestOverloadOutlastsAMeterThatStops(t *testing.T) {
	s := overloaded(func(*street) {})
	s.reading = func(protocol.Watts) (protocol.Watts, bool) { return 0, false }
	if s.run(60); s.Overload("T") == 0 {
		t.Error("the alarm was cleared, though nothing showed a lower load")
	}
}

func TestReadingsWithinAMinuteAreAveraged(t *testing.T) {
	s := settledStreet()
	var quarter [BlockMinutes]protocol.Watts
	s.reading = func(mean protocol.Watts) (protocol.Watts, bool) {
		quarter[s.now.Minute()%BlockMinutes] = mean
		for i := range protocol.Millis(6) {
			load := mean + protocol.Watts(6000*i-15_000)
			s.ObserveMeter(s.now, grid.MeterReading{Transformer: "T", End: s.now.Add((i - 5) * 10 * protocol.Second), Interval: 10 * protocol.Second, Load: load})
		}
		return 0, false
	}
	s.other += 66_000
	s.run(40)
	var want float64
	for _, load := range quarter {
		want += float64(load) / float64(BlockMinutes)
	}
	near(t, "the overload", float64(s.Overload("T")), want, 1000)
}

func TestTheNewestReadingCanBeCorrected(t *testing.T) {
	for _, wait := range []protocol.Millis{0, 30 * protocol.Second} {
		s := settledStreet()
		s.reading = func(protocol.Watts) (protocol.Watts, bool) { return 0, false }
		s.run(1)
		reading := grid.MeterReading{Transformer: "T", End: s.now, Interval: protocol.OneMinute, Load: protocol.Watts(s.load) + 5000}
		if s.ObserveMeter(s.now, reading); wait > 0 {
			s.run(1)
		}
		reading.Load -= 5000
		s.ObserveMeter(s.now, reading)
		s.run(1)
		if view := s.view(); view.Metered != reading.Load || s.transformers["T"].meter.trusted != reading.Load {
			t.Errorf("corrected to %d W, and shown as %d", reading.Load, view.Metered)
		}
	}
}

func TestAReadingWithNoTimeIsTooLate(t *testing.T) {
	s := settledStreet()
	for _, end := range []protocol.Instant{0, -62_135_596_800_000, 1000} {
		unused := s.ObserveMeters(s.now, []grid.MeterReading{{Transformer: "T", End: end, Interval: protocol.OneMinute, Load: 30_000}}).List
		if len(unused) != 1 || unused[0].Reason != "too_late" {
			t.Errorf("ending at %d: %+v", end, unused)
		}
	}
}
