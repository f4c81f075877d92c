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
