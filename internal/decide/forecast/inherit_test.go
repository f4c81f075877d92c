package forecast

import (
	"testing"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

func TestARenamedFeederKeepsWhatItHadLearned(t *testing.T) {
	for _, failOver := range []bool{false, true} {
		s := settledStreet()
		s.forecastWeather(-800)
		s.run(60)
		s.forecastWeather(-2500)
		s.run(10)
		before, saved := s.Outlook("F", s.now), s.Save("F")
		if failOver { // before the new name's first save
			s.Models = New()
			s.enrol(s.Models)
			s.forecastWeather(-2500)
		}
		s.SetTransformer(grid.Transformer{ID: "T", Feeder: "G", WeatherZone: "z", Limit: 80_000})
		if failOver {
			if err := s.Restore(saved); err != nil {
				t.Fatal(err)
			}
		}
		var reason string
		s.Doubts("G", s.now, func(source schema.Source) {
			if source.Kind == schema.SourceWeather {
				reason = source.Reason
			}
		})
		if reason != "sudden_change" {
			t.Errorf("failover %v: the weather is doubted for %q", failOver, reason)
		}
		after := s.Outlook("G", s.now)
		near(t, "the load ahead", float64(after.Load[8]), float64(before.Load[8]), 500)
		near(t, "the load that has passed", float64(after.Passed[1]), float64(before.Passed[1]), 10)
	}
}

func TestDevicesStayUnmeasuredThroughAChangeOfOwner(t *testing.T) {
	s := settledStreet()
	s.flaw = func(_ int, r *protocol.Report) {
		r.Power, r.Drawn = 900_000, protocol.WattHours(s.random.IntN(100_000_000))
	}
	s.run(30)
	s.handOver(t)
	for range 3 {
		if !s.view().Heaters[0].Disobeys {
			t.Fatal("a device whose draw is unknown is counted on")
		}
		s.run(1)
	}
}

func TestHeatersThatLeftSinceTheSaveStayInTheOtherLoad(t *testing.T) {
	s := settledStreet()
	saved := s.Save("F")
	leave := func() float64 {
		for slot := range grid.Slot(len(s.homes) / 2) {
			s.RemoveDevice(slot)
		}
		return float64(s.view().Other[12])
	}
	want := leave()
	s.Models = New()
	s.enrol(s.Models)
	leave()
	if err := s.Restore(saved); err != nil {
		t.Fatal(err)
	}
	near(t, "the other load after a change of owner", float64(s.view().Other[12]), want, 100)
}
