package forecast

import (
	"math"
	"testing"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

// underPlans has a street's homes report under a plan for some minutes from dawn. From the cut's start they override at the given rate an hour.
func (s *street) underPlans(homes, minutes int, cut Span, rate float64) {
	plan := &protocol.Plan{CutEnd: cut.Until}
	s.SetCuts([]Span{cut, cut})
	for minute := range protocol.Minute(minutes) {
		now := (dawn + minute).Start()
		for slot := range homes {
			report := protocol.Report{Sequence: uint64(minute + 1), At: now, Mode: protocol.ModePlan}
			if float64(slot) < float64(homes)*(1-math.Exp(-rate*float64(dawn+minute-cut.From)/60)) {
				report.Mode = protocol.ModeOverride
			}
			s.Observe(grid.Slot(slot), now, &report)
		}
		s.Tick(now, func(grid.Slot) *protocol.Plan { return plan })
	}
}

func TestOverridesStartFromThePastCountButNoCountMakesANightSure(t *testing.T) {
	s := newStreet(1)
	guessed := s.Outlook("F", dawn.Start())
	s.SetPastOverrides(80_000, 1_000_000)
	counted := s.Outlook("F", dawn.Start())
	near(t, "overrides an hour", counted.OverrideRate, 0.08, 0.002)
	near(t, "their error", counted.OverrideError, 0.08*nightlySpread, 0.001)
	if guessed.OverrideError/guessed.OverrideRate < 2*nightlySpread {
		t.Errorf("a guess of %g has an error of only %g", guessed.OverrideRate, guessed.OverrideError)
	}
}

func TestTonightsOverridesOutweighAnyPastCount(t *testing.T) {
	s := newStreet(2000)
	s.SetPastOverrides(40_000, 1_000_000)
	s.underPlans(2000, 90, Span{"F", dawn, dawn + 180}, 0.2)
	if rate := s.OverrideRate("F"); rate < 0.11 {
		t.Errorf("after 90 minutes at 0.2 an hour, the rate is taken to be %g", rate)
	}
}

func TestPreheatingDoesNotDiluteTheOverrideRate(t *testing.T) {
	s := newStreet(500)
	s.underPlans(500, 180, Span{"F", dawn + 120, dawn + 180}, 0.04)
	near(t, "overrides an hour", s.OverrideRate("F"), 0.04, 0.004)
}
