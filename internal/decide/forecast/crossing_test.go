package forecast

import (
	"testing"

	"northmere.example/rebound/protocol"
)

func TestACutShowsEachHouseThroughACoarseSensor(t *testing.T) {
	s := newStreet(100)
	s.sensor = 56
	for i := range s.homes {
		s.homes[i].wattHoursPerC = 2000 + 4000*s.random.Float64()
	}
	h := s.history()
	for i := range h.Devices {
		h.Devices[i].Indoor = nil
	}
	s.learn(h)
	s.run(60)
	_, before := s.errors()
	s.plan = &protocol.Plan{Caps: protocol.Schedule{{From: s.now.Minute()}}, CutEnd: s.now.Minute() + 240}
	s.run(240)
	if _, after := s.errors(); after > before*2/3 {
		t.Errorf("capacities were out by %.2f before the cut, and by %.2f after it", before, after)
	}
}
