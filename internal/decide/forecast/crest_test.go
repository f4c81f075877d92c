package forecast

import "testing"

func TestAStopInASilenceDoesNotShowTheCrest(t *testing.T) {
	t.Parallel()
	s := lightAirStreet(200)
	s.deadband = 1.5
	s.run(25)
	for range 10 {
		s.silent = true
		s.run(15)
		s.silent = false
		s.run(3)
		for _, h := range s.view().Heaters {
			if h.Crest < 0.7 {
				t.Fatalf("heater %d is taken to stop at %.2f °C, and stops at 0.75", h.Slot, h.Crest)
			}
		}
	}
}
