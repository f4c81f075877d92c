package forecast

import (
	"testing"

	"northmere.example/rebound/protocol"
)

func TestAHouseThatLivesOnItsWallsIsStillHeating(t *testing.T) {
	s := newStreet(30)
	for i := range s.homes {
		h := &s.homes[i]
		h.wattHoursPerC, h.wallWattsPerC, h.wallWattHoursPerC, h.wall = 1500, 1200, 15_000, 20
	}
	s.learn(s.history())
	s.run(120)
	s.setpoint = func(protocol.Minute) float64 { return 17.5 }
	s.neverSetAside(t, 12*60)
}

func TestAHeldHeaterThatDatesNoReportIsStillHeating(t *testing.T) {
	s := newStreet(30)
	s.flaw = func(_ int, r *protocol.Report) { r.At = 0 }
	s.learn(s.history())
	s.run(120)
	s.plan = &protocol.Plan{CutEnd: s.now.Minute() + 240, Caps: protocol.Schedule{}.Then(s.now.Minute(), 0)}
	s.neverSetAside(t, 240)
}

func (s *street) neverSetAside(t *testing.T, minutes int) {
	t.Helper()
	for minute := range minutes {
		s.run(1)
		s.Samples("F", func(sample *Sample) {
			if sample.Scale == 0 {
				t.Fatalf("after %d minutes, %s is left out", minute, sample.Home)
			}
		})
	}
}
