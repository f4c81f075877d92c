package forecast

import (
	"fmt"
	"testing"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
)

func (s *street) rate(rated protocol.Watts) {
	for i := range s.homes {
		s.SetDevice(grid.Slot(i), "T", grid.Device{ID: fmt.Sprint("D", i), Home: fmt.Sprint("H", i), Kind: grid.Resistance, Rated: rated})
	}
}

func TestANewRatingKeepsWhatIsKnownOfTheHouse(t *testing.T) {
	for _, rated := range []protocol.Watts{3000, 4100, 6000} {
		for _, newOwner := range []bool{false, true} {
			s := newStreet(40)
			s.learn(s.history())
			s.run(120)
			if saved := s.Save("F"); newOwner {
				s.Models = New()
				s.enrol(s.Models)
				s.rate(rated)
				if err := s.Restore(saved); err != nil {
					t.Fatal(err)
				}
			} else {
				s.rate(rated)
			}
			for _, minutes := range []int{1, 120} {
				s.run(minutes)
				if normal, capacity := s.errors(); normal > 0.03 || capacity > 0.1 {
					t.Errorf("rated at %d W, new owner %v, after %d minutes: draws are out by %.2f, and capacities by %.2f", rated, newOwner, minutes, normal, capacity)
				}
			}
		}
	}
}

func TestACorrectedRatingLeavesNoFalseMassBehind(t *testing.T) {
	capacity := func(wrong protocol.Watts) (sum float64) {
		s := newStreet(40)
		history := s.history()
		for i := range history.Devices {
			history.Devices[i].Indoor = nil // so it shows nothing of their mass
		}
		for _, rated := range []protocol.Watts{wrong, heaterWatts} {
			s.rate(rated)
			s.learn(history)
			s.view()
		}
		for _, h := range s.view().Heaters {
			sum += float64(h.Capacity(s.now.Minute()))
		}
		return sum
	}
	for _, times := range []protocol.Watts{3, 10} {
		near(t, fmt.Sprint("capacity after a rating ", times, " times too high, as a share of that with none"), capacity(times*heaterWatts)/capacity(heaterWatts), 1, 0.1)
	}
}

func TestDoubtsThatCameOfAWrongRatingEndWithIt(t *testing.T) {
	short.Skip(t)
	for _, wrong := range []protocol.Watts{heaterWatts / 10, heaterWatts / 3, heaterWatts * 10} {
		for _, minutes := range []int{0, 3, 20, 240} {
			s := newStreet(40)
			s.learn(s.history())
			s.run(120)
			s.rate(wrong)
			s.run(minutes)
			s.rate(heaterWatts)
			for _, later := range []int{0, 1, 30} {
				s.run(later)
				doubted := 0
				for _, heater := range s.view().Heaters {
					if heater.Disobeys {
						doubted++
					}
				}
				if normal, capacity := s.errors(); doubted > 0 || normal > 0.05 || capacity > 0.1 {
					t.Errorf("%d minutes after %d at %d W: %d are not counted on, draws are out by %.2f, and capacities by %.2f", later, minutes, wrong, doubted, normal, capacity)
				}
			}
		}
	}
}
