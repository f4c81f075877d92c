package forecast

import (
	"testing"

	"northmere.example/rebound/internal/verify/short"
)

func TestAPeakThatPassedUnwatchedStillCounts(t *testing.T) {
	short.Skip(t)
	for name, c := range map[string]struct{ kept, lost int }{"the owner keeps changing": {1, 2}, "no server runs": {0, 120}} {
		t.Run(name, func(t *testing.T) {
			s := newStreet(400)
			s.learn(s.history())
			s.run(60)
			start, load := s.now.Minute(), 0.0
			for s.now.Minute() < start+120 {
				s.run(c.kept)
				saved := s.Save("F")
				for range c.lost {
					s.run(1)
					load += s.load / 120 * float64(c.kept+c.lost) / float64(c.lost)
				}
				s.Models = New()
				s.enrol(s.Models)
				if err := s.Restore(saved); err != nil {
					t.Fatal(err)
				}
			}
			s.run(1)
			o := s.Outlook("F", s.now)
			for m := start; m < start+120; m += BlockMinutes {
				near(t, "the load that passed", float64(o.Peak(m, m)), load, 0.04*load)
			}
		})
	}
}

// The second of a day's cuts is sized under the peak of the first, and recovers up to 22 hours after that.
func TestAPeakIsRememberedUntilASecondCutHasRecovered(t *testing.T) {
	s := newStreet(8)
	s.run(60)
	from, usual := s.now.Minute(), s.other
	s.other *= 5
	s.run(60)
	peak := s.Outlook("F", s.now).Peak(from, from+45)
	s.other = usual
	s.run(21 * 60)
	if remembered := s.Outlook("F", s.now).Peak(from, from+45); peak == 0 || remembered < peak*95/100 {
		t.Errorf("a peak of %d W is remembered as %d", peak, remembered)
	}
}
