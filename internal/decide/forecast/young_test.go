package forecast

import "testing"

func (s *street) sumOfBaselines() (watts float64) {
	s.Samples("F", func(sample *Sample) { watts += float64(sample.Normal - sample.Luck) })
	return watts
}

func TestWhatTheFirstReportsShowedOutlastsASilence(t *testing.T) {
	for _, newOwner := range []bool{false, true} {
		s := newStreet(40)
		s.run(2)
		before := s.sumOfBaselines()
		s.silent = true
		if s.run(30); newOwner {
			s.handOver(t)
		}
		s.run(30)
		near(t, "the baseline after a silence, as a share of that before", s.sumOfBaselines()/before, 1, 0.001)
	}
}
