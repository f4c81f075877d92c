package forecast

import (
	"testing"

	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
)

func TestAMisfitIsMeasuredKeptThroughAHandOverAndFades(t *testing.T) {
	short.Skip(t)
	s := newStreet(600)
	s.reading = func(protocol.Watts) (protocol.Watts, bool) { return 0, false }
	s.learn(s.history())
	s.run(90)
	if o := s.Outlook("F", s.now); o.Misfit[0] > 0.01 || o.Tested < 0.99 {
		t.Errorf("homes that are well known have a misfit of %.3f, after %.2f hours of tests", o.Misfit[0], o.Tested)
	}
	// The homes live on heat that they have stored, as after a bright afternoon. No model has that.
	for i := range s.homes {
		s.homes[i].indoor += 0.6
	}
	s.run(40)
	misfit := s.Outlook("F", s.now).Misfit[0]
	if misfit < 0.02 {
		t.Errorf("heaters draw far less than their models, and the misfit is %.3f", misfit)
	}
	s.handOver(t)
	near(t, "the misfit after a hand-over", float64(s.Outlook("F", s.now).Misfit[0]), float64(misfit), 0.001)
	s.run(360)
	near(t, "the misfit six hours later", float64(s.Outlook("F", s.now).Misfit[0]), 0, 0.01)
}
